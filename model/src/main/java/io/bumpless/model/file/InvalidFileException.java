package io.bumpless.model.file;

import java.util.List;

/** A file that an operator wrote is invalid. Each error names the file, the entry and the cause. */
public final class InvalidFileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient List<String> errors;

  public InvalidFileException(List<String> errors) {
    super(String.join("\n", errors));
    this.errors = List.copyOf(errors);
  }

  public List<String> getErrors() {
    return errors;
  }
}
