package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.EntrySender;
import java.util.Arrays;

/** The content of a {@link StreamMessage.Entries}: for each frame, a fixed header and its body. */
final class FrameBatch {
  private static final int SUBSCRIPTION_ID = 0;
  private static final int PIPELINE = SUBSCRIPTION_ID + Integer.BYTES;
  private static final int TICK = PIPELINE + 1;
  private static final int TICK_COUNT = TICK + Long.BYTES;
  private static final int EPOCH = TICK_COUNT + Integer.BYTES;
  private static final int BODY_SIZE = EPOCH + Long.BYTES;
  private static final int HEADER_BYTES = BODY_SIZE + Integer.BYTES;

  /** Takes the frames of a batch. Only the subscription knows their slot count. */
  @FunctionalInterface
  interface Receiver {
    void handleFrame(Peer sender, int subscriptionId, int pipeline, Frame frame);
  }

  private byte[] bytes = Frame.NO_BYTES;
  private int sizeBytes;
  private long minTick;
  private long maxTick;

  /**
   * Passes each frame to {@code receiver} as {@code view}, up to the first one with an invalid
   * size.
   */
  static void readFrames(
      Peer sender, StreamMessage.Entries entries, Frame view, Receiver receiver) {
    byte[] batch = entries.batch();
    for (int offset = 0; offset + HEADER_BYTES <= entries.sizeBytes(); ) {
      int bodyBytes = Bytes.getInt(batch, offset + BODY_SIZE);
      if (bodyBytes < 0 || bodyBytes > entries.sizeBytes() - offset - HEADER_BYTES) {
        return;
      }
      long tick = Bytes.getLong(batch, offset + TICK);
      view.setHeader(
          tick,
          tick + Bytes.getInt(batch, offset + TICK_COUNT),
          Bytes.getLong(batch, offset + EPOCH));
      view.wrapBody(batch, offset + HEADER_BYTES, bodyBytes, 0);
      receiver.handleFrame(
          sender, Bytes.getInt(batch, offset + SUBSCRIPTION_ID), batch[offset + PIPELINE], view);
      offset += HEADER_BYTES + bodyBytes;
    }
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  long getMinTick() {
    return minTick;
  }

  long getMaxTick() {
    return maxTick;
  }

  void addFrame(int subscriptionId, int pipeline, Frame frame) {
    minTick = sizeBytes == 0 ? frame.tick : Math.min(minTick, frame.tick);
    maxTick = Math.max(sizeBytes == 0 ? 0 : maxTick, frame.endTick - 1);
    int end = sizeBytes + HEADER_BYTES + frame.sizeBytes;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + end / 2);
    }
    Bytes.putInt(bytes, sizeBytes + SUBSCRIPTION_ID, subscriptionId);
    bytes[sizeBytes + PIPELINE] = (byte) pipeline;
    Bytes.putLong(bytes, sizeBytes + TICK, frame.tick);
    Bytes.putInt(bytes, sizeBytes + TICK_COUNT, (int) (frame.endTick - frame.tick));
    Bytes.putLong(bytes, sizeBytes + EPOCH, frame.epoch);
    Bytes.putInt(bytes, sizeBytes + BODY_SIZE, frame.sizeBytes);
    System.arraycopy(frame.bytes, frame.offset, bytes, sizeBytes + HEADER_BYTES, frame.sizeBytes);
    sizeBytes = end;
  }

  /** Sends and clears the batch. Returns true if the connection takes more. */
  boolean sendTo(EntrySender sender) {
    boolean isWritable = sender.sendEntries(bytes, sizeBytes);
    sizeBytes = 0;
    return isWritable;
  }
}
