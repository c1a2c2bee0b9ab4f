package io.bumpless.runtime.host;

import io.bumpless.runtime.StorageFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/**
 * An append-only file that bypasses the page cache, so that its gigabytes delay no other file's
 * fsync. Direct I/O needs aligned addresses, positions and sizes, so all data passes through one
 * aligned window.
 */
final class DirectFile implements StorageFile {
  static final int BLOCK_BYTES = 4_096;
  private static final int WINDOW_BYTES = 512 * 1024;

  private final ChannelStorageFile file;
  private final ByteBuf memory;
  private final ByteBuffer window;

  /** The position in the file of the window's first byte, or -1. */
  private long windowPosition = -1;

  private boolean isWindowDirty;
  private long sizeBytes;

  DirectFile(ChannelStorageFile file) throws IOException {
    this.file = file;
    this.sizeBytes = file.getSize();
    this.memory = PooledByteBufAllocator.DEFAULT.directBuffer(WINDOW_BYTES + BLOCK_BYTES);
    this.window =
        memory.nioBuffer(0, memory.capacity()).alignedSlice(BLOCK_BYTES).slice(0, WINDOW_BYTES);
  }

  @Override
  public synchronized long getSize() {
    return sizeBytes;
  }

  @Override
  public synchronized void read(long position, ByteBuffer target) throws IOException {
    long endPosition = position + target.remaining();
    if (endPosition > sizeBytes) {
      throw new EOFException("the file ends before position=" + endPosition);
    }
    while (target.hasRemaining()) {
      int offset = moveWindow(endPosition - target.remaining());
      target.put(window.slice(offset, Math.min(target.remaining(), WINDOW_BYTES - offset)));
    }
  }

  @Override
  public synchronized void write(long position, ByteBuffer source) throws IOException {
    if (position != sizeBytes) {
      throw new IOException(
          "position=" + position + " is not the end of a sequential file of size=" + sizeBytes);
    }
    while (source.hasRemaining()) {
      int offset = moveWindow(sizeBytes);
      int length = Math.min(source.remaining(), WINDOW_BYTES - offset);
      window.put(offset, source, source.position(), length);
      source.position(source.position() + length);
      sizeBytes += length;
      isWindowDirty = true;
    }
  }

  @Override
  public synchronized void sync() throws IOException {
    writeWindow();
    file.sync();
  }

  @Override
  public synchronized void close() throws IOException {
    if (!file.getChannel().isOpen()) {
      return;
    }
    try (file) {
      writeWindow();
    } finally {
      memory.release();
    }
  }

  /** Makes the window cover {@code position}, and returns the offset of that position in it. */
  private int moveWindow(long position) throws IOException {
    if (!file.getChannel().isOpen()) {
      throw new ClosedChannelException();
    }
    int offset = (int) (position % WINDOW_BYTES);
    long startPosition = position - offset;
    if (startPosition != windowPosition) {
      writeWindow();
      windowPosition = -1;
      long length = Math.min(WINDOW_BYTES, sizeBytes - startPosition);
      if (length > 0 && file.getChannel().read(window.duplicate(), startPosition) < length) {
        throw new EOFException("short read at position=" + startPosition);
      }
      windowPosition = startPosition;
    }
    return offset;
  }

  private void writeWindow() throws IOException {
    if (isWindowDirty) {
      int length = (int) (sizeBytes - windowPosition);
      file.write(windowPosition, window.slice(0, Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES));
      if (length % BLOCK_BYTES != 0) {
        file.getChannel().truncate(sizeBytes);
      }
      isWindowDirty = false;
    }
  }
}
