package io.bumpless.engine.loader;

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

/**
 * The component types of one JAR, in a class loader of their own. It holds no file, so the garbage
 * collector unloads the classes once this object and its components are unreachable. Thread-safe.
 */
public final class ComponentCode {
  private static final String SERVICE_PATH = "META-INF/services/" + ComponentType.class.getName();
  private static final ComponentCode BUILT_IN =
      new ComponentCode(CodeArchive.openClassPath(), "the built-in types");

  /** {@code loaderFunction} returns the class loader of a further object of the type. */
  private record CheckedType(
      ComponentType type,
      Function<ClassScope, ClassLoader> loaderFunction,
      boolean hasViolations) {}

  private final CodeArchive archive;
  private final String description;
  private final Map<String, CheckedType> checkedTypes = new ConcurrentHashMap<>();
  private @Nullable SortedMap<String, ComponentType> declaredTypes;

  /** Why each of the other listed classes is no usable type. Their type names may be unknown. */
  private final List<String> refusals = new ArrayList<>();

  ComponentCode(CodeArchive archive, String description) {
    this.archive = archive;
    this.description = description;
  }

  /**
   * Unpacks {@code jar}, without running any of its code.
   *
   * @throws CodeRefusedException if it is not a JAR or is too large
   */
  public static ComponentCode loadJar(byte[] jar) {
    return new ComponentCode(CodeArchive.unpackJar(jar), "the types of the JAR");
  }

  /** Returns the types on the runtime's class path, isolated and instrumented like any others. */
  public static ComponentCode getBuiltIn() {
    return BUILT_IN;
  }

  /**
   * Returns the type named {@code typeName}. The first call checks and loads every class that the
   * type can use, so that no step has to; make it off the cycle path.
   *
   * @throws CodeRefusedException if there is no such type, or its code is not allowed
   */
  public ComponentType getType(String typeName) {
    return getCheckedType(typeName, false).type();
  }

  /**
   * Like {@link #getType}, but the object shares static scratch space only within {@code scope}.
   * Live steps, rehearsals, migrations and shadow runs use one type on different threads.
   */
  public ComponentType createType(String typeName, ClassScope scope) {
    return copyType(getCheckedType(typeName, false), scope);
  }

  /**
   * Like {@link #createType}, for a definition that a cluster has admitted. It may violate rules
   * that a later release has added.
   */
  public ComponentType createAdmittedType(String typeName, ClassScope scope) {
    return copyType(getCheckedType(typeName, true), scope);
  }

  private static ComponentType copyType(CheckedType checked, ClassScope scope) {
    return copyType(checked.type(), checked.loaderFunction().apply(scope));
  }

  private CheckedType getCheckedType(String typeName, boolean isAdmitted) {
    CheckedType type = checkedTypes.get(typeName);
    return type != null && (isAdmitted || !type.hasViolations())
        ? type
        : checkType(typeName, isAdmitted);
  }

  /** Returns {@code type} in a class loader of its own, where its static fields start anew. */
  public static ComponentType reloadType(ComponentType type) {
    if (!(type.getClass().getClassLoader() instanceof InstrumentingClassLoader loader)) {
      return type;
    }
    return copyType(type, loader.createCopy());
  }

  static ComponentType copyType(ComponentType type, ClassLoader loader) {
    return ExecutionBudget.callWithOwnBudget(
        ExecutionBudget.SETUP_US,
        () -> instantiateType(loader, type.getClass().getName()).getValue());
  }

  private synchronized CheckedType checkType(String typeName, boolean isAdmitted) {
    if (declaredTypes == null) {
      declaredTypes = instantiateTypes();
    }
    ComponentType type = declaredTypes.get(typeName);
    if (type == null) {
      throw new CodeRefusedException(
          "unknown component type \"%s\"; %s are: %s"
                  .formatted(typeName, description, String.join(", ", declaredTypes.keySet()))
              + refusals.stream().map(refusal -> "; " + refusal).collect(Collectors.joining()));
    }
    try {
      CheckedType checked = analyzeType(type, isAdmitted);
      checkedTypes.put(typeName, checked);
      return checked;
    } catch (LinkageError | IllegalArgumentException e) {
      throw new CodeRefusedException("cannot load the code of type " + typeName, e);
    }
  }

