package io.bumpless.benchmarks.comparison.dataflow;

import static java.util.Objects.requireNonNull;

import io.bumpless.benchmarks.comparison.RunningComponent;
import io.bumpless.benchmarks.comparison.StateStreams;
import io.bumpless.benchmarks.harness.LoopbackConnection;
import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.plan.NetworkDiff;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** The loaded successor of a component. {@code isMoved} is true if it runs on other workers. */
record Replacement(Instance instance, boolean isMoved) {
  static Replacement fromEdit(NetworkDiff.ComponentEdit edit) {
    ComponentSpec after = requireNonNull(edit.after());
    return new Replacement(
        RunningComponent.loadInstance(after),
        !requireNonNull(edit.before()).nodes().equals(after.nodes()));
  }

  /** Takes over the state of {@code stopped}: by reference, or over loopback TCP for a move. */
  RunningComponent replaceComponent(RunningComponent stopped) {
    return RunningComponent.createSuccessor(
        instance, isMoved ? transferState(stopped.state()) : stopped.state());
  }

  private static State transferState(State source) {
    try (source;
        LoopbackConnection connection = LoopbackConnection.open()) {
      var sending =
          CompletableFuture.runAsync(
              () -> sendState(source, connection), Thread.ofPlatform()::start);
      State copy = StateStreams.readState(allocateBuffer(), connection::receiveBytes);
      sending.join();
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes the sending end in any case, so that a failure also ends the receiver. */
  private static void sendState(State source, LoopbackConnection connection) {
    try (var _ = connection.sender()) {
      StateStreams.writeState(source, allocateBuffer(), connection::sendBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocateDirect(StateStreams.BUFFER_BYTES);
  }
}
