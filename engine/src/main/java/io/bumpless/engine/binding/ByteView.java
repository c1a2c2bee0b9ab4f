package io.bumpless.engine.binding;

import io.bumpless.engine.loader.support.Meter;
import io.bumpless.sdk.Input;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.zip.CRC32;

/** A reusable read-only view of part of an array, as an input or a record. */
sealed class ByteView implements Input permits WritableByteView {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] ABSENT = new byte[0];

  private final CRC32 crc = new CRC32();
  byte[] array = ABSENT;
  int start;
  private int sizeBytes;

  void wrap(byte[] array, int start, int sizeBytes) {
    this.array = array;
    this.start = start;
    this.sizeBytes = sizeBytes;
  }

  /** Moves the view to the bytes that follow it. */
  void moveToNext() {
    start += sizeBytes;
  }

  void setAbsent() {
    wrap(ABSENT, 0, 0);
  }

  @Override
  public boolean isPresent() {
    return array != ABSENT;
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public byte getByte(int offset) {
    return array[locate(offset, 1)];
  }

  @Override
  public int getInt(int offset) {
    return (int) INTS.get(array, locate(offset, Integer.BYTES));
  }

  @Override
  public long getLong(int offset) {
    return (long) LONGS.get(array, locate(offset, Long.BYTES));
  }

  @Override
  public void getBytes(int offset, byte[] target, int targetIndex, int count) {
    System.arraycopy(array, locateRange(offset, count, 1), target, targetIndex, count);
  }

  @Override
  public void getLongs(int offset, long[] target, int targetIndex, int count) {
    int arrayIndex = locateRange(offset, count, Long.BYTES);
    for (int i = 0; i < count; i++) {
      target[targetIndex + i] = (long) LONGS.get(array, arrayIndex + i * Long.BYTES);
    }
  }

  @Override
  public void getDoubles(int offset, double[] target, int targetIndex, int count) {
    int arrayIndex = locateRange(offset, count, Double.BYTES);
    for (int i = 0; i < count; i++) {
      long bits = (long) LONGS.get(array, arrayIndex + i * Double.BYTES);
      target[targetIndex + i] = Double.longBitsToDouble(bits);
    }
  }

  @Override
  public long computeCrc32() {
    crc.reset();
    crc.update(array, locateRange(0, sizeBytes, 1), sizeBytes);
    return crc.getValue();
  }

  final int locate(int offset, int accessBytes) {
    return start + Objects.checkFromIndexSize(offset, accessBytes, sizeBytes);
  }

  /** Checks a bulk access, and charges it to the execution budget. */
  final int locateRange(int offset, int count, int elementBytes) {
    Objects.checkFromIndexSize(offset, (long) count * elementBytes, sizeBytes);
    Meter.chargeCopy(count);
    return start + offset;
  }
}
