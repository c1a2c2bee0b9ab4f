package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDirectoryTest {
  private static final int SECTOR_BYTES = 512;

  private final List<Integer> entryOffsets = new ArrayList<>();
  @TempDir private Path root;
  private RaftDirectory directory;
  private Path groupDirectory;
  private Path segmentFile;
  private int endOffset = SegmentedRaftLogFormat.getHeaderLength();

  @BeforeEach
  void writeLog() throws IOException {
    Random random = new Random(1);
    List<RaftState.Entry> entries = new ArrayList<>();
    for (int sizeBytes : new int[] {20, 20_000, 20, 20_000}) {
      byte[] content = new byte[sizeBytes];
      random.nextBytes(content);
      long index = 10L + entries.size();
      byte[] encoded =
          LogEntryProto.newBuilder()
              .setTerm(3)
              .setIndex(index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(content)))
              .build()
              .toByteArray();
      entries.add(new RaftState.Entry(3, index, encoded));
      entryOffsets.add(endOffset);
      endOffset += CodedOutputStream.computeByteArraySizeNoTag(encoded) + Integer.BYTES;
    }
    directory = new RaftDirectory(root);
    directory.readContent();
    directory.replaceContent(new RaftState(3, new RaftState.Snapshot(2, 9, new byte[5]), entries));
    groupDirectory = directory.getRoot().resolve(RatisSettings.GROUP_ID.getUuid().toString());
    segmentFile = groupDirectory.resolve("current/log_inprogress_10");
  }

  @Test
  void readsTheWholeLogIfNoFileCanBeWritten() throws IOException {
    Files.deleteIfExists(groupDirectory.resolve("in_use.lock"));
    Files.createDirectory(groupDirectory.resolve("in_use.lock"));

    assertIntact();
  }

  @Test
  void throwsForAReadErrorInsteadOfReportingCorruption() throws IOException {
    Files.delete(segmentFile);
    Files.createDirectory(segmentFile);

    assertThatThrownBy(directory::readContent).isInstanceOf(IOException.class);
  }

  @Test
  void reportsEveryFlippedBitOfALengthAsCorruption() throws IOException {
    byte[] intact = Files.readAllBytes(segmentFile);
    for (int offset : entryOffsets) {
      for (int bit = 0; bit < 3 * Byte.SIZE; bit++) {
        byte[] damaged = intact.clone();
        damaged[offset + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        Files.write(segmentFile, damaged);

        RaftDirectory.Content content = directory.readContent();

        assertThat(content.corruption()).as("offset=%d bit=%d", offset, bit).isNotNull();
        assertThat(content.isLastEntryTorn()).as("offset=%d bit=%d", offset, bit).isFalse();
      }
    }
  }

  @Test
  void discardsOnlyTheLastEntryForAnUnwrittenSector() throws IOException {
    byte[] intact = Files.readAllBytes(segmentFile);
    for (int offset : List.of(0, entryOffsets.get(1), entryOffsets.get(3), 30_720)) {
      byte[] damaged = intact.clone();
      Arrays.fill(damaged, offset, (offset / SECTOR_BYTES + 1) * SECTOR_BYTES, (byte) 0);
      Files.write(segmentFile, damaged);

      RaftDirectory.Content content = directory.readContent();

      assertThat(content.corruption()).as("offset=%d", offset).isNotNull();
      assertThat(content.isLastEntryTorn()).isEqualTo(offset >= entryOffsets.getLast());
    }
  }

  @Test
  void syncsEverythingThatItReads() throws IOException {
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      assertIntact();
      recording.dump(root.resolve("syncs.jfr"));
    }

    assertThat(RecordingFile.readAllEvents(root.resolve("syncs.jfr")))
        .extracting(event -> Path.of(event.getString("path")))
        .contains(segmentFile, segmentFile.getParent(), groupDirectory.resolve("sm/snapshot.2_9"));
  }

  @Test
  void undoesAnInterruptedSnapshotInstallation() throws IOException {
    Files.createDirectories(groupDirectory.resolve("tmp/snapshot-request"));
    Files.move(groupDirectory.resolve("sm"), groupDirectory.resolve("sm.tmp20270101-000000_000"));

    assertIntact();
    assertThat(groupDirectory.resolve("tmp")).doesNotExist();
  }

  @Test
  void reliesOnNoMetadataWithoutAChecksum() throws IOException {
    Path membership = Files.writeString(groupDirectory.resolve("current/raft-meta.conf"), "x");
    Files.writeString(groupDirectory.resolve("current/raft-meta"), "term=1\nvotedFor=\n");

    assertIntact();
    assertThat(membership).doesNotExist();
  }

  @Test
  void newSnapshotSupersedesOneWithAnInvalidDigestFile() throws IOException {
    Path snapshotDirectory = groupDirectory.resolve("sm");
    try (var storage = RaftDirectory.openStorage(directory.getRoot())) {
      var snapshots = new SimpleStateMachineStorage();
      snapshots.init(storage);
      Files.writeString(snapshotDirectory.resolve("snapshot.2_9.md5"), "corrupt");

      RaftSnapshotFiles.writeSnapshot(snapshots, new RaftState.Snapshot(3, 12, new byte[5]));

      assertThat(snapshots.getLatestSnapshot().getIndex()).isEqualTo(12);
      assertThat(RaftSnapshotFiles.readLatest(snapshotDirectory).index()).isEqualTo(12);
    }
  }

  private void assertIntact() throws IOException {
    RaftDirectory.Content content = directory.readContent();
    assertThat(content.corruption()).isNull();
    assertThat(content.raftState().term()).isEqualTo(3);
    assertThat(content.raftState().snapshot().index()).isEqualTo(9);
    assertThat(content.raftState().entries()).hasSameSizeAs(entryOffsets);
  }
}
