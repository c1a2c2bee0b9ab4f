package io.bumpless.engine;

import io.bumpless.engine.memory.Words;
import io.bumpless.engine.state.Backoff;
import io.bumpless.engine.state.FrozenTables;
import io.bumpless.engine.state.PendingOutput;
import io.bumpless.engine.state.SnapshotHeader;
import io.bumpless.engine.state.SnapshotPolicy;
import io.bumpless.engine.state.TableSet;
import io.bumpless.model.HeldValue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The off-heap state of one replica. It outlives the instances that step it. Only the stepping
 * thread uses it, except for {@link #close}.
 */
public final class State implements AutoCloseable {
  /** Copying this much costs less than preserving the writes of the next steps. */
  private static final long MAX_COPIED_BYTES = 1024;

  private final TableSet tables;
  private Backoff backoff;
  private long historyHash;
  private SortedMap<String, HeldValue> heldValues = Collections.emptySortedMap();
  private List<PendingOutput> pendingOutputs = List.of();

  /** The content at the start of the write log. */
  private volatile @Nullable FrozenTables logStart;

  State(TableSet tables, Backoff backoff) {
    this.tables = tables;
    this.backoff = backoff;
  }

  /** Returns a builder that takes the {@code snapshotBytes} bytes of a {@link Snapshot}. */
  public static StateBuilder restore(long snapshotBytes) {
    return new RestoredStateBuilder(snapshotBytes);
  }

  public long getSizeBytes() {
    return tables.getSizeBytes();
  }

  public boolean hasGrown() {
    return getSizeBytes() > tables.getLayout().getInitialSizeBytes();
  }

  public boolean isGrowable() {
    return tables.isGrowable();
  }

  public List<Long> getRecordCounts() {
    return LongStream.of(tables.getRecordCounts()).boxed().toList();
  }

  /** Returns the format, as in the profile of an instance. */
  public String getFormat() {
    return tables.getLayout().toString();
  }

  /** Returns the hash of the steps that have led to this state. The worker maintains it. */
  public long getHistoryHash() {
    return historyHash;
  }

  public void setHistoryHash(long historyHash) {
    this.historyHash = historyHash;
  }

  /** Returns the values that {@link HeldInputs} keeps, by input name. The map never changes. */
  public SortedMap<String, HeldValue> getHeldValues() {
    return heldValues;
  }

  /** Replaces the held values of the inputs that {@code values} names, whatever their age. */
  public void putHeldValues(Map<String, HeldValue> values) {
    if (!values.isEmpty()) {
      SortedMap<String, HeldValue> merged = new TreeMap<>(heldValues);
      merged.putAll(values);
      heldValues = Collections.unmodifiableSortedMap(merged);
    }
  }

  void setHeldValues(SortedMap<String, HeldValue> heldValues) {
    this.heldValues = heldValues;
  }

  /** Returns the component's outputs that are not due yet. The worker maintains them. */
  public List<PendingOutput> getPendingOutputs() {
    return pendingOutputs;
  }

  public void setPendingOutputs(List<PendingOutput> pendingOutputs) {
    this.pendingOutputs = List.copyOf(pendingOutputs);
  }

  /** Returns a snapshot of the current content. Call it between steps. */
  public Snapshot openSnapshot() {
    return getSizeBytes() <= MAX_COPIED_BYTES
        ? new Snapshot(tables.appendRecords(encodeHeader()), null)
        : openSnapshot(SnapshotPolicy.OVERWRITE_LOG);
  }

  /** Like the other overload, but it copies no record until a step overwrites it. */
  public Snapshot openSnapshot(SnapshotPolicy policy) {
    return new Snapshot(encodeHeader(), tables.freeze(policy));
  }

  /**
   * Starts to log which words steps overwrite, and discards any previous log. One that exceeds
   * {@code maxBytes} is discarded too. Call it between steps.
   */
  public void startWriteLog(long maxBytes) {
    discardWriteLog();
    FrozenTables frozen = tables.freeze(SnapshotPolicy.OVERWRITE_LOG);
    frozen.limitLog(maxBytes);
    logStart = frozen;
  }

  /** Returns the write log, which the caller then owns, or null if there is none. */
  public @Nullable WriteLog endWriteLog() {
    FrozenTables frozen = logStart;
    logStart = null;
    if (frozen == null || frozen.isClosed()) {
      return null;
    }
    frozen.endLog();
    return new WriteLog(frozen);
  }

  /** Returns the bytes that the write log holds, and those appended since it started. */
  public OptionalLong getWriteLogBytes() {
    FrozenTables frozen = logStart;
    return frozen == null || frozen.isClosed()
        ? OptionalLong.empty()
        : OptionalLong.of(
            frozen.getLogBytes() + getSizeBytes() - LongStream.of(frozen.getTableSizes()).sum());
  }

  /**
   * Lets a running {@link Migration} convert the records that the last step wrote. Returns false if
   * there is none.
   */
  public boolean migrateWrites() {
    return tables.notifyObservers();
  }

  /**
   * Inverts a bit of the first table as faulty memory would, so no log or observer learns of it.
   */
  public void flipBit(long bitIndex) {
    Words words = tables.getTable(0).getWords();
    long wordIndex = bitIndex / Long.SIZE;
    words.set(wordIndex, words.get(wordIndex) ^ (1L << (bitIndex % Long.SIZE)));
  }

  /** Frees the memory once no snapshot, migration or rehearsal reads it. */
  @Override
  public void close() {
    tables.close();
    discardWriteLog();
  }

  public boolean isClosed() {
    return tables.isClosed();
  }

  /** Frees the write log, if there is one. Like {@link #close}, any thread may call it. */
  public void discardWriteLog() {
    FrozenTables frozen = logStart;
    if (frozen != null) {
      frozen.close();
    }
  }

  private byte[] encodeHeader() {
    return new SnapshotHeader(
            tables.getLayout(),
            tables.getRecordCounts(),
            backoff,
            historyHash,
            heldValues,
            pendingOutputs)
        .encode();
  }

  TableSet getTables() {
    return tables;
  }

  Backoff getBackoff() {
    return backoff;
  }

  void setBackoff(Backoff backoff) {
    this.backoff = backoff;
  }
}
