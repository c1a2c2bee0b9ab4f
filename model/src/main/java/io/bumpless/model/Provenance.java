package io.bumpless.model;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/** The digest by which an output names every definition that contributed to it. */
public final class Provenance {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ROTATION_BITS = 29;

  private Provenance() {}

  /** Returns the first 64 bits of a SHA-256 over every field of {@code definition}. */
  public static long computeIdentity(ComponentDefinition definition) {
    StringBuilder text = new StringBuilder();
    appendFields(
        text,
        List.of(
            definition.name(),
            definition.type(),
            Objects.requireNonNullElse(definition.artifactSha256(), ""),
            definition.version(),
            Long.toString(definition.wcetUs()),
            definition.onFailedInput().name(),
            Boolean.toString(definition.stepWhenAbsent())));
    appendFields(text, definition.inputs());
    appendFields(text, definition.delayedInputs());
    appendFields(text, definition.params().keySet());
    appendFields(text, definition.params().values());
    // Stored results have the identities of definitions without this field.
    if (definition.semanticsVersion() != SemanticsVersion.INITIAL) {
      text.append(definition.semanticsVersion());
    }
    if (definition.rate().hasLongPeriod()) {
      StepRate rate = definition.rate();
      text.append(";" + rate.periodTicks() + ":" + rate.phaseTicks() + ":" + rate.latencyTicks());
    }
    String sha256 = Sha256.computeHex(text.toString().getBytes(StandardCharsets.UTF_8));
    return HexFormat.fromHexDigitsToLong(sha256, 0, 2 * Long.BYTES);
  }

  /**
   * Returns {@code provenance} extended by one input. An output's provenance is its definition's
   * identity, extended by each input in order.
   */
  public static long addInput(long provenance, long inputProvenance) {
    return Long.rotateLeft(provenance * MULTIPLIER, ROTATION_BITS) + inputProvenance;
  }

  /** The length prefixes make the encoding injective. */
  private static void appendFields(StringBuilder text, Collection<String> fields) {
    text.append(fields.size()).append(';');
    for (String field : fields) {
      text.append(field.length()).append(':').append(field);
    }
  }
}
