package io.bumpless.runtime.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The first frame of a log segment that fails its checksum. A torn write was never fsynced, so only
 * corruption loses confirmed entries.
 *
 * @param isBitFlip true if one inverted bit explains the checksum, and a torn write does not
 * @param laterEntries the intact entries after it that have at most {@link #MAX_ENTRY_BYTES}. They
 *     are found without their framing, so each may be part of another entry's payload
 */
public record LogDamage(
    String fileName, long position, boolean isBitFlip, List<WriteAheadLog.Entry> laterEntries) {
  public static final int MAX_ENTRY_BYTES = 40;

  /** {@code tail} is the rest of the file from {@code position} on. */
  static LogDamage inspectTail(String fileName, long position, int formatVersion, ByteBuffer tail) {

    List<WriteAheadLog.Entry> entries = new ArrayList<>();
    for (int offset = 1; offset < tail.limit(); offset++) {
      ByteBuffer payload = ChecksummedFrame.copyPayload(tail, offset, MAX_ENTRY_BYTES);
      if (payload != null) {
        entries.add(new WriteAheadLog.Entry(formatVersion, payload));
      }
    }
    return new LogDamage(
        fileName, position, ChecksummedFrame.hasOneFlippedBit(tail, (int) position), entries);
  }

  public String describeLocation() {
    return fileName + " is corrupt at offset " + (int) position;
  }
}
