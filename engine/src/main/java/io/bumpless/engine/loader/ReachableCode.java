package io.bumpless.engine.loader;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the code that a component type can run: the static methods and constructors that it calls,
 * and all instance methods of the classes that it instantiates.
 *
 * <p>A violation in the author's own classes refuses the type. A library such as EJML also has
 * diagnostics that print and solvers that start threads, which the author can avoid but not remove.
 * There, only reaching the call at run time fails, by {@link CallTransform}.
 */
final class ReachableCode {
  private static final int MAX_REPORTED_VIOLATIONS = 5;

  /** The SDK objects that do not exist before a component has been created. */
  private static final Pattern PARAMETERS_AFTER_SETUP =
      Pattern.compile("Lio/bumpless/sdk/(Step|Output|WritableBytes|MigrationPlan|Predecessor);");

  private static final MethodReference ACCESS_ORDER_CONSTRUCTOR =
      new MethodReference("java/util/LinkedHashMap", ConstantDescs.INIT_NAME, "(IFZ)V");

  /** The array literals of a class, or all its fields. Each group costs an analysis of all code. */
  private record FieldGroup(ClassModel owner, boolean isLiteral) {}

  private final CodeArchive archive;
  private final String rootClass;
  private final String authorDomain;
  private final Map<String, ClassModel> classes = new LinkedHashMap<>();
  private final Set<String> visitedMethods = new HashSet<>();
  private final Deque<MethodModel> pendingMethods = new ArrayDeque<>();
  private final Set<String> violations = new LinkedHashSet<>();
  private final List<MethodModel> scannedMethods = new ArrayList<>();
  private final Map<FieldGroup, Boolean> readOnlyByFieldGroup = new HashMap<>();

  private ReachableCode(CodeArchive archive, String rootClass) {
    this.archive = archive;
    this.rootClass = rootClass;
    authorDomain = getDomain(rootClass);
  }

  /**
   * Returns the code that an instance of {@code rootClass} can use.
   *
   * @throws CodeRefusedException if the author's own code violates the {@link CallPolicy}
   */
  static ReachableCode analyzeClass(CodeArchive archive, String rootClass) {
    ReachableCode code = analyzeAdmittedClass(archive, rootClass);
    if (code.hasViolations()) {
      throw new CodeRefusedException(
          code.violations.stream()
              .limit(MAX_REPORTED_VIOLATIONS)
              .collect(Collectors.joining("; ")));
    }
    return code;
  }

  /** Like {@link #analyzeClass}, but accepts violations. */
  static ReachableCode analyzeAdmittedClass(CodeArchive archive, String rootClass) {
    ReachableCode search = new ReachableCode(archive, rootClass);
    search.addCallee(new MethodReference(rootClass, ConstantDescs.INIT_NAME, "()V"));
    while (!search.pendingMethods.isEmpty()) {
      search.scanMethod(search.pendingMethods.remove());
    }
    return search;
  }

  boolean hasViolations() {
    return !violations.isEmpty();
  }

  /** Returns the internal names of the classes, in the same order on every machine. */
  Set<String> getClassNames() {
    return new LinkedHashSet<>(classes.keySet());
  }

  /** Returns those of {@code classNames} whose initialization may precede their first use. */
  List<String> findIndependentClasses(List<String> classNames) {
    return classNames.stream()
        .filter(new InitializationOrder(classes, this::isReadOnly)::isIndependent)
        .toList();
  }

  /** Returns true if the content of the final {@code field} is constant once it is initialized. */
  private boolean isReadOnly(FieldModel field) {
    ClassModel owner = field.parent().orElseThrow();
    if (!isOwnClass(owner)) {
      return false;
    }
    boolean isLiteral = TypeMutability.isPrimitiveArrayLiteral(field);
    return readOnlyByFieldGroup.computeIfAbsent(
            new FieldGroup(owner, isLiteral), this::isGroupReadOnly)
        || (isLiteral && isOnlyRead(_ -> false, List.of(field)));
  }

