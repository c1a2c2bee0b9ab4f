package io.bumpless.engine;

import io.bumpless.engine.binding.BoundComponent;
import io.bumpless.engine.binding.ComponentSource;
import io.bumpless.engine.binding.Failures;
import io.bumpless.engine.binding.StepContext;
import io.bumpless.engine.binding.TableOrigin;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.memory.NativeMemory;
import io.bumpless.engine.state.Backoff;
import io.bumpless.engine.state.StateLayout;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.engine.state.TableSet;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.SemanticsVersion;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.ComponentType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One loaded component definition. It holds no state: a swap passes the same {@link State} to the
 * next instance. Construct it off the event loop; afterwards one thread at a time steps it.
 */
public final class Instance {
  private static final Timing DEFAULT_TIMING = new Timing(20, 0, 0);

  private final ComponentSource source;
  private final ClassScope scope;
  private final BoundComponent component;
  private final ComponentProfile profile;
  private final long definitionHash;
  private final boolean hasLongPeriod;
  private @Nullable StepContext ownContext;
  private @Nullable State lastSteppedState;
  private @Nullable Throwable lastFailure;
  private @Nullable StateLayout refusedLayout;
  private boolean hasFailedInput;

  /**
   * Loads {@code definition}, which a cluster has admitted, from {@code code}. It shares static
   * scratch space within {@code scope}. Unless that is PRIVATE or BACKGROUND, only one thread may
   * advance a builder of {@link #createState}.
   *
   * @throws ComponentException if the type is unknown or refuses the definition
   */
  public Instance(
      ComponentCode code, ComponentDefinition definition, Timing timing, ClassScope scope) {
    this(
        new ComponentSource(
            objectScope -> code.createAdmittedType(definition, objectScope),
            definition,
            timing,
            code.hasCacheAllowance(definition)),
        scope);
  }

  /**
   * Loads an instance outside a running network, and refuses code that a cluster would not admit.
   * Its clock assumes 20 ticks a second.
   */
  public Instance(ComponentCode code, ComponentDefinition definition) {
    this(code, definition, ClassScope.PRIVATE);
  }

  private Instance(ComponentCode code, ComponentDefinition definition, ClassScope scope) {
    this(
        new ComponentSource(
            objectScope -> code.createType(definition, objectScope),
            definition,
            DEFAULT_TIMING,
            code.hasCacheAllowance(definition)),
        scope);
  }

  /** Loads an instance outside a running network, which only the calling thread uses. */
  public static Instance createForCurrentThread(
      ComponentCode code, ComponentDefinition definition) {
    return new Instance(code, definition, ClassScope.THREAD);
  }

  private Instance(ComponentSource source, ClassScope scope) {
    this.source = source;
    this.scope = scope;
    component = BoundComponent.create(source, scope);
    component.enableLog();
    component.prepareSpareObjects();
    checkGrowableTables(component.getLayout());
    profile = component.createProfile();
    definitionHash = computeHash(source.definition());
    hasLongPeriod = source.definition().rate().hasLongPeriod();
  }

  /** Returns an instance of an ordinary class, for tests: its code has no execution budget. */
  public static Instance createUninstrumented(ComponentType type, ComponentDefinition definition) {
    return new Instance(
        new ComponentSource(_ -> type, definition, DEFAULT_TIMING, false), ClassScope.PRIVATE);
  }

  /** Returns another instance of this definition, as a restarted replica would load it. */
  public Instance createSibling() {
    return new Instance(source, scope);
  }

  public ComponentDefinition getDefinition() {
    return source.definition();
  }

  /** Returns the time between two steps of a slow component, or 0 for a fast one. */
  public long getLongPeriodNs() {
    return hasLongPeriod
        ? 1000 * source.timing().getStartUs(getDefinition().rate().periodTicks())
        : 0;
  }

  public ComponentProfile getProfile() {
    return profile;
  }

  /** Returns the alarm that the last successful step raised, or null. */
  public @Nullable String getAlarm() {
    return component.getAlarm();
  }

  /** Returns the current value of each metric that the component declared. */
  public SortedMap<String, Double> getMetrics() {
    return component.readMetrics();
  }

