package io.bumpless.protocol.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable array that values are encoded into. */
public final class ByteSink {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[128];
  private int size;

  public byte[] toByteArray() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  /** Returns a view of the content, valid until the next write. */
  public ByteBuffer toByteBuffer() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  /** Appends the content to {@code target}. */
  public void copyTo(ByteBuffer target) {
    target.put(bytes, 0, size);
  }

  public void clear() {
    size = 0;
  }

  public void writeBoolean(boolean value) {
    writeLong(value ? 1 : 0);
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  /** Writes {@code value} in zigzag LEB128, as Protocol Buffers does for {@code sint64}. */
  public void writeLong(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }

  void writeBytes(byte[] value) {
    writeLong(value.length);
    writeRawBytes(value);
  }

  void writeRawBytes(byte[] value) {
    reserve(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  private void reserve(int count) {
    if (size + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + count, bytes.length * 2));
    }
  }
}
