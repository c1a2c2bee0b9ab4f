package io.bumpless.cli.history;

import static java.util.Objects.requireNonNull;

import io.bumpless.cli.Text;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationReply.AbsentLink;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code bumpless explain}.
 *
 * @param change the change that created {@code epoch}; null if the managers did not list it
 * @param input null if the tick was sealed without the substation's input
 * @param provenance like {@code commandHex}, null if the output has none
 * @param upstream null if the managers did not supply the network of that tick
 */
record CycleExplanation(
    String substation,
    long tick,
    long epoch,
    @Nullable ChangeStatus change,
    @Nullable Input input,
    ValueKind output,
    @Nullable String commandHex,
    @Nullable String provenance,
    List<String> presentInputs,
    List<String> absentInputs,
    List<AbsentLink> absentLinks,
    @Nullable UpstreamExplanation upstream) {

  record Input(int sizeBytes, long crc) {}

  static CycleExplanation describeCycle(
      String substation,
      long tick,
      SubstationReply.LoggedCycle cycle,
      List<ChangeStatus> changes,
      @Nullable UpstreamExplanation upstream) {
    CycleRecord record = new CycleRecord();
    record.readFrom(BatchBuffer.wrap(cycle.record()));
    long digest = record.inputDigest();
    ValueKind output = record.command().kind();
    return new CycleExplanation(
        substation,
        tick,
        cycle.epoch(),
        findChange(changes, cycle.epoch()),
        digest == CycleRecord.NO_INPUT
            ? null
            : new Input(CycleRecord.getInputBytes(digest), CycleRecord.getInputCrc(digest)),
        output,
        output == ValueKind.PRESENT
            ? HexFormat.of().formatHex(record.command().copyPayload())
            : null,
        output == ValueKind.ABSENT ? null : HexFormat.of().toHexDigits(record.provenance()),
        cycle.presentInputs(),
        cycle.absentInputs(),
        cycle.absentLinks(),
        upstream);
  }

  /** Epochs start again at a restore, and only the cycles since the last one can be explained. */
  private static @Nullable ChangeStatus findChange(List<ChangeStatus> changes, long epoch) {
    return changes.reversed().stream()
        .filter(change -> change.epoch() == epoch)
        .findFirst()
        .orElse(null);
  }

  String formatText() {
    Map<String, String> rows = new LinkedHashMap<>();
    rows.put("cycle", substation + " at tick " + tick);
    rows.put(
        "epoch",
        epoch
            + (change == null
                ? ""
                : ", from change " + change.id() + " by " + change.submittedBy()));
    rows.put(
        "input",
        input == null
            ? "none: it was not sent, or refused"
            : "accepted, " + input.sizeBytes() + " bytes, CRC-32 " + input.crc());
    rows.put(
        "command",
        switch (output) {
          case PRESENT -> requireNonNull(commandHex);
          case ABSENT -> "none: command_from had no input, or produced no output";
          case FAILED ->
              "none: a component failed; `bumpless replay "
                  + substation
                  + " --from "
                  + tick
                  + "` shows why";
        });
    if (provenance != null) {
      rows.put("provenance", provenance);
    }
    rows.put("present inputs", joinNames(presentInputs));
    rows.put("absent inputs", joinNames(absentInputs));
    rows.put(
        "absent links",
        joinNames(
            absentLinks.stream().map(link -> link.producer() + " -> " + link.consumer()).toList()));
    return rows.entrySet().stream()
            .map(row -> "%-16s%s".formatted(row.getKey(), Text.escapeControls(row.getValue())))
            .collect(Collectors.joining("\n"))
        + (upstream == null ? "" : "\n\n" + upstream.formatText());
  }

  private static String joinNames(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
