package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.loader.PooledClasses;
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
import java.nio.charset.StandardCharsets;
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
  private final ClassScope scope;
  private final ComponentObjects objects;
  private final StateLayout layout;
  private final StateLayout requiredLayout;

  // What a step needs of the source and of the current object, each of which is a cache miss away.
  private final Timing timing;
  private final long seed;
  private final long wcetUs;
  private final int inputCount;
  private final int sameTickInputCount;
  private final boolean stepsWhenAbsent;
  private final boolean failsWithInput;
  private final boolean hasCacheAllowance;
  private Component component;
  private @Nullable TableHandle firstTable;
  private @Nullable Runnable skippedStepAction;
  private @Nullable PooledClasses pooledClasses;

  private long bytesUntilLeakCheck;
  private @Nullable ComponentLog log;
  private @Nullable String alarm;

  // Those of the running or last step.
  private @Nullable TableSet stepTables;
  private long stepTick;
  private boolean areTablesAccessible;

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
    this.scope = scope;
    ComponentDefinition definition = source.definition();
    timing = source.timing();
    seed =
        UUID.nameUUIDFromBytes(definition.name().getBytes(StandardCharsets.UTF_8))
            .getMostSignificantBits();
    wcetUs = definition.wcetUs();
    sameTickInputCount = definition.inputs().size();
    inputCount = sameTickInputCount + definition.delayedInputs().size();
    stepsWhenAbsent = definition.stepWhenAbsent();
    failsWithInput = definition.onFailedInput() == ComponentDefinition.FailedInputPolicy.FAIL;
    hasCacheAllowance = source.hasCacheAllowance();
    objects = new ComponentObjects(this, source, scope, typeSupplier);
    bindObject(objects.getCurrent());
    layout = objects.getCurrent().layout();
    requiredLayout = getDeclarations().getRequiredLayout(layout);
    bytesUntilLeakCheck = objects.getCurrent().leakDetector().drawIntervalBytes();
  }

  /** Returns another object of this definition, in {@code copy} of its classes. */
  BoundComponent createInCopy(PooledClasses copy) {
    return LargeStack.callOrRepeat(
        () -> new BoundComponent(source, scope, () -> copy.copyType(getType())));
  }

  /** Creates the objects that steps switch to while another step holds this one's classes. */
  public void prepareSpareObjects() {
    if (pooledClasses != null) {
      objects.prepareSpares(pooledClasses);
    }
  }

  ClassScope getScope() {
    return scope;
  }

  @Nullable PooledClasses getPooledClasses() {
    return pooledClasses;
  }

  public ComponentDefinition getDefinition() {
    return source.definition();
  }

  public StateLayout getLayout() {
    return layout;
  }

  /** Returns the layout without an optional table. */
  public StateLayout getRequiredLayout() {
    return requiredLayout;
  }

  public ComponentProfile createProfile() {
    return getDeclarations().createProfile(layout);
  }

  public SortedMap<String, Double> readMetrics() {
    return getDeclarations().readMetrics();
  }

  public @Nullable String getAlarm() {
    return alarm;
  }

  /** Sends the component's log lines to the process log; a rehearsal's are dropped. */
  public void enableLog() {
    log = new ComponentLog(getDefinition().name());
  }

  public void checkSuccessorOf(ComponentDefinition previous) {
    Predecessor predecessor =
        new Predecessor(previous.type(), previous.version(), new Parameters(previous.params()));
    runWithSetupBudget("", () -> component.checkSuccessorOf(predecessor));
  }

  /** Returns the origin of each table of the initial state. */
  public List<TableOrigin> planInitialState() {
    return new MigrationPlanner(NO_STATE, layout).finish(getDeclarations());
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
          return planner.finish(getDeclarations());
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

  /** Reads fields at both ends of this object, to prefetch it. The result has no meaning. */
  public long touchFields() {
    return seed + (stepTables == null ? 1 : 0);
  }

  /** Like {@link #touchFields}, for the component's own object and its first table. */
  public long touchObject() {
    // Testing its class is the only way to read an arbitrary component.
    long sum = component instanceof Record ? 1 : 0;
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
    return skippedStepAction != null;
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
            objects.replaceCorruptClasses();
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
      objects.recreateCurrent();
      tables.restartStep();
      return callStep(context, tables, tick, inputs, output, isSkipped, hasCacheAllowance);
    } finally {
      releaseClasses(acquired);
    }
  }

  private @Nullable PooledClasses acquireClasses() {
    return pooledClasses == null ? null : objects.acquireClasses(pooledClasses);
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
      objects.releaseLeak(log);
      bytesUntilLeakCheck = objects.getCurrent().leakDetector().drawIntervalBytes();
    }
    context.reset(tick, inputs, inputCount, sameTickInputCount, log);
    // Storing a reference makes the next collection scan this object, even if it is the same.
    if (stepTables != tables) {
      stepTables = tables;
    }
    stepTick = tick;
    areTablesAccessible = true;
    ExecutionBudget.armStep(wcetUs, hasAllowance, seed, timing, context);
    try {
      Throwable failure = invokeComponent(context, output, isSkipped);
      if (!hasAllowance || Failures.isExhaustion(failure) || !ExecutionBudget.isExceeded()) {
        return failure;
      }
    } finally {
      bytesUntilLeakCheck -= ExecutionBudget.disarm();
      areTablesAccessible = false;
    }
    tables.restartStep();
    return callStep(context, tables, tick, inputs, output, isSkipped, false);
  }

  private @Nullable Throwable invokeComponent(
      StepContext context, Value output, boolean isSkipped) {
    try {
      if (isSkipped) {
        requireNonNull(skippedStepAction).run();
      } else {
        component.step(context);
      }
    } catch (Throwable e) {
      Failures.rethrowIfFatal(e, getType());
      if (scope == ClassScope.REHEARSAL && pooledClasses != null && Failures.isExhaustion(e)) {
        // The abort may have left a static cache half filled, which no later change must inherit.
        pooledClasses.removeFromPool();
      }
      output.setMarker(ValueKind.FAILED);
      return e;
    }
    if (alarm != null || context.getAlarm() != null) {
      alarm = context.getAlarm();
    }
    context.exposeOutputAs(output);
    return null;
  }

  /** Makes {@code object} the one that steps. */
  void bindObject(ComponentObject object) {
    component = object.component();
    firstTable = object.declarations().getFirstTable();
    skippedStepAction = object.declarations().getSkippedStepAction();
    pooledClasses = object.findPooledClasses();
  }

  long getStepTick() {
    return stepTick;
  }

  TableSet getBoundTables() {
    if (!areTablesAccessible) {
      throw new IllegalStateException("a table is accessible only in Component.step");
    }
    return requireNonNull(stepTables);
  }

  /** Runs {@code call} without access to the tables, and without charging the current step. */
  <T> T callIsolated(Supplier<T> call) {
    boolean wereTablesAccessible = areTablesAccessible;
    areTablesAccessible = false;
    try {
      return ExecutionBudget.callWithOwnBudget(wcetUs, call);
    } finally {
      areTablesAccessible = wereTablesAccessible;
    }
  }

  private ComponentType getType() {
    return objects.getCurrent().type();
  }

  private Declarations getDeclarations() {
    return objects.getCurrent().declarations();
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
    return LargeStack.callOrRepeat(() -> SetupCalls.callWithBudget(failurePrefix, getType(), call));
  }
}
