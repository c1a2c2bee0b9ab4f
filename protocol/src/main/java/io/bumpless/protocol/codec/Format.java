package io.bumpless.protocol.codec;

import java.nio.ByteBuffer;

/** The binary form of one Java type. */
public interface Format {

  void write(Object value, ByteSink sink);

  Object read(ByteBuffer source);
}