  /**
   * Asks the component whether it may take over from {@code previous}.
   *
   * @throws ComponentException if it refuses
   */
  public void checkSuccessorOf(ComponentDefinition previous) {
    component.checkSuccessorOf(previous);
  }

  /** Returns true if {@code state} has this instance's format, or lacks only an optional table. */
  public boolean canRunOn(State state) {
    StateLayout layout = state.getTables().getLayout();
    return layout.equals(component.getLayout()) || layout.equals(component.getRequiredLayout());
  }

  /** Returns true if a change to this instance must convert {@code state}. */
  public boolean needsMigration(State state) {
    return !component.getLayout().equals(state.getTables().getLayout());
  }

  /**
   * Returns the tables of {@code previousFormat} whose content a migration to this instance
   * deletes, each with its maximum size in bytes.
   */
  public SortedMap<String, Long> findDroppedTables(String previousFormat) {
    SortedMap<String, Long> sizesByName = new TreeMap<>();
    if (previousFormat.equals(profile.stateFormat())) {
      return sizesByName;
    }
    StateLayout source = StateLayout.parseDescription(previousFormat);
    source.getTables().forEach(table -> sizesByName.put(table.name(), table.getMaxSizeBytes()));
    try {
      for (TableOrigin origin : component.planMigration(source)) {
        if (origin.getSourceIndex() >= 0) {
          sizesByName.remove(source.getTables().get(origin.getSourceIndex()).name());
        }
      }
    } catch (ComponentException _) {
      // Without a migration, the change is rolled back.
      sizesByName.clear();
    }
    return sizesByName;
  }

  /**
   * Returns the size of a state of {@code previousFormat} after its migration, or 0 if it needs or
   * has none.
   *
   * @param recordCounts those of its tables; empty for the initial counts
   */
  public long computeMigratedBytes(String previousFormat, List<Long> recordCounts) {
    if (previousFormat.equals(profile.stateFormat())) {
      return 0;
    }
    StateLayout source = StateLayout.parseDescription(previousFormat);
    List<Long> counts =
        recordCounts.size() == source.getTables().size()
            ? recordCounts
            : source.getTables().stream().map(TableLayout::getInitialRecordCount).toList();
    try {
      long sizeBytes = 0;
      for (TableOrigin origin : component.planMigration(source)) {
        long count =
            origin.getRecordCount(
                origin.getSourceIndex() < 0 ? 0 : counts.get(origin.getSourceIndex()));
        sizeBytes +=
            Math.min(count, origin.getLayout().maxRecordCount()) * origin.getLayout().recordBytes();
      }
      return sizeBytes;
    } catch (ComponentException _) {
      return 0;
    }
  }

  /** Returns a builder of the initial state. All work happens in {@link StateBuilder#advance}. */
  public StateBuilder createState() {
    return new InitialStateBuilder(this);
  }

  /** Starts to convert {@code state}, which keeps running, to this instance's format. */
  public Migration startMigration(State state) {
    return new Migration(this, state);
  }

  /**
   * Computes the output of {@code tick}, which is absent between the release ticks of a slow
   * component. A step that fails leaves the tables unchanged.
   *
   * @param inputs the inputs, then the delayed inputs
   * @param output becomes a view that is valid until the next step of this instance
   * @throws VirtualMachineError if the machine fails; the replica must stop without an output
   */
  public void step(State state, long tick, Value[] inputs, Value output) {
    ownContext = Objects.requireNonNullElseGet(ownContext, StepContext::new);
    step(ownContext, state, tick, inputs, output);
  }

  /** Like the other overload, but {@code output} is valid until the next use of {@code context}. */
  public void step(StepContext context, State state, long tick, Value[] inputs, Value output) {
    if (hasLongPeriod && !getDefinition().rate().isReleaseTick(tick)) {
      output.setMarker(ValueKind.ABSENT);
      return;
    }
    if (state.getBackoff().isActive() && state.getBackoff().definitionHash() != definitionHash) {
      state.setBackoff(Backoff.NONE);
    }
    ValueKind kind = component.classifyInputs(inputs);
    hasFailedInput = kind == ValueKind.FAILED;
    if (kind != ValueKind.PRESENT) {
      if (component.hasSkippedStepAction() && canRunOn(state)) {
        runSkippedStep(context, state.getTables(), tick, inputs, output);
      }
      output.setMarker(kind);
    } else if (state != lastSteppedState && !canRunOn(state)) {
      refusedLayout = state.getTables().getLayout();
      output.setMarker(ValueKind.FAILED);
    } else if (tick < state.getBackoff().resumeTick()) {
      output.setMarker(ValueKind.FAILED);
    } else {
      runStep(context, state, tick, inputs, output);
    }
  }

