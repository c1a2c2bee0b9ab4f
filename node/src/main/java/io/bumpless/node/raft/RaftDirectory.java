package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.file.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.stream.StreamSupport;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;

/** Reads and replaces Ratis's files while Ratis is not running. Its calls block. */
final class RaftDirectory {
  private final Path root;
  private final Path stagedRoot;
  private final Path replacedRoot;
  private final Path groupDirectory;
  private final Path currentDirectory;
  private final Path snapshotDirectory;

  /**
   * What is readable on disk.
   *
   * @param corruption why {@code raftState} is only a prefix of what was stored, or null
   * @param isLastEntryTorn true if the corruption is only an append that was interrupted
   */
  record Content(RaftState raftState, @Nullable Exception corruption, boolean isLastEntryTorn) {}

  RaftDirectory(Path dataDirectory) {
    root = dataDirectory.resolve("raft");
    stagedRoot = dataDirectory.resolve("raft.staged");
    replacedRoot = dataDirectory.resolve("raft.replaced");
    groupDirectory = getGroupDirectory(root);
    currentDirectory = groupDirectory.resolve("current");
    snapshotDirectory = groupDirectory.resolve("sm");
  }

  Path getRoot() {
    return root;
  }

  /**
   * Syncs and reads the files. Only a failed checksum or parse counts as corruption.
   *
   * @throws IOException for any other error, which says nothing about the stored content
   */
  Content readContent() throws IOException {
    recoverFromCrash();
    List<RaftSegmentFile> segments =
        listFiles(currentDirectory, "log_*").stream()
            .flatMap(file -> RaftSegmentFile.parseName(file).stream())
            .sorted(Comparator.comparingLong(RaftSegmentFile::firstIndex))
            .toList();
    RaftState.Snapshot snapshot = null;
    List<RaftState.Entry> entries = new ArrayList<>();
    Exception corruption = null;
    boolean isLastEntryTorn = false;
    try {
      snapshot = RaftSnapshotFiles.readLatest(snapshotDirectory);
      for (RaftSegmentFile segment : segments) {
        if (segment.readEntries(snapshot == null ? 0 : snapshot.index() + 1, entries)) {
          isLastEntryTorn = segment.equals(segments.getLast());
          throw new CorruptedFileException(segment.path().toFile(), "its last entry is incomplete");
        }
      }
    } catch (CorruptedFileException e) {
      corruption = e;
    }
    // The stored term has no checksum, but cannot precede that of the last entry.
    long term = Math.max(0, new RaftState(0, snapshot, entries).getLogEnd().getTerm());
    try {
      term = Math.max(term, readTerm(!segments.isEmpty()));
    } catch (CorruptedFileException e) {
      corruption = e;
      isLastEntryTorn = false;
    }
    return new Content(new RaftState(term, snapshot, entries), corruption, isLastEntryTorn);
  }

  /**
   * Replaces all files with {@code raftState}. After a crash, either the old or the new ones
   * remain.
   */
  void replaceContent(RaftState raftState) throws IOException {
    FileUtils.deleteFully(stagedRoot);
    FileUtils.deleteFully(replacedRoot);
    try (RaftStorage storage = openStorage(stagedRoot)) {
      if (raftState.snapshot() != null) {
        RaftSnapshotFiles.writeSnapshot(openSnapshots(storage), raftState.snapshot());
      }
      if (!raftState.entries().isEmpty()) {
        writeEntries(storage, raftState.entries());
      }
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(raftState.term(), null));
    }
    if (Files.exists(root)) {
      Files.move(root, replacedRoot);
    }
    DurableFiles.renameTree(stagedRoot, root);
    FileUtils.deleteFully(replacedRoot);
  }

  /** Records a vote for {@code nodeName} itself, so that it grants none up to {@code term}. */
  void abstainThroughTerm(long term, String nodeName) throws IOException {
    try (RaftStorage storage = openStorage(root)) {
      storage
          .getMetadataFile()
          .persist(RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf(nodeName)));
    }
    Files.createDirectories(snapshotDirectory);
    syncFiles();
  }

  /** Returns the sorted files that match {@code glob}, or none if {@code directory} is missing. */
  static List<Path> listFiles(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      return StreamSupport.stream(files.spliterator(), false).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Undoes interrupted replacements, and syncs what the last process left in the page cache. */
  private void recoverFromCrash() throws IOException {
    if (Files.exists(replacedRoot) && Files.notExists(root)) {
      Files.move(replacedRoot, root);
    }
    if (Files.notExists(root)) {
      return;
    }
    // Ratis installs a snapshot with two renames, of which the first creates this directory.
    for (Path previous : listFiles(groupDirectory, "sm.tmp*").reversed()) {
      if (Files.notExists(snapshotDirectory)) {
        Files.move(previous, snapshotDirectory);
      }
      FileUtils.deleteFully(previous);
    }
    FileUtils.deleteFully(groupDirectory.resolve("tmp"));
    // Ratis's copies of the membership have no checksum. Without them, it uses the cluster file's.
    for (Path membership : listFiles(currentDirectory, "*.{conf,bootstrap}")) {
      Files.delete(membership);
    }
    syncFiles();
  }

  private void syncFiles() throws IOException {
    DurableFiles.syncTree(root);
    DurableFiles.syncPath(requireNonNull(root.getParent()));
  }

  private long readTerm(boolean hasSegments) throws IOException {
    Path file = currentDirectory.resolve("raft-meta");
    Properties metadata = new Properties();
    try {
      metadata.load(new ByteArrayInputStream(Files.readAllBytes(file)));
      if (!metadata.containsKey("votedFor")) {
        throw new CorruptedFileException(file.toFile(), "votedFor is missing");
      }
      return Long.parseLong(metadata.getProperty("term", ""));
    } catch (NoSuchFileException _) {
      if (hasSegments) {
        throw new CorruptedFileException(file.toFile(), "it is missing");
      }
      return 0;
    } catch (IllegalArgumentException e) {
      throw new CorruptedFileException(file.toFile(), e.toString());
    }
  }

  private static Path getGroupDirectory(Path root) {
    return root.resolve(RatisSettings.GROUP_ID.getUuid().toString());
  }

  private static void writeEntries(RaftStorage storage, List<RaftState.Entry> entries)
      throws IOException {
    Path directory = storage.getStorageDir().getCurrentDir().toPath();
    int largestBytes = entries.stream().mapToInt(entry -> entry.encoded().length).max().orElse(0);
    try (SegmentedRaftLogOutputStream output =
        new SegmentedRaftLogOutputStream(
            directory.resolve(RaftSegmentFile.OPEN_PREFIX + entries.getFirst().index()).toFile(),
            false,
            Long.MAX_VALUE,
            RatisSettings.PREALLOCATED_SIZE.getSize(),
            ByteBuffer.allocateDirect(largestBytes + RatisSettings.ENTRY_FRAMING_BYTES))) {
      for (RaftState.Entry entry : entries) {
        output.write(LogEntryProto.parseFrom(entry.encoded()));
      }
    }
  }

  static RaftStorage openStorage(Path root) throws IOException {
    RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(getGroupDirectory(root).toFile())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .build();
    storage.initialize();
    return storage;
  }

  private static SimpleStateMachineStorage openSnapshots(RaftStorage storage) throws IOException {
    Files.createDirectories(storage.getStorageDir().getStateMachineDir().toPath());
    SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    snapshots.init(storage);
    return snapshots;
  }
}
