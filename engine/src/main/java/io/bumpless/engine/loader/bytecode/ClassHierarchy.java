package io.bumpless.engine.loader.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Resolves the calls that a JAR's classes inherit from the JDK. Thread-safe. */
public final class ClassHierarchy {
  private record Declarations(List<String> supertypes, Set<String> signatures) {}

  private final ClassFileSource source;
  private final Map<String, Optional<Declarations>> declarationsByClass = new ConcurrentHashMap<>();

  public ClassHierarchy(ClassFileSource source) {
    this.source = source;
  }

  public static List<String> getSupertypes(ClassModel model) {
    return Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .map(ClassEntry::asInternalName)
        .toList();
  }

  /**
   * Returns the JDK method that a call of {@code method} may run, also if a class of the JAR
   * inherits it.
   */
  public Optional<MethodReference> findJdkMethod(MethodReference method) {
    if (CallPolicy.isJdkClass(method.owner()) || method.owner().startsWith("[")) {
      return Optional.of(method);
    }
    return findDeclarations(method.owner())
        .filter(declared -> !declared.signatures().contains(method.getSignature()))
        .stream()
        .flatMap(declared -> declared.supertypes().stream())
        .map(supertype -> new MethodReference(supertype, method.name(), method.descriptor()))
        .filter(inherited -> !CallPolicy.isJdkClass(inherited.owner()) || isInJdk(inherited))
        .flatMap(inherited -> findJdkMethod(inherited).stream())
        .findFirst();
  }

  private Optional<Declarations> findDeclarations(String className) {
    // No lock is held while a class is parsed, so a live step never waits for another thread.
    if (!declarationsByClass.containsKey(className)) {
      declarationsByClass.put(
          className, source.parseClass(className).map(ClassHierarchy::listDeclarations));
    }
    return declarationsByClass.getOrDefault(className, Optional.empty());
  }

  private static Declarations listDeclarations(ClassModel model) {
    return new Declarations(
        getSupertypes(model),
        model.methods().stream()
            .map(method -> MethodReference.of(method).getSignature())
            .collect(Collectors.toSet()));
  }

  private static boolean isInJdk(MethodReference method) {
    try {
      Class<?> owner =
          Class.forName(
              method.owner().replace('/', '.'), false, ClassHierarchy.class.getClassLoader());
      return Arrays.stream(owner.getMethods()).map(Method::getName).anyMatch(method.name()::equals);
    } catch (ClassNotFoundException e) {
      return false;
    }
  }
}
