package io.bumpless.protocol.codec;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/**
 * A list of elements that are encoded already, so that many messages can share that work. Encoding
 * it copies their bytes, and {@link #get} decodes them.
 */
public final class EncodedList<T> extends AbstractList<T> {
  private final List<byte[]> encodings;
  private final Function<byte[], T> decoder;

  public EncodedList(List<byte[]> encodings, Function<byte[], T> decoder) {
    this.encodings = encodings;
    this.decoder = decoder;
  }

  @Override
  public T get(int index) {
    return decoder.apply(encodings.get(index));
  }

  @Override
  public int size() {
    return encodings.size();
  }

  void writeElements(ByteSink sink) {
    for (byte[] encoding : encodings) {
      sink.writeRawBytes(encoding);
    }
  }
}
