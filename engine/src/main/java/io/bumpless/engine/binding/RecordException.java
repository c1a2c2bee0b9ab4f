package io.bumpless.engine.binding;

import io.bumpless.engine.ComponentException;

/** One record cannot be initialized or migrated. The records of the batch before it are valid. */
public final class RecordException extends ComponentException {
  private static final long serialVersionUID = 1;

  private final long index;

  RecordException(String action, String tableName, long index, Throwable thrown) {
    this(action, tableName, index, Failures.describe(thrown));
  }

  RecordException(String action, String tableName, long index, String reason) {
    super(action + " of record " + index + " of table " + tableName + " failed: " + reason);
    this.index = index;
  }

  public long getIndex() {
    return index;
  }
}
