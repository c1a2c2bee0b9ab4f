package io.bumpless.node.launch;

import io.bumpless.model.NodeRole;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the code that a node's optimizing compiler takes. It would otherwise take whatever runs
 * once per replica or per poll, and so compete with the cycles during every change, for code that
 * the baseline compiler serves about as well. journal/optimized-code.md has the measurements.
 */
final class CompilerOptions {
  /** More inlining doubles the baseline compiler's time, and pays only if its code is final. */
  static final List<String> BASELINE_ONLY =
      List.of("-XX:TieredStopAtLevel=1", "-XX:C1MaxInlineSize=70", "-XX:C1InlineStackLimit=20");

  /**
   * With the default limits on inlining, the optimizing compiler needs many times the CPU time, and
   * a deoptimization discards more code. Lower ones slow the event loops.
   */
  private static final List<String> INLINING_LIMITS =
      List.of("-XX:InlineSmallCode=700", "-XX:FreqInlineSize=120", "-XX:MaxInlineLevel=9");

  /**
   * A method with a trained profile is optimized at its first notification. With the scaled
   * thresholds of workers and gateways, that follows 4,096 calls instead of 256, so a start
   * optimizes little but the cycle path. See journal/start-up-time.md.
   */
  private static final List<String> DELAYED_NOTIFICATIONS =
      List.of("-XX:Tier2InvokeNotifyFreqLog=15", "-XX:Tier2BackedgeNotifyFreqLog=18");

  /** The optimizing compiler gives up on a method that needs more nodes than its limit. */
  private static final int EXCLUDING_NODE_LIMIT = 1;

  private static final int DEFAULT_NODE_LIMIT = 80_000;

  /**
   * A prefix is that of class names, or a class and the prefix of its methods after {@code ::}.
   *
   * @param baselinePrefixes the code that is not optimized by itself; its callers still inline it
   * @param optimizedPrefixes the exceptions
   */
  record Selection(List<String> baselinePrefixes, List<String> optimizedPrefixes) {}

  /** Components can be in any package and use any part of the JDK, so other code is optimized. */
  static final Selection CYCLE_PATH =
      new Selection(
          List.of(
              "io.bumpless.engine.Rehearsal",
              "io.bumpless.engine.loader.",
              "io.bumpless.engine.rehearsal.",
              "io.bumpless.engine.state.SnapshotHeader",
              "io.bumpless.gateway.Gateway::create",
              "io.bumpless.gateway.Gateway::sendStatus",
              "io.bumpless.gateway.delivery.log.Segment",
              "io.bumpless.gateway.delivery.session.BlockReplies",
              "io.bumpless.model.",
              "io.bumpless.protocol.",
              "io.bumpless.runtime.cluster.",
              "io.bumpless.runtime.transfer.",
              "io.bumpless.stream.RouteIndex",
              "io.bumpless.stream.StreamHub::handleControl",
              "io.bumpless.stream.SubscriptionSet",
              "io.bumpless.worker.",
              "java.lang.classfile.",
              "java.nio.file.",
              "jdk.internal.classfile.",
              "sun.nio.fs."),
          List.of(
              "io.bumpless.engine.loader.support.",
              "io.bumpless.protocol.SealRecord",
              "io.bumpless.protocol.codec.Byte",
              "io.bumpless.protocol.codec.ScalarFormat",
              "io.bumpless.protocol.substation.",
              "io.bumpless.worker.Worker::finishTurn",
              "io.bumpless.worker.fragment.Fragment::",
              "io.bumpless.worker.fragment.FragmentInputs",
              "io.bumpless.worker.fragment.FragmentOutputs",
              "io.bumpless.worker.fragment.Program",
              "io.bumpless.worker.replica.HistoryLog",
              "io.bumpless.worker.replica.OutputLog::",
              "io.bumpless.worker.scheduling.JobScheduler",
              "io.bumpless.worker.statistics.FragmentStatistics"));

  /** Planning computes for seconds, and the ciphers and digests of uploads need intrinsics. */
  static final Selection MANAGER =
      new Selection(
          List.of(""),
          List.of(
              "com.sun.crypto.",
              "io.bumpless.model.analysis.",
              "io.bumpless.model.placement.",
              "java.util.zip.",
              "sun.security."));

  private CompilerOptions() {}

  /** Returns the options with which {@code role} uses both compilers. */
  static List<String> listTieredOptions(NodeRole role) {
    Selection selection = role == NodeRole.MANAGER ? MANAGER : CYCLE_PATH;
    List<String> options = new ArrayList<>(INLINING_LIMITS);
    if (role != NodeRole.MANAGER) {
      options.addAll(DELAYED_NOTIFICATIONS);
    }
    options.add("-XX:CompileCommand=quiet");
    // The last command that matches a method applies.
    for (String prefix : selection.baselinePrefixes()) {
      options.add(formatNodeLimit(prefix, EXCLUDING_NODE_LIMIT));
    }
    for (String prefix : selection.optimizedPrefixes()) {
      options.add(formatNodeLimit(prefix, DEFAULT_NODE_LIMIT));
    }
    return options;
  }

  /** A file of compiler directives would do the same, but every launcher would need its path. */
  private static String formatNodeLimit(String prefix, int nodeCount) {
    String pattern = prefix + (prefix.contains("::") ? "*" : "*::*");
    return "-XX:CompileCommand=MaxNodeLimit," + pattern + "," + nodeCount;
  }
}
