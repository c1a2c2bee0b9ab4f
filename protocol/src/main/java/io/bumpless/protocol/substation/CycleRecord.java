package io.bumpless.protocol.substation;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * A reusable view of what a gateway knows of one cycle: which input was sealed and, unless it is
 * pending, the command. Connections and the result log share its packed form: a flags byte; the
 * input digest and hash if an input was sealed; the epoch and provenance of a present or failed
 * command; the length and payload of a present one.
 */
public final class CycleRecord {

  /** The input digest of a tick that was sealed without the substation's input. */
  public static final long NO_INPUT = -1;

  private static final int HAS_INPUT = 1;
  private static final int HAS_COMMAND = 2;
  private static final int KIND_SHIFT = 2;
  private static final int KIND_MASK = 3;
  private static final int HAS_HASH = 16;
  private static final ValueKind[] KINDS = ValueKind.values();

  private final Value command = new Value();
  private long inputDigest;
  private long inputHash;
  private boolean isPending;
  private long epoch;
  private long provenance;

  /** Returns the payload's length in the high 32 bits and its CRC-32 in the low 32 bits. */
  public static long computeInputDigest(CRC32 crc, byte[] array, int offset, int length) {
    crc.reset();
    crc.update(array, offset, length);
    return ((long) length << Integer.SIZE) | crc.getValue();
  }

  /** Returns the CRC-32 part of {@code inputDigest}. */
  public static long getInputCrc(long inputDigest) {
    return inputDigest & 0xFFFF_FFFFL;
  }

  /** Returns the length part of {@code inputDigest}. */
  public static int getInputBytes(long inputDigest) {
    return (int) (inputDigest >>> Integer.SIZE);
  }

  /** Makes this an answer whose command is pending. */
  public void setAnswer(long inputDigest, long inputHash) {
    this.inputDigest = inputDigest;
    this.inputHash = inputHash;
    isPending = true;
    epoch = 0;
    provenance = 0;
    command.setMarker(ValueKind.ABSENT);
  }

  /** Makes this a view of {@code source} that has {@code inputDigest} and no hash. */
  public void copyWithoutHash(CycleRecord source, long inputDigest) {
    setAnswer(inputDigest, InputHasher.NO_HASH);
    if (!source.isPending) {
      setCommand(source.epoch, source.provenance, source.command);
    }
  }

  /** Adds the command to the answer, without copying its payload. */
  public void setCommand(long epoch, long provenance, Value value) {
    isPending = false;
    this.epoch = epoch;
    this.provenance = provenance;
    command.wrap(value.kind(), value.array(), value.offset(), value.length());
  }

  public void writeTo(BatchBuffer batch) {
    ByteBuffer buffer = batch.reserveBytes(1 + 4 * Long.BYTES);
    int commandFlags = isPending ? 0 : HAS_COMMAND | (command.kind().ordinal() << KIND_SHIFT);
    int hashFlag = inputHash == InputHasher.NO_HASH ? 0 : HAS_HASH;
    buffer.put((byte) (commandFlags | hashFlag | (inputDigest == NO_INPUT ? 0 : HAS_INPUT)));
    if (inputDigest != NO_INPUT) {
      buffer.putLong(inputDigest);
    }
    if (hashFlag != 0) {
      buffer.putLong(inputHash);
    }
    if (command.kind() != ValueKind.ABSENT) {
      buffer.putLong(epoch).putLong(provenance);
    }
    if (command.kind() == ValueKind.PRESENT) {
      batch.writePayload(command);
    }
  }

  /** Makes this a view of the next record of {@code batch}. */
  public void readFrom(ByteBuffer batch) {
    int flags = batch.get();
    setAnswer(
        (flags & HAS_INPUT) == 0 ? NO_INPUT : batch.getLong(),
        (flags & HAS_HASH) == 0 ? InputHasher.NO_HASH : batch.getLong());
    isPending = (flags & HAS_COMMAND) == 0;
    if (!isPending) {
      command.setMarker(KINDS[(flags >> KIND_SHIFT) & KIND_MASK]);
    }
    if (command.kind() != ValueKind.ABSENT) {
      epoch = batch.getLong();
      provenance = batch.getLong();
    }
    if (command.kind() == ValueKind.PRESENT) {
      BatchBuffer.readPayload(batch, command);
    }
  }

  /** Returns the digest of the sealed input, or {@link #NO_INPUT}. */
  public long inputDigest() {
    return inputDigest;
  }

  /** Returns the hash of the sealed input, or {@link InputHasher#NO_HASH}. */
  public long inputHash() {
    return inputHash;
  }

  /** Returns true if the command is not known yet. */
  public boolean isPending() {
    return isPending;
  }

  public long epoch() {
    return epoch;
  }

  public long provenance() {
    return provenance;
  }

  public Value command() {
    return command;
  }
}
