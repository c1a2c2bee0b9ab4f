package io.bumpless.node.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompilerOptionsTest {
  /** The JVM ignores a pattern that a renaming has left without a class. */
  @Test
  void eachOwnPrefixMatchesAClass() throws IOException {
    List<String> classNames = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path path = Path.of(entry);
      if (Files.isDirectory(path)) {
        classNames.addAll(listClassNames(path));
      } else if (entry.contains("bumpless-")) {
        try (FileSystem jar = FileSystems.newFileSystem(path)) {
          classNames.addAll(listClassNames(jar.getPath("/")));
        }
      }
    }
    assertThat(CompilerOptions.BASELINE_PREFIXES)
        .filteredOn(prefix -> prefix.startsWith("io.bumpless."))
        .allMatch(prefix -> classNames.stream().anyMatch(name -> name.startsWith(prefix)));
  }

  private static List<String> listClassNames(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.map(file -> root.relativize(file).toString().replace('/', '.')).toList();
    }
  }
}
