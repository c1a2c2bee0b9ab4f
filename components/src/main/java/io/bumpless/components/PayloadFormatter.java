package io.bumpless.components;

import io.bumpless.components.phasor.EarlierFrames;
import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.components.phasor.Quality;
import io.bumpless.components.protection.ProtectionPayloads;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describes payloads of the built-in types for an operator. */
public final class PayloadFormatter {
  private static final int MAX_LISTED_PHASOR_COUNT = 3;

  /** The names of the bits of {@link Quality}, from the lowest. */
  private static final List<String> QUALITY_NAMES =
      List.of("data error", "unsynchronized", "modified", "missing", "stale", "suspect");

  private PayloadFormatter() {}

  /**
   * Returns nothing if {@code payloadType} is not built in, or {@code payload} does not match it.
   */
  public static Optional<String> formatPayload(String payloadType, byte[] payload) {
    ByteBuffer bytes = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
    if (payloadType.equals(PhasorFrame.TYPE)) {
      return formatFrame(bytes);
    }
    return payload.length == Long.BYTES
        ? ProtectionPayloads.findValueName(payloadType, bytes.getLong())
        : Optional.empty();
  }

  private static Optional<String> formatFrame(ByteBuffer frame) {
    int totalCount = PhasorFrame.countPhasors(frame.limit());
    if (!PhasorFrame.hasWholePhasors(frame.limit())) {
      return Optional.empty();
    }
    int phasorCount =
        totalCount == 0
            ? 0
            : EarlierFrames.getPhasorCount(
                totalCount, (int) frame.getDouble(frame.limit() - Double.BYTES));
    frame.limit(PhasorFrame.getSizeBytes(phasorCount));
    StringJoiner text = new StringJoiner("; ");
    text.add(
        String.format(Locale.ROOT, "%.3f Hz, %.3f Hz/s", frame.getDouble(), frame.getDouble()));
    DoubleSummaryStatistics goodMagnitudes = new DoubleSummaryStatistics();
    while (frame.hasRemaining()) {
      double real = frame.getDouble();
      double imaginary = frame.getDouble();
      int quality = (int) frame.getDouble();
      if (phasorCount <= MAX_LISTED_PHASOR_COUNT) {
        text.add(
            String.format(
                Locale.ROOT,
                "%.3f pu at %.1f deg%s",
                Math.hypot(real, imaginary),
                Math.toDegrees(Math.atan2(imaginary, real)),
                formatQuality(quality)));
      } else if (quality == Quality.GOOD) {
        goodMagnitudes.accept(Math.hypot(real, imaginary));
      }
    }
    if (phasorCount > MAX_LISTED_PHASOR_COUNT) {
      text.add(goodMagnitudes.getCount() + " of " + phasorCount + " phasors good");
    }
    if (goodMagnitudes.getCount() > 0) {
      text.add(
          String.format(
              Locale.ROOT, "%.3f to %.3f pu", goodMagnitudes.getMin(), goodMagnitudes.getMax()));
    }
    if (totalCount > phasorCount) {
      text.add((totalCount / (phasorCount + 1) - 1) + " earlier frames");
    }
    return Optional.of(text.toString());
  }

  private static String formatQuality(int quality) {
    return quality == Quality.GOOD
        ? ""
        : IntStream.range(0, QUALITY_NAMES.size())
            .filter(bit -> (quality & (1 << bit)) != 0)
            .mapToObj(QUALITY_NAMES::get)
            .collect(Collectors.joining(", ", " (", ")"));
  }
}
