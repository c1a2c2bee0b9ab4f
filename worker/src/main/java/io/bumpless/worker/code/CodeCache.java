package io.bumpless.worker.code;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs tasks with a component's code, which it loads once per JAR and off the event loop. It holds
 * code weakly, so a JAR is unloaded with the last instance that uses it.
 */
public final class CodeCache {
  /** Calls complete in batches, so that a change of many components causes few reconciliations. */
  private static final int MAX_BATCH_SIZE = 64;

  private final Scheduler scheduler;
  private final ArtifactStore artifacts;
  private final Map<String, WeakReference<ComponentCode>> codeBySha256 = new HashMap<>();
  private final Map<String, List<Consumer<Outcome<ComponentCode>>>> waitersBySha256 =
      new HashMap<>();

  /** Each runs on the compute executor, and returns its completion. */
  private final Queue<Supplier<Runnable>> queuedCalls = new ArrayDeque<>();

  private boolean isBatchRunning;

  public CodeCache(Scheduler scheduler, ArtifactStore artifacts) {
    this.scheduler = scheduler;
    this.artifacts = artifacts;
  }

  /**
   * Runs {@code task} on the compute executor as soon as the code of {@code definition} is loaded.
   */
  public <T> void submit(
      ComponentDefinition definition,
      Function<ComponentCode, T> task,
      Consumer<Outcome<T>> onCompletion) {
    String sha256 = definition.artifactSha256();
    if (sha256 == null) {
      submitCall(() -> task.apply(ComponentCode.getBuiltIn()), onCompletion);
      return;
    }
    loadJar(
        sha256,
        loaded -> {
          switch (loaded) {
            case Outcome.Success<ComponentCode>(ComponentCode code) ->
                submitCall(() -> task.apply(code), onCompletion);
            case Outcome.Failure<ComponentCode>(String reason) ->
                onCompletion.accept(new Outcome.Failure<>(reason));
          }
        });
  }

  /** Returns a count that grows while any JAR is arriving. */
  long getReceivedBytes() {
    return artifacts.getReceivedBytes();
  }

  private void loadJar(String sha256, Consumer<Outcome<ComponentCode>> onLoaded) {
    WeakReference<ComponentCode> reference = codeBySha256.get(sha256);
    ComponentCode code = reference == null ? null : reference.get();
    if (code != null) {
      onLoaded.accept(new Outcome.Success<>(code));
      return;
    }
    var waiters = waitersBySha256.computeIfAbsent(sha256, _ -> new ArrayList<>());
    waiters.add(onLoaded);
    if (waiters.size() == 1) {
      artifacts.readJar(sha256, CodeCache::readCode, loaded -> finishLoad(sha256, loaded));
    }
  }

  private static ComponentCode readCode(ArtifactContent jar) {
    try {
      return ComponentCode.loadJar(jar.stream(), jar.sizeBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void finishLoad(String sha256, Outcome<ComponentCode> loaded) {
    codeBySha256.values().removeIf(reference -> reference.refersTo(null));
    if (loaded instanceof Outcome.Success<ComponentCode>(ComponentCode code)) {
      codeBySha256.put(sha256, new WeakReference<>(code));
    }
    requireNonNull(waitersBySha256.remove(sha256)).forEach(waiter -> waiter.accept(loaded));
  }

  private <T> void submitCall(Supplier<T> call, Consumer<Outcome<T>> onCompletion) {
    queuedCalls.add(
        () -> {
          Outcome<T> outcome = Outcome.capture(call);
          return () -> onCompletion.accept(outcome);
        });
    submitBatch();
  }

  private void submitBatch() {
    if (isBatchRunning || queuedCalls.isEmpty()) {
      return;
    }
    isBatchRunning = true;
    List<Supplier<Runnable>> calls =
        Stream.generate(queuedCalls::remove)
            .limit(Math.min(MAX_BATCH_SIZE, queuedCalls.size()))
            .toList();
    scheduler.submit(
        Scheduler.Executor.COMPUTE,
        () -> calls.stream().map(Supplier::get).toList(),
        completions -> {
          isBatchRunning = false;
          submitBatch();
          completions.forEach(Runnable::run);
        });
  }
}
