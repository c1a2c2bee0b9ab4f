package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.loader.PooledClasses;
import io.bumpless.engine.loader.RetainedMemory;
import io.bumpless.engine.loader.instrument.SemanticsChange;
import io.bumpless.engine.loader.support.CorruptClassesError;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.engine.loader.support.LargeStack;
import io.bumpless.engine.state.StateLayout;
import io.bumpless.engine.state.TableSet;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Parameters;
import io.bumpless.sdk.Predecessor;
import io.bumpless.sdk.Table;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One component object and the SDK objects around it. Every call into the component runs under an
 * execution budget. One thread at a time may use it.
 */
public final class BoundComponent {
  private static final StateLayout NO_STATE = new StateLayout("", List.of());

  private final ComponentSource source;
  private final ComponentDefinition definition;
  private final Timing timing;
  private final ClassScope scope;
  private final long seed;
  private final StateLayout layout;
  private final StateLayout requiredLayout;

  // Copies of the definition's fields, which lies on another memory page.
  private final int inputCount;
  private final int sameTickInputCount;
  private final boolean stepsWhenAbsent;
  private final boolean failsWithInput;
  private final boolean hasCacheAllowance;
  private final long wcetUs;

  private ComponentType type;
  private @Nullable PooledClasses pooledClasses;
  private Component component;
  private volatile Declarations declarations;
  private LeakDetector leakDetector = new LeakDetector();
  private long bytesUntilLeakCheck = leakDetector.drawIntervalBytes();
  private @Nullable SpareObjects spareObjects;
  private boolean hasReportedLeak;
  private @Nullable TableSet boundTables;
  private long stepTick;
  private @Nullable ComponentLog log;
  private @Nullable Table firstTable;
  private @Nullable String alarm;

  /**
   * Creates the component.
   *
   * @throws ComponentException if the type is unknown or refuses the definition
   */
  public static BoundComponent create(ComponentSource source, ClassScope scope) {
    return LargeStack.callOrRepeat(
        () -> new BoundComponent(source, scope, () -> source.typeFactory().apply(scope)));
  }

  private BoundComponent(
      ComponentSource source, ClassScope scope, Supplier<ComponentType> typeSupplier) {
    this.source = source;
    definition = source.definition();
    timing = source.timing();
    hasCacheAllowance = source.hasCacheAllowance();
    this.scope = scope;
    seed =
        UUID.nameUUIDFromBytes(definition.name().getBytes(StandardCharsets.UTF_8))
            .getMostSignificantBits();
    sameTickInputCount = definition.inputs().size();
    stepsWhenAbsent = definition.stepWhenAbsent();
    failsWithInput = definition.onFailedInput() == ComponentDefinition.FailedInputPolicy.FAIL;
    wcetUs = definition.wcetUs();
    declarations = new Declarations(this, definition);
    inputCount = declarations.getInputNames().size();
    ComponentType ownType = callWithSetupBudget("", null, typeSupplier);
    type = ownType;
    pooledClasses = PooledClasses.findClasses(ownType);
    component = callWithSetupBudget("", ownType, () -> ownType.create(declarations));
    layout = callWithSetupBudget("", ownType, declarations::finish);
    firstTable = declarations.getFirstTable();
    requiredLayout = declarations.getRequiredLayout(layout);
    assignJvmHashes(ownType, component, declarations);
  }

  /** Returns another object of this definition, in {@code copy} of its classes. */
  BoundComponent createInCopy(PooledClasses copy) {
    return LargeStack.callOrRepeat(
        () -> new BoundComponent(source, scope, () -> copy.copyType(type)));
  }

  /** Creates the objects that steps switch to while another step holds this one's classes. */
  public void prepareSpareObjects() {
    if (pooledClasses == null) {
      return;
    }
    try {
      for (PooledClasses copy : pooledClasses.listPreparedCopies(scope)) {
        if (!copy.equals(pooledClasses)) {
          getSpareObjects().addObject(copy, createObject(copy.copyType(type)));
        }
      }
    } catch (OutOfMemoryError _) {
      // The component runs without them.
    }
  }

