package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.ReadSnapshot;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotAnswer;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotOffer;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotQuery;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotUnavailable;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source side of snapshot transfers, from running replicas and from disk. */
public final class SnapshotServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotServer.class);

  /** A transfer without a request for this long has lost its destination, and is freed. */
  private static final long IDLE_TIMEOUT_NS = 5_000_000_000L;

  private static final class Upload {
    final String destination;
    final ReadSnapshot firstRequest;

    /** Null until the replica has stepped the requested tick. */
    @Nullable ServedImage served;

    /** The open uploads that share {@link #served}, this one included. */
    List<Upload> readers = new ArrayList<>();

    long lastRequestNs;
    long releasedBytes;

    Upload(String destination, ReadSnapshot firstRequest) {
      this.destination = destination;
      this.firstRequest = firstRequest;
    }
  }

  private final Environment environment;
  private final LiveStates liveStates;
  private final CheckpointStore store;
  private final Pacer pacer;
  private final Map<Long, Upload> uploads = new LinkedHashMap<>();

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
      } else {
        findCutOffer(query)
            .ifPresent(offer -> answers.add(new SnapshotAnswer(query.queryId(), offer)));
      }
    }
    environment.transport().send(sender, new WorkerPeerMessage.SnapshotsFound(answers));
  }

  public void handleRead(String sender, ReadSnapshot request) {
    Upload upload = uploads.get(request.transferId());
    if (upload == null) {
      upload = request.offset() == 0 ? openUpload(sender, request) : null;
      if (upload == null) {
        sendReply(sender, new SnapshotUnavailable(request.transferId()));
        return;
      }
      uploads.put(request.transferId(), upload);
    }
    upload.lastRequestNs = environment.clock().getMonotonicNs();
    upload.releasedBytes = Math.max(upload.releasedBytes, request.receivedBytes());
    if (upload.served != null && request.offset() >= upload.releasedBytes) {
      submitRead(upload, upload.served, request);
    }
  }

  /** Takes over {@code image}, and shares it among the uploads that wait for its tick. */
  public void serveRequestedImage(SnapshotImage image) {
    ServedImage served = new ServedImage(image);
    List<Upload> readers = new ArrayList<>();
    for (Upload upload : uploads.values()) {
      if (upload.served == null
          && upload.firstRequest.streamId() == image.getStreamId()
          && upload.firstRequest.tick() == image.getTick()) {
        upload.served = served;
        upload.readers = readers;
        readers.add(upload);
        submitRead(upload, served, upload.firstRequest);
      }
    }
    if (readers.isEmpty()) {
      closeImage(image);
    }
  }

  public void closeUpload(long transferId) {
    Upload upload = uploads.remove(transferId);
    if (upload != null && upload.served != null) {
      upload.readers.remove(upload);
      if (upload.readers.isEmpty()) {
        closeImage(upload.served.getImage());
      }
    }
  }

  public void closeIdleUploads(long nowNs) {
    for (long transferId : List.copyOf(uploads.keySet())) {
      if (nowNs - requireNonNull(uploads.get(transferId)).lastRequestNs > IDLE_TIMEOUT_NS) {
        closeUpload(transferId);
      }
    }
  }

  /**
   * The snapshot of the cut has passed the vote. Without it, a third replica could not return to
   * end a series of disputes.
   */
  private Optional<SnapshotOffer> findCutOffer(SnapshotQuery query) {
    long cutTick = liveStates.getCutTick(query.streamId());
    return Optional.ofNullable(store.findImage(query.streamId(), cutTick))
        .filter(image -> image.getTick() == cutTick && cutTick >= query.minimumTick())
        .map(image -> new SnapshotOffer(cutTick, image.getSizeBytes(), false));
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

  private @Nullable Upload openUpload(String destination, ReadSnapshot request) {
    Upload upload = new Upload(destination, request);
    SnapshotImage image = openImage(request.streamId(), request.tick());
    if (image != null) {
      upload.served = new ServedImage(image);
      upload.readers.add(upload);
      return upload;
    }
    SnapshotOffer offer = liveStates.getOffer(request.streamId());
    if (request.length() > 0
        || offer == null
        || offer.tick() >= request.tick()
        || liveStates.isDisputed()) {
      return null;
    }
    liveStates.requestImage(request.streamId(), request.tick());
    return upload;
  }

  private void submitRead(Upload upload, ServedImage served, ReadSnapshot request) {
    SnapshotImage image = served.getImage();
    if (request.offset() > image.getSizeBytes()) {
      // The destination has the size of another replica's image.
      closeUpload(request.transferId());
      sendReply(upload.destination, new SnapshotUnavailable(request.transferId()));
      return;
    }
    long releasedBytes = getCommonReleasedBytes(upload.readers);
    pacer.submit(
        image.getLane(),
        () -> served.readChunk(request, releasedBytes),
        reply -> {
          if (reply instanceof SnapshotUnavailable) {
            LOGGER.warn(
                "Deleting an unreadable snapshot: streamId={} tick={}",
                image.getStreamId(),
                image.getTick());
            store.deleteRange(image.getStreamId(), image.getTick(), image.getTick() + 1);
          }
          sendReply(upload.destination, reply);
        });
  }

  private static long getCommonReleasedBytes(List<Upload> readers) {
    long releasedBytes = Long.MAX_VALUE;
    for (Upload reader : readers) {
      releasedBytes = Math.min(releasedBytes, reader.releasedBytes);
    }
    return releasedBytes;
  }

  private void closeImage(SnapshotImage image) {
    environment.scheduler().execute(image.getLane(), image::close, () -> {});
  }

  private void sendReply(String peer, WorkerPeerMessage reply) {
    environment.transport().send(peer, Transport.TrafficClass.BULK, reply);
  }
}
