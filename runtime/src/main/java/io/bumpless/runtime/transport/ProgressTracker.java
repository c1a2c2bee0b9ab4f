package io.bumpless.runtime.transport;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Records when one connection last carried part of a message for which its link needs long. */
final class ProgressTracker {
  /** Faster messages do not count, so that steady traffic hides no lost request. */
  private static final long MIN_SLOW_FRAME_NS = 50_000_000;

  private static final int TCP_INFO = 11;

  /** Offsets in {@code struct tcp_info}. */
  private static final int BYTES_ACKED_OFFSET = 120;

  private static final int NOTSENT_BYTES_OFFSET = 144;

  private volatile long lastProgressNs;
  private boolean isFrameIncomplete;
  private long frameStartNs;
  private boolean mayHaveBacklog;
  private long acknowledgedBytes;

  /** Any thread may call it. */
  long getLastProgressNs() {
    return lastProgressNs;
  }

  void recordCompleteFrame() {
    isFrameIncomplete = false;
  }

  /** Records a read that has ended within a frame. */
  void recordIncompleteFrame(long nowNs) {
    if (!isFrameIncomplete) {
      isFrameIncomplete = true;
      frameStartNs = nowNs;
    } else if (nowNs - frameStartNs >= MIN_SLOW_FRAME_NS) {
      lastProgressNs = nowNs;
    }
  }

  void recordQueuedMessage() {
    mayHaveBacklog = true;
  }

  /** Asks the kernel, whose buffer can hold many seconds of data, whether that is draining. */
  void checkBacklog(Socket socket, long nowNs) throws IOException {
    if (mayHaveBacklog) {
      ByteBuffer info =
          ByteBuffer.allocate(NOTSENT_BYTES_OFFSET + Integer.BYTES).order(ByteOrder.nativeOrder());
      socket.getRawOpt(TcpOption.IPPROTO_TCP, TCP_INFO, info);
      mayHaveBacklog = info.getInt(NOTSENT_BYTES_OFFSET) > 0;
      if (mayHaveBacklog && info.getLong(BYTES_ACKED_OFFSET) != acknowledgedBytes) {
        lastProgressNs = nowNs;
      }
      acknowledgedBytes = info.getLong(BYTES_ACKED_OFFSET);
    }
  }
}