  private boolean isGroupReadOnly(FieldGroup group) {
    ClassModel owner = group.owner();
    // Unless a value is a literal, any other field of its class can be an alias of it.
    return group.isLiteral()
        ? isOnlyRead(
            _ -> false,
            owner.fields().stream().filter(TypeMutability::isPrimitiveArrayLiteral).toList())
        : !isModifiedByReads(owner) && isOnlyRead(owner::equals, List.of());
  }

  private boolean isOnlyRead(Predicate<ClassModel> isTracked, List<FieldModel> furtherFields) {
    StaticScratch analysis = createAnalysis(isTracked, _ -> true);
    furtherFields.forEach(analysis::trackField);
    return analyzeType(analysis, listOwnInitializers(isTracked.negate())) == StaticScratch.Use.READ;
  }

  /** Returns true if a field of {@code owner} may be an iterator or a map in access order. */
  private boolean isModifiedByReads(ClassModel owner) {
    return owner.fields().stream()
            .anyMatch(field -> field.fieldType().stringValue().contains("Iterator"))
        || scannedMethods.stream()
            .flatMap(method -> ControlFlow.listInstructions(method).stream())
            .flatMap(instruction -> MethodReference.findCallees(instruction).stream())
            .anyMatch(ACCESS_ORDER_CONSTRUCTOR::equals);
  }

  private boolean isOwnClass(String className) {
    return getDomain(className).equals(authorDomain);
  }

  /**
   * Returns true if a static field is not provably constant. In a supported library, only a known
   * write counts.
   */
  boolean hasStaticScratch() {
    return analyzeSteps(this::isOwnClass, _ -> true) != StaticScratch.Use.READ
        || hasScratchInElementMethods()
        || hasLibraryScratch();
  }

  /** Most of these methods are never called, so only a known write counts. */
  private boolean hasScratchInElementMethods() {
    StaticScratch analysis = createAnalysis(this::isOwnClass, _ -> true);
    classes.values().stream().filter(this::isOwnClass).forEach(analysis::addElementMethods);
    return analysis.findUse(List.of()) == StaticScratch.Use.WRITE;
  }

  /**
   * Like {@link #hasStaticScratch()}, for the code that creates a type or a component. That costs a
   * copy for each component, so only a known write counts in any library.
   */
  boolean hasStaticScratchInSetup() {
    Predicate<MethodModel> isSetup =
        method -> !PARAMETERS_AFTER_SETUP.matcher(method.methodType().stringValue()).find();
    return analyzeSteps(this::isOwnClass, isSetup) != StaticScratch.Use.READ
        || analyzeLibraries(_ -> true, isSetup) == StaticScratch.Use.WRITE;
  }

  private boolean hasLibraryScratch() {
    StaticScratch.Use use = analyzeLibraries(_ -> true, _ -> true);
    return use == StaticScratch.Use.ESCAPE
        ? analyzeLibraries(model -> !isSupportedLibrary(model), _ -> true) != StaticScratch.Use.READ
        : use == StaticScratch.Use.WRITE;
  }

  private StaticScratch.Use analyzeLibraries(
      Predicate<ClassModel> isTracked, Predicate<MethodModel> isFollowed) {
    if (classes.values().stream().filter(isTracked).allMatch(this::isOwnClass)) {
      return StaticScratch.Use.READ;
    }
    Set<ClassModel> cacheClasses =
        classes.values().stream()
            .filter(model -> isSupportedLibrary(model) && isThreadSafe(model))
            .collect(Collectors.toSet());
    return analyzeSteps(
        isTracked.and(model -> !isOwnClass(model) && !cacheClasses.contains(model)),
        isFollowed.and(method -> !cacheClasses.contains(method.parent().orElseThrow())));
  }

  /** Returns true for a library whose thread-safe classes keep only caches in static fields. */
  private boolean isSupportedLibrary(ClassModel model) {
    String name = model.thisClass().asInternalName();
    return !isOwnClass(model)
        && (name.startsWith("org/apache/commons/math3/") || name.startsWith("org/ejml/"));
  }

  /** Each copy of the author's classes would repeat such a write. */
  private boolean initializesLibraryState() {
    return createAnalysis(model -> !isOwnClass(model), _ -> true)
            .findUse(listOwnInitializers(_ -> true))
        == StaticScratch.Use.WRITE;
  }