  private CheckedType analyzeType(ComponentType type, boolean isAdmitted) {
    String rootClass = type.getClass().getName().replace('.', '/');
    ReachableCode code =
        isAdmitted
            ? ReachableCode.analyzeAdmittedClass(archive, rootClass)
            : ReachableCode.analyzeClass(archive, rootClass);
    Set<String> classNames = code.getClassNames();
    var loader = (InstrumentingClassLoader) type.getClass().getClassLoader();
    loadClasses(loader, classNames);
    if (!code.hasStaticScratch()) {
      return new CheckedType(type, _ -> loader, code.hasViolations());
    }
    Predicate<String> isShared = code.createSharingPredicate();
    List<String> independentNames =
        code.findIndependentClasses(classNames.stream().filter(isShared.negate()).toList());
    Supplier<InstrumentingClassLoader> loaderFactory =
        () -> {
          InstrumentingClassLoader copy = loader.createCopy(isShared);
          loadClasses(copy, classNames);
          initializeClasses(copy, independentNames);
          return copy;
        };
    // Creating a component acquires no classes, and its steps may read what it wrote.
    return new CheckedType(
        type,
        code.hasStaticScratchInSetup()
            ? _ -> loaderFactory.get()
            : new ScopedLoaders(loaderFactory)::getLoader,
        code.hasViolations());
  }

  /** The first live step in a copy would otherwise initialize its classes. */
  private static void initializeClasses(ClassLoader loader, List<String> classNames) {
    for (String name : classNames) {
      try {
        Class.forName(name.replace('/', '.'), true, loader);
      } catch (ClassNotFoundException | LinkageError | ComponentAbortedError _) {
        // Only a call that uses this class fails.
      }
    }
  }

  private static void loadClasses(ClassLoader loader, Set<String> classNames) {
    for (String name : classNames) {
      try {
        loader.loadClass(name.replace('/', '.'));
      } catch (ClassNotFoundException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
  }

  private SortedMap<String, ComponentType> instantiateTypes() {
    byte[] serviceFile = archive.readEntry(SERVICE_PATH);
    if (serviceFile == null) {
      throw new CodeRefusedException("the JAR has no " + SERVICE_PATH + " that lists its types");
    }
    ClassLoader loader = new InstrumentingClassLoader(archive);
    SortedMap<String, ComponentType> types = new TreeMap<>();
    List<String> classNames =
        new String(serviceFile, StandardCharsets.UTF_8)
            .lines()
            .map(line -> line.replaceAll("\uFEFF|#.*", "").strip())
            .filter(className -> !className.isEmpty())
            .distinct()
            .toList();
    Set<String> typeNames = new HashSet<>();
    for (String className : classNames) {
      try {
        Map.Entry<String, ComponentType> entry =
            ExecutionBudget.callWithOwnBudget(
                ExecutionBudget.SETUP_US, () -> instantiateType(loader, className));
        if (typeNames.add(entry.getKey())) {
          types.put(entry.getKey(), entry.getValue());
        } else {
          types.remove(entry.getKey());
          refusals.add("the JAR has two types named " + entry.getKey());
        }
      } catch (CodeRefusedException e) {
        refusals.add(e.getMessage());
      }
    }
    return types;
  }

  private static Map.Entry<String, ComponentType> instantiateType(
      ClassLoader loader, String className) {
    try {
      ComponentType type =
          loader
              .loadClass(className)
              .asSubclass(ComponentType.class)
              .getConstructor()
              .newInstance();
      return Map.entry(type.getName(), type);
    } catch (InvocationTargetException e) {
      throw new CodeRefusedException(
          "the constructor of " + className + " failed", e.getTargetException());
    } catch (ReflectiveOperationException
        | RuntimeException
        | LinkageError
        | ComponentAbortedError e) {
      throw new CodeRefusedException("cannot instantiate the component type " + className, e);
    }
  }
}
