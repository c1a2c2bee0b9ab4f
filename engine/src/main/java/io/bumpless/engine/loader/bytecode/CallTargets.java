package io.bumpless.engine.loader.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Resolves the fields and calls of a component type's reachable classes. */
public final class CallTargets {
  /** A lambda or method reference. Its implementation takes the captured values first. */
  public record Lambda(
      String interfaceName,
      String methodName,
      DirectMethodHandleDesc implementation,
      int capturedCount) {

    public static Optional<Lambda> of(CodeElement element) {
      return element instanceof InvokeDynamicInstruction call
              && call.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
          ? Optional.of(
              new Lambda(
                  MethodReference.getInternalName(call.typeSymbol().returnType()),
                  call.name().stringValue(),
                  (DirectMethodHandleDesc) call.bootstrapArgs().get(1),
                  call.typeSymbol().parameterCount()))
          : Optional.empty();
    }
  }

  private final Map<String, ClassModel> classes;
  private final Map<MethodReference, MethodModel> declarations = new HashMap<>();
  private final Map<String, List<String>> ancestorsByClass = new HashMap<>();
  private final Map<String, Set<String>> subtypesByName = new HashMap<>();
  private final Map<String, List<Lambda>> lambdasByMethodName = new HashMap<>();
  private final Map<MethodReference, List<MethodReference>> targetsByCallee = new HashMap<>();
  private final Map<MethodReference, List<MethodReference>> inheritedByMethod = new HashMap<>();
  private final Map<String, List<Method>> methodsBySharedClass = new HashMap<>();

  /** The lambdas that {@code methods} create are targets of calls too. */
  CallTargets(Map<String, ClassModel> classes, List<MethodModel> methods) {
    this.classes = classes;
    methods.forEach(this::addLambdas);
    classes.forEach(
        (name, model) -> {
          model.methods().forEach(method -> declarations.put(MethodReference.of(method), method));
          listAncestors(name)
              .forEach(
                  ancestor ->
                      subtypesByName
                          .computeIfAbsent(ancestor, _ -> new LinkedHashSet<>())
                          .add(name));
        });
  }

  private void addLambdas(MethodModel method) {
    method.code().stream()
        .flatMap(code -> code.elementStream())
        .flatMap(element -> Lambda.of(element).stream())
        .forEach(
            lambda ->
                lambdasByMethodName
                    .computeIfAbsent(lambda.methodName, _ -> new ArrayList<>())
                    .add(lambda));
  }

  public Optional<MethodModel> findMethod(MethodReference method) {
    return Optional.ofNullable(declarations.get(method));
  }

  public Optional<FieldModel> findField(String owner, String name) {
    return listAncestors(owner).stream()
        .flatMap(ancestor -> Stream.ofNullable(classes.get(ancestor)))
        .flatMap(model -> model.fields().stream())
        .filter(field -> field.fieldName().equalsString(name))
        .findFirst();
  }

  /** Returns the methods that a call may run. Those of the JDK and SDK have their owner there. */
  public List<MethodReference> findTargets(MethodReference callee, boolean isVirtual) {
    if (!isVirtual
        || findMethod(callee)
            .filter(method -> method.flags().has(AccessFlag.PRIVATE))
            .isPresent()) {
      return findInherited(callee.owner(), callee);
    }
    return targetsByCallee.computeIfAbsent(
        callee,
        _ ->
            Stream.concat(
                    Stream.of(callee.owner()),
                    subtypesByName.getOrDefault(callee.owner(), Set.of()).stream())
                .flatMap(subtype -> findInherited(subtype, callee).stream())
                .distinct()
                .toList());
  }

  public List<Lambda> findLambdas(String interfaceName, String methodName) {
    return lambdasByMethodName.getOrDefault(methodName, List.of()).stream()
        .filter(lambda -> listAncestors(lambda.interfaceName).contains(interfaceName))
        .toList();
  }

  /** Returns the methods of an object of {@code className} that the JDK or the runtime can call. */
  public List<MethodModel> findCallbacks(String className) {
    List<String> ancestors = listAncestors(className);
    return ancestors.stream()
        .flatMap(ancestor -> Stream.ofNullable(classes.get(ancestor)))
        .flatMap(model -> model.methods().stream())
        .filter(method -> !method.flags().has(AccessFlag.STATIC))
        .filter(
            method ->
                ancestors.stream()
                    .anyMatch(
                        ancestor -> hasSharedMethod(ancestor, method.methodName().stringValue())))
        .toList();
  }

  /**
   * Returns the abstract methods of {@code className}, if it is a functional interface of the JDK.
   */
  public List<Method> listFunctionalMethods(String className) {
    return className.matches("java/util/(function/\\w+|Comparator)")
        ? listSharedMethods(className).stream()
            .filter(
                method ->
                    Modifier.isAbstract(method.getModifiers())
                        && !method.getName().equals("equals"))
            .toList()
        : List.of();
  }

  private List<MethodReference> findInherited(String className, MethodReference callee) {
    MethodReference candidate = new MethodReference(className, callee.name(), callee.descriptor());
    ClassModel model = classes.get(className);
    if (model == null || declarations.containsKey(candidate)) {
      return List.of(candidate);
    }
    List<MethodReference> inherited = inheritedByMethod.get(candidate);
    if (inherited == null) {
      inherited = searchSupertypes(model, callee);
      inheritedByMethod.put(candidate, inherited);
    }
    return inherited;
  }

  private List<MethodReference> searchSupertypes(ClassModel model, MethodReference callee) {
    return ClassHierarchy.getSupertypes(model).stream()
        .filter(
            supertype ->
                classes.containsKey(supertype) || hasSharedMethod(supertype, callee.name()))
        .flatMap(supertype -> findInherited(supertype, callee).stream())
        .distinct()
        .toList();
  }

  /** Returns {@code className} and all its supertypes, also those in the JDK. */
  private List<String> listAncestors(String className) {
    List<String> ancestors = ancestorsByClass.get(className);
    if (ancestors == null) {
      ancestors = computeAncestors(className);
      ancestorsByClass.put(className, ancestors);
    }
    return ancestors;
  }

  private List<String> computeAncestors(String className) {
    ClassModel model = classes.get(className);
    Stream<String> supertypes =
        model != null
            ? ClassHierarchy.getSupertypes(model).stream()
            : loadSharedClass(className).stream()
                .flatMap(
                    type ->
                        Stream.<Class<?>>concat(
                            Stream.ofNullable(type.getSuperclass()),
                            Arrays.stream(type.getInterfaces())))
                .map(type -> type.getName().replace('.', '/'));
    return Stream.concat(
            Stream.of(className),
            supertypes.flatMap(supertype -> listAncestors(supertype).stream()))
        .distinct()
        .toList();
  }

  private boolean hasSharedMethod(String className, String methodName) {
    return listSharedMethods(className).stream()
        .anyMatch(method -> method.getName().equals(methodName));
  }

  private List<Method> listSharedMethods(String className) {
    return methodsBySharedClass.computeIfAbsent(
        className,
        _ ->
            loadSharedClass(className).stream()
                .flatMap(type -> Stream.of(type.getMethods(), type.getDeclaredMethods()))
                .flatMap(Arrays::stream)
                .distinct()
                .toList());
  }

  private static Optional<Class<?>> loadSharedClass(String className) {
    try {
      return CallPolicy.isSharedClass(className)
          ? Optional.of(
              Class.forName(className.replace('/', '.'), false, CallTargets.class.getClassLoader()))
          : Optional.empty();
    } catch (ClassNotFoundException _) {
      return Optional.empty();
    }
  }
}
