package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A state loss that was logged in format 2 is remembered after the next cut. */
class FormatTwoStateLossTest {
  private static final String REMEDY =
      " fails until a change replaces, resets or removes the component";

  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final ClusterState state = new ClusterState(cluster.log.readState());
  private final DeployedComponent component = cluster.getComponent("filter-0");
  private final ForcedFailure failure = new ForcedFailure(1, component.creationEpoch());

  @Test
  void replayedLogKeepsTheLossThroughACutAndALaterResolution() {
    logResolution(component.trust().withFailure(failure, true), "");
    var cut =
        new LogEntry.Cut(
            cluster.getTick(),
            List.of(component.streamId()),
            List.of(),
            Map.of(component.streamId(), 1),
            0,
            true);
    long version = state.getDesired().version();
    state.applyEntry(
        version + 1, new LogEntry.Maintain(version, Map.of(), List.of(cut), List.of()));
    assertThat(hasPlaceholderState(state.createSnapshot())).isTrue();

    logResolution(component.trust().withFailure(failure, false), "");

    assertThat(hasPlaceholderState(state.createSnapshot())).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "no worker has the state of a, filter-0; every step | true",
        "no worker has the state of a, b, c, d, e and 2 more; every step | true",
        "no worker has the state of filter-01; every step | false",
        "the replicas of filter-0 differ again; every step from tick 5 | false"
      })
  void snapshotTakesTheLossFromItsAuditRecord(String line, boolean isLost) throws IOException {
    logResolution(component.trust().withFailure(failure, false), line + REMEDY);
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    stored.write(2);
    try (DeflaterOutputStream compressed = new DeflaterOutputStream(stored)) {
      compressed.write(Codec.of(ClusterState.Snapshot.class, 2).encode(state.createSnapshot()));
    }

    ClusterState.Snapshot migrated = VersionedCodec.SNAPSHOT.decode(stored.toByteArray());

    assertThat(hasPlaceholderState(migrated)).isEqualTo(isLost);
  }

  private void logResolution(ComponentTrust trust, String line) {
    long version = state.getDesired().version();
    state.applyEntry(
        version + 1,
        new LogEntry.Resolve(
            version,
            Map.of(),
            Map.of(component.streamId(), trust),
            List.of(line),
            new LogEntry.Origin(LogEntry.Origin.MANAGER, 0),
            List.of()));
  }

  private boolean hasPlaceholderState(ClusterState.Snapshot snapshot) {
    return snapshot
        .desired()
        .deployment()
        .getComponent(component.streamId())
        .trust()
        .hasPlaceholderState(component.creationEpoch());
  }
}
