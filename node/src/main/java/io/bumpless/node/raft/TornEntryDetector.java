package io.bumpless.node.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * Tells an interrupted append, which was never acknowledged, from other damage to a Ratis segment.
 * An entry is its length as a varint, its content and a CRC-32C. Segments are filled with zeros in
 * advance.
 */
final class TornEntryDetector {
  private static final int SECTOR_BYTES = 512;
  private static final int MAX_VARINT_BYTES = 5;
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private TornEntryDetector() {}

  /** Returns true if the first invalid entry is the last one, and a part of it is unwritten. */
  static boolean isLastEntryTorn(byte[] segment) {
    int offset = SegmentedRaftLogFormat.getHeaderLength();
    for (int endOffset; (endOffset = findEntryEnd(segment, offset)) >= 0; ) {
      offset = endOffset;
    }
    return !isUnwritten(segment, offset, segment.length)
        && isPartlyUnwritten(segment, offset)
        && !hasCorruptLength(segment, offset)
        && IntStream.range(offset + 1, segment.length)
            .noneMatch(laterOffset -> findEntryEnd(segment, laterOffset) >= 0);
  }

  /** Returns the offset after the valid entry at {@code offset}, or -1 if there is none. */
  static int findEntryEnd(byte[] segment, int offset) {
    // The tag of the first field rules out most offsets without computing a checksum.
    int contentOffset = skipVarint(segment, offset);
    if (contentOffset >= segment.length || segment[contentOffset] != TERM_TAG) {
      return -1;
    }
    int length = readLength(segment, offset);
    int endOffset = contentOffset + length + Integer.BYTES;
    return length > 0
            && endOffset <= segment.length
            && hasValidChecksum(segment, offset, contentOffset + length)
        ? endOffset
        : -1;
  }

  private static boolean isPartlyUnwritten(byte[] segment, int offset) {
    int contentOffset = skipVarint(segment, offset);
    if (isUnwritten(segment, offset, (offset / SECTOR_BYTES + 1) * SECTOR_BYTES)
        || contentOffset > segment.length
        || hasUnwrittenSector(segment, offset, contentOffset)) {
      // The length is lost, so the end of the entry is unknown.
      return true;
    }
    int length = readLength(segment, offset);
    int checksumOffset = contentOffset + length;
    int endOffset = checksumOffset + Integer.BYTES;
    return length > 0
        && isUnwritten(segment, endOffset, segment.length)
        && (isUnwritten(segment, checksumOffset, endOffset)
            || hasUnwrittenSector(segment, offset, endOffset));
  }

  /** Returns the length of the entry at {@code offset}, or 0 if it is invalid. */
  private static int readLength(byte[] segment, int offset) {
    try {
      int length =
          CodedInputStream.newInstance(segment, offset, segment.length - offset).readRawVarint32();
      return length < 0 || length > RatisSettings.MAX_ENTRY_SIZE.getSize() ? 0 : length;
    } catch (IOException _) {
      return 0;
    }
  }

  private static int skipVarint(byte[] segment, int offset) {
    int lastOffset = offset;
    while (lastOffset < Math.min(segment.length, offset + MAX_VARINT_BYTES)
        && segment[lastOffset] < 0) {
      lastOffset++;
    }
    return lastOffset + 1;
  }

  /**
   * A corrupt length also makes an entry extend into the zeros. Its content then parses completely
   * at its true length, and the checksum for that length follows.
   */
  private static boolean hasCorruptLength(byte[] segment, int offset) {
    return IntStream.rangeClosed(1, MAX_VARINT_BYTES)
        .anyMatch(
            lengthBytes ->
                isIntactContent(segment, Math.min(offset + lengthBytes, segment.length)));
  }

  private static boolean isIntactContent(byte[] segment, int offset) {
    CodedInputStream fields =
        CodedInputStream.newInstance(segment, offset, segment.length - offset);
    try {
      for (int tag; (tag = fields.readTag()) != 0 && fields.skipField(tag); ) {
        int length = fields.getTotalBytesRead();
        byte[] entry =
            new byte[CodedOutputStream.computeUInt32SizeNoTag(length) + length + Integer.BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(entry);
        output.writeUInt32NoTag(length);
        output.writeRawBytes(Arrays.copyOfRange(segment, offset, offset + length + Integer.BYTES));
        if (hasValidChecksum(entry, 0, entry.length - Integer.BYTES)) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean hasValidChecksum(byte[] segment, int offset, int checksumOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(segment, offset, checksumOffset - offset);
    return (int) checksum.getValue() == ByteBuffer.wrap(segment).getInt(checksumOffset);
  }

  private static boolean hasUnwrittenSector(byte[] segment, int offset, int endOffset) {
    return IntStream.range(
            Math.ceilDiv(offset, SECTOR_BYTES), Math.ceilDiv(endOffset, SECTOR_BYTES))
        .anyMatch(
            sector -> isUnwritten(segment, sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES));
  }

  static boolean isUnwritten(byte[] segment, int offset, int endOffset) {
    return IntStream.range(offset, Math.min(endOffset, segment.length))
        .allMatch(index -> segment[index] == 0);
  }
}
