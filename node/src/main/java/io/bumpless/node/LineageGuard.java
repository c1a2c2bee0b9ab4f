package io.bumpless.node;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.LineageMessage;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.host.DataDirectoryOwner;
import io.bumpless.runtime.storage.AssignmentStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Withholds assignments from a gateway or worker on the data of an earlier release, which does not
 * name its cluster, until the leader has confirmed the last activation in the stored assignment.
 */
final class LineageGuard implements Role {
  private static final int LAST_UNOWNED_FORMAT_VERSION = 2;

  private final Role role;
  private final Environment environment;
  private final Path dataDirectory;
  private final long activationTick;
  private @Nullable Message withheldAssignment;
  private boolean isConfirmed;

  /** The start of a gateway's assignment in format versions 1 and 2. */
  private record GatewayPrefix(long latestEpoch, List<GatewayAssignment.GroupPlan> groups) {}

  /** The start of a worker's assignment in format versions 1 and 2. */
  private record WorkerPrefix(Timing timing, long latestEpoch, List<Epoch> epochs) {}

  private LineageGuard(
      Role role, Environment environment, Path dataDirectory, long activationTick) {
    this.role = role;
    this.environment = environment;
    this.dataDirectory = dataDirectory;
    this.activationTick = activationTick;
  }

  /** Returns {@code role} itself if its data has nothing to confirm. Blocks on storage. */
  static Role guardRole(Role role, NodeRole nodeRole, Environment environment, Path dataDirectory)
      throws IOException {
    long tick =
        AssignmentStore.readOutdated(environment.storage(), LAST_UNOWNED_FORMAT_VERSION).stream()
            .flatMap(assignment -> decodeEpochs(nodeRole, assignment))
            .mapToLong(Epoch::activationTick)
            .filter(each -> each != Epoch.NOT_ACTIVATED)
            .max()
            .orElse(0);
    return tick == 0 ? role : new LineageGuard(role, environment, dataDirectory, tick);
  }

  /** Returns the revisions in a gateway's assignment of format 2 or earlier. Blocks on storage. */
  static List<GatewayAssignment.GroupRevision> readUnownedRevisions(Storage storage)
      throws IOException {
    return AssignmentStore.readOutdated(storage, LAST_UNOWNED_FORMAT_VERSION)
        .map(LineageGuard::decodeRevisions)
        .orElse(List.of());
  }

  @Override
  public void start() throws IOException {
    role.start();
  }

  @Override
  public void handleMessage(String sender, Message message) {
    if (message instanceof LineageMessage.Activation(boolean isKnown)) {
      if (!isKnown) {
        DataDirectoryOwner.refuseDirectory(
            environment,
            dataDirectory,
            "no change of this cluster has its activation_tick=" + activationTick);
      } else if (withheldAssignment != null) {
        isConfirmed = true;
        role.handleMessage(sender, withheldAssignment);
        withheldAssignment = null;
      }
    } else if (!isConfirmed && message instanceof AssignmentMessage.Update) {
      withheldAssignment = message;
      environment.transport().send(sender, new LineageMessage.QueryActivation(activationTick));
    } else {
      role.handleMessage(sender, message);
    }
  }

  @Override
  public boolean finishTurn() {
    return role.finishTurn();
  }

  @Override
  public boolean isWarm() {
    return role.isWarm();
  }

  @Override
  public boolean isPauseMasked() {
    return role.isPauseMasked();
  }

  private static Stream<Epoch> decodeEpochs(NodeRole nodeRole, byte[] assignment) {
    return nodeRole == NodeRole.WORKER
        ? Codec.of(WorkerPrefix.class, LAST_UNOWNED_FORMAT_VERSION)
            .decodePrefix(assignment)
            .epochs()
            .stream()
        : decodeRevisions(assignment).stream().map(GatewayAssignment.GroupRevision::epoch);
  }

  private static List<GatewayAssignment.GroupRevision> decodeRevisions(byte[] assignment) {
    return Codec.of(GatewayPrefix.class, LAST_UNOWNED_FORMAT_VERSION)
        .decodePrefix(assignment)
        .groups()
        .stream()
        .flatMap(group -> group.revisions().stream())
        .toList();
  }
}
