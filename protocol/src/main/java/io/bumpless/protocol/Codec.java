package io.bumpless.protocol;

import io.bumpless.model.Since;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.protocol.codec.Format;
import io.bumpless.protocol.codec.Formats;
import java.nio.ByteBuffer;

/**
 * The binary encoding of a record or sealed interface, derived from its declaration. Any change to
 * the declaration changes the format, and so needs a new version of the file or connection that
 * carries it.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final Format format;

  private Codec(Class<T> type, int version) {
    this.type = type;
    this.format = Formats.derive(type, version);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, Formats.LATEST_VERSION);
  }

  /** Returns the codec of format {@code version}, which lacks what {@link Since} marks as later. */
  public static <T> Codec<T> of(Class<T> type, int version) {
    return new Codec<>(type, version);
  }

  public byte[] encode(T value) {
    ByteSink sink = new ByteSink();
    encode(value, sink);
    return sink.toByteArray();
  }

  /** Appends {@code value} to a sink that the caller reuses. */
  public void encode(T value, ByteSink sink) {
    format.write(value, sink);
  }

  public T decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  /**
   * Decodes all remaining bytes of {@code source}.
   *
   * @throws MalformedDataException if they are not exactly one value
   */
  public T decode(ByteBuffer source) {
    return decode(source, true);
  }

  /** Decodes the value with which {@code bytes} start. */
  public T decodePrefix(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes), false);
  }

  private T decode(ByteBuffer source, boolean isWhole) {
    try {
      T value = type.cast(format.read(source));
      if (isWhole && source.hasRemaining()) {
        throw new IllegalArgumentException(source.remaining() + " bytes follow the value");
      }
      return value;
    } catch (RuntimeException e) {
      throw new MalformedDataException("malformed " + type.getSimpleName() + ": " + e, e);
    }
  }
}
