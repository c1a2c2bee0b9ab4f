package io.bumpless.client.substation;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the client knows of one substation and tick. Gateways answer every tick, so the answer can
 * arrive before the application's input. Times count from the start of the tick.
 */
final class Cycle {
  final Substation substation;
  final long tick;

  /** The group that decides this cycle: where the input went, or where the answer came from. */
  private Substation.@Nullable Route route;

  /** The input, while sending it can still have an effect. */
  private byte @Nullable [] payload;

  private long sentDigest = CycleRecord.NO_INPUT;
  private long sentHash = InputHasher.NO_HASH;
  private long sentUs;
  private boolean isAnswered;
  private long sealedDigest = CycleRecord.NO_INPUT;
  private long sealedHash = InputHasher.NO_HASH;
  private @Nullable ValueKind commandKind;
  private @Nullable Command command;
  private CycleStatus status = CycleStatus.UNSENT;
  private long reportedUs;
  private int conflictCount;
  private boolean isFinished;

  Cycle(Substation substation, long tick) {
    this.substation = substation;
    this.tick = tick;
  }

  boolean isSent() {
    return sentDigest != CycleRecord.NO_INPUT;
  }

  /** Returns true if the answer to a sent input is unknown, or the command of an accepted one. */
  boolean isUnresolved() {
    return isSent() && !isFinished && (!isAnswered || (isAccepted() && commandKind == null));
  }

  Substation.Route getRoute() {
    return requireNonNull(route);
  }

  /** Takes the application's input. Returns false if the cycle already has a different one. */
  boolean setInput(byte[] input, long digest, long hash, long elapsedUs) {
    if (!isSent()) {
      sentDigest = digest;
      sentHash = hash;
      sentUs = elapsedUs;
      substation.guard.recordInput(tick);
    }
    boolean isEqual = sentDigest == digest && sentHash == hash;
    if (isEqual && !isAnswered) {
      payload = input;
    }
    return isEqual;
  }

  /** Sends an unanswered input to every gateway of its group, if the substation is located. */
  void transmitInput() {
    if (payload == null) {
      return;
    }
    if (route == null) {
      route = substation.route;
    }
    if (route != null) {
      for (GatewaySession session : route.group().sessions()) {
        session.addInput(route.binding().handle(), tick, payload);
      }
    }
  }

  /** Transmits nothing. The gateways still answer, because another client may have sent it. */
  void discardInput() {
    payload = null;
    if (route == null) {
      route = substation.route;
    }
  }

  /** Takes one gateway's copy of the answer, and of the command unless that is pending. */
  void handleRecord(Substation.Route source, CycleRecord record, long elapsedUs, long deadlineUs) {
    if (route == null) {
      route = source;
    } else if (route.group().groupId() != source.group().groupId()) {
      return;
    }
    if (!isAnswered) {
      isAnswered = true;
      sealedDigest = record.inputDigest();
      sealedHash = record.inputHash();
      payload = null;
      substation.guard.reportSeal(tick, getSealedInput(), deadlineUs);
    }
    if (!isSealed(record.inputDigest(), record.inputHash()) || hasDifferentCommand(record)) {
      conflictCount++;
      if (record.command().kind() == ValueKind.PRESENT) {
        substation.guard.reportDuplicate(copyCommand(record, elapsedUs));
      }
    } else if (commandKind == null && !record.isPending()) {
      commandKind = record.command().kind();
      substation.newestCommandTick = Math.max(substation.newestCommandTick, tick);
      if (commandKind == ValueKind.PRESENT) {
        command = copyCommand(record, elapsedUs);
        if (status == CycleStatus.LATE) {
          // The report stands, even if the deadline has grown or the clock has stepped back since.
          substation.guard.reportLateCommand(command);
        } else {
          substation.guard.offerCommand(command, deadlineUs, isAccepted());
        }
      }
    }
    updateStatus(elapsedUs, deadlineUs);
  }

  /** Reports the status of a sent cycle if it has become known. */
  void updateStatus(long elapsedUs, long deadlineUs) {
    boolean isOverdue = elapsedUs > deadlineUs;
    if (isOverdue && payload != null) {
      payload = null;
      // An input that never left this client is applied nowhere.
      isAnswered |= route == null;
    }
    if (!isSent() || status != CycleStatus.UNSENT) {
      return;
    }
    if (isAnswered && !isAccepted()) {
      status = CycleStatus.REFUSED;
    } else if (commandKind == ValueKind.FAILED) {
      status = CycleStatus.FAILED;
    } else if (command != null && command.receivedUs() <= deadlineUs) {
      status = CycleStatus.ON_TIME;
    } else if (isOverdue) {
      status = CycleStatus.LATE;
    } else {
      return;
    }
    // Gateways cannot tell a refused input from one that was never sent.
    if (route != null && (status == CycleStatus.LATE || status == CycleStatus.REFUSED)) {
      substation.reportLateCycle(route);
    }
    reportedUs = elapsedUs;
    substation.guard.reportStatus(tick, status);
  }

  /** Ends the cycle, resolved or not. */
  CycleResult finish() {
    isFinished = true;
    return new CycleResult(
        substation.name,
        tick,
        getAnswer(),
        isSent() ? CycleRecord.getInputCrc(sentDigest) : 0,
        sentUs,
        status,
        reportedUs,
        command,
        commandKind == ValueKind.FAILED,
        conflictCount);
  }

  private boolean isAccepted() {
    return isSent() && isSealed(sentDigest, sentHash);
  }

  private boolean isSealed(long digest, long hash) {
    return digest == sealedDigest && !InputHasher.areDifferent(hash, sealedHash);
  }

  private SealedInput getSealedInput() {
    if (sealedDigest == CycleRecord.NO_INPUT) {
      return SealedInput.NONE;
    }
    return isAccepted() ? SealedInput.OWN : SealedInput.OTHER;
  }

  private InputAnswer getAnswer() {
    if (!isSent()) {
      return InputAnswer.UNSENT;
    }
    if (!isAnswered) {
      return InputAnswer.UNKNOWN;
    }
    return isAccepted() ? InputAnswer.ACCEPTED : InputAnswer.REFUSED;
  }

  private boolean hasDifferentCommand(CycleRecord record) {
    if (commandKind == null || record.isPending()) {
      return false;
    }
    Value value = record.command();
    if (command == null || value.kind() != commandKind) {
      return value.kind() != commandKind;
    }
    byte[] first = command.payload();
    int endOffset = value.offset() + value.length();
    return command.epoch() != record.epoch()
        || command.provenance() != record.provenance()
        || !Arrays.equals(first, 0, first.length, value.array(), value.offset(), endOffset);
  }

  private Command copyCommand(CycleRecord record, long elapsedUs) {
    byte[] bytes = record.command().copyPayload();
    return new Command(
        substation.name, tick, record.epoch(), record.provenance(), bytes, elapsedUs);
  }
}
