package io.bumpless.engine.loader.bytecode;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The class files and resources of component code. */
@FunctionalInterface
public interface ClassFileSource {
  /** Returns the content of the entry at {@code path}, or null if there is none. */
  byte @Nullable [] readEntry(String path);

  /** Returns the class with the internal name {@code className}, unless the runtime supplies it. */
  default Optional<ClassModel> parseClass(String className) {
    return CallPolicy.isSharedClass(className) || className.startsWith("[")
        ? Optional.empty()
        : Optional.ofNullable(readEntry(className + ".class")).map(ClassFile.of()::parse);
  }

  /** Returns a view of the runtime's own class path. */
  static ClassFileSource openClassPath() {
    return path -> {
      try (InputStream input = ClassFileSource.class.getResourceAsStream("/" + path)) {
        return input == null ? null : input.readAllBytes();
      } catch (IOException e) {
        // A failure of this machine, which must not become a deterministic step failure.
        throw new InternalError("cannot read " + path + " from the class path", e);
      }
    };
  }
}
