package io.bumpless.node.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * Reads a segment of Ratis's log, and verifies every byte. Ratis's own reader takes a corrupt
 * length for the end of the log, and reports corruption and disk errors with one exception type.
 *
 * @param lastIndex {@link Long#MAX_VALUE} for an open segment
 */
record RaftSegmentFile(Path path, long firstIndex, long lastIndex) {
  static final String OPEN_PREFIX = "log_inprogress_";

  private static final Pattern NAME =
      Pattern.compile(OPEN_PREFIX + "(\\d{1,18})|log_(\\d{1,18})-(\\d{1,18})");

  static Optional<RaftSegmentFile> parseName(Path path) {
    Matcher name = NAME.matcher(path.toFile().getName());
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.group(1) != null
            ? new RaftSegmentFile(path, Long.parseLong(name.group(1)), Long.MAX_VALUE)
            : new RaftSegmentFile(
                path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
  }

  /**
   * Appends this segment's part of the log to {@code entries}, which start at {@code startIndex}.
   *
   * @return true if an interrupted append follows the last entry
   * @throws CorruptedFileException after appending the entries that precede the damage
   */
  boolean readEntries(long startIndex, List<RaftState.Entry> entries) throws IOException {
    byte[] content = Files.readAllBytes(path);
    int headerBytes = SegmentedRaftLogFormat.getHeaderLength();
    int offset =
        SegmentedRaftLogFormat.matchHeader(content, 0, Math.min(headerBytes, content.length));
    boolean isOpen = lastIndex == Long.MAX_VALUE;
    // A truncation is not synced, so a closed segment may have more entries than its name states.
    for (long index = firstIndex; index <= lastIndex; index++) {
      int endOffset = offset < headerBytes ? -1 : TornEntryDetector.findEntryEnd(content, offset);
      if (endOffset < 0) {
        if (isOpen && TornEntryDetector.isUnwritten(content, offset, content.length)) {
          return false;
        }
        if (isOpen && offset >= headerBytes && TornEntryDetector.isLastEntryTorn(content)) {
          return true;
        }
        throw new CorruptedFileException(
            path.toFile(),
            "the entry with index=" + index + " at offset=" + offset + " is invalid");
      }
      byte[] encoded =
          CodedInputStream.newInstance(content, offset, endOffset - offset).readByteArray();
      LogEntryProto entry = LogEntryProto.parseFrom(encoded);
      long expectedIndex = startIndex + entries.size();
      if (entry.getIndex() != index || index > expectedIndex) {
        throw new CorruptedFileException(
            path.toFile(), "the log has no entry at index " + Math.min(index, expectedIndex));
      }
      if (index == expectedIndex) {
        entries.add(new RaftState.Entry(entry.getTerm(), index, encoded));
      }
      offset = endOffset;
    }
    return false;
  }
}
