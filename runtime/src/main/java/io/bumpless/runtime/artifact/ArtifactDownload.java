package io.bumpless.runtime.artifact;

import static io.bumpless.protocol.ArtifactMessage.BLOCK_BYTES;

import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.artifact.ArtifactClient.Result;
import io.bumpless.runtime.transfer.ChunkPuller;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a manager that has one JAR, and copies it. When that manager stalls or is slow, the copy
 * continues at another. Silence is no failure, because a running component must get its code when
 * the managers return; it only slows the requests down.
 */
final class ArtifactDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArtifactDownload.class);
  private static final long CHECK_INTERVAL_NS = 300_000_000;
  private static final long SLOW_CHECK_INTERVAL_NS = 2_000_000_000;
  private static final int MAX_FAST_LOCATE_COUNT = 30;
  private static final int CHECKS_PER_RATE = 4;
  private static final int MAX_STALL_COUNT = 2;
  private static final int MAX_CORRUPT_COPY_COUNT = 3;

  /** More than one, because a deposed leader may answer until it notices. */
  private static final int MAX_DENIAL_COUNT = 8;

  private enum State {
    LOCATING,
    COPYING,
    VERIFYING,
    ENDED
  }

  private record FileBlocks(int sizeBytes) implements ChunkPuller.Blocks {
    @Override
    public int getBlockCount() {
      return Math.ceilDiv(sizeBytes, BLOCK_BYTES);
    }

    @Override
    public int findEndBlock(int firstBlock, int maxBytes) {
      return Math.min(getBlockCount(), firstBlock + Math.max(1, maxBytes / BLOCK_BYTES));
    }

    @Override
    public int countBytes(int firstBlock, int endBlock) {
      return Math.min(sizeBytes, endBlock * BLOCK_BYTES) - firstBlock * BLOCK_BYTES;
    }
  }

  private final ArtifactClient client;
  private final String sha256;
  private final Consumer<Result> onResult;
  private final Map<String, Long> intervalBytesByManager = new HashMap<>();
  private State state = State.LOCATING;
  private @Nullable Copy copy;
  private @Nullable String fasterManager;
  private int managerIndex;
  private int locateCount;

  /** How many more managers may be asked before the next check. */
  private int redirectCount;

  private int denialCount;
  private int corruptCopyCount;

  ArtifactDownload(ArtifactClient client, String sha256, Consumer<Result> onResult) {
    this.client = client;
    this.sha256 = sha256;
    this.onResult = onResult;
    managerIndex = client.environment.random().nextInt(client.managers.size());
  }

  /** Sends the due requests, and arranges its own next call. */
  void checkTimeouts() {
    if (state == State.ENDED) {
      return;
    }
    if (state == State.COPYING
        && copy != null
        && copy.puller.repeatIfStalled()
        && ++copy.stallCount >= MAX_STALL_COUNT) {
      leaveSource(copy);
    }
    if (state == State.COPYING && copy != null && ++copy.checkCount % CHECKS_PER_RATE == 0) {
      findFasterManager(copy);
    }
    if (state == State.LOCATING) {
      if (++locateCount == MAX_FAST_LOCATE_COUNT) {
        LOGGER.warn(
            "Waiting for the JAR {}: no manager supplied it after {} requests",
            sha256,
            locateCount);
      }
      redirectCount = client.managers.size() - 1;
      askNextManager();
    }
    client.requestChunks();
    client
        .environment
        .scheduler()
        .schedule(
            locateCount < MAX_FAST_LOCATE_COUNT ? CHECK_INTERVAL_NS : SLOW_CHECK_INTERVAL_NS,
            this::checkTimeouts);
  }

  void handleReply(String manager, ArtifactMessage.Reply reply) {
    switch (reply) {
      case ArtifactMessage.Location(_, int sizeBytes) -> {
        if (state == State.LOCATING || (state == State.COPYING && manager.equals(fasterManager))) {
          startCopying(manager, sizeBytes);
        }
      }
      case ArtifactMessage.Chunk(_, int firstBlock, byte[] bytes) -> {
        if (copy != null) {
          copy.puller.handleChunk(manager, firstBlock, bytes);
        }
      }
      case ArtifactMessage.Missing(_, boolean isUnknown) -> handleMissing(manager, isUnknown);
    }
  }

  void requestChunks() {
    if (state == State.COPYING && copy != null) {
      copy.puller.requestChunks();
    }
  }

  void cancelDownload() {
    state = State.ENDED;
    discardCopy();
  }

  private void handleMissing(String manager, boolean isUnknown) {
    if (state == State.COPYING && copy != null && manager.equals(copy.puller.getSource())) {
      leaveSource(copy);
    }
    if (state != State.LOCATING) {
      return;
    }
    if (isUnknown && ++denialCount == MAX_DENIAL_COUNT) {
      finishDownload(new Result.Failed("the managers do not have the JAR " + sha256));
    } else if (!isUnknown && redirectCount-- > 0) {
      askNextManager();
    }
  }

  /** Asks a manager that is untried or was twice as fast, unless the copy is about to end. */
  private void findFasterManager(Copy current) {
    long receivedBytes = current.puller.getReceivedBytes();
    long intervalBytes = receivedBytes - current.intervalStartBytes;
    current.intervalStartBytes = receivedBytes;
    intervalBytesByManager.put(current.puller.getSource(), intervalBytes);
    if (fasterManager != null) {
      // It has not answered, or lacks the file.
      intervalBytesByManager.put(fasterManager, 0L);
    }
    fasterManager =
        client.managers.stream()
            .max(Comparator.comparingLong(this::getIntervalBytes))
            .filter(manager -> getIntervalBytes(manager) > 2 * intervalBytes)
            .filter(_ -> current.sizeBytes - receivedBytes > 2 * intervalBytes)
            .orElse(null);
    if (fasterManager != null) {
      sendRequest(fasterManager, new ArtifactMessage.Locate(sha256));
    }
  }

  private long getIntervalBytes(String manager) {
    return intervalBytesByManager.getOrDefault(manager, Long.MAX_VALUE);
  }

  private void askNextManager() {
    managerIndex = (managerIndex + 1) % client.managers.size();
    sendRequest(client.managers.get(managerIndex), new ArtifactMessage.Locate(sha256));
  }

  private void startCopying(String manager, int sizeBytes) {
    state = State.COPYING;
    locateCount = 0;
    fasterManager = null;
    Copy current = copy;
    if (current == null || current.sizeBytes != sizeBytes) {
      discardCopy();
      current = new Copy(manager, sizeBytes);
      copy = current;
    }
    current.puller.switchSource(manager);
    current.sources.add(manager);
    current.stallCount = 0;
    verifyIfComplete(current);
  }

  private void leaveSource(Copy current) {
    current.puller.cancelRequests();
    state = State.LOCATING;
  }

  private void verifyIfComplete(Copy current) {
    if (state == State.COPYING && current.equals(copy) && current.puller.isComplete()) {
      state = State.VERIFYING;
      client
          .environment
          .scheduler()
          .submit(
              current.executor, current.writer::commitFile, actual -> handleHash(current, actual));
    }
  }

  private void handleHash(Copy current, String actualSha256) {
    if (state != State.VERIFYING) {
      return;
    }
    copy = null;
    if (actualSha256.equals(sha256)) {
      finishDownload(new Result.Stored(current.sizeBytes));
      return;
    }
    current.sources.forEach(
        manager -> sendRequest(manager, new ArtifactMessage.ReportCorruption(sha256)));
    if (++corruptCopyCount == MAX_CORRUPT_COPY_COUNT) {
      finishDownload(
          new Result.Failed("the managers' copy of the JAR " + sha256 + " has another SHA-256"));
    } else {
      state = State.LOCATING;
    }
  }

  private void finishDownload(Result result) {
    cancelDownload();
    onResult.accept(result);
  }

  private void discardCopy() {
    if (copy != null) {
      copy.puller.cancelRequests();
      client.environment.scheduler().execute(copy.executor, copy.writer::discardFile, () -> {});
      copy = null;
    }
  }

  private void sendRequest(String manager, ArtifactMessage.Request request) {
    client.environment.transport().send(manager, request);
  }

  /** One attempt to write the file. */
  private final class Copy implements ChunkPuller.Handler {
    final int sizeBytes;
    final Scheduler.Executor executor;
    final ArtifactFiles.Writer writer = client.files.createWriter(sha256);
    final ChunkPuller puller;
    final Set<String> sources = new LinkedHashSet<>();
    int stallCount;
    int checkCount;
    long intervalStartBytes;

    Copy(String source, int sizeBytes) {
      this.sizeBytes = sizeBytes;
      executor = client.lanesBySize.apply(sizeBytes);
      puller =
          new ChunkPuller(
              client.environment, client::getWindow, new FileBlocks(sizeBytes), this, source);
    }

    @Override
    public void requestBlocks(String source, int firstBlock, int endBlock) {
      sendRequest(source, new ArtifactMessage.ReadBlocks(sha256, firstBlock, endBlock));
    }

    @Override
    public void writeBlocks(int firstBlock, int endBlock, byte[] bytes, Runnable onWritten) {
      stallCount = 0;
      denialCount = 0;
      client
          .environment
          .scheduler()
          .execute(
              executor,
              () -> writer.appendBytes(bytes),
              () -> {
                onWritten.run();
                client.recordWrite(bytes.length);
                verifyIfComplete(this);
              });
    }
  }
}
