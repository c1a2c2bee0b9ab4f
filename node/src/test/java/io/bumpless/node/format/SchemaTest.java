package io.bumpless.node.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.codec.Formats;
import io.bumpless.protocol.codec.Variants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The codec follows the declarations, so an edit to one would otherwise change a format silently.
 */
class SchemaTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/schemas");
  private static final boolean IS_REWRITING = Boolean.getBoolean("rewriteSchemas");

  /** A format whose versions from {@code oldestVersion} to {@code version} this release reads. */
  record Format(String name, int oldestVersion, int version, List<String> rootNames) {
    Format(String name, int oldestVersion, int version, String... rootNames) {
      this(name, oldestVersion, version, List.of(rootNames));
    }

    List<String> describeVersion(int described) throws ClassNotFoundException {
      List<Class<?>> roots = new ArrayList<>();
      for (String rootName : rootNames) {
        roots.add(Class.forName("io.bumpless." + rootName));
      }
      return Schema.describeTypes(roots, described == version ? Formats.LATEST_VERSION : described);
    }
  }

  static List<Format> listFormats() {
    return List.of(
        new Format(
            "node-protocol",
            FormatVersions.NODE_PROTOCOL,
            FormatVersions.NODE_PROTOCOL,
            "protocol.Message",
            "node.raft.RaftState"),
        new Format(
            "assignment",
            FormatVersions.ASSIGNMENT,
            FormatVersions.ASSIGNMENT,
            "runtime.storage.AssignmentFiles$Base",
            "runtime.storage.AssignmentFiles$Updates",
            "protocol.assignment.AssignmentEdits"),
        new Format(
            "substation-protocol",
            1,
            FormatVersions.SUBSTATION_MESSAGES,
            "protocol.SubstationRequest",
            "protocol.SubstationReply"),
        new Format(
            "manager-log",
            1,
            FormatVersions.MANAGER_LOG,
            "manager.state.LogEntry",
            "manager.state.ClusterState$Snapshot"),
        new Format(
            "cycle-counts",
            1,
            FormatVersions.CYCLE_COUNTS,
            "gateway.delivery.CycleCountStore$Content"),
        new Format(
            "trace", FormatVersions.TRACE, FormatVersions.TRACE, "runtime.trace.TraceFile$Entry"),
        new Format("seal-log", 1, FormatVersions.SEAL_LOG, "gateway.sealing.SealLogEntry"),
        new Format(
            "result-log", 1, FormatVersions.RESULT_LOG, "gateway.delivery.log.SegmentFile$Content"),
        new Format(
            "checkpoint", 1, FormatVersions.CHECKPOINT, "worker.snapshot.CheckpointFile$Index"));
  }

  @ParameterizedTest
  @MethodSource("listFormats")
  void declarationsMatchRecordedSchemas(Format format) throws Exception {
    for (int version = format.oldestVersion(); version <= format.version(); version++) {
      String fileName = format.name() + "-" + version + ".txt";
      Path released = DIRECTORY.resolve("released").resolve(fileName);
      if (version < format.version() || Files.exists(released)) {
        checkReleasedSchema(released, format.describeVersion(version));
      } else {
        checkUnreleasedSchema(
            DIRECTORY.resolve("unreleased").resolve(fileName), format.describeVersion(version));
      }
    }
  }

  @Test
  void substationMessagesKeepTheirTags() {
    assertThat(Variants.assignTags(Message.class, Formats.LATEST_VERSION))
        .containsEntry(6, SubstationReply.class)
        .containsEntry(7, SubstationRequest.class);
  }

  private static void checkReleasedSchema(Path file, List<String> actual) throws IOException {
    if (IS_REWRITING
        && Schema.removeNames(actual).equals(Schema.removeNames(Files.readAllLines(file)))) {
      Files.write(file, actual);
    }
    assertThat(file)
        .as(
            "A released format cannot change. Raise its version in FormatVersions and mark additions with @Since. After a mere renaming, run scripts/update-schemas")
        .hasContent(String.join("\n", actual));
  }

  private static void checkUnreleasedSchema(Path file, List<String> actual) throws IOException {
    if (IS_REWRITING) {
      Files.createDirectories(file.getParent());
      Files.write(file, actual);
    }
    assertThat(file).as("Run scripts/update-schemas").hasContent(String.join("\n", actual));
  }
}
