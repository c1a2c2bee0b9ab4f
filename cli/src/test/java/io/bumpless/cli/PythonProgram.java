package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A Python process that can import the client, and prints lines of JSON. */
public final class PythonProgram implements AutoCloseable {
  private final Path outputFile;
  private final Path errorFile;
  private final Process process;

  /** Keeps the program's output in {@code directory}. */
  public PythonProgram(Path directory, String interpreter, Object... arguments) throws IOException {
    outputFile = Files.createTempFile(directory, "python", ".jsonl");
    errorFile = Files.createTempFile(directory, "python", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(Stream.of(interpreter), Stream.of(arguments).map(Object::toString))
                    .toList())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("PYTHONPATH", "../clients/python");
    process = builder.start();
  }

  /** Returns the complete lines so far, and checks that the program has not failed. */
  public List<JsonNode> readLines() throws IOException {
    assertThat(process.isAlive() || process.exitValue() == 0).as("%s", readErrors()).isTrue();
    String output = Files.readString(outputFile);
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(output.substring(0, output.lastIndexOf('\n') + 1))
        .readAll();
  }

  public String readErrors() throws IOException {
    return Files.readString(errorFile);
  }

  public int waitForExit() throws InterruptedException {
    return process.waitFor();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
