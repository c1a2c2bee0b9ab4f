package io.bumpless.engine.binding;

import io.bumpless.sdk.ReadableBytes;
import io.bumpless.sdk.WritableBytes;

/**
 * A view of an output or a new record. It is a separate class so that no cast makes an input
 * writable.
 */
final class WritableByteView extends ByteView implements WritableBytes {

  @Override
  public void setByte(int offset, byte value) {
    array[locate(offset, 1)] = value;
  }

  @Override
  public void setInt(int offset, int value) {
    INTS.set(array, locate(offset, Integer.BYTES), value);
  }

  @Override
  public void setLong(int offset, long value) {
    LONGS.set(array, locate(offset, Long.BYTES), value);
  }

  @Override
  public void setBytes(int offset, ReadableBytes source) {
    // The array holds other records and payloads, so a component's own class must not receive it.
    if (source instanceof ByteView view) {
      setBytes(offset, view.array, view.start, view.getSizeBytes());
    } else {
      for (int i = 0; i < source.getSizeBytes(); i++) {
        setByte(offset + i, source.getByte(i));
      }
    }
  }

  @Override
  public void setBytes(int offset, byte[] source, int sourceIndex, int count) {
    System.arraycopy(source, sourceIndex, array, locateRange(offset, count, 1), count);
  }

  @Override
  public void setLongs(int offset, long[] source, int sourceIndex, int count) {
    int arrayIndex = locateRange(offset, count, Long.BYTES);
    for (int i = 0; i < count; i++) {
      LONGS.set(array, arrayIndex + i * Long.BYTES, source[sourceIndex + i]);
    }
  }

  @Override
  public void setDoubles(int offset, double[] source, int sourceIndex, int count) {
    int arrayIndex = locateRange(offset, count, Double.BYTES);
    for (int i = 0; i < count; i++) {
      long bits = Double.doubleToLongBits(source[sourceIndex + i]);
      LONGS.set(array, arrayIndex + i * Double.BYTES, bits);
    }
  }
}
