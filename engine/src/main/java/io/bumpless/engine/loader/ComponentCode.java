package io.bumpless.engine.loader;

import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.instrument.SemanticsChange;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.SemanticsVersion;
import io.bumpless.sdk.ComponentType;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The component types of one JAR, in class loaders of their own. It holds no file, so the garbage
 * collector unloads the classes once this object and its components are unreachable. Thread-safe.
 */
public final class ComponentCode {
  private static final ComponentCode BUILT_IN = new ComponentCode(ClassFileSource.openClassPath());

  private final ClassFileSource source;
  private final Map<Integer, TypeCatalog> catalogsByVersion = new ConcurrentHashMap<>();

  ComponentCode(ClassFileSource source) {
    this.source = source;
  }

  /**
   * Verifies {@code jar}, without running any of its code. The array must not change afterwards.
   *
   * @throws CodeRefusedException if it is not a JAR or is too large
   */
  public static ComponentCode loadJar(byte[] jar) {
    return new ComponentCode(new JarSource(ByteBuffer.wrap(jar)));
  }

  /** Like the other overload, but keeps the {@code sizeBytes} of {@code jar} off the heap. */
  public static ComponentCode loadJar(InputStream jar, int sizeBytes) throws IOException {
    ByteBuffer content = ByteBuffer.allocateDirect(sizeBytes);
    ReadableByteChannel channel = Channels.newChannel(jar);
    while (content.hasRemaining()) {
      if (channel.read(content) < 0) {
        throw new EOFException("the JAR ends before sizeBytes=" + sizeBytes);
      }
    }
    return new ComponentCode(new JarSource(content));
  }

  /** Returns the types on the runtime's class path, isolated and instrumented like any others. */
  public static ComponentCode getBuiltIn() {
    return BUILT_IN;
  }

  /**
   * Returns the type named {@code typeName}, under the current semantics. The first call checks and
   * loads every class that the type can use, so that no step has to; make it off the cycle path.
   *
   * @throws CodeRefusedException if there is no such type, or its code is not allowed
   */
  public ComponentType getType(String typeName) {
    return getCatalog(SemanticsVersion.CURRENT).getType(typeName).requireAdmissible().type();
  }

  /**
   * Like {@link #getType}, for the type and semantics of {@code definition}. The object shares
   * static scratch space only within {@code scope}: live steps, rehearsals, migrations and shadow
   * runs use one type on different threads.
   */
  public ComponentType createType(ComponentDefinition definition, ClassScope scope) {
    return getLoadedType(definition).requireAdmissible().createObject(scope);
  }

  /**
   * Like {@link #createType}, for a definition that a cluster has admitted. It may violate rules
   * that a later release has added.
   */
  public ComponentType createAdmittedType(ComponentDefinition definition, ClassScope scope) {
    return getLoadedType(definition).createObject(scope);
  }

  /** Returns true if steps may fill caches in fields. The built-in types have none. */
  public boolean hasCacheAllowance(ComponentDefinition definition) {
    return this != BUILT_IN && SemanticsChange.CACHE_ALLOWANCE.isIn(definition.semanticsVersion());
  }

  /** Returns {@code type} in a class loader of its own, where its static fields start anew. */
  public static ComponentType reloadType(ComponentType type) {
    return type.getClass().getClassLoader() instanceof InstrumentingClassLoader loader
        ? TypeCatalog.copyType(type, loader.createCopy())
        : type;
  }

  /**
   * Returns true if the classes of {@code type} must be replaced; see {@code CorruptClassesError}.
   */
  public static boolean isCorrupt(ComponentType type) {
    return type.getClass().getClassLoader() instanceof InstrumentingClassLoader loader
        && loader.isCorrupt();
  }

  private TypeCatalog.LoadedType getLoadedType(ComponentDefinition definition) {
    return getCatalog(definition.semanticsVersion()).getType(definition.type());
  }

  private TypeCatalog getCatalog(int semanticsVersion) {
    if (semanticsVersion < SemanticsVersion.INITIAL
        || semanticsVersion > SemanticsVersion.CURRENT) {
      throw new CodeRefusedException(
          "semantics_version=%d is unknown; this release has versions up to %d"
              .formatted(semanticsVersion, SemanticsVersion.CURRENT));
    }
    String description = this == BUILT_IN ? "the built-in types" : "the types of the JAR";
    return catalogsByVersion.compute(
        semanticsVersion,
        (_, catalog) ->
            catalog == null || catalog.isCorrupt()
                ? new TypeCatalog(source, description, semanticsVersion)
                : catalog);
  }
}
