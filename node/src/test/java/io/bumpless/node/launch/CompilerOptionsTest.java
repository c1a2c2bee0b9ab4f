package io.bumpless.node.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.node.launch.CompilerOptions.Selection;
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
  /** The JVM ignores a pattern that a renaming has left without a match. */
  @Test
  void eachOwnPrefixMatchesCode() throws IOException {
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
    for (Selection selection : List.of(CompilerOptions.CYCLE_PATH, CompilerOptions.MANAGER)) {
      assertThat(
              Stream.of(selection.baselinePrefixes(), selection.optimizedPrefixes())
                  .flatMap(List::stream))
          .filteredOn(prefix -> prefix.startsWith("io.bumpless."))
          .allSatisfy(prefix -> checkPrefix(prefix, classNames));
    }
  }

  private static void checkPrefix(String prefix, List<String> classNames)
      throws ClassNotFoundException {
    String[] parts = prefix.split("::", -1);
    if (parts.length == 1) {
      assertThat(classNames.stream().filter(name -> name.startsWith(prefix))).isNotEmpty();
    } else {
      assertThat(Class.forName(parts[0]).getDeclaredMethods())
          .anyMatch(method -> method.getName().startsWith(parts[1]));
    }
  }

  private static List<String> listClassNames(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.map(file -> root.relativize(file).toString().replace('/', '.')).toList();
    }
  }
}
