package io.bumpless.rig.cluster;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The mapped file whose value, in microseconds, a node's clock adds to the wall time. */
public final class ClockOffset {
  private static final VarHandle OFFSET =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final ByteBuffer mapping;

  ClockOffset(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
    }
  }

  public void addOffset(long offsetUs) {
    var _ = (long) OFFSET.getAndAdd(mapping, 0, offsetUs);
  }
}
