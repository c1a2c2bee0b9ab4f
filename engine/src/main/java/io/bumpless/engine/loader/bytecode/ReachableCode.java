package io.bumpless.engine.loader.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the code that a component type can run: the static methods and constructors that it calls,
 * and all instance methods of the classes that it instantiates.
 *
 * <p>A violation in the author's own classes refuses the type. A library such as EJML also has
 * diagnostics that print and solvers that start threads, which the author can avoid but not remove.
 * There, only reaching the call at run time fails, by {@code CallTransform}.
 */
public final class ReachableCode {
  private static final int MAX_REPORTED_VIOLATIONS = 5;

  private final ClassFileSource source;
  private final List<String> rootClasses;
  private final Set<String> authorDomains;
  private final Map<String, ClassModel> classes = new LinkedHashMap<>();
  private final Set<String> visitedMethods = new HashSet<>();
  private final Deque<MethodModel> pendingMethods = new ArrayDeque<>();
  private final Set<String> violations = new LinkedHashSet<>();
  private final List<MethodModel> scannedMethods = new ArrayList<>();
  private final Set<String> classLiterals = new LinkedHashSet<>();
  private final CallTargets targets;
  private boolean constructsByReflection;

  /** Finds the code that instances of {@code rootClasses}, which are internal names, can use. */
  public ReachableCode(ClassFileSource source, List<String> rootClasses) {
    this.source = source;
    this.rootClasses = rootClasses;
    authorDomains = rootClasses.stream().map(ReachableCode::getDomain).collect(Collectors.toSet());
    listRootConstructors().forEach(this::addCallee);
    while (!pendingMethods.isEmpty()) {
      scanMethod(pendingMethods.remove());
      if (pendingMethods.isEmpty() && constructsByReflection) {
        listReflectiveConstructors().forEach(this::addCallee);
      }
    }
    targets = new CallTargets(classes, scannedMethods);
  }

  /** Describes the first violations of the {@link CallPolicy} in the author's own code, if any. */
  public Optional<String> describeViolations() {
    return violations.stream()
        .limit(MAX_REPORTED_VIOLATIONS)
        .reduce((text, next) -> text + "; " + next);
  }

  public List<MethodReference> listRootConstructors() {
    return rootClasses.stream()
        .map(name -> new MethodReference(name, ConstantDescs.INIT_NAME, "()V"))
        .toList();
  }

  /** Returns the classes by internal name, in the same order on every machine. */
  public Map<String, ClassModel> getClasses() {
    return Collections.unmodifiableMap(classes);
  }

  /** Returns the methods that have code, in the same order on every machine. */
  public List<MethodModel> getMethods() {
    return Collections.unmodifiableList(scannedMethods);
  }

  /** Returns what {@code Constructor.newInstance} may call. Code can get no class by its name. */
  public List<MethodReference> listReflectiveConstructors() {
    return classLiterals.stream()
        .flatMap(className -> Stream.ofNullable(addClass(className)))
        .flatMap(model -> model.methods().stream())
        .map(MethodReference::of)
        .filter(MethodReference::isConstructor)
        .toList();
  }

  public CallTargets getTargets() {
    return targets;
  }

  /** Returns a test for the internal names of the author's own classes. It retains no analysis. */
  public Predicate<String> createOwnClassPredicate() {
    Set<String> domains = authorDomains;
    return className -> domains.contains(getDomain(className));
  }

  /** Returns the first two package segments, such as {@code com/example}. */
  private static String getDomain(String className) {
    int firstEnd = className.indexOf('/');
    int secondEnd = className.indexOf('/', firstEnd + 1);
    return className.substring(0, Math.max(0, Math.max(firstEnd, secondEnd)));
  }

