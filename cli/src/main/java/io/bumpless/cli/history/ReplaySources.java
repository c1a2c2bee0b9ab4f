package io.bumpless.cli.history;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import io.bumpless.engine.loader.CodeResolver;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StoredSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Fetches the code and the state from which a replay starts. */
final class ReplaySources {
  private final OperatorClient client;
  private final Map<String, byte[]> localJars;
  private final CodeResolver codeResolver = new CodeResolver(this::readJar);

  /** {@code localJars} are used in place of the managers' copies, by SHA-256. */
  ReplaySources(OperatorClient client, Map<String, byte[]> localJars) {
    this.client = client;
    this.localJars = localJars;
  }

  ComponentCode loadCode(ComponentDefinition definition) {
    return codeResolver.resolveCode(definition);
  }

  List<StoredSnapshot> findSnapshots(NetworkHistory region, long maxTick) throws IOException {
    List<Integer> streamIds =
        region.components().stream()
            .map(NetworkHistory.ComponentVersion::streamId)
            .distinct()
            .toList();
    return client.getStateClient().findSnapshots(new SnapshotQuery(streamIds, maxTick));
  }

  /** Returns nothing if each of the {@code copies} has been deleted since, or is corrupt. */
  Optional<State> downloadState(List<StoredSnapshot> copies) throws IOException {
    for (StoredSnapshot copy : copies) {
      try (StateBuilder builder = State.restore(copy.sizeBytes())) {
        client
            .getStateClient()
            .downloadSnapshot(copy, chunk -> builder.write(ByteBuffer.wrap(chunk)));
        return Optional.of(builder.finish());
      } catch (ApiException e) {
        if (e.getCode() != ApiException.Code.CONFLICT) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  private byte[] readJar(String sha256) {
    byte[] jar = localJars.get(sha256);
    try {
      return jar != null ? jar : client.downloadArtifact(sha256);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (ApiException e) {
      throw e.getCode() == ApiException.Code.NOT_FOUND
          ? new CommandException(ExitCode.INVALID_INPUT, e.getMessage() + "; pass it with --jar")
          : e;
    }
  }
}
