package io.bumpless.rig.history;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.bumpless.client.substation.Command;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.InputAnswer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A row of cycles.csv. Times count from the start of the tick, and null is an empty cell. */
@JsonPropertyOrder({
  "substation",
  "tick",
  "input",
  "input_crc",
  "sent_us",
  "status",
  "reported_us",
  "epoch",
  "output_crc",
  "received_us",
  "conflicts"
})
public record CycleRow(
    String substation,
    long tick,
    InputAnswer input,
    @Nullable Long inputCrc,
    @Nullable Long sentUs,
    @Nullable CycleStatus status,
    @Nullable Long reportedUs,
    @Nullable Long epoch,
    @Nullable Long outputCrc,
    @Nullable Long receivedUs,
    int conflicts) {

  static CycleRow fromResult(CycleResult result) {
    boolean isSent = result.input() != InputAnswer.UNSENT;
    Command command = result.command();
    return new CycleRow(
        result.substation(),
        result.tick(),
        result.input(),
        isSent ? result.inputCrc() : null,
        isSent ? result.sentUs() : null,
        result.status(),
        isSent ? result.reportedUs() : null,
        command == null ? null : command.epoch(),
        command == null ? null : computeCrc(command.payload()),
        command == null ? null : command.receivedUs(),
        result.conflictCount());
  }

  /** Returns the row of a cycle about which the client library reported nothing. */
  static CycleRow createUnreported(String substation, long tick, boolean isSent) {
    InputAnswer input = isSent ? InputAnswer.UNKNOWN : InputAnswer.UNSENT;
    CycleStatus status = isSent ? null : CycleStatus.UNSENT;
    return new CycleRow(substation, tick, input, null, null, status, null, null, null, null, 0);
  }

  public static long computeCrc(byte[] payload) {
    CRC32 crc = new CRC32();
    crc.update(payload);
    return crc.getValue();
  }
}
