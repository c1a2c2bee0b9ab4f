package io.bumpless.node.raft;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.ManagerPeerMessage.FetchImage;
import io.bumpless.protocol.ManagerPeerMessage.ImageChunk;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves this manager's {@link RaftImage}, in chunks, to recovering peers. */
final class ImageServer {
  static final Codec<RaftImage> CODEC = Codec.of(RaftImage.class);

  private static final int CHUNK_BYTES = 256 << 10;
  private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(30);

  private final Environment environment;
  private final Map<String, Capture> capturesByPeer = new TreeMap<>();

  private static final class Capture {
    final long requestId;
    long lastRequestNs;
    byte @Nullable [] encodedImage;

    Capture(long requestId) {
      this.requestId = requestId;
    }
  }

  ImageServer(Environment environment) {
    this.environment = environment;
  }

  void handleFetch(String peer, FetchImage request, RaftSource source) {
    Capture capture = capturesByPeer.get(peer);
    if (capture == null || capture.requestId != request.requestId()) {
      if (request.offset() != 0) {
        return;
      }
      capture = startCapture(peer, request.requestId(), source);
    }
    capture.lastRequestNs = environment.clock().getMonotonicNs();
    sendChunk(peer, capture, request.offset());
  }

  void releaseIdleCaptures() {
    long nowNs = environment.clock().getMonotonicNs();
    capturesByPeer.values().removeIf(capture -> nowNs - capture.lastRequestNs > RETENTION_NS);
  }

  private Capture startCapture(String peer, long requestId, RaftSource source) {
    Capture capture = new Capture(requestId);
    capturesByPeer.put(peer, capture);
    environment
        .scheduler()
        .submit(
            Scheduler.Lane.COMPUTE,
            () -> source.captureImage().map(CODEC::encode),
            encoded -> {
              capture.encodedImage = encoded.orElse(null);
              sendChunk(peer, capture, 0);
            });
    return capture;
  }

  private void sendChunk(String peer, Capture capture, int offset) {
    byte[] image = capture.encodedImage;
    if (image == null || offset < 0 || offset >= image.length) {
      return;
    }
    byte[] bytes = Arrays.copyOfRange(image, offset, Math.min(offset + CHUNK_BYTES, image.length));
    ImageChunk chunk = new ImageChunk(capture.requestId, image.length, offset, bytes);
    environment.transport().send(peer, Transport.TrafficClass.BULK, chunk);
  }
}
