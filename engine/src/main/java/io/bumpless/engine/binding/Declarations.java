package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.state.StateLayout;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentProfile;
import io.bumpless.sdk.DerivedCache;
import io.bumpless.sdk.Metric;
import io.bumpless.sdk.Parameters;
import io.bumpless.sdk.RecordInitializer;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@link Setup} of one component object, and what the component declared through it. */
final class Declarations implements Setup {
  private static final int MAX_METRIC_COUNT = 64;
  private static final Pattern METRIC_NAME = Pattern.compile("[a-z][a-z0-9_]{0,63}");

  private final BoundComponent owner;
  private final ComponentDefinition definition;
  private final Set<String> shrinkableNames = new HashSet<>();
  private final Parameters parameters;
  private final List<String> inputNames;
  private final String[] inputTypes;
  private final List<TableLayout> tables = new ArrayList<>();

  private final Map<String, RecordInitializer> initializers = new HashMap<>();
  private final SortedMap<String, Gauge> metrics = new TreeMap<>();
  private final List<LatestValueCache<?>> caches = new ArrayList<>();
  private String stateFormat = "";
  private String outputType = "";
  private @Nullable Runnable skippedStepAction;
  private @Nullable TableHandle firstTable;
  private boolean hasOptionalTable;
  private boolean isFinished;

  /** Only the stepping thread writes the value. */
  private static final class Gauge implements Metric {
    private volatile double value;

    @Override
    public void set(double value) {
      this.value = value;
    }

    @Override
    public void add(double increment) {
      set(value + increment);
    }
  }

  Declarations(BoundComponent owner, ComponentDefinition definition) {
    this.owner = owner;
    this.definition = definition;
    parameters = new Parameters(definition.params());
    List<String> names = new ArrayList<>(definition.inputs());
    names.addAll(definition.delayedInputs());
    inputNames = List.copyOf(names);
    inputTypes = new String[names.size()];
    Arrays.fill(inputTypes, "");
  }

  /** Ends the declarations, and returns the declared state layout. */
  StateLayout finish() {
    isFinished = true;
    parameters.checkAllKnown();
    return new StateLayout(stateFormat, tables);
  }

  ComponentProfile createProfile(StateLayout layout) {
    return new ComponentProfile(
        layout.getInitialSizeBytes(),
        layout.getMaxSizeBytes() > 0,
        layout.toString(),
        outputType,
        List.of(inputTypes));
  }

  @Nullable TableHandle getFirstTable() {
    return firstTable;
  }

  @Nullable RecordInitializer getInitializer(String tableName) {
    return initializers.get(tableName);
  }

  /** Adds the component's objects that only its caches reference to {@code roots}. */
  void collectCacheRoots(List<Object> roots) {
    caches.forEach(cache -> cache.collectRoots(roots));
  }

  void restoreMetrics(Map<String, Double> values) {
    metrics.forEach((name, gauge) -> gauge.set(values.getOrDefault(name, 0.0)));
  }

  SortedMap<String, Double> readMetrics() {
    SortedMap<String, Double> values = new TreeMap<>();
    for (Map.Entry<String, Gauge> metric : metrics.entrySet()) {
      values.put(metric.getKey(), metric.getValue().value);
    }
    return values;
  }

  @Override
  public String getName() {
    return definition.name();
  }

  @Override
  public String getVersion() {
    return definition.version();
  }

  @Override
  public int getSemanticsVersion() {
    return definition.semanticsVersion();
  }

  @Override
  public Parameters getParameters() {
    return parameters;
  }

  @Override
  public List<String> getInputNames() {
    return inputNames;
  }

  @Override
  public int getDelayedInputCount() {
    return definition.delayedInputs().size();
  }

  @Override
  public void resetWhenShrunk(String tableName) {
    shrinkableNames.add(tableName);
  }

  boolean isResetWhenShrunk(String tableName) {
    return shrinkableNames.contains(tableName);
  }

  @Override
  public void setSkippedStepAction(Runnable action) {
    checkNotFinished();
    skippedStepAction = requireNonNull(action, "action");
  }

  @Nullable Runnable getSkippedStepAction() {
    return skippedStepAction;
  }

  @Override
  public void setStateFormat(String format) {
    checkNotFinished();
    stateFormat = requireNonNull(format, "format");
  }

  @Override
  public Table declareTable(String name, int recordBytes, long recordCount) {
    return addTable(new TableLayout(name, recordBytes, recordCount, false));
  }

  @Override
  public Table declareTable(
      String name, int recordBytes, long recordCount, RecordInitializer initializer) {
    Table table = declareTable(name, recordBytes, recordCount);
    initializers.put(name, requireNonNull(initializer, "initializer"));
    return table;
  }

  @Override
  public Table declareGrowableTable(String name, int recordBytes, long maxRecordCount) {
    return addTable(new TableLayout(name, recordBytes, maxRecordCount, true));
  }

  @Override
  public Table declareOptionalTable(String name, int recordBytes, long maxRecordCount) {
    Table table = declareGrowableTable(name, recordBytes, maxRecordCount);
    hasOptionalTable = true;
    return table;
  }

  /** Returns {@code layout} without the optional table. */
  StateLayout getRequiredLayout(StateLayout layout) {
    return hasOptionalTable
        ? new StateLayout(stateFormat, tables.subList(0, tables.size() - 1))
        : layout;
  }

  @Override
  public <T> DerivedCache<T> declareCache(Function<long[], T> derivation) {
    checkNotFinished();
    LatestValueCache<T> cache = new LatestValueCache<>(owner, derivation);
    caches.add(cache);
    return cache;
  }

  @Override
  public Metric declareMetric(String name) {
    checkNotFinished();
    if (!METRIC_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("metric name \"" + name + "\" must match " + METRIC_NAME);
    }
    if (metrics.size() == MAX_METRIC_COUNT) {
      throw new IllegalArgumentException("more than " + MAX_METRIC_COUNT + " metrics are declared");
    }
    return metrics.computeIfAbsent(name, _ -> new Gauge());
  }

  @Override
  public void setOutputType(String payloadType) {
    checkNotFinished();
    outputType = requireNonNull(payloadType, "payloadType");
  }

  @Override
  public void setInputType(int inputIndex, String payloadType) {
    checkNotFinished();
    inputTypes[inputIndex] = requireNonNull(payloadType, "payloadType");
  }

  private Table addTable(TableLayout layout) {
    checkNotFinished();
    if (hasOptionalTable) {
      throw new IllegalArgumentException("table " + layout.name() + " follows an optional table");
    }
    tables.add(layout);
    TableHandle table = new TableHandle(owner, tables.size() - 1, layout);
    firstTable = firstTable == null ? table : firstTable;
    return table;
  }

  private void checkNotFinished() {
    if (isFinished) {
      throw new IllegalStateException("Setup is valid only in ComponentType.create");
    }
  }
}
