package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A process whose output is kept in files. A Python one can import the client. */
public final class ExternalProgram implements AutoCloseable {
  private final Path outputFile;
  private final Path errorFile;
  private final Process process;

  /** Keeps the program's output in {@code directory}. */
  public ExternalProgram(Path directory, String executable, Object... arguments)
      throws IOException {
    outputFile = Files.createTempFile(directory, "program", ".out");
    errorFile = Files.createTempFile(directory, "program", ".err");
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(Stream.of(executable), Stream.of(arguments).map(Object::toString))
                    .toList())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("PYTHONPATH", "../clients/python");
    process = builder.start();
  }

  /** Starts {@code bumpless} with {@code arguments} in a JVM of its own. */
  public static ExternalProgram startCommand(Path directory, Object... arguments)
      throws IOException {
    Stream<String> options =
        Stream.of(
            "-Xmx512m",
            "-XX:ActiveProcessorCount=2",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    return new ExternalProgram(
        directory,
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        Stream.concat(options, Stream.of(arguments)).toArray());
  }

  /** Returns the complete lines so far, and checks that the program has not failed. */
  public List<String> readLines() throws IOException {
    assertThat(process.isAlive() || process.exitValue() == 0).as("%s", readErrors()).isTrue();
    String output = Files.readString(outputFile);
    return output.substring(0, output.lastIndexOf('\n') + 1).lines().toList();
  }

  public List<JsonNode> readJsonLines() throws IOException {
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(String.join("\n", readLines()))
        .readAll();
  }

  public void writeLine(String line) throws IOException {
    process.outputWriter().append(line).append('\n').flush();
  }

  public String readErrors() throws IOException {
    return Files.readString(errorFile);
  }

  public int waitForExit() throws InterruptedException {
    return process.waitFor();
  }

  /** Kills the process. */
  @Override
  public void close() {
    process.destroyForcibly();
  }
}
