package io.bumpless.rig.verify;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** Counts safety violations by kind, and keeps the first of each as an example. */
final class Violations {
  private final Map<String, Verdict.Violation> violationsByKind = new LinkedHashMap<>();

  void report(String kind, String detail) {
    violationsByKind.merge(
        kind,
        new Verdict.Violation(1, detail),
        (known, _) -> new Verdict.Violation(known.count() + 1, known.first()));
  }

  Map<String, Verdict.Violation> getByKind() {
    return Collections.unmodifiableMap(violationsByKind);
  }
}
