package io.bumpless.engine.loader.sharing;

import io.bumpless.engine.loader.bytecode.ControlFlow;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.bytecode.ReachableCode;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Decides which classes of a component type concurrent calls may share. Those with static scratch
 * space, which is a static field whose content can change after initialization, must be copied.
 */
public final class ClassSharing {
  /** The SDK objects that do not exist before a component has been created. */
  private static final Pattern PARAMETERS_AFTER_SETUP =
      Pattern.compile("Lio/bumpless/sdk/(Step|Output|WritableBytes|MigrationPlan|Predecessor);");

  private static final MethodReference ACCESS_ORDER_CONSTRUCTOR =
      new MethodReference("java/util/LinkedHashMap", ConstantDescs.INIT_NAME, "(IFZ)V");

  private static final String OJALGO_PREFIX = "org/ojalgo/";

  /** The array literals of a class, or all its fields. Each group costs an analysis of all code. */
  private record FieldGroup(ClassModel owner, boolean isLiteral) {}

  private final ReachableCode code;
  private final Map<String, ClassModel> classes;
  private final Predicate<String> isOwnName;
  private final Map<FieldGroup, Boolean> readOnlyByFieldGroup = new HashMap<>();

  public ClassSharing(ReachableCode code) {
    this.code = code;
    classes = code.getClasses();
    isOwnName = code.createOwnClassPredicate();
  }

  /** Returns those of {@code classNames} whose initialization may precede their first use. */
  public List<String> findIndependentClasses(List<String> classNames) {
    return classNames.stream()
        .filter(new InitializationOrder(code, this::isReadOnly)::isIndependent)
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
    StaticMutationAnalysis analysis = createAnalysis(isTracked, _ -> true);
    furtherFields.forEach(analysis::trackField);
    return analyzeType(analysis, listOwnInitializers(isTracked.negate()))
        == StaticMutationAnalysis.Use.READ;
  }

  /** Returns true if a field of {@code owner} may be an iterator or a map in access order. */
  private boolean isModifiedByReads(ClassModel owner) {
    return owner.fields().stream()
            .anyMatch(field -> field.fieldType().stringValue().contains("Iterator"))
        || code.getMethods().stream()
            .flatMap(method -> ControlFlow.listInstructions(method).stream())
            .flatMap(instruction -> MethodReference.findCallees(instruction).stream())
            .anyMatch(ACCESS_ORDER_CONSTRUCTOR::equals);
  }

  /**
   * Returns true if a static field is not provably constant. In a supported library, only a known
   * write counts.
   */
  public boolean hasStaticScratch() {
    return analyzeSteps(this::isOwnClass, _ -> true) != StaticMutationAnalysis.Use.READ
        || hasScratchInElementMethods()
        || hasLibraryScratch();
  }

  /** Most of these methods are never called, so only a known write counts. */
  private boolean hasScratchInElementMethods() {
    StaticMutationAnalysis analysis = createAnalysis(this::isOwnClass, _ -> true);
    classes.values().stream().filter(this::isOwnClass).forEach(analysis::addElementMethods);
    return analysis.findUse(List.of()) == StaticMutationAnalysis.Use.WRITE;
  }

  /**
   * Like {@link #hasStaticScratch()}, for the code that creates a type or a component. That costs a
   * copy for each component, so only a known write counts in any library.
   */
  public boolean hasStaticScratchInSetup() {
    Predicate<MethodModel> isSetup =
        method -> !PARAMETERS_AFTER_SETUP.matcher(method.methodType().stringValue()).find();
    StaticMutationAnalysis analysis = createAnalysis(this::isOwnClass, isSetup);
    return analyzeType(analysis, List.of()) != StaticMutationAnalysis.Use.READ
        || (analysis.hasReadStaticObject() && hasScratchInElementMethods())
        || analyzeLibraries(_ -> true, isSetup) == StaticMutationAnalysis.Use.WRITE;
  }

  private boolean hasLibraryScratch() {
    StaticMutationAnalysis.Use use = analyzeLibraries(_ -> true, _ -> true);
    return use == StaticMutationAnalysis.Use.ESCAPE
        ? analyzeLibraries(model -> !isSupportedLibrary(model), _ -> true)
            != StaticMutationAnalysis.Use.READ
        : use == StaticMutationAnalysis.Use.WRITE;
  }

  private StaticMutationAnalysis.Use analyzeLibraries(
      Predicate<ClassModel> isTracked, Predicate<MethodModel> isFollowed) {
    if (classes.values().stream().filter(isTracked).allMatch(this::isOwnClass)) {
      return StaticMutationAnalysis.Use.READ;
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
        && (name.startsWith("org/apache/commons/math3/")
            || name.startsWith("org/ejml/")
            || name.startsWith(OJALGO_PREFIX));
  }

  /** Each copy of the author's classes would repeat such a write. */
  private boolean initializesLibraryState() {
    return createAnalysis(model -> !isOwnClass(model), _ -> true)
            .findUse(listOwnInitializers(_ -> true))
        == StaticMutationAnalysis.Use.WRITE;
  }

  private List<MethodReference> listOwnInitializers(Predicate<ClassModel> isIncluded) {
    return classes.values().stream()
        .filter(isIncluded.and(this::isOwnClass))
        .map(model -> InitializationOrder.getInitializer(model.thisClass().asInternalName()))
        .toList();
  }

  private StaticMutationAnalysis.Use analyzeSteps(
      Predicate<ClassModel> isTracked, Predicate<MethodModel> isFollowed) {
    return analyzeType(createAnalysis(isTracked, isFollowed), List.of());
  }

  private StaticMutationAnalysis.Use analyzeType(
      StaticMutationAnalysis analysis, List<MethodReference> furtherRoots) {
    code.listRootConstructors().forEach(root -> analysis.createObject(root.owner()));
    classes.values().stream()
        .filter(model -> !isSupportedLibrary(model))
        .forEach(analysis::addInitializerObjects);
    List<MethodReference> roots = new ArrayList<>(furtherRoots);
    roots.addAll(code.listRootConstructors());
    return analysis.findUse(roots);
  }

  private StaticMutationAnalysis createAnalysis(
      Predicate<ClassModel> isTracked, Predicate<MethodModel> isFollowed) {
    return new StaticMutationAnalysis(code, isTracked, isFollowed);
  }

  private boolean isOwnClass(ClassModel model) {
    return isOwnName.test(model.thisClass().asInternalName());
  }

  /** Returns true if the class's author has evidently provided for several threads. */
  private static boolean isThreadSafe(ClassModel model) {
    String name = model.thisClass().asInternalName();
    if (name.startsWith(OJALGO_PREFIX)) {
      // All of it is written for several threads, except the settings that a program can change.
      return !name.endsWith("/OjAlgoUtils") && !name.endsWith("/ExpressionsBasedModel");
    }
    return model.methods().stream().anyMatch(ClassSharing::isSynchronized)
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
  public Predicate<String> createSharingPredicate() {
    if (hasLibraryScratch() || initializesLibraryState()) {
      return _ -> false;
    }
    Predicate<String> isLibraryClass = isOwnName.negate();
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
}