  ClassScope getScope() {
    return scope;
  }

  @Nullable PooledClasses getPooledClasses() {
    return pooledClasses;
  }

  public ComponentDefinition getDefinition() {
    return definition;
  }

  public StateLayout getLayout() {
    return layout;
  }

  /** Returns the layout without an optional table. */
  public StateLayout getRequiredLayout() {
    return requiredLayout;
  }

  public ComponentProfile createProfile() {
    return declarations.createProfile(layout);
  }

  public SortedMap<String, Double> readMetrics() {
    return declarations.readMetrics();
  }

  public @Nullable String getAlarm() {
    return alarm;
  }

  /** Sends the component's log lines to the process log; a rehearsal's are dropped. */
  public void enableLog() {
    log = new ComponentLog(definition.name());
  }

  public void checkSuccessorOf(ComponentDefinition previous) {
    Predecessor predecessor =
        new Predecessor(previous.type(), previous.version(), new Parameters(previous.params()));
    runWithSetupBudget("", () -> component.checkSuccessorOf(predecessor));
  }

  /** Returns the origin of each table of the initial state. */
  public List<TableOrigin> planInitialState() {
    return new MigrationPlanner(NO_STATE, layout).finish(declarations);
  }

  /**
   * Returns the origin of each table in a state of layout {@code source}.
   *
   * @throws ComponentException if the component refuses that layout
   */
  public List<TableOrigin> planMigration(StateLayout source) {
    MigrationPlanner planner = new MigrationPlanner(source, layout);
    return callRepeatably(
        "no migration from state format \"" + source + "\" to \"" + layout + "\": ",
        () -> {
          if (!source.equals(layout) && !source.getTables().isEmpty()) {
            component.planMigration(planner);
          }
          return planner.finish(declarations);
        });
  }

  /** Returns the author's samples. Delayed inputs stay absent, as a component must expect. */
  public Value[] createSampleInputs(long tick) {
    Value[] inputs = new Value[inputCount];
    PooledClasses acquired = acquireClasses();
    try {
      Arrays.setAll(inputs, i -> i < sameTickInputCount ? createSampleInput(i, tick) : new Value());
    } finally {
      releaseClasses(acquired);
    }
    return inputs;
  }

  private Value createSampleInput(int inputIndex, long tick) {
    OutputBuffer sample = new OutputBuffer();
    runWithSetupBudget(
        "writeSampleInput failed: ", () -> component.writeSampleInput(inputIndex, tick, sample));
    Value value = new Value();
    sample.exposeAs(value);
    return value;
  }

  /** Reads the objects that a step reads, to prefetch them. The result has no meaning. */
  public long touchObjects() {
    // Testing its class is the only way to read an arbitrary component.
    long sum = wcetUs + (component instanceof Record ? 1 : 0) + (log == null ? 1 : 0);
    return firstTable == null ? sum : sum + firstTable.getRecordBytes();
  }

  /** Returns the marker that replaces a step with {@code inputs}, or PRESENT if the step runs. */
  public ValueKind classifyInputs(Value[] inputs) {
    boolean isStepping = stepsWhenAbsent;
    for (int i = 0; i < sameTickInputCount; i++) {
      ValueKind kind = inputs[i].kind();
      if (kind == ValueKind.FAILED && failsWithInput) {
        return ValueKind.FAILED;
      }
      isStepping |= kind == ValueKind.PRESENT;
    }
    return isStepping ? ValueKind.PRESENT : ValueKind.ABSENT;
  }

  /**
   * Calls the component's step, inside a step of {@code tables} that the caller begins and ends.
   *
   * @return null if it wrote {@code output}, otherwise what the component threw
   */
  public @Nullable Throwable tryStep(
      StepContext context, TableSet tables, long tick, Value[] inputs, Value output) {
    return tryCall(context, tables, tick, inputs, output, false);
  }

  public boolean hasSkippedStepAction() {
    return declarations.getSkippedStepAction() != null;
  }

