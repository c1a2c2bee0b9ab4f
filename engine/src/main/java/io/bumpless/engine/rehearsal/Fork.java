package io.bumpless.engine.rehearsal;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.binding.BoundComponent;
import io.bumpless.engine.binding.StepContext;
import io.bumpless.engine.binding.TableOrigin;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.memory.Words;
import io.bumpless.engine.state.FrozenTable;
import io.bumpless.engine.state.FrozenTables;
import io.bumpless.engine.state.IndexedTableReader;
import io.bumpless.engine.state.RecordSource;
import io.bumpless.engine.state.StoredTable;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.engine.state.TableSet;
import io.bumpless.engine.state.UndoLog;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A component object with a private, discardable state. */
public final class Fork implements AutoCloseable {
  /** A table up to this size is copied, so that its accesses cost what they cost live. */
  private static final long MAX_COPIED_BYTES = 256 << 10;

  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final BoundComponent component;
  private final List<OverlayWords> overlays = new ArrayList<>();
  private final TableSet tables;
  private final StepContext context = new StepContext();

  /**
   * What one step did.
   *
   * @param failure what the component threw, or null
   * @param writeDigest hash of the positions and final values of the written words
   * @param overlayAccessCount accesses that were slower than those of a live state
   */
  public record Outcome(
      Value output,
      @Nullable Throwable failure,
      long writeDigest,
      long cpuNs,
      long overlayAccessCount) {}

  /**
   * Forks {@code base}, migrated if its format differs, or the initial state if it is null.
   *
   * @throws ComponentException if the migration or initialization fails
   */
  public Fork(Function<ClassScope, BoundComponent> componentFactory, @Nullable FrozenTables base) {
    component = componentFactory.apply(ClassScope.REHEARSAL);
    // An overlay computes records during a step, which must not disturb the step's scratch space.
    boolean computesRecords = base == null || !base.getLayout().equals(component.getLayout());
    BoundComponent planner =
        computesRecords ? componentFactory.apply(ClassScope.THREAD) : component;
    List<TableOrigin> origins =
        base == null ? planner.planInitialState() : planner.planMigration(base.getLayout());
    List<StoredTable> forked = new ArrayList<>();
    try {
      for (TableOrigin origin : origins) {
        int sourceIndex = origin.getSourceIndex();
        FrozenTable source = base == null || sourceIndex < 0 ? null : base.getTable(sourceIndex);
        forked.add(forkTable(origin, source));
      }
    } catch (ComponentException e) {
      forked.forEach(table -> table.getWords().free());
      throw e;
    }
    tables = new TableSet(component.getLayout(), forked);
  }

  public BoundComponent getComponent() {
    return component;
  }

  /** Runs one step, and undoes it if it fails or {@code isKept} is false. */
  public Outcome step(long tick, Value[] inputs, LongSupplier threadCpuNs, boolean isKept) {
    Value output = new Value();
    long startAccessCount = countOverlayAccesses();
    boolean isCommitted = false;
    tables.beginStep();
    try {
      long startNs = threadCpuNs.getAsLong();
      Throwable failure = component.tryStep(context, tables, tick, inputs, output);
      long cpuNs = threadCpuNs.getAsLong() - startNs;
      long accessCount = countOverlayAccesses() - startAccessCount;
      output.wrap(output.kind(), output.copyPayload(), 0, output.length());
      isCommitted = isKept && failure == null;
      return new Outcome(output, failure, computeWriteDigest(), cpuNs, accessCount);
    } finally {
      tables.endStep(isCommitted);
    }
  }

  /**
   * Like {@link #step}, for code that is not being judged. An error of the JVM is a failure of that
   * step, because in running code it must not block the change that cures it. The step is not
   * timed.
   */
  public Outcome stepRunningCode(long tick, Value[] inputs) {
    try {
      return step(tick, inputs, () -> 0, true);
    } catch (VirtualMachineError e) {
      Value output = new Value();
      output.wrap(ValueKind.FAILED, new byte[0], 0, 0);
      return new Outcome(output, e, 0, 0, 0);
    }
  }

  @Override
  public void close() {
    tables.close();
  }

  private StoredTable forkTable(TableOrigin origin, @Nullable FrozenTable source) {
    TableLayout layout = origin.getLayout();
    RecordSource records =
        origin.openRecords(source == null ? null : new IndexedTableReader(source));
    long sourceRecordCount = source == null ? 0 : source.getRecordCount();
    long recordCount = Math.min(origin.getRecordCount(sourceRecordCount), layout.maxRecordCount());
    if (recordCount * layout.recordBytes() > MAX_COPIED_BYTES) {
      OverlayWords overlay = new OverlayWords(layout, records, recordCount);
      overlays.add(overlay);
      return new StoredTable(layout, recordCount, overlay);
    }
    byte[] content = new byte[(int) recordCount * layout.recordBytes()];
    records.readRecords(0, (int) recordCount, content);
    StoredTable copy = StoredTable.allocate(layout, recordCount);
    copy.writeRecords(0, (int) recordCount, content);
    return copy;
  }

  private long countOverlayAccesses() {
    long accessCount = 0;
    for (OverlayWords overlay : overlays) {
      accessCount += overlay.getAccessCount();
    }
    return accessCount;
  }

  private long computeWriteDigest() {
    UndoLog writes = tables.getUndoLog();
    long digest = tables.getSizeBytes();
    for (int entry = writes.getLastEntry(); entry >= 0; entry = writes.getPreviousEntry(entry)) {
      Words words = tables.getTable(writes.getTableIndex(entry)).getWords();
      long wordIndex = writes.getWordIndex(entry);
      digest = addToDigest(addToDigest(digest, writes.getTableIndex(entry)), wordIndex);
      for (int i = 0; i < writes.getWordCount(entry); i++) {
        digest = addToDigest(digest, words.get(wordIndex + i));
      }
    }
    return digest;
  }

  private static long addToDigest(long digest, long value) {
    return Long.rotateLeft((digest ^ value) * DIGEST_MULTIPLIER, Integer.SIZE - 1);
  }
}
