package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.file.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Reads and writes snapshots in Ratis's layout: one file, and its digest in a second file. */
final class RaftSnapshotFiles {
  private RaftSnapshotFiles() {}

  /** Throws {@link CorruptedFileException} only for a failed checksum or an invalid digest file. */
  static RaftState.@Nullable Snapshot readLatest(Path directory) throws IOException {
    Path latest = null;
    MD5Hash expectedDigest = null;
    for (Path file : listSnapshots(directory)) {
      // Ratis finds no snapshot at all if the digest file of an older one is invalid.
      MD5Hash digest = readDigest(file);
      if (latest == null || getPosition(file).getIndex() > getPosition(latest).getIndex()) {
        latest = file;
        expectedDigest = digest;
      }
    }
    if (latest == null) {
      return null;
    }
    byte[] state = Files.readAllBytes(latest);
    if (!computeDigest(state).equals(expectedDigest)) {
      throw new CorruptedFileException(latest.toFile(), "it does not match its checksum");
    }
    TermIndex position = getPosition(latest);
    return new RaftState.Snapshot(position.getTerm(), position.getIndex(), state);
  }

  static void writeSnapshot(SimpleStateMachineStorage storage, RaftState.Snapshot snapshot)
      throws IOException {
    File file = storage.getSnapshotFile(snapshot.term(), snapshot.index());
    // The digest comes first, so that a crash never leaves a snapshot without one.
    MD5FileUtil.saveMD5File(file, computeDigest(snapshot.state()));
    Path directory = requireNonNull(file.toPath().getParent());
    DurableFiles.syncPath(directory);
    Path temporaryFile = Path.of(file + ".tmp");
    DurableFiles.renameTree(Files.write(temporaryFile, snapshot.state()), file.toPath());
    for (Path older : listSnapshots(directory)) {
      if (getPosition(older).getIndex() < snapshot.index()) {
        deleteIfDigestIsInvalid(older);
      }
    }
    storage.loadLatestSnapshot();
  }

  private static void deleteIfDigestIsInvalid(Path file) throws IOException {
    try {
      readDigest(file);
    } catch (CorruptedFileException _) {
      Files.delete(file);
      Files.delete(MD5FileUtil.getDigestFileForFile(file.toFile()).toPath());
    }
  }

  private static List<Path> listSnapshots(Path directory) throws IOException {
    return RaftDirectory.listFiles(directory, "snapshot.*").stream()
        .filter(
            file ->
                SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.toFile().getName()).matches())
        .toList();
  }

  private static MD5Hash computeDigest(byte[] content) {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
  }

  private static TermIndex getPosition(Path file) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
  }

  private static @Nullable MD5Hash readDigest(Path file) throws IOException {
    try {
      return MD5FileUtil.readStoredMd5ForFile(file.toFile());
    } catch (IOException e) {
      throw DiskErrors.isDiskError(e) ? e : new CorruptedFileException(file.toFile(), e.toString());
    }
  }
}
