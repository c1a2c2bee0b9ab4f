package io.bumpless.runtime.transport;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.security.Identity;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits the work that one client certificate causes on the event loop, over all its connections.
 * Each connection, frame and byte has a cost in time, which a token bucket refills in real time.
 * Nodes and concentrators are exempt. It is thread-safe.
 */
final class ClientLimits {
  static final int CONNECTIONS_PER_SECOND = 20;
  static final int FRAMES_PER_SECOND = 500;
  static final int BYTES_PER_SECOND = 8_000_000;

  /**
   * Only inputs may be larger: they decode as one array, where a list costs an object per element.
   */
  static final int MAX_REQUEST_BYTES = 4_096;

  /** Holds the largest frame on each connection of a substation. */
  static final int MAX_BUFFER_BYTES = 16 << 20;

  private static final long SECOND_NS = 1_000_000_000;
  private static final long BURST_NS = SECOND_NS;

  /** The tag of the message family, and the tag within it. */
  private static final int TAG_BYTES = 2;

  private final ByteBuffer inputsTag;
  private final TokenBuckets<Identity> buckets = new TokenBuckets<>(BURST_NS);
  private final Map<Identity, Integer> bufferBytesByPeer = new ConcurrentHashMap<>();

  private volatile int framesPerSecond = FRAMES_PER_SECOND;
  private volatile int bytesPerSecond = BYTES_PER_SECOND;

  ClientLimits(Codec<Message> codec) {
    inputsTag =
        ByteBuffer.wrap(codec.encode(new SubstationRequest.Inputs(0, new byte[0])), 0, TAG_BYTES);
  }

  void scaleFrameRate(int factor) {
    framesPerSecond = factor * FRAMES_PER_SECOND;
  }

  void scaleByteRate(int factor) {
    bytesPerSecond = factor * BYTES_PER_SECOND;
  }

  void admitConnection(Identity peer, long nowNs) throws ProtocolException {
    if (isLimited(peer)) {
      chargeCost(peer, SECOND_NS / CONNECTIONS_PER_SECOND, nowNs);
    }
  }

  /** Call it as bytes arrive, whether or not they complete a frame. */
  void admitBytes(Identity peer, int sizeBytes, long nowNs) throws ProtocolException {
    if (isLimited(peer)) {
      chargeCost(peer, SECOND_NS * sizeBytes / bytesPerSecond, nowNs);
    }
  }

  /**
   * Adds {@code growthBytes}, which may be negative, to the frame buffers of {@code peer}. Returns
   * false if they have grown beyond their limit.
   */
  boolean resizeBuffers(Identity peer, int growthBytes) {
    return growthBytes == 0
        || !isLimited(peer)
        || bufferBytesByPeer.merge(peer, growthBytes, Integer::sum) <= MAX_BUFFER_BYTES
        || growthBytes < 0;
  }

  /** Call it before {@code body} is decoded. */
  void admitFrame(Identity peer, ByteBuffer body, long nowNs) throws ProtocolException {
    if (!isLimited(peer)) {
      return;
    }
    int sizeBytes = body.remaining();
    chargeCost(peer, SECOND_NS / framesPerSecond, nowNs);
    if (sizeBytes > MAX_REQUEST_BYTES
        && !body.slice(body.position(), TAG_BYTES).equals(inputsTag)) {
      throw new ProtocolException(
          "a request of " + sizeBytes + " bytes exceeds the limit of " + MAX_REQUEST_BYTES);
    }
  }

  private static boolean isLimited(Identity peer) {
    return !peer.kind().isNode() && peer.kind() != Identity.Kind.CONCENTRATOR;
  }

  private void chargeCost(Identity peer, long costNs, long nowNs) throws ProtocolException {
    if (!buckets.tryCharge(peer, costNs, nowNs)) {
      throw new ProtocolException(
          peer.name()
              + " exceeds its rate limit of "
              + framesPerSecond
              + " frames, "
              + bytesPerSecond
              + " bytes or "
              + CONNECTIONS_PER_SECOND
              + " connections a second");
    }
  }
}
