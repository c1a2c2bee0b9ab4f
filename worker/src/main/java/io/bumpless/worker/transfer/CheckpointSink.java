package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.snapshot.CheckpointFile;
import java.io.IOException;

/**
 * Writes the snapshots of a download to one checkpoint file, which a subclass finishes or discards.
 */
abstract class CheckpointSink implements SnapshotSink {
  final CheckpointFile.Writer file;

  CheckpointSink(Environment environment) {
    file = new CheckpointFile.Writer(environment);
  }

  @Override
  public Scheduler.Executor getExecutor() {
    return Scheduler.Executor.DISK;
  }

  @Override
  public void startSnapshot(TransferMessage.Snapshot snapshot) {
    file.startSnapshot(snapshot.streamId(), snapshot.tick());
  }

  @Override
  public void writeBlocks(byte[] bytes, int offset, int length) throws IOException {
    file.writeBlocks(bytes, offset, length);
  }
}
