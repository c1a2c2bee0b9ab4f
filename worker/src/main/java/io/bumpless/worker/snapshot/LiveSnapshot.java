package io.bumpless.worker.snapshot;

import io.bumpless.engine.Snapshot;
import java.nio.ByteBuffer;

/** A snapshot of a running replica, which keeps stepping while this is read. */
public final class LiveSnapshot implements ReadableSnapshot {
  private final int streamId;
  private final long tick;
  private final Snapshot snapshot;

  public LiveSnapshot(int streamId, long tick, Snapshot snapshot) {
    this.streamId = streamId;
    this.tick = tick;
    this.snapshot = snapshot;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public int getStreamId() {
    return streamId;
  }

  @Override
  public long getTick() {
    return tick;
  }

  @Override
  public long getSizeBytes() {
    return snapshot.getSizeBytes();
  }

  @Override
  public boolean read(long offset, byte[] target, int targetOffset, int length) {
    snapshot.read(offset, ByteBuffer.wrap(target, targetOffset, length));
    return true;
  }

  @Override
  public void release(long offset) {
    snapshot.release(offset);
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
