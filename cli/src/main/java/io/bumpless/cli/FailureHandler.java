package io.bumpless.cli;

import static java.util.Objects.requireNonNull;

import io.bumpless.client.operator.NoAnswerException;
import io.bumpless.model.file.InvalidFileException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.ParseResult;

/** Maps the exception that ended a command to a message on stderr and an {@link ExitCode}. */
final class FailureHandler implements IExecutionExceptionHandler {
  @Override
  public int handleExecutionException(Exception failure, CommandLine command, ParseResult parsed) {
    PrintWriter stderr = command.getErr();
    return switch (failure) {
      case CommandException e -> printError(stderr, e.getMessage(), e.getExitCode());
      case InvalidFileException e -> printError(stderr, e.getMessage(), ExitCode.INVALID_INPUT);
      case UncheckedIOException e ->
          handleExecutionException(requireNonNull(e.getCause()), command, parsed);
      case NoAnswerException e -> printError(stderr, e.getMessage(), ExitCode.UNAVAILABLE);
      // The message of a FileSystemException may be only a path; its class names the cause.
      case FileSystemException e -> printError(stderr, e.toString(), ExitCode.FAILURE);
      case IOException e -> printError(stderr, e.getMessage(), ExitCode.FAILURE);
      default -> {
        failure.printStackTrace(stderr);
        yield ExitCode.INTERNAL_ERROR;
      }
    };
  }

  private static int printError(PrintWriter stderr, @Nullable String message, int exitCode) {
    stderr.println(message);
    return exitCode;
  }
}
