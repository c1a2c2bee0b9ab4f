package io.bumpless.engine.loader;

import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.bytecode.ReachableCode;
import io.bumpless.engine.loader.instrument.InstrumentedCode;
import io.bumpless.engine.loader.sharing.ClassSharing;
import io.bumpless.engine.loader.support.ComponentAbortedError;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.engine.loader.support.MachineErrors;
import io.bumpless.sdk.ComponentType;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The component types of one JAR, loaded under one semantics version. Thread-safe. */
final class TypeCatalog {
  private static final String SERVICE_PATH = "META-INF/services/" + ComponentType.class.getName();

  /**
   * A type whose reachable classes are analyzed and loaded.
   *
   * @param loaderFunction returns the class loader of a further object of the type
   * @param violations why a cluster would not admit the type, or null
   */
  record LoadedType(
      ComponentType type,
      Function<ClassScope, ClassLoader> loaderFunction,
      @Nullable String violations) {

    LoadedType requireAdmissible() {
      if (violations != null) {
        throw new CodeRefusedException(violations);
      }
      return this;
    }

    ComponentType createObject(ClassScope scope) {
      return copyType(type, loaderFunction.apply(scope));
    }
  }

  private final ClassFileSource source;
  private final String description;
  private final InstrumentingClassLoader loader;
  private final SortedMap<String, ComponentType> declaredTypes = new TreeMap<>();
  private final Map<String, LoadedType> loadedTypes = new ConcurrentHashMap<>();

  /** Why each of the other listed classes is no usable type. Their type names may be unknown. */
  private final List<String> refusals = new ArrayList<>();

  /** Instantiates the types that {@code source} lists. Messages call them {@code description}. */
  TypeCatalog(ClassFileSource source, String description, int semanticsVersion) {
    this.source = source;
    this.description = description;
    List<String> classNames = listTypeClasses(source);
    List<String> rootClasses = classNames.stream().map(name -> name.replace('.', '/')).toList();
    loader =
        new InstrumentingClassLoader(new InstrumentedCode(source, rootClasses, semanticsVersion));
    Set<String> typeNames = new HashSet<>();
    for (String className : classNames) {
      try {
        Map.Entry<String, ComponentType> entry = instantiateType(loader, className);
        if (typeNames.add(entry.getKey())) {
          declaredTypes.put(entry.getKey(), entry.getValue());
        } else {
          declaredTypes.remove(entry.getKey());
          refusals.add("the JAR has two types named " + entry.getKey());
        }
      } catch (CodeRefusedException e) {
        refusals.add(e.getMessage());
      }
    }
  }

  /** Returns true if further objects must come from a new catalog. */
  boolean isCorrupt() {
    return loader.isCorrupt();
  }

  /**
   * Returns the type named {@code typeName}. The first call loads every class that it can use.
   *
   * @throws CodeRefusedException if there is no such type, or its classes are malformed
   */
  LoadedType getType(String typeName) {
    LoadedType loaded = loadedTypes.get(typeName);
    return loaded != null ? loaded : loadedTypes.computeIfAbsent(typeName, this::loadType);
  }

  /** Returns a new object of the class of {@code type}, as {@code targetLoader} defines it. */
  static ComponentType copyType(ComponentType type, ClassLoader targetLoader) {
    return instantiateType(targetLoader, type.getClass().getName()).getValue();
  }

  private static List<String> listTypeClasses(ClassFileSource source) {
    byte[] serviceFile = source.readEntry(SERVICE_PATH);
    if (serviceFile == null) {
      throw new CodeRefusedException("the JAR has no " + SERVICE_PATH + " that lists its types");
    }
    return new String(serviceFile, StandardCharsets.UTF_8)
        .lines()
        .map(line -> line.replaceAll("\uFEFF|#.*", "").strip())
        .filter(className -> !className.isEmpty())
        .distinct()
        .toList();
  }

  private LoadedType loadType(String typeName) {
    ComponentType type = declaredTypes.get(typeName);
    if (type == null) {
      throw new CodeRefusedException(
          "unknown component type \"%s\"; %s are: %s"
                  .formatted(typeName, description, String.join(", ", declaredTypes.keySet()))
              + refusals.stream().map(refusal -> "; " + refusal).collect(Collectors.joining()));
    }
    try {
      ReachableCode code =
          new ReachableCode(source, List.of(type.getClass().getName().replace('.', '/')));
      return new LoadedType(
          type, createLoaderFunction(code), code.describeViolations().orElse(null));
    } catch (LinkageError | IllegalArgumentException e) {
      throw new CodeRefusedException("cannot load the code of type " + typeName, e);
    }
  }

  private Function<ClassScope, ClassLoader> createLoaderFunction(ReachableCode code) {
    List<String> classNames = List.copyOf(code.getClasses().keySet());
    loadClasses(loader, classNames);
    ClassSharing sharing = new ClassSharing(code);
    if (!sharing.hasStaticScratch()) {
      return _ -> loader;
    }
    Predicate<String> isShared = sharing.createSharingPredicate();
    List<String> independentNames =
        sharing.findIndependentClasses(classNames.stream().filter(isShared.negate()).toList());
    Supplier<InstrumentingClassLoader> loaderFactory =
        () -> {
          InstrumentingClassLoader copy = loader.createCopy(isShared);
          loadClasses(copy, classNames);
          initializeClasses(copy, independentNames);
          return copy;
        };
    // Creating a component acquires no classes, and its steps may read what it wrote.
    return sharing.hasStaticScratchInSetup()
        ? _ -> loaderFactory.get()
        : new ScopedLoaders(loaderFactory)::getLoader;
  }

  private static void loadClasses(ClassLoader targetLoader, List<String> classNames) {
    for (String name : classNames) {
      try {
        targetLoader.loadClass(name.replace('/', '.'));
      } catch (ClassNotFoundException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
  }

  /** The first live step in a copy would otherwise initialize its classes. */
  private static void initializeClasses(ClassLoader targetLoader, List<String> classNames) {
    for (String name : classNames) {
      try {
        Class.forName(name.replace('/', '.'), true, targetLoader);
      } catch (ClassNotFoundException | LinkageError _) {
        // Only a call that uses this class fails.
      }
    }
  }

  /** Returns the name of the type, which only its own code knows, and an object of it. */
  private static Map.Entry<String, ComponentType> instantiateType(
      ClassLoader targetLoader, String className) {
    return ExecutionBudget.callWithOwnBudget(
        ExecutionBudget.SETUP_US,
        () -> {
          try {
            ComponentType type =
                targetLoader
                    .loadClass(className)
                    .asSubclass(ComponentType.class)
                    .getConstructor()
                    .newInstance();
            return Map.entry(type.getName(), type);
          } catch (InvocationTargetException e) {
            MachineErrors.rethrowIfFatal(e.getTargetException(), targetLoader);
            throw new CodeRefusedException(
                "the constructor of " + className + " failed", e.getTargetException());
          } catch (ReflectiveOperationException
              | RuntimeException
              | LinkageError
              | ComponentAbortedError e) {
            MachineErrors.rethrowIfFatal(e, targetLoader);
            throw new CodeRefusedException("cannot instantiate the component type " + className, e);
          }
        });
  }
}
