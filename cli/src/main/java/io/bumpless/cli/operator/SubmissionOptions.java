package io.bumpless.cli.operator;

import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of the commands that create a change. */
final class SubmissionOptions {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "Id of the change. Repeating a request with its id follows the existing change. Default: random.")
  private @Nullable String id;

  @Option(
      names = {"-m", "--comment"},
      paramLabel = "TEXT",
      defaultValue = "",
      description = "Why the change is made, for the audit record.")
  private String comment;

  String getId() {
    if (id == null) {
      id = HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 12);
    }
    return id;
  }

  String getComment() {
    return comment;
  }
}
