package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Reads and writes snapshots in Ratis's layout: one file, and its digest in a second file. */
final class SnapshotFiles {
  private SnapshotFiles() {}

  static RaftImage.@Nullable Snapshot readLatest(SimpleStateMachineStorage storage)
      throws IOException {
    SingleFileSnapshotInfo latest = storage.loadLatestSnapshot();
    if (latest == null) {
      return null;
    }
    Path file = latest.getFile().getPath();
    byte[] state = Files.readAllBytes(file);
    if (!computeDigest(state).equals(latest.getFile().getFileDigest())) {
      throw new IOException(file + " does not match its checksum");
    }
    return new RaftImage.Snapshot(latest.getTerm(), latest.getIndex(), state);
  }

  static void writeSnapshot(SimpleStateMachineStorage storage, RaftImage.Snapshot snapshot)
      throws IOException {
    File file = storage.getSnapshotFile(snapshot.term(), snapshot.index());
    // The digest comes first, so that a crash never leaves a snapshot without one.
    MD5FileUtil.saveMD5File(file, computeDigest(snapshot.state()));
    try (OutputStream output = new AtomicFileOutputStream(file)) {
      output.write(snapshot.state(), 0, snapshot.state().length);
    }
    RaftDirectory.syncDirectory(requireNonNull(file.toPath().getParent()));
    storage.loadLatestSnapshot();
  }

  private static MD5Hash computeDigest(byte[] content) {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
  }
}
