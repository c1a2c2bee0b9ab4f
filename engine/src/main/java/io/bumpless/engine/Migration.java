package io.bumpless.engine;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.binding.RecordException;
import io.bumpless.engine.binding.TablePlan;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.memory.ReferenceCounted;
import io.bumpless.engine.migration.Pass;
import io.bumpless.engine.migration.TableConverter;
import io.bumpless.engine.state.Backoff;
import io.bumpless.engine.state.StoredTable;
import io.bumpless.engine.state.TableSet;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts a running {@link State} to the format of a new {@link Instance}.
 *
 * <p>The outcome is by definition the component's conversion of the state at the switch: a new
 * state, or a failure if any record has no conversion. The background work is only a cache of it.
 * {@link #advance} runs on one background thread; every other method runs between steps on the
 * stepping thread, except for the progress and {@link #close}.
 */
public final class Migration extends ReferenceCounted implements TableSet.WriteObserver {
  private final Instance successor;
  private final State sourceState;
  private final TableSet source;
  private final long[] initialRecordCounts;

  /** The background thread fills this before it publishes the first pass. */
  private final List<TableConverter> converters = new ArrayList<>();

  private volatile @Nullable Pass pass;
  private volatile @Nullable String refusal;
  private volatile @Nullable VirtualMachineError error;
  private boolean hasSeenPass;
  private long observedStepCount;
  private boolean isFinished;

  Migration(Instance successor, State sourceState) {
    this.sourceState = sourceState;
    source = sourceState.getTables();
    source.addReference();
    this.successor = successor;

    initialRecordCounts = source.getRecordCounts();
    observedStepCount = source.getStepCount();
    source.addObserver(this);
  }

  /** Converts about {@code maxBytes} more. Call it again whenever {@link #isReady} is false. */
  public void advance(long maxBytes) {
    if (!tryAddReference()) {
      return;
    }
    try {
      if (pass == null && refusal == null && error == null) {
        plan();
      }
      Pass current = pass;
      if (current != null && error == null) {
        current.advance(maxBytes);
      }
    } catch (VirtualMachineError e) {
      error = e;
    } finally {
      dropReference();
    }
  }

  /** Converts the records that the last step wrote. If it is not called, the next step calls it. */
  public void catchUp() {
    var _ = observeWrites();
  }

  @Override
  public boolean observeWrites() {
    if (error != null || !tryAddReference()) {
      return false;
    }
    try {
      boolean hasNewWrites = observedStepCount != source.getStepCount();
      observedStepCount = source.getStepCount();
      // A pass or claim that is not visible after this fence will see the writes of the step.
      VarHandle.fullFence();
      Pass current = pass;
      if (current != null && current.getFailure() == null) {
        current.catchUp(hasNewWrites, !hasSeenPass);
        hasSeenPass = true;
      } else if (current != null && hasNewWrites && !current.isStillFailing()) {
        // A failed pass ignored the writes since its failure.
        pass = new Pass(source, converters, source.getRecordCounts());
      }
      return true;
    } catch (VirtualMachineError e) {
      error = e;
      return false;
    } finally {
      dropReference();
    }
  }

  /**
   * Returns true if the outcome for the current state is known: {@link #getError}, {@link
   * #getFailure}, or else {@link #finish}. A step that repairs the failing record makes it false
   * again.
   */
  public boolean isReady() {
    if (getFailure() != null || error != null) {
      return true;
    }
    return hasSeenPass && requireNonNull(pass).isComplete();
  }

  /**
   * Returns true if a switch may be scheduled. Unlike {@link #isReady}, that leaves out the large
   * records that steps keep writing, whose conversion can end only after the last step.
   */
  public boolean isKeepingUp() {
    return isReady() || (hasSeenPass && requireNonNull(pass).isKeepingUp());
  }

  /** Returns why the current state has no conversion, or null if no failure is known. */
  public @Nullable String getFailure() {
    catchUp();
    Pass current = pass;
    RecordException failure = current == null ? null : current.getFailure();
    return failure == null ? refusal : failure.getMessage();
  }

  /**
   * Returns the error of the JVM that ended this migration, or null. Unlike a failure, it need not
   * occur on another replica or in another attempt.
   */
  public @Nullable VirtualMachineError getError() {
    return error;
  }

  public long getCompletedBytes() {
    Pass current = pass;
    return current == null ? 0 : current.getCompletedBytes();
  }

  public long getTotalBytes() {
    Pass current = pass;
    return current == null ? successor.getProfile().stateBytes() : current.getTotalBytes();
  }

  /**
   * Returns the converted state and closes this migration. The caller still owns the old state.
   *
   * @throws ComponentException if the outcome is a failure
   * @throws VirtualMachineError if that ended the migration
   */
  public State finish() {
    addReference();
    try {
      catchUp();
      if (hasSeenPass) {
        requireNonNull(pass).convertStaleRecords();
      }
      if (!isReady()) {
        throw new IllegalStateException("the migration is not ready");
      }
      String failure = getFailure();
      close();
      VirtualMachineError thrown = error;
      if (thrown != null) {
        throw thrown;
      }
      if (failure != null) {
        throw new ComponentException(failure);
      }
      long[] sourceRecordCounts = source.getRecordCounts();
      List<StoredTable> tables = new ArrayList<>();
      for (TableConverter converter : converters) {
        converter.getTarget().setRecordCount(converter.getRecordCount(sourceRecordCounts));
        tables.add(converter.getTarget());
      }
      isFinished = true;
      State converted = new State(new TableSet(successor.getLayout(), tables), Backoff.NONE);
      converted.setHeldValues(sourceState.getHeldValues());
      return converted;
    } finally {
      dropReference();
    }
  }

  /** Does all remaining work on the calling thread, and then {@link #finish}. */
  public State runToCompletion() {
    while (!isClosed() && !isReady()) {
      advance(Long.MAX_VALUE);
    }
    return finish();
  }

  @Override
  protected void deallocate() {
    if (!isFinished) {
      for (TableConverter converter : converters) {
        converter.getTarget().getWords().free();
      }
    }
    source.dropReference();
  }

  private void plan() {
    try {
      TablePlan background = createPlan();
      TablePlan foreground = background.isThreadSafe() ? background : createPlan();
      for (int i = 0; i < background.getOrigins().size(); i++) {
        converters.add(new TableConverter(background, foreground, i, source, initialRecordCounts));
      }
      pass = new Pass(source, converters, initialRecordCounts);
    } catch (ComponentException e) {
      refusal = e.getMessage();
    }
  }

  private TablePlan createPlan() {
    return new TablePlan(
        successor.createComponent(ClassScope.MIGRATION),
        component -> component.planMigration(source.getLayout()));
  }
}
