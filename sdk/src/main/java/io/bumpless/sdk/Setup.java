package io.bumpless.sdk;

import java.util.List;
import java.util.function.Function;

/** A component's definition, and its declarations. Valid only in {@link ComponentType#create}. */
public interface Setup {

  /** Returns the component's name in the network. */
  String getName();

  String getVersion();

  /**
   * Returns the version of the runtime's semantics under which this definition was applied: 0 for
   * release 0.1.0, and 1 for 0.2.0. A built-in type enables each correction from one version on, so
   * that a replay computes the outputs that were delivered. The code of a JAR is pinned by its
   * hash, and has no use for it.
   */
  int getSemanticsVersion();

  /** Returns the parameters. One that {@link ComponentType#create} does not read is refused. */
  Parameters getParameters();

  /** Returns the names of {@code inputs}, then of {@code delayed_inputs}, in file order. */
  List<String> getInputNames();

  /** Returns how many of the last {@linkplain #getInputNames inputs} are delayed. */
  int getDelayedInputCount();

  /**
   * Names the meaning of the bytes in the tables; empty by default. State with another name, or
   * with other tables, goes through {@link Component#planMigration}.
   */
  void setStateFormat(String format);

  /** Declares a table of {@code recordCount} records that are initially zero. */
  Table declareTable(String name, int recordBytes, long recordCount);

  /** Declares a table of {@code recordCount} records that {@code initializer} fills. */
  Table declareTable(String name, int recordBytes, long recordCount, RecordInitializer initializer);

  /** Declares an initially empty table that steps can {@linkplain Table#grow grow}. */
  Table declareGrowableTable(String name, int recordBytes, long maxRecordCount);

  /**
   * Declares a growable table that a stored state of this definition may lack, because a later
   * release of a built-in type has added it. It must be the last table. The component's next change
   * adds it to such a state; until then, {@link Table#isPresent} returns false.
   */
  default Table declareOptionalTable(String name, int recordBytes, long maxRecordCount) {
    return declareGrowableTable(name, recordBytes, maxRecordCount);
  }

  /**
   * Declares a cache of the latest result of {@code derivation}, which must be a pure function of
   * its key and the parameters. It cannot access tables.
   */
  <T> DerivedCache<T> declareCache(Function<long[], T> derivation);

  /** Declares a number that operators can monitor. */
  Metric declareMetric(String name);

  /** Names the payload type of the output. A consumer that expects another type is refused. */
  void setOutputType(String payloadType);

  /** Names the payload type that one input must have. By default an input accepts any type. */
  void setInputType(int inputIndex, String payloadType);

  /**
   * Lets a change shrink the fixed table {@code tableName}, which then starts with its initial
   * content. Otherwise such a change is rolled back.
   */
  default void resetWhenShrunk(String tableName) {}

  /**
   * Runs {@code action} instead of a step that absent or failed inputs prevent, so that the tables
   * follow a change of parameters. One call may stand for several consecutive ticks, so the action
   * must be idempotent, and depend only on the tables and the parameters.
   */
  default void setSkippedStepAction(Runnable action) {}
}