  /** Like {@link #tryStep}, for a component that {@link #hasSkippedStepAction}. */
  public @Nullable Throwable trySkippedStep(
      StepContext context, TableSet tables, long tick, Value[] inputs, Value output) {
    return tryCall(context, tables, tick, inputs, output, true);
  }

  private @Nullable Throwable tryCall(
      StepContext context,
      TableSet tables,
      long tick,
      Value[] inputs,
      Value output,
      boolean isSkipped) {
    try {
      return attemptCall(context, tables, tick, inputs, output, isSkipped);
    } catch (StackOverflowError | CorruptClassesError _) {
      return LargeStack.<@Nullable Throwable>repeatCall(
          () -> {
            tables.restartStep();
            replaceCorruptClasses();
            return attemptCall(context, tables, tick, inputs, output, isSkipped);
          });
    }
  }

  private @Nullable Throwable attemptCall(
      StepContext context,
      TableSet tables,
      long tick,
      Value[] inputs,
      Value output,
      boolean isSkipped) {
    PooledClasses acquired = acquireClasses();
    try {
      return callStep(context, tables, tick, inputs, output, isSkipped, hasCacheAllowance);
    } catch (OutOfMemoryError _) {
      recreateComponent(type);
      tables.restartStep();
      return callStep(context, tables, tick, inputs, output, isSkipped, hasCacheAllowance);
    } finally {
      releaseClasses(acquired);
    }
  }

  private void replaceCorruptClasses() {
    if (ComponentCode.isCorrupt(type)) {
      spareObjects = null;
      recreateComponent(source.typeFactory().apply(scope));
    }
  }

  /** Moves the component to another copy of its classes if a concurrent step uses its own. */
  private @Nullable PooledClasses acquireClasses() {
    if (pooledClasses == null) {
      return null;
    }
    if (spareObjects != null) {
      spareObjects.refreshObjects();
    }
    PooledClasses acquired = pooledClasses.acquireCopy(scope);
    if (!acquired.equals(pooledClasses)) {
      try {
        switchCopy(pooledClasses, acquired);
      } catch (RuntimeException | Error e) {
        acquired.release();
        throw e;
      }
    }
    return acquired;
  }

  private void switchCopy(PooledClasses source, PooledClasses target) {
    ComponentObject spare = getSpareObjects().removeObject(target);
    ComponentObject previous = new ComponentObject(type, component, declarations, leakDetector);
    setObject(spare != null ? spare : createObject(target.copyType(type)));
    getSpareObjects().addObject(source, previous);
  }

  private SpareObjects getSpareObjects() {
    if (spareObjects == null) {
      spareObjects = new SpareObjects();
    }
    return spareObjects;
  }

  private static void releaseClasses(@Nullable PooledClasses acquired) {
    if (acquired != null) {
      acquired.release();
    }
  }

  /**
   * What a step costs depends on which caches earlier steps of this replica have filled. So one
   * that needs its allowance is repeated without, and every replica judges the cost with full
   * caches.
   */
  private @Nullable Throwable callStep(
      StepContext context,
      TableSet tables,
      long tick,
      Value[] inputs,
      Value output,
      boolean isSkipped,
      boolean hasAllowance) {
    if (bytesUntilLeakCheck < 0) {
      releaseLeak();
      bytesUntilLeakCheck = leakDetector.drawIntervalBytes();
    }
    context.reset(tick, inputs, inputCount, log);
    boundTables = tables;
    stepTick = tick;
    ExecutionBudget.armStep(wcetUs, hasAllowance, seed, timing, context);
    try {
      Throwable failure = invokeComponent(context, output, isSkipped);
      if (!hasAllowance || Failures.isExhaustion(failure) || !ExecutionBudget.isExceeded()) {
        return failure;
      }
    } finally {
      bytesUntilLeakCheck -= ExecutionBudget.disarm();
      boundTables = null;
    }
    tables.restartStep();
    return callStep(context, tables, tick, inputs, output, isSkipped, false);
  }