  private List<MethodReference> listOwnInitializers(Predicate<ClassModel> isIncluded) {
    return classes.values().stream()
        .filter(isIncluded.and(this::isOwnClass))
        .map(model -> InitializationOrder.getInitializer(model.thisClass().asInternalName()))
        .toList();
  }

  private StaticScratch.Use analyzeSteps(
      Predicate<ClassModel> isTracked, Predicate<MethodModel> isFollowed) {
    return analyzeType(createAnalysis(isTracked, isFollowed), List.of());
  }

  private StaticScratch.Use analyzeType(
      StaticScratch analysis, List<MethodReference> furtherRoots) {
    analysis.createObject(rootClass);
    classes.values().stream()
        .filter(model -> !isSupportedLibrary(model))
        .forEach(analysis::addInitializerObjects);
    List<MethodReference> roots = new ArrayList<>(furtherRoots);
    roots.add(new MethodReference(rootClass, ConstantDescs.INIT_NAME, "()V"));
    return analysis.findUse(roots);
  }

  private StaticScratch createAnalysis(
      Predicate<ClassModel> isTracked, Predicate<MethodModel> isFollowed) {
    CallTargets targets = new CallTargets(classes);
    scannedMethods.forEach(targets::addLambdas);
    return new StaticScratch(classes, targets, isTracked, isFollowed);
  }

  private boolean isOwnClass(ClassModel model) {
    return isOwnClass(model.thisClass().asInternalName());
  }

  /** Returns true if the class's author has evidently provided for several threads. */
  private static boolean isThreadSafe(ClassModel model) {
    return model.methods().stream().anyMatch(ReachableCode::isSynchronized)
        || model.fields().stream()
            .anyMatch(
                field ->
                    field.flags().has(AccessFlag.VOLATILE)
                        || field.fieldType().stringValue().startsWith("Ljava/util/concurrent/"));
  }

  private static boolean isSynchronized(MethodModel method) {
    return method.flags().has(AccessFlag.SYNCHRONIZED)
        || ControlFlow.listInstructions(method).stream()
            .anyMatch(MonitorInstruction.class::isInstance);
  }

  /**
   * Returns a test for the classes that copies of the author's code can share. Those are its
   * libraries, unless they have scratch space, its initializers write to them, or they refer to it.
   */
  Predicate<String> createSharingPredicate() {
    if (hasLibraryScratch() || initializesLibraryState()) {
      return _ -> false;
    }
    String domain = authorDomain;
    Predicate<String> isLibraryClass = name -> !getDomain(name).equals(domain);
    for (ClassModel model : classes.values()) {
      if (isLibraryClass.test(model.thisClass().asInternalName())) {
        for (PoolEntry entry : model.constantPool()) {
          if (entry instanceof ClassEntry type
              && classes.containsKey(type.asInternalName())
              && !isLibraryClass.test(type.asInternalName())) {
            return _ -> false;
          }
        }
      }
    }
    return isLibraryClass;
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
        addCallee(callee);
      }
    }
  }

  /** Given only its class, the JDK creates and returns the constants of an enum. */
  private void addIfEnum(String className) {
    byte[] content =
        isExpectedInArchive(className) ? archive.readEntry(className + ".class") : null;
    if (content != null && ClassFile.of().parse(content).flags().has(AccessFlag.ENUM)) {
      addClass(className);
    }
  }

  private void addViolation(MethodReference caller, String message) {
    if (isOwnClass(caller.owner())) {
      violations.add(message);
    }
  }

  private boolean isMissing(String className) {
    return isExpectedInArchive(className) && addClass(className) == null;
  }

  private static boolean isExpectedInArchive(String className) {
    return !className.startsWith("[") && !CallPolicy.isSharedClass(className);
  }

  private @Nullable ClassModel addClass(String className) {
    ClassModel model = classes.get(className);
    if (model != null || !isExpectedInArchive(className)) {
      return model;
    }
    byte[] content = archive.readEntry(className + ".class");
    if (content == null) {
      return null;
    }
    model = ClassFile.of().parse(content);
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
