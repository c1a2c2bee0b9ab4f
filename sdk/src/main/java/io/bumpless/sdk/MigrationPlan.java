package io.bumpless.sdk;

/**
 * How the state of a previous definition becomes this component's state. Every record keeps its
 * index.
 *
 * <p>A table without a converter is copied from the source table of the same name, which must have
 * the same record size. A table or record that the source lacks starts with its initial content. A
 * source table that nothing reads is dropped.
 */
public interface MigrationPlan {

  /** Returns the name that the previous definition passed to {@link Setup#setStateFormat}. */
  String getSourceFormat();

  /** Returns the name that this component passed to {@link Setup#setStateFormat}. */
  String getTargetFormat();

  /** Computes each record of {@code tableName} from the source table of the same name. */
  default void convertTable(String tableName, RecordConverter converter) {
    convertTable(tableName, tableName, converter);
  }

  /** Computes each record of {@code targetName} from the source table {@code sourceName}. */
  void convertTable(String sourceName, String targetName, RecordConverter converter);
}
