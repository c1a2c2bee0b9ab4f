package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.ReadSnapshot;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotAnswer;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotChunk;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotOffer;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotQuery;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotUnavailable;
import io.bumpless.protocol.codec.ChunkArrays;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source side of snapshot transfers, from running replicas and from disk. */
public final class SnapshotServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotServer.class);

  /** A transfer without a request for this long has lost its destination, and is freed. */
  private static final long IDLE_TIMEOUT_NS = 5_000_000_000L;

  private static final class Upload {
    final SnapshotImage image;
    long lastRequestNs;
    long releasedBytes;

    Upload(SnapshotImage image) {
      this.image = image;
    }
  }

  private final Environment environment;
  private final LiveStates liveStates;
  private final CheckpointStore store;
  private final Pacer pacer;
  private final Map<Long, Upload> uploads = new HashMap<>();

  public SnapshotServer(
      Environment environment, LiveStates liveStates, CheckpointStore store, Pacer pacer) {
    this.environment = environment;
    this.liveStates = liveStates;
    this.store = store;
    this.pacer = pacer;
  }

  public void handleFind(String sender, List<SnapshotQuery> queries) {
    List<SnapshotAnswer> answers = new ArrayList<>(queries.size());
    // A copy of a wrong state would outvote the right one. The sender repeats an unanswered query.
    boolean isDisputed = liveStates.isDisputed();
    for (SnapshotQuery query : queries) {
      if (!isDisputed || query.maximumTick() != Long.MAX_VALUE) {
        answers.add(new SnapshotAnswer(query.queryId(), findOffer(query)));
      }
    }
    environment.transport().send(sender, new WorkerPeerMessage.SnapshotsFound(answers));
  }

  public void handleRead(String sender, ReadSnapshot request) {
    Upload upload = uploads.get(request.transferId());
    if (upload == null) {
      SnapshotImage image =
          request.offset() == 0 ? openImage(request.streamId(), request.tick()) : null;
      if (image == null) {
        sendReply(sender, new SnapshotUnavailable(request.transferId()));
        return;
      }
      upload = new Upload(image);
      uploads.put(request.transferId(), upload);
    }
    upload.lastRequestNs = environment.clock().getMonotonicNs();
    upload.releasedBytes = Math.max(upload.releasedBytes, request.receivedBytes());
    if (request.offset() < upload.releasedBytes) {
      return;
    }
    SnapshotImage image = upload.image;
    pacer.submit(
        image.getLane(),
        () -> readChunk(image, request),
        reply -> {
          if (reply instanceof SnapshotUnavailable) {
            LOGGER.warn(
                "Deleting an unreadable snapshot: streamId={} tick={}",
                image.getStreamId(),
                image.getTick());
            store.deleteRange(image.getStreamId(), image.getTick(), image.getTick() + 1);
          }
          sendReply(sender, reply);
        });
  }

  public void closeUpload(long transferId) {
    Upload upload = uploads.remove(transferId);
    if (upload != null) {
      environment.scheduler().execute(upload.image.getLane(), upload.image::close, () -> {});
    }
  }

  public void closeIdleUploads(long nowNs) {
    for (long transferId : List.copyOf(uploads.keySet())) {
      if (nowNs - requireNonNull(uploads.get(transferId)).lastRequestNs > IDLE_TIMEOUT_NS) {
        closeUpload(transferId);
      }
    }
  }

  private @Nullable SnapshotOffer findOffer(SnapshotQuery query) {
    SnapshotOffer offer = query.acceptsLive() ? liveStates.getOffer(query.streamId()) : null;
    if (offer != null && offer.tick() > query.maximumTick()) {
      offer = null;
    }
    SnapshotImage stored = store.findImage(query.streamId(), query.maximumTick());
    if (stored != null && (offer == null || stored.getTick() > offer.tick())) {
      offer = new SnapshotOffer(stored.getTick(), stored.getSizeBytes(), false);
    }
    return offer != null && offer.tick() >= query.minimumTick() ? offer : null;
  }

  /**
   * Returns the snapshot of {@code tick}, which may be {@link ReadSnapshot#CURRENT_TICK}, or null.
   */
  @Nullable SnapshotImage openImage(int streamId, long tick) {
    if (tick == ReadSnapshot.CURRENT_TICK) {
      return liveStates.getOffer(streamId) == null ? null : liveStates.openImage(streamId);
    }
    SnapshotImage stored = store.findImage(streamId, tick);
    return stored != null && stored.getTick() == tick ? stored : null;
  }

  private static WorkerPeerMessage readChunk(SnapshotImage image, ReadSnapshot request)
      throws IOException {
    image.release(request.receivedBytes());
    byte[] bytes =
        ChunkArrays.acquireArray(
            (int) Math.min(request.length(), image.getSizeBytes() - request.offset()));
    if (!image.read(request.offset(), bytes, bytes.length)) {
      return new SnapshotUnavailable(request.transferId());
    }
    return new SnapshotChunk(
        request.transferId(),
        image.getTick(),
        image.getSizeBytes(),
        request.offset(),
        bytes,
        Checksums.computeCrc32c(bytes));
  }

  private void sendReply(String peer, WorkerPeerMessage reply) {
    environment.transport().send(peer, Transport.TrafficClass.BULK, reply);
  }
}
