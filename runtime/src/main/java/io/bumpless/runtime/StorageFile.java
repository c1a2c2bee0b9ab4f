package io.bumpless.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Storage}. */
public interface StorageFile extends Closeable {

  long getSize() throws IOException;

  /**
   * Fills {@code target} from {@code position}; throws {@link java.io.EOFException} if it cannot.
   */
  void read(long position, ByteBuffer target) throws IOException;

  /** Writes all remaining bytes of {@code source} at {@code position}. */
  void write(long position, ByteBuffer source) throws IOException;

  /** Makes the file's name and everything written so far durable. */
  void sync() throws IOException;
}
