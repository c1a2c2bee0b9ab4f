package io.bumpless.cli.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateExportCommandTest {
  @TempDir private Path root;

  @Test
  void replacesTheFileOfAConcurrentExportOnlyIfForced() throws IOException {
    Path target = root.resolve("relay.state");
    Path second = Files.writeString(root.resolve("second.partial"), "second");
    StateExportCommand.publishFile(
        Files.writeString(root.resolve("first.partial"), "first"), target, false);

    assertThatThrownBy(() -> StateExportCommand.publishFile(second, target, false))
        .hasMessageContaining("exists");
    assertThat(target).hasContent("first");
    StateExportCommand.publishFile(second, target, true);
    assertThat(target).hasContent("second");
  }
}
