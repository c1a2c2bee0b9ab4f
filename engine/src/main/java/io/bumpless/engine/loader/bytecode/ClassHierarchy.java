package io.bumpless.engine.loader.bytecode;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Resolves the methods that an archive's bytecode names, without loading classes. */
public final class ClassHierarchy {
  private final CodeArchive archive;
  private final Map<String, Optional<ClassModel>> models = new HashMap<>();
  private final Map<MethodReference, MethodModel> declarations = new HashMap<>();

  public ClassHierarchy(CodeArchive archive) {
    this.archive = archive;
  }

  public static List<String> getSupertypes(ClassModel model) {
    return Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .map(ClassEntry::asInternalName)
        .toList();
  }

  /** Returns the declaration of {@code method}, if its owner is in the archive and declares it. */
  public Optional<MethodModel> findDeclaration(MethodReference method) {
    return findClass(method.owner()).map(_ -> declarations.get(method));
  }

  /**
   * Returns the JDK method that a call of {@code method} may run, also if a class of the archive
   * inherits it.
   */
  public Optional<MethodReference> findJdkMethod(MethodReference method) {
    if (CallPolicy.isJdkClass(method.owner()) || method.owner().startsWith("[")) {
      return Optional.of(method);
    }
    if (findDeclaration(method).isPresent()) {
      return Optional.empty();
    }
    return findClass(method.owner()).stream()
        .flatMap(model -> getSupertypes(model).stream())
        .map(supertype -> new MethodReference(supertype, method.name(), method.descriptor()))
        .filter(inherited -> !CallPolicy.isJdkClass(inherited.owner()) || isInJdk(inherited))
        .flatMap(inherited -> findJdkMethod(inherited).stream())
        .findFirst();
  }

  private Optional<ClassModel> findClass(String className) {
    if (CallPolicy.isSharedClass(className) || className.startsWith("[")) {
      return Optional.empty();
    }
    return models.computeIfAbsent(
        className,
        _ -> Optional.ofNullable(archive.readEntry(className + ".class")).map(this::parseClass));
  }

  private ClassModel parseClass(byte[] content) {
    ClassModel model = ClassFile.of().parse(content);
    model.methods().forEach(method -> declarations.put(MethodReference.of(method), method));
    return model;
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
