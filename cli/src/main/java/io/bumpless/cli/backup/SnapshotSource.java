package io.bumpless.cli.backup;

import io.bumpless.client.operator.StateClient;
import io.bumpless.protocol.api.NetworkCut;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StoredSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The requests of a {@link StateClient} by which a backup reads snapshots. */
interface SnapshotSource {
  NetworkCut describeCut() throws IOException;

  List<StoredSnapshot> findSnapshots(SnapshotQuery query) throws IOException;

  void downloadSnapshot(StoredSnapshot snapshot, Consumer<byte[]> consumer) throws IOException;

  static SnapshotSource of(StateClient client) {
    return new SnapshotSource() {
      @Override
      public NetworkCut describeCut() throws IOException {
        return client.describeCut();
      }

      @Override
      public List<StoredSnapshot> findSnapshots(SnapshotQuery query) throws IOException {
        return client.findSnapshots(query);
      }

      @Override
      public void downloadSnapshot(StoredSnapshot snapshot, Consumer<byte[]> consumer)
          throws IOException {
        client.downloadSnapshot(snapshot, consumer);
      }
    };
  }
}