  private @Nullable Throwable invokeComponent(
      StepContext context, Value output, boolean isSkipped) {
    try {
      if (isSkipped) {
        requireNonNull(declarations.getSkippedStepAction()).run();
      } else {
        component.step(context);
      }
    } catch (Throwable e) {
      Failures.rethrowIfFatal(e, type);
      if (scope == ClassScope.REHEARSAL && pooledClasses != null && Failures.isExhaustion(e)) {
        // The abort may have left a static cache half filled, which no later change must inherit.
        pooledClasses.removeFromPool();
      }
      output.setMarker(ValueKind.FAILED);
      return e;
    }
    alarm = context.getAlarm();
    context.exposeOutputAs(output);
    return null;
  }

  private void assignJvmHashes(ComponentType newType, Component created, Declarations declared) {
    if (!SemanticsChange.ORDERED_HASH_COLLECTIONS.isIn(definition.semanticsVersion())) {
      RetainedMemory.assignJvmHashes(newType, listRoots(created, declared));
    }
  }

  private static List<Object> listRoots(Component component, Declarations declarations) {
    List<Object> roots = new ArrayList<>(List.of(component));
    declarations.collectCacheRoots(roots);
    return roots;
  }

  private void releaseLeak() {
    LeakDetector.Leak leak = leakDetector.findLeak(type, listRoots(component, declarations));
    if (leak == LeakDetector.Leak.NONE) {
      return;
    }
    if (log != null && !hasReportedLeak) {
      log.reportLeak(leak == LeakDetector.Leak.STATIC_FIELDS);
      hasReportedLeak = true;
    }
    if (leak == LeakDetector.Leak.INSTANCE_FIELDS) {
      recreateComponent(type);
      return;
    }
    if (pooledClasses != null) {
      pooledClasses.removeFromPool();
    }
    spareObjects = null;
    ComponentType previousType = type;
    recreateComponent(ComponentCode.reloadType(type));
    RetainedMemory.releaseStaticFields(previousType);
  }

  /** Fields are scratch space by contract, so a new object computes the same outputs. */
  private void recreateComponent(ComponentType newType) {
    setObject(createObject(newType));
  }

  private ComponentObject createObject(ComponentType newType) {
    return LargeStack.callOrRepeat(
        () -> {
          Declarations repeated = new Declarations(this, definition);
          Component created = callWithSetupBudget("", newType, () -> newType.create(repeated));
          repeated.finish();
          assignJvmHashes(newType, created, repeated);
          return new ComponentObject(newType, created, repeated, new LeakDetector());
        });
  }

  private void setObject(ComponentObject object) {
    object.declarations().restoreMetrics(readMetrics());
    type = object.type();
    component = object.component();
    declarations = object.declarations();
    firstTable = declarations.getFirstTable();
    leakDetector = object.leakDetector();
    pooledClasses = PooledClasses.findClasses(type);
  }

  long getStepTick() {
    return stepTick;
  }

  TableSet getBoundTables() {
    if (boundTables == null) {
      throw new IllegalStateException("a table is accessible only in Component.step");
    }
    return boundTables;
  }

  /** Runs {@code call} without access to the tables, and without charging the current step. */
  <T> T callIsolated(Supplier<T> call) {
    TableSet suspendedTables = boundTables;
    boundTables = null;
    try {
      return ExecutionBudget.callWithOwnBudget(definition.wcetUs(), call);
    } finally {
      boundTables = suspendedTables;
    }
  }

  private void runWithSetupBudget(String failurePrefix, Runnable call) {
    callRepeatably(
        failurePrefix,
        () -> {
          call.run();
          return call;
        });
  }

  private <T> T callRepeatably(String failurePrefix, Supplier<T> call) {
    return LargeStack.callOrRepeat(() -> callWithSetupBudget(failurePrefix, type, call));
  }

  private static <T> T callWithSetupBudget(
      String failurePrefix, @Nullable ComponentType callee, Supplier<T> call) {
    try {
      return requireNonNull(
          ExecutionBudget.callWithOwnBudget(ExecutionBudget.SETUP_US, call),
          "the component returned null");
    } catch (Throwable e) {
      Failures.rethrowIfFatal(e, callee);
      throw Failures.toRefusal(failurePrefix, e);
    }
  }
}
