package io.bumpless.engine.loader;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.instrument.InstrumentedCode;
import io.bumpless.engine.loader.support.ClassInitializers;
import io.bumpless.engine.loader.support.Meter;
import java.io.InputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Defines the instrumented classes of one JAR. They see only the JDK, the SDK and each other. */
final class InstrumentingClassLoader extends ClassLoader implements ClassInitializers.Listener {
  static {
    registerAsParallelCapable();
  }

  private final InstrumentedCode code;
  private final FailedInitializers failures;
  private final boolean isCopy;
  private final @Nullable InstrumentingClassLoader libraryLoader;
  private final Predicate<String> isLibraryClass;
  private final Queue<Class<?>> initializedClasses = new ConcurrentLinkedQueue<>();
  private final Queue<Class<?>> unhashedClasses = new ConcurrentLinkedQueue<>();
  private volatile @Nullable PooledClasses pooledClasses;

  InstrumentingClassLoader(InstrumentedCode code) {
    this(code, new FailedInitializers(), false, null, _ -> false);
  }

  private InstrumentingClassLoader(
      InstrumentedCode code,
      FailedInitializers failures,
      boolean isCopy,
      @Nullable InstrumentingClassLoader libraryLoader,
      Predicate<String> isLibraryClass) {
    super(Meter.class.getClassLoader());
    this.code = code;
    this.failures = failures;
    this.isCopy = isCopy;
    this.libraryLoader = libraryLoader;
    this.isLibraryClass = isLibraryClass;
  }

  /** Returns a loader of the same classes, whose static fields start anew. */
  InstrumentingClassLoader createCopy() {
    return new InstrumentingClassLoader(code, failures, true, null, _ -> false);
  }

  /**
   * Like the other overload, but this loader supplies the classes that {@code isShared} accepts.
   */
  InstrumentingClassLoader createCopy(Predicate<String> isShared) {
    return new InstrumentingClassLoader(code, failures, true, this, isShared);
  }

  /** Returns true if the classes that this loader defines belong to one component object. */
  boolean isPrivate() {
    return isCopy && pooledClasses == null;
  }

  /** Returns true if this loader or a copy of it has a class that can never be initialized. */
  boolean isCorrupt() {
    return failures.hasCorruptClass();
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
  public void handleCompletion(Class<?> type) {
    initializedClasses.add(type);
    unhashedClasses.add(type);
  }

  @Override
  public void handleFailure(Class<?> type) {
    failures.addClass(type);
  }

  @Override
  public void checkNotCorrupt(Throwable thrown) {
    failures.checkNotCorrupt(thrown, this);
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
    byte[] classFile = code.getClassFile(name);
    synchronized (getClassLoadingLock(name)) {
      loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, classFile, 0, classFile.length);
    }
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String path) {
    return code.openEntry(path);
  }
}
