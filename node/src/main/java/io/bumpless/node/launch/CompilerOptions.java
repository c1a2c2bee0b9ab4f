package io.bumpless.node.launch;

import java.util.ArrayList;
import java.util.List;

/**
 * Selects the code that a node's optimizing compiler takes. It would otherwise take whatever runs
 * once per replica, and so compete with the cycles during every change for code that the baseline
 * compiler serves about as well. journal/trained-compiler.md has the measurements.
 */
final class CompilerOptions {
  static final List<String> BASELINE_ONLY = List.of("-XX:TieredStopAtLevel=1");

  /**
   * With the default limits on inlining, the optimizing compiler needs about twice the CPU time,
   * and a deoptimization discards more code. The event loops would be about 5% faster.
   */
  private static final List<String> INLINING_LIMITS =
      List.of("-XX:InlineSmallCode=700", "-XX:FreqInlineSize=120", "-XX:MaxInlineLevel=9");

  /**
   * Prefixes of the classes that no cycle spends time in. Optimized callers still inline their
   * methods.
   */
  static final List<String> BASELINE_PREFIXES =
      List.of(
          "io.bumpless.engine.Rehearsal",
          "io.bumpless.engine.loader.bytecode.",
          "io.bumpless.engine.loader.instrument.",
          "io.bumpless.engine.loader.sharing.",
          "io.bumpless.engine.rehearsal.",
          "io.bumpless.manager.",
          "io.bumpless.model.ComponentDefinition",
          "io.bumpless.node.",
          "io.bumpless.protocol.Assignment",
          "io.bumpless.protocol.GatewayAssignment",
          "io.bumpless.protocol.GatewayReport",
          "io.bumpless.protocol.StreamRoute",
          "io.bumpless.protocol.Worker",
          "io.bumpless.protocol.assignment.",
          "io.bumpless.protocol.codec.FieldCodec",
          "io.bumpless.protocol.codec.Formats$ListFormat",
          "io.bumpless.protocol.codec.Formats$MapFormat",
          "io.bumpless.worker.DiskReconciler",
          "io.bumpless.worker.HoldingTracker",
          "io.bumpless.worker.StatusReporter",
          "io.bumpless.worker.code.",
          "io.bumpless.worker.fragment.FragmentGroup",
          "io.bumpless.worker.fragment.FragmentSet",
          "io.bumpless.worker.fragment.PlanSplitter",
          "io.bumpless.worker.recovery.",
          "io.bumpless.worker.region.",
          "io.bumpless.worker.rehearsal.",
          "io.bumpless.worker.replica.Replica",
          "io.bumpless.worker.replica.RevisionChain",
          "io.bumpless.worker.snapshot.Checkpoint",
          "io.bumpless.worker.statistics.WorkerStatistics",
          "io.bumpless.worker.transfer.",
          "java.lang.classfile.",
          "jdk.internal.classfile.",
          "org.apache.ratis.");

  private CompilerOptions() {}

  /**
   * Returns the options for both compilers. The optimizing one gives up on a method that exceeds
   * its node limit. A file of compiler directives could exclude it too, but every launcher would
   * need that file's path.
   */
  static List<String> listTieredOptions() {
    List<String> options = new ArrayList<>(INLINING_LIMITS);
    options.add("-XX:CompileCommand=quiet");
    for (String prefix : BASELINE_PREFIXES) {
      options.add("-XX:CompileCommand=MaxNodeLimit," + prefix + "*::*,1");
    }
    return options;
  }
}
