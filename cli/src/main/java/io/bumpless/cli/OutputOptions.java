package io.bumpless.cli;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin through which a command prints: results on stdout, and progress on stderr. */
public final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as one JSON value.")
  private boolean isJson;

  public boolean isJson() {
    return isJson;
  }

  /** Prints {@code value} as JSON with snake_case keys under {@code --json}, else {@code text}. */
  public void printResult(Object value, Supplier<String> text) throws IOException {
    command.commandLine().getOut().println(isJson ? formatJson(value) : text.get().stripTrailing());
  }

  public void printProgress(String line) {
    command.commandLine().getErr().println(line);
  }

  private static String formatJson(Object value) throws IOException {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .build()
        .writeValueAsString(value);
  }
}
