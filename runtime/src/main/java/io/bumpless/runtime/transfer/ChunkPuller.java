package io.bumpless.runtime.transfer;

import io.bumpless.runtime.Environment;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The flow control of a download. It requests chunks of numbered blocks from one source at a time,
 * as far as the source's {@link TransferWindow} and the writer allow, and passes them on in order.
 */
public final class ChunkPuller {
  private static final long RETRY_INTERVAL_NS = 600_000_000;

  /** Includes the chunks in flight. */
  private static final long MAX_UNWRITTEN_BYTES = 8 << 20;

  /** The sizes of the content's blocks. */
  public interface Blocks {
    int getBlockCount();

    /**
     * Returns the end of the longest chunk from {@code firstBlock} that has at most {@code
     * maxBytes}, or one block.
     */
    int findEndBlock(int firstBlock, int maxBytes);

    int countBytes(int firstBlock, int endBlock);
  }

  /** The messages and the destination of one kind of download. */
  public interface Handler {
    void requestBlocks(String source, int firstBlock, int endBlock);

    /** Writes the next chunk, and then runs {@code onWritten} on the event loop. */
    void writeBlocks(int firstBlock, int endBlock, byte[] bytes, Runnable onWritten);
  }

  private record Request(int endBlock, int sizeBytes, long sentNs) {}

  private record Received(int endBlock, byte[] bytes) {}

  private final Environment environment;
  private final Function<String, TransferWindow> windowsBySource;
  private final Blocks blocks;
  private final Handler handler;
  private final NavigableMap<Integer, Request> requests = new TreeMap<>();
  private final Map<Integer, Received> earlyChunks = new HashMap<>();
  private String source;
  private StallTimer timer;
  private int requestedEndBlock;
  private int receivedEndBlock;
  private long receivedBytes;
  private long requestedBytes;
  private long writtenBytes;

  public ChunkPuller(
      Environment environment,
      Function<String, TransferWindow> windowsBySource,
      Blocks blocks,
      Handler handler,
      String source) {
    this.environment = environment;
    this.windowsBySource = windowsBySource;
    this.blocks = blocks;
    this.handler = handler;
    this.source = source;
    timer = createTimer(environment, source);
  }

  public String getSource() {
    return source;
  }

  public int getReceivedEndBlock() {
    return receivedEndBlock;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns true after the last write. */
  public boolean isComplete() {
    return receivedEndBlock == blocks.getBlockCount() && writtenBytes == receivedBytes;
  }

  /** Continues at the first missing block. */
  public void switchSource(String newSource) {
    cancelRequests();
    source = newSource;
    timer = createTimer(environment, newSource);
  }

  public void cancelRequests() {
    requests.values().forEach(request -> getWindow().release(request.sizeBytes()));
    requests.clear();
    earlyChunks.clear();
    requestedEndBlock = receivedEndBlock;
    requestedBytes = receivedBytes;
  }

  /** Sends the requests for which there is room. Call it after each chunk and each write. */
  public void requestChunks() {
    TransferWindow window = getWindow();
    while (requestedEndBlock < blocks.getBlockCount()
        && requestedBytes - writtenBytes < MAX_UNWRITTEN_BYTES
        && window.getChunkBytes() > 0) {
      int endBlock = blocks.findEndBlock(requestedEndBlock, window.getChunkBytes());
      Request request =
          new Request(endBlock, blocks.countBytes(requestedEndBlock, endBlock), getNowNs());
      if (requests.isEmpty()) {
        timer.restart(request.sentNs());
      }
      requests.put(requestedEndBlock, request);
      window.acquire(request.sizeBytes());
      handler.requestBlocks(source, requestedEndBlock, endBlock);
      requestedEndBlock = endBlock;
      requestedBytes += request.sizeBytes();
    }
  }

  public void handleChunk(String sender, int firstBlock, byte[] bytes) {
    Request request = requests.get(firstBlock);
    if (request == null || !sender.equals(source) || bytes.length != request.sizeBytes()) {
      return;
    }
    requests.remove(firstBlock);
    getWindow().release(request.sizeBytes());
    getWindow().recordDelivery(request.sizeBytes(), request.sentNs(), getNowNs());
    earlyChunks.put(firstBlock, new Received(request.endBlock(), bytes));
    for (Received next; (next = earlyChunks.remove(receivedEndBlock)) != null; ) {
      submitWrite(next);
    }
  }

  /** Repeats the outstanding requests, and returns true, if their source has stalled. */
  public boolean repeatIfStalled() {
    boolean isStalled = !requests.isEmpty() && timer.checkExpiry(getNowNs());
    if (isStalled) {
      requests.forEach(
          (firstBlock, request) -> handler.requestBlocks(source, firstBlock, request.endBlock()));
    }
    return isStalled;
  }

  private static StallTimer createTimer(Environment environment, String source) {
    return new StallTimer(
        environment.transport(), source, RETRY_INTERVAL_NS, environment.clock().getMonotonicNs());
  }

  private void submitWrite(Received chunk) {
    timer.restart(getNowNs());
    int firstBlock = receivedEndBlock;
    receivedEndBlock = chunk.endBlock();
    receivedBytes += chunk.bytes().length;
    handler.writeBlocks(
        firstBlock, chunk.endBlock(), chunk.bytes(), () -> writtenBytes += chunk.bytes().length);
  }

  private TransferWindow getWindow() {
    return windowsBySource.apply(source);
  }

  private long getNowNs() {
    return environment.clock().getMonotonicNs();
  }
}
