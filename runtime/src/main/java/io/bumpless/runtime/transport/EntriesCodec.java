package io.bumpless.runtime.transport;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.protocol.codec.ByteSource;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * Writes and reads the usual encoding of a {@link StreamMessage.Entries} that fits one TLS record,
 * without allocating an array. It is confined to one event loop.
 */
final class EntriesCodec {
  /** Leaves room in a record for the frame's length, the tag and two varints. */
  static final int MAX_BATCH_BYTES = TlsSocket.RECORD_BYTES - 16;

  private final short tag;
  private final ByteSink sizeSink = new ByteSink();
  private final byte[] receivedBatch = new byte[TlsSocket.RECORD_BYTES];

  EntriesCodec(Codec<Message> codec) {
    tag = ByteBuffer.wrap(codec.encode(new StreamMessage.Entries(new byte[0]))).getShort();
  }

  /** Appends a frame with the first {@code sizeBytes} of {@code batch} to {@code target}. */
  void writeFrame(byte[] batch, int sizeBytes, ByteBuffer target) {
    sizeSink.clear();
    sizeSink.writeInt(sizeBytes);
    int frameOffset = target.position();
    target.putInt(0).putShort(tag);
    sizeSink.copyTo(target);
    target.put(batch, 0, sizeBytes);
    sizeSink.copyTo(target);
    target.putInt(frameOffset, target.position() - frameOffset - Integer.BYTES);
  }

  boolean canRead(ByteBuffer body) {
    return body.remaining() >= Short.BYTES
        && body.remaining() <= receivedBatch.length
        && body.getShort(body.position()) == tag;
  }

  /** Returns a message whose batch the next call overwrites. */
  StreamMessage.Entries readMessage(ByteBuffer body) throws ProtocolException {
    body.getShort();
    int sizeBytes = ByteSource.readInt(body);
    if (sizeBytes >= 0 && sizeBytes <= body.remaining()) {
      body.get(receivedBatch, 0, sizeBytes);
      if (ByteSource.readInt(body) == sizeBytes && !body.hasRemaining()) {
        return new StreamMessage.Entries(receivedBatch, sizeBytes);
      }
    }
    throw new ProtocolException("a batch with sizeBytes=" + sizeBytes + " does not fill its frame");
  }
}