  private void scanMethod(MethodModel method) {
    MethodReference caller = MethodReference.of(method);
    if (method.flags().has(AccessFlag.NATIVE)) {
      addViolation(caller, caller.describeViolation("is native"));
    }
    if (method.flags().has(AccessFlag.SYNCHRONIZED)) {
      addViolation(caller, caller.describeViolation("is synchronized"));
    }
    if (method.code().isEmpty()) {
      return;
    }
    scannedMethods.add(method);
    boolean followsTrue = false;
    for (CodeElement element : method.code().get()) {
      if (element instanceof MonitorInstruction) {
        addViolation(caller, caller.describeViolation("has a synchronized block"));
      } else if (element instanceof FieldInstruction field) {
        addClass(field.owner().asInternalName());
        if (field.owner().name().equalsString("java/lang/System")) {
          addViolation(caller, caller.describeViolation("reads System." + field.name()));
        }
      } else if (element instanceof ConstantInstruction constant
          && constant.constantValue() instanceof ClassDesc type) {
        classLiterals.add(MethodReference.getInternalName(type));
        addIfEnum(MethodReference.getInternalName(type));
      } else if (followsTrue
          && element instanceof InvokeInstruction call
          && call.owner().name().equalsString("java/util/stream/StreamSupport")) {
        addViolation(
            caller,
            caller.describeViolation(
                "creates a parallel stream with StreamSupport." + call.name()));
      }
      if (element instanceof Instruction instruction) {
        followsTrue = instruction.opcode() == Opcode.ICONST_1;
      }
      for (MethodReference callee : MethodReference.findCallees(element)) {
        if (CallPolicy.isRefusedAtAdmission(callee)) {
          addViolation(caller, caller.describeCall(callee));
        } else if (isMissing(callee.owner())) {
          addViolation(caller, caller + " calls " + callee + ", whose class is not in the JAR");
        }
        constructsByReflection |= callee.owner().equals("java/lang/reflect/Constructor");
        addCallee(callee);
      }
    }
  }

  /** Given only its class, the JDK creates and returns the constants of an enum. */
  private void addIfEnum(String className) {
    if (source
        .parseClass(className)
        .filter(model -> model.flags().has(AccessFlag.ENUM))
        .isPresent()) {
      addClass(className);
    }
  }

  private void addViolation(MethodReference caller, String message) {
    if (authorDomains.contains(getDomain(caller.owner()))) {
      violations.add(message);
    }
  }

  private boolean isMissing(String className) {
    return isExpectedInSource(className) && addClass(className) == null;
  }

  private static boolean isExpectedInSource(String className) {
    return !className.startsWith("[") && !CallPolicy.isSharedClass(className);
  }

  private @Nullable ClassModel addClass(String className) {
    ClassModel model = classes.get(className);
    if (model != null) {
      return model;
    }
    model = source.parseClass(className).orElse(null);
    if (model == null) {
      return null;
    }
    classes.put(className, model);
    addCallee(new MethodReference(className, ConstantDescs.CLASS_INIT_NAME, "()V"));
    ClassHierarchy.getSupertypes(model).forEach(this::addClass);
    return model;
  }

  private void addCallee(MethodReference callee) {
    ClassModel model = addClass(callee.owner());
    if (model == null || !visitedMethods.add(callee.owner() + "." + callee.getSignature())) {
      return;
    }
    if (callee.name().equals(ConstantDescs.INIT_NAME)) {
      addInstanceMethods(callee.owner());
    }
    for (MethodModel method : model.methods()) {
      if (method.methodName().equalsString(callee.name())
          && method.methodType().equalsString(callee.descriptor())) {
        pendingMethods.add(method);
        return;
      }
    }
    for (String supertype : ClassHierarchy.getSupertypes(model)) {
      addCallee(new MethodReference(supertype, callee.name(), callee.descriptor()));
    }
  }

  private void addInstanceMethods(String className) {
    ClassModel model = addClass(className);
    if (model == null || !visitedMethods.add(className + ".*")) {
      return;
    }
    for (MethodModel method : model.methods()) {
      if (!method.flags().has(AccessFlag.STATIC)
          && !method.flags().has(AccessFlag.PRIVATE)
          && !method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
        addCallee(MethodReference.of(method));
      }
    }
    ClassHierarchy.getSupertypes(model).forEach(this::addInstanceMethods);
  }
}
