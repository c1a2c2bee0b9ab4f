package io.bumpless.worker.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotOffer;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A worker's snapshot service with a synthetic replica. Each block of its image holds the tick and
 * the block's index, so an image of any size needs no memory.
 */
final class TransferNode implements Role, LiveStates, SnapshotSink {
  private static final int STREAM_ID = 1;
  private static final int CORRUPTION_OFFSET = 2 * Long.BYTES;

  /** The blocks in which this replica's state is wrong. */
  final NavigableSet<Long> corruptBlockIndexes = new TreeSet<>();

  boolean isStepping = true;
  boolean isDisputed;
  boolean isVoted;
  int openImageCount;
  long releasedBytes;
  long totalWrittenBytes;
  int failureCount;
  boolean isComplete;

  private final Environment environment;
  private final SnapshotService service;
  private final long sizeBytes;
  private final NavigableSet<Long> requestedTicks = new TreeSet<>();
  private Runnable downloadAction = () -> {};
  private long steppedTick;
  private long imageTick;
  private long nextBlockIndex;

  TransferNode(Environment environment, long sizeBytes) {
    this.environment = environment;
    this.sizeBytes = sizeBytes;
    service =
        new SnapshotService(
            environment, this, new Pacer(environment.clock(), environment.scheduler()));
    service.getDownloader().setTiming(new Timing(20, 100_000, 40_000));
  }

  /** Downloads until it succeeds. The attempts take the offers of {@code offerers} in turn. */
  void startDownload(List<String> offerers, List<String> hosts) {
    downloadAction =
        () -> {
          String offerer = offerers.get(failureCount % offerers.size());
          service
              .getDownloader()
              .start(
                  new SnapshotFinder.Source(offerer, STREAM_ID, getOffer(STREAM_ID)),
                  hosts,
                  isVoted,
                  this);
        };
    downloadAction.run();
  }

  @Override
  public void start() throws IOException {
    service.start();
    environment.scheduler().scheduleRepeating(50_000_000, this::stepDueTicks);
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case WorkerPeerMessage.ReadSnapshot request ->
          service.getServer().handleRead(sender, request);
      case WorkerPeerMessage.SnapshotChunk chunk ->
          service.getDownloader().handleChunk(sender, chunk);
      case WorkerPeerMessage.SnapshotUnavailable(long transferId) ->
          service.getDownloader().handleUnavailable(sender, transferId);
      case WorkerPeerMessage.CloseSnapshot(long transferId) ->
          service.getServer().closeUpload(transferId);
      default -> throw new AssertionError("unexpected message " + message);
    }
  }

  @Override
  public boolean finishTurn() {
    service.flush();
    return false;
  }

  @Override
  public SnapshotOffer getOffer(int streamId) {
    return new SnapshotOffer(steppedTick, sizeBytes, true);
  }

  @Override
  public long getCutTick(int streamId) {
    return 0;
  }

  @Override
  public boolean isDisputed() {
    return isDisputed;
  }

  @Override
  public SnapshotImage openImage(int streamId) {
    openImageCount++;
    return new SyntheticImage(steppedTick);
  }

  @Override
  public void requestImage(int streamId, long futureTick) {
    requestedTicks.add(futureTick);
  }

  @Override
  public Scheduler.Lane getLane() {
    return Scheduler.Lane.BULK;
  }

  @Override
  public void open(long tick, long imageBytes) {
    imageTick = tick;
    nextBlockIndex = 0;
    corruptBlockIndexes.clear();
  }

  @Override
  public boolean write(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int start = 0; start < bytes.length; start += SnapshotImage.BLOCK_BYTES) {
      assertThat(buffer.getLong(start)).isEqualTo(imageTick);
      assertThat(buffer.getLong(start + Long.BYTES)).isEqualTo(nextBlockIndex);
      if (bytes[start + CORRUPTION_OFFSET] != 0) {
        corruptBlockIndexes.add(nextBlockIndex);
      }
      nextBlockIndex++;
    }
    totalWrittenBytes += bytes.length;
    return true;
  }

  @Override
  public void handleCompletion(long tick) {
    assertThat(tick).isEqualTo(imageTick);
    assertThat(nextBlockIndex * SnapshotImage.BLOCK_BYTES).isEqualTo(sizeBytes);
    isComplete = true;
  }

  @Override
  public void handleFailure() {
    failureCount++;
    environment.scheduler().schedule(1_000_000, downloadAction);
  }

  private void stepDueTicks() {
    long dueTick = (environment.clock().getUnixUs() - Simulation.START_UNIX_US) / 50_000;
    while (isStepping && steppedTick < dueTick) {
      if (requestedTicks.remove(++steppedTick)) {
        service.getServer().serveRequestedImage(openImage(STREAM_ID));
      }
    }
  }

  private final class SyntheticImage implements SnapshotImage {
    private final long tick;
    private long firstReadableOffset;

    SyntheticImage(long tick) {
      this.tick = tick;
    }

    @Override
    public int getStreamId() {
      return STREAM_ID;
    }

    @Override
    public long getTick() {
      return tick;
    }

    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public Scheduler.Lane getLane() {
      return Scheduler.Lane.BULK;
    }

    @Override
    public boolean read(long offset, byte[] target, int length) {
      assertThat(offset).isGreaterThanOrEqualTo(firstReadableOffset);
      Arrays.fill(target, (byte) 0);
      for (int start = 0; start < length; start += BLOCK_BYTES) {
        long blockIndex = (offset + start) / BLOCK_BYTES;
        ByteBuffer.wrap(target).position(start).putLong(tick).putLong(blockIndex);
        target[start + CORRUPTION_OFFSET] =
            (byte) (corruptBlockIndexes.contains(blockIndex) ? 1 : 0);
      }
      return true;
    }

    @Override
    public void release(long offset) {
      firstReadableOffset = Math.max(firstReadableOffset, offset);
      releasedBytes = offset;
    }

    @Override
    public void close() {
      firstReadableOffset = Long.MAX_VALUE;
      openImageCount--;
    }
  }
}
