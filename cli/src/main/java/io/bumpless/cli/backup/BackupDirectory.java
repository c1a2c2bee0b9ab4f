package io.bumpless.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.manager.state.Artifacts;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.protocol.http.ApiJson;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** The files of a backup, as docs/backup.md describes them. */
record BackupDirectory(Path path) {
  private static final String MANIFEST_NAME = "manifest.json";
  private static final String CHECKSUM_NAME = MANIFEST_NAME + ".sha256";

  record Header(int formatVersion) {}

  static List<String> listJarSha256s(Network network) {
    return Artifacts.collectSha256s(network.components().stream().map(ComponentSpec::definition));
  }

  Path getStatesFile() {
    return path.resolve("states");
  }

  Path getJarFile(String sha256) {
    return path.resolve(sha256 + ".jar");
  }

  void writeManifest(BackupManifest manifest) throws IOException {
    byte[] json = ApiJson.writeValue(manifest);
    Files.write(path.resolve(MANIFEST_NAME), json);
    Files.writeString(
        path.resolve(CHECKSUM_NAME), Sha256.computeHex(json) + "  " + MANIFEST_NAME + "\n");
  }

  /** Returns the manifest after checking every checksum, and that each component has a state. */
  BackupManifest verifyFiles() throws IOException {
    byte[] json = Files.readAllBytes(requireFile(path.resolve(MANIFEST_NAME)));
    String checksum =
        new String(Files.readAllBytes(requireFile(path.resolve(CHECKSUM_NAME))), UTF_8);
    checkIntact(path.resolve(MANIFEST_NAME), checksum.startsWith(Sha256.computeHex(json)));
    int version = ApiJson.readResponse(json, Header.class).formatVersion();
    if (version != BackupManifest.FORMAT_VERSION) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "%s has format version %d; this release reads version %d"
              .formatted(path, version, BackupManifest.FORMAT_VERSION));
    }
    BackupManifest manifest = ApiJson.readResponse(json, BackupManifest.class);
    for (String sha256 : listJarSha256s(manifest.network())) {
      Path jar = requireFile(getJarFile(sha256));
      checkIntact(jar, Sha256.computeHex(Files.readAllBytes(jar)).equals(sha256));
    }
    checkIntact(getStatesFile(), computeStatesCrc32c() == manifest.statesCrc32c());
    checkIntact(getStatesFile(), Files.size(getStatesFile()) == manifest.sumStateBytes());
    List<String> missingNames = manifest.listComponentsWithoutState();
    if (!missingNames.isEmpty()) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          path
              + " is not a complete backup; components without a state: "
              + Text.formatNames(missingNames));
    }
    return manifest;
  }

  /** Identifies the backup, because the manifest has the checksums of all other files. */
  String computeManifestSha256() throws IOException {
    return Sha256.computeHex(Files.readAllBytes(path.resolve(MANIFEST_NAME)));
  }

  long computeStatesCrc32c() throws IOException {
    try (CheckedInputStream states =
        new CheckedInputStream(Files.newInputStream(requireFile(getStatesFile())), new CRC32C())) {
      states.transferTo(OutputStream.nullOutputStream());
      return states.getChecksum().getValue();
    }
  }

  /** Syncs the files, and then durably renames the directory to {@code target}. */
  void publishAs(Path target) throws IOException {
    DurableFiles.renameTree(path, target);
  }

  void deleteIfExists() throws IOException {
    if (Files.exists(path)) {
      for (Path entry : listEntries().reversed()) {
        Files.delete(entry);
      }
    }
  }

  private List<Path> listEntries() throws IOException {
    try (Stream<Path> entries = Files.walk(path)) {
      return entries.toList();
    }
  }

  private Path requireFile(Path file) {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          path + " is not a complete backup: cannot read " + file.getFileName());
    }
    return file;
  }

  private static void checkIntact(Path file, boolean isIntact) {
    if (!isIntact) {
      throw new CommandException(ExitCode.INVALID_INPUT, file + " does not match its checksum");
    }
  }
}
