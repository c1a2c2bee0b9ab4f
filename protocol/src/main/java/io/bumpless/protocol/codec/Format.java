package io.bumpless.protocol.codec;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The binary form of one Java type. It is a class, because interface calls cost a table search. */
public abstract class Format {
  public abstract void write(Object value, ByteSink sink);

  public abstract Object read(ByteBuffer source);

  /** Writes a component that is not {@link Nullable}. */
  public final void writeRequired(@Nullable Object value, ByteSink sink, String name) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is null but not @Nullable");
    }
    write(value, sink);
  }

  /** Writes a boolean that says if there is a value, then the value. */
  public final void writeNullable(@Nullable Object value, ByteSink sink) {
    sink.writeBoolean(value != null);
    if (value != null) {
      write(value, sink);
    }
  }

  public final @Nullable Object readNullable(ByteBuffer source) {
    return ByteSource.readBoolean(source) ? read(source) : null;
  }
}
