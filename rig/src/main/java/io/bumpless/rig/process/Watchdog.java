package io.bumpless.rig.process;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Starts processes that cannot outlive this JVM. A shell reads their ids from a pipe, and when the
 * pipe closes, even by SIGKILL of this JVM, it kills them and deletes their directory. A node
 * cannot do this for itself, because it may be stopped by SIGSTOP.
 */
public final class Watchdog implements Closeable {
  private static final String SCRIPT =
      """
      trap '' HUP INT QUIT TERM
      while read -r line; do pids=$line; done
      [ -z "$pids" ] || kill -KILL $pids
      rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }
      """;

  private final Process shell;
  private final BufferedWriter pipe;
  private final List<Process> processes = new ArrayList<>();
  private boolean isClosed;

  /** Takes ownership of {@code temporaryDirectory}. */
  public Watchdog(Path temporaryDirectory) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                "/bin/sh", "-c", SCRIPT, "bumpless-watchdog", temporaryDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.environment().remove("pids");
    shell = builder.start();
    pipe = shell.outputWriter(StandardCharsets.US_ASCII);
  }

  public synchronized Process startProcess(ProcessBuilder builder) throws IOException {
    if (isClosed) {
      throw new IOException("cannot start a process after the cluster has stopped");
    }
    Process process = builder.start();
    processes.add(process);
    sendProcessIds();
    // The kernel may reuse the id of a process that has exited.
    var _ = process.onExit().thenRun(this::sendProcessIds);
    return process;
  }

  /** Returns once every process has exited and the directory is deleted. */
  @Override
  public void close() throws IOException {
    List<Process> running;
    synchronized (this) {
      isClosed = true;
      running = List.copyOf(processes);
    }
    running.forEach(Process::destroyForcibly);
    running.forEach(process -> process.onExit().join());
    synchronized (this) {
      pipe.newLine();
      pipe.close();
    }
    shell.onExit().join();
  }

  private synchronized void sendProcessIds() {
    if (isClosed) {
      return;
    }
    processes.removeIf(process -> !process.isAlive());
    try {
      pipe.write(
          processes.stream()
              .map(process -> Long.toString(process.pid()))
              .collect(Collectors.joining(" ", "", "\n")));
      pipe.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("the watchdog process has exited", e);
    }
  }
}
