package io.bumpless.engine.binding;

import io.bumpless.engine.loader.support.Meter;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.WritableBytes;

/** A reusable payload that a component writes. */
final class OutputBuffer implements Output {
  private static final int INITIAL_CAPACITY_BYTES = 64;
  private static final byte[] ZEROS = new byte[1024];

  private final WritableByteView view = new WritableByteView();
  private byte[] array = new byte[INITIAL_CAPACITY_BYTES];

  @Override
  public WritableBytes allocate(int sizeBytes) {
    if (sizeBytes < 0 || sizeBytes > Value.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "output sizeBytes=" + sizeBytes + "; expected 0 to " + Value.MAX_PAYLOAD_BYTES);
    }
    Meter.chargeCopy(sizeBytes);
    if (sizeBytes > array.length) {
      array = new byte[Math.clamp(2L * array.length, sizeBytes, Value.MAX_PAYLOAD_BYTES)];
    } else {
      // Without the optimizing compiler, Arrays.fill writes one byte at a time.
      for (int offset = 0; offset < sizeBytes; offset += ZEROS.length) {
        System.arraycopy(ZEROS, 0, array, offset, Math.min(ZEROS.length, sizeBytes - offset));
      }
    }
    view.wrap(array, 0, sizeBytes);
    return view;
  }

  void clear() {
    view.wrap(array, 0, 0);
  }

  /** Makes {@code value} a view of the payload. */
  void exposeAs(Value value) {
    value.wrap(ValueKind.PRESENT, array, 0, view.getSizeBytes());
  }
}
