package io.bumpless.rig.feed;

import java.io.IOException;

/** A recording that cannot be replayed. The message names the line and the cause. */
public final class RecordingException extends IOException {
  private static final long serialVersionUID = 1;

  RecordingException(String message) {
    super(message);
  }

  RecordingException(CsvTable.Row row, String message) {
    super("line " + row.lineNumber() + ": " + message);
  }
}
