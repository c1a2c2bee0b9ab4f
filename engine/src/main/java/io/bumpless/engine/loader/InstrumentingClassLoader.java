package io.bumpless.engine.loader;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.constant.ConstantDescs;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Defines the instrumented classes of one archive. They see only the JDK, the SDK and each other.
 */
final class InstrumentingClassLoader extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final CodeArchive archive;
  private final ClassFile classFile;

  InstrumentingClassLoader(CodeArchive archive) {
    super(Meter.class.getClassLoader());
    this.archive = archive;
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.ofResourceParsing(
                type -> {
                  String name = MethodReference.getInternalName(type);
                  return CallPolicy.isSharedClass(name)
                      ? null
                      : openEntry(archive, name + ".class");
                })
            .orElse(ClassHierarchyResolver.ofClassLoading(getParent()))
            // A library may name classes of optional dependencies that the archive omits.
            .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object))
            .cached(ConcurrentHashMap::new);
    classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(resolver),
            ClassFile.DebugElementsOption.DROP_DEBUG);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    String internalName = name.replace('.', '/');
    if (CallPolicy.isSharedClass(internalName)) {
      return getParent().loadClass(name);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    byte[] original = archive.readEntry(internalName + ".class");
    if (original == null) {
      throw new ClassNotFoundException(name + " is not in the component's JAR");
    }
    // Outside the lock, so that a live step never waits for a low-priority thread to instrument.
    byte[] instrumented = instrumentClass(name, original);
    synchronized (getClassLoadingLock(name)) {
      loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, instrumented, 0, instrumented.length);
    }
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String path) {
    return openEntry(archive, path);
  }

  private static @Nullable InputStream openEntry(CodeArchive archive, String path) {
    byte[] content = archive.readEntry(path);
    return content == null ? null : new ByteArrayInputStream(content);
  }

  private byte[] instrumentClass(String name, byte[] original) {
    try {
      ClassModel model = classFile.parse(original);
      return classFile.transformClass(model, new ClassInstrumenter(model, archive));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      // Further lines of the message are a disassembly.
      String cause = e.toString().lines().findFirst().orElseThrow();
      throw new LinkageError("cannot instrument class " + name + ": " + cause, e);
    }
  }
}