  /** Returns true if the last step failed only because one of its inputs had failed. */
  public boolean hasFailedInput() {
    return hasFailedInput;
  }

  /** Returns why a step of this instance last failed by itself, or null if none has. */
  public @Nullable String getLastFailure() {
    if (refusedLayout != null) {
      return "the state has format \"%s\" and was not migrated to \"%s\""
          .formatted(refusedLayout, component.getLayout());
    }
    return lastFailure == null ? null : Failures.describe(lastFailure);
  }

  /** Returns another component object of this definition, for another thread or a fork. */
  BoundComponent createComponent(ClassScope componentScope) {
    boolean keepsScope = scope == ClassScope.PRIVATE || scope == ClassScope.BACKGROUND;
    return BoundComponent.create(source, keepsScope ? scope : componentScope);
  }

  BoundComponent getComponent() {
    return component;
  }

  /** Reads fields at both ends of this object, to prefetch it. The result has no meaning. */
  long touchFields() {
    return definitionHash + (lastSteppedState == null ? 1 : 0);
  }

  StateLayout getLayout() {
    return component.getLayout();
  }

  private void runStep(StepContext context, State state, long tick, Value[] inputs, Value output) {
    if (lastSteppedState != state) {
      lastSteppedState = state;
    }
    TableSet tables = state.getTables();
    Throwable failure;
    boolean isCommitted = false;
    tables.beginStep(context.getUndoLog());
    try {
      failure = component.tryStep(context, tables, tick, inputs, output);
      isCommitted = failure == null;
    } finally {
      tables.endStep(isCommitted);
    }
    if (failure != null) {
      lastFailure = failure;
      refusedLayout = null;
    }
    if (Failures.isExhaustion(failure)) {
      state.setBackoff(state.getBackoff().addExhaustion(definitionHash, tick));
    } else if (state.getBackoff().isActive()) {
      state.setBackoff(Backoff.NONE);
    }
  }

  /** The count of these calls differs between replicas, so a failure must not start a back-off. */
  private void runSkippedStep(
      StepContext context, TableSet tables, long tick, Value[] inputs, Value output) {
    boolean isCommitted = false;
    tables.beginStep(context.getUndoLog());
    try {
      isCommitted = component.trySkippedStep(context, tables, tick, inputs, output) == null;
    } finally {
      tables.endStep(isCommitted);
    }
  }

  /** The planner counts only initial sizes, but a growable table reserves its maximum size. */
  private static void checkGrowableTables(StateLayout layout) {
    for (TableLayout table : layout.getTables()) {
      long maxBytes = table.getMaxWordCount() * Long.BYTES;
      if (table.isGrowable() && !NativeMemory.canAllocate(maxBytes)) {
        throw new ComponentException(
            "growable table %s can reach %d bytes, which this machine cannot reserve"
                .formatted(table.name(), maxBytes));
      }
    }
  }

  /** Returns a hash that is the same on every machine, unlike {@code hashCode} of a record. */
  private static long computeHash(ComponentDefinition definition) {
    List<Object> fields =
        List.of(
            definition.type(),
            String.valueOf(definition.artifactSha256()),
            definition.version(),
            definition.inputs(),
            definition.delayedInputs(),
            definition.wcetUs(),
            definition.params(),
            definition.onFailedInput(),
            definition.stepWhenAbsent());
    // Stored states have the hashes of definitions without a semantics version.
    int version = definition.semanticsVersion();
    byte[] text =
        (fields + (version == SemanticsVersion.INITIAL ? "" : " " + version))
            .getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(text).getLeastSignificantBits();
  }
}
