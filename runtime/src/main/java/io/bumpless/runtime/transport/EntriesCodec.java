package io.bumpless.runtime.transport;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.protocol.codec.ByteSource;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * Writes and reads the usual encoding of a {@link StreamMessage.Entries} without allocating an
 * array. It is confined to one event loop.
 */
final class EntriesCodec {
  /** A larger message gets its own array, so that the reused one stays small. */
  private static final int MAX_READ_BYTES = 2 << 20;

  private final short tag;
  private final ByteSink sizeSink = new ByteSink();
  private final ByteBuffer prefix = ByteBuffer.allocate(Long.BYTES);
  private byte[] receivedBatch = new byte[TlsSocket.RECORD_BYTES];

  EntriesCodec(Codec<Message> codec) {
    tag = ByteBuffer.wrap(codec.encode(new StreamMessage.Entries(new byte[0]))).getShort();
  }

  /**
   * Returns the body for the first {@code sizeBytes} of {@code batch}, valid until the next call.
   */
  ByteBuffer[] encodeParts(byte[] batch, int sizeBytes) {
    sizeSink.clear();
    sizeSink.writeInt(sizeBytes);
    sizeSink.copyTo(prefix.clear().putShort(tag));
    return new ByteBuffer[] {
      prefix.flip(), ByteBuffer.wrap(batch, 0, sizeBytes), sizeSink.toByteBuffer()
    };
  }

  boolean canRead(ByteBuffer body) {
    return body.remaining() >= Short.BYTES
        && body.remaining() <= MAX_READ_BYTES
        && body.getShort(body.position()) == tag;
  }

  /** Returns a message whose batch the next call overwrites. */
  StreamMessage.Entries readMessage(ByteBuffer body) throws ProtocolException {
    body.getShort();
    int sizeBytes = ByteSource.readInt(body);
    if (sizeBytes >= 0 && sizeBytes <= body.remaining()) {
      if (sizeBytes > receivedBatch.length) {
        receivedBatch = new byte[Math.min(2 * sizeBytes, MAX_READ_BYTES)];
      }
      body.get(receivedBatch, 0, sizeBytes);
      if (ByteSource.readInt(body) == sizeBytes && !body.hasRemaining()) {
        return new StreamMessage.Entries(receivedBatch, sizeBytes);
      }
    }
    throw new ProtocolException("a batch with sizeBytes=" + sizeBytes + " does not fill its frame");
  }
}
