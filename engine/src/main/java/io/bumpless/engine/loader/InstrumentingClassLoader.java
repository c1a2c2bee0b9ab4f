package io.bumpless.engine.loader;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.constant.ConstantDescs;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Defines the instrumented classes of one archive. They see only the JDK, the SDK and each other.
 */
final class InstrumentingClassLoader extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final CodeArchive archive;
  private final @Nullable InstrumentingClassLoader libraryLoader;
  private final Predicate<String> isLibraryClass;
  private final ClassFile classFile;
  private final boolean isCopy;

  private final Map<String, byte[]> instrumentedClasses;
  private final Queue<Class<?>> initializedClasses = new ConcurrentLinkedQueue<>();
  private final Queue<Class<?>> unhashedClasses = new ConcurrentLinkedQueue<>();
  private volatile @Nullable PooledClasses pooledClasses;

  InstrumentingClassLoader(CodeArchive archive) {
    this(archive, new ConcurrentHashMap<>(), null, _ -> false, false);
    DeterministicCalls.setProcessDefaults();
    IdentityHashes.assignCalendarHashes();
  }

  private InstrumentingClassLoader(
      CodeArchive archive,
      Map<String, byte[]> instrumentedClasses,
      @Nullable InstrumentingClassLoader libraryLoader,
      Predicate<String> isLibraryClass,
      boolean isCopy) {
    super(Meter.class.getClassLoader());
    this.isCopy = isCopy;
    this.libraryLoader = libraryLoader;
    this.isLibraryClass = isLibraryClass;
    this.archive = archive;
    this.instrumentedClasses = instrumentedClasses;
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

  /** Returns a loader of the same classes, whose static fields start anew. */
  InstrumentingClassLoader createCopy() {
    return new InstrumentingClassLoader(archive, instrumentedClasses, null, _ -> false, true);
  }

  /**
   * Like the other overload, but this loader supplies the classes that {@code isShared} accepts.
   */
  InstrumentingClassLoader createCopy(Predicate<String> isShared) {
    return new InstrumentingClassLoader(archive, instrumentedClasses, this, isShared, true);
  }

  /** Returns true if the classes that this loader defines belong to one component object. */
  boolean isCopy() {
    return isCopy && pooledClasses == null;
  }

  @Nullable PooledClasses getPooledClasses() {
    return pooledClasses;
  }

  void setPooledClasses(PooledClasses pooledClasses) {
    this.pooledClasses = pooledClasses;
  }

  /** Returns the loader that supplies the shared classes of a copy. */
  @Nullable InstrumentingClassLoader getLibraryLoader() {
    return libraryLoader;
  }

  /** Returns the classes with static fields whose initializer has completed. */
  Queue<Class<?>> getInitializedClasses() {
    return initializedClasses;
  }

  /** Returns the initialized classes that {@link RetainedMemory#assignJvmHashes} has not seen. */
  Queue<Class<?>> getUnhashedClasses() {
    return unhashedClasses;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    String internalName = name.replace('.', '/');
    if (CallPolicy.isSharedClass(internalName)) {
      return getParent().loadClass(name);
    }
    if (libraryLoader != null && isLibraryClass.test(internalName)) {
      return libraryLoader.loadClass(name);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    byte[] instrumented = instrumentedClasses.get(name);
    if (instrumented == null) {
      byte[] original = archive.readEntry(internalName + ".class");
      if (original == null) {
        throw new ClassNotFoundException(name + " is not in the component's JAR");
      }
      // Outside the lock, so that a live step never waits for a low-priority thread to instrument.
      instrumented = instrumentClass(name, original);
      instrumentedClasses.put(name, instrumented);
    }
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
      try {
        return transformClass(model, false);
      } catch (IllegalArgumentException _) {
        // A method, such as the initializer of a table of literals, outgrew the limit of 65,535
        // bytes.
        return transformClass(model, true);
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      // Further lines of the message are a disassembly.
      String cause = e.toString().lines().findFirst().orElseThrow();
      throw new LinkageError("cannot instrument class " + name + ": " + cause, e);
    }
  }

  private byte[] transformClass(ClassModel model, boolean compactsLargeMethods) {
    return classFile.transformClass(
        model,
        new ClassInstrumenter(model, archive, compactsLargeMethods)
            .andThen(IdentityHashTransform.createTransform(model)));
  }
}
