package io.bumpless.engine.loader.sharing;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.bytecode.CallTargets;
import io.bumpless.engine.loader.bytecode.CallTargets.Lambda;
import io.bumpless.engine.loader.bytecode.ControlFlow;
import io.bumpless.engine.loader.bytecode.LazyConstants;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.bytecode.ReachableCode;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether code can modify a static field, or an object that it refers to. It follows the
 * field's value through all reachable methods, until no {@link Taint} grows.
 */
final class StaticMutationAnalysis implements TaintInterpreter.Effects {
  /** What the code does with the static fields, in ascending order. */
  enum Use {
    READ,

    /** A value goes where it is not followed, such as into a collection. */
    ESCAPE,

    WRITE
  }

  /** A method is interpreted once for each combination of the taints of its operands. */
  private record Invocation(MethodReference method, List<Taint> operands) {}

  private record Capture(Lambda lambda, int index) {}

  // The JDK builds these from functions, which it calls only when they are used.
  private static final String COMPARATOR = "java/util/Comparator";
  private static final String COLLECTOR = "java/util/stream/Collector";

  /**
   * The JDK calls these on any object that it is given. A hashCode that writes caches its result.
   */
  private static final Set<String> ELEMENT_METHODS = Set.of("toString", "compareTo", "equals");

  private final ReachableCode code;
  private final Map<String, ClassModel> classes;
  private final CallTargets targets;
  private final TypeMutability mutability;
  private final Predicate<ClassModel> isTracked;
  private final Predicate<MethodModel> isFollowed;
  private final Set<FieldModel> trackedFields = new HashSet<>();
  private final List<Invocation> invocations = new ArrayList<>();
  private final Map<Invocation, Taint> results = new HashMap<>();
  private final Map<Capture, Taint> capturedTaints = new HashMap<>();
  private final Set<Invocation> callbacks = new HashSet<>();
  private final Set<String> instantiatedClasses = new HashSet<>();
  private final Set<Lambda> runningLambdas = new HashSet<>();

  /** By name and type: the fields of other objects that are assigned a tainted value. */
  private final Map<String, Taint> fieldTaints = new HashMap<>();

  /** Which of {@link #COMPARATOR} and {@link #COLLECTOR} receive tainted elements. */
  private final Set<String> taintedWrappers = new HashSet<>();

  private @Nullable MethodModel currentMethod;
  private Use use = Use.READ;
  private boolean hasChanged;
  private boolean hasReadStaticObject;

  // An entry is a writable view of its map, even if its key and value are immutable and untainted.
  private boolean readsTaintedEntries;
  private boolean writesEntries;

  /**
   * Follows the static fields of those classes that {@code isTracked} accepts, through the methods
   * that {@code isFollowed} accepts.
   */
  StaticMutationAnalysis(
      ReachableCode code, Predicate<ClassModel> isTracked, Predicate<MethodModel> isFollowed) {
    this.code = code;
    classes = code.getClasses();
    targets = code.getTargets();
    this.isTracked = isTracked;
    this.isFollowed = isFollowed;
    mutability = new TypeMutability(classes);
  }

  /**
   * Returns the use by {@code roots}, and by the objects that were {@linkplain #createObject
   * created}.
   */
  Use findUse(List<MethodReference> roots) {
    roots.forEach(root -> targets.findMethod(root).ifPresent(this::addCallback));
    do {
      hasChanged = false;
      for (int index = 0; index < invocations.size() && use != Use.WRITE; index++) {
        interpretInvocation(invocations.get(index));
      }
    } while (hasChanged && use != Use.WRITE);
    return use;
  }

  /**
   * Returns true if the code has obtained a mutable object, whose methods the JDK may then call.
   */
  boolean hasReadStaticObject() {
    return hasReadStaticObject;
  }

  /** Follows {@code field} too, even if its class is not tracked. */
  void trackField(FieldModel field) {
    trackedFields.add(field);
  }

  /** Follows what the static initializer of {@code model} creates, since the JDK can call it. */
  void addInitializerObjects(ClassModel model) {
    InitializerCode initializer = new InitializerCode(targets, model.thisClass().asInternalName());
    initializer.instantiatedClasses.forEach(this::createObject);
    Taint capturedTaint = isTracked.test(model) ? Taint.DEEP : Taint.NONE;
    for (Lambda lambda : initializer.lambdas) {
      callLambda(lambda, Collections.nCopies(lambda.capturedCount(), capturedTaint), List.of());
    }
  }

  /** Follows the {@link #ELEMENT_METHODS} of what the initializer of {@code model} creates. */
  void addElementMethods(ClassModel model) {
    new InitializerCode(targets, model.thisClass().asInternalName())
        .instantiatedClasses.stream()
            .flatMap(className -> findCallbacks(className).stream())
            .filter(method -> method.code().isPresent())
            .filter(method -> isTracked.test(method.parent().orElseThrow()))
            .filter(method -> ELEMENT_METHODS.contains(method.methodName().stringValue()))
            .forEach(method -> addInvocation(createInvocation(method, Taint.DEEP)));
  }

  private void interpretInvocation(Invocation invocation) {
    MethodModel method = targets.findMethod(invocation.method).orElseThrow();
    if (!isFollowed.test(method)) {
      return;
    }
    currentMethod = method;
    List<ClassDesc> types = new ArrayList<>(method.methodTypeSymbol().parameterList());
    if (!method.flags().has(AccessFlag.STATIC)) {
      types.addFirst(invocation.method.getOwnerType());
    }
    Map<Integer, Taint> parameters = new HashMap<>();
    for (int index = 0, slot = 0; index < types.size(); index++) {
      Taint taint = castValue(invocation.operands.get(index), types.get(index));
      if (taint != Taint.NONE) {
        parameters.put(slot, taint);
      }
      slot += TypeKind.from(types.get(index)).slotSize();
    }
    Taint result = TaintInterpreter.interpretCode(method.code().orElseThrow(), parameters, this);
    result = mutability.limitTaint(result, method.methodTypeSymbol().returnType());
    mergeTaint(results, invocation, result);
    reportUse(callbacks.contains(invocation) ? result : Taint.NONE, Use.ESCAPE);
  }

  @Override
  public Taint readField(FieldInstruction access, Taint receiver) {
    FieldModel field = findField(access);
    boolean isShared =
        access.opcode() == Opcode.GETSTATIC ? isTracked(field) : receiver != Taint.NONE;
    if (isShared) {
      Taint taint = field == null ? Taint.DEEP : mutability.getFieldTaint(field);
      hasReadStaticObject |= taint == Taint.DEEP;
      return taint;
    }
    return fieldTaints.getOrDefault(access.name() + ":" + access.type(), Taint.NONE);
  }

  @Override
  public void writeField(FieldInstruction access, Taint receiver, Taint value) {
    FieldModel field = findField(access);
    boolean isAssignment =
        access.opcode() == Opcode.PUTSTATIC
            && field != null
            && isTracked(field)
            && !field.flags().has(AccessFlag.FINAL)
            && !LazyConstants.isLazyConstant(
                ControlFlow.listInstructions(requireNonNull(currentMethod)), access);
    reportUse(isAssignment ? Taint.DEEP : receiver, Use.WRITE);
    mergeTaint(fieldTaints, access.name() + ":" + access.type(), value);
  }

  @Override
  public void writeElement(Taint array, Taint value) {
    reportUse(array, Use.WRITE);
    reportUse(value, Use.ESCAPE);
  }

  @Override
  public Taint castValue(Taint value, ClassDesc type) {
    // The JDK returns enum constants too.
    ClassModel model = classes.get(MethodReference.getInternalName(type));
    boolean isConstant =
        model != null && model.flags().has(AccessFlag.ENUM) && isTracked.test(model);
    return mutability.limitTaint(isConstant ? Taint.DEEP : value, type);
  }

  @Override
  public void createObject(String className) {
    if (instantiatedClasses.add(className)) {
      findCallbacks(className).forEach(this::addCallback);
    }
  }

  private List<MethodModel> findCallbacks(String className) {
    // Commons Math prints with a static NumberFormat, which locks its digits.
    return targets.findCallbacks(className).stream()
        .filter(
            method ->
                !className.startsWith("org/apache/commons/math3/")
                    || !method.methodName().equalsString("toString"))
        .toList();
  }

  @Override
  public Taint callMethod(InvokeInstruction call, List<Taint> operands) {
    boolean isVirtual =
        call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE;
    return callTargets(MethodReference.of(call), isVirtual, operands);
  }

  @Override
  public Taint callDynamic(InvokeDynamicInstruction call, List<Taint> operands) {
    // The other bootstrap methods concatenate strings, match patterns and compare records.
    Lambda lambda = Lambda.of(call).orElse(null);
    if (lambda != null) {
      reportUse(callLambda(lambda, operands, List.of()), Use.ESCAPE);
      for (int index = 0; index < operands.size(); index++) {
        mergeTaint(capturedTaints, new Capture(lambda, index), operands.get(index));
      }
    }
    return Taint.NONE;
  }

  private Taint callTargets(MethodReference callee, boolean isVirtual, List<Taint> operands) {
    Taint result = Taint.NONE;
    boolean isTainted = operands.stream().anyMatch(taint -> taint != Taint.NONE);
    readsTaintedEntries |= isTainted && callee.name().equals("entrySet");
    writesEntries |= callee.name().equals("setValue") && callee.owner().endsWith("Entry");
    reportUse(readsTaintedEntries && writesEntries ? Taint.DEEP : Taint.NONE, Use.WRITE);
    followWrappedFunctions(callee, isTainted, operands);
    if (callee.toString().equals("java.lang.reflect.Constructor.newInstance")) {
      for (MethodReference constructor : code.listReflectiveConstructors()) {
        createObject(constructor.owner());
        targets.findMethod(constructor).ifPresent(this::addCallback);
      }
    }
    for (MethodReference target : targets.findTargets(callee, isVirtual)) {
      MethodModel method = targets.findMethod(target).orElse(null);
      if (method != null && method.code().isPresent()) {
        result = result.merge(addInvocation(new Invocation(target, List.copyOf(operands))));
      } else if (method == null && isTainted) {
        result = result.merge(callSharedMethod(target, operands));
      }
    }
    if (isVirtual && isTainted) {
      for (Lambda lambda : targets.findLambdas(callee.owner(), callee.name())) {
        List<Taint> captured = new ArrayList<>();
        for (int index = 0; index < lambda.capturedCount(); index++) {
          captured.add(
              operands
                  .getFirst()
                  .merge(capturedTaints.getOrDefault(new Capture(lambda, index), Taint.NONE)));
        }
        result = result.merge(callLambda(lambda, captured, operands.subList(1, operands.size())));
      }
    }
    return castValue(result, MethodTypeDesc.ofDescriptor(callee.descriptor()).returnType());
  }

  /** Passes tainted elements to the functions of all comparators or collectors, if one gets any. */
  private void followWrappedFunctions(
      MethodReference callee, boolean isTainted, List<Taint> operands) {
    if (isTainted && callee.owner().equals(COMPARATOR) && callee.name().equals("compare")) {
      hasChanged |= taintedWrappers.add(COMPARATOR);
    }
    if (isTainted && callee.descriptor().startsWith("(L" + COLLECTOR + ";")) {
      hasChanged |= taintedWrappers.add(COLLECTOR);
    }
    if (taintedWrappers.stream().noneMatch(callee.owner()::startsWith)) {
      return;
    }
    List<ClassDesc> types = MethodTypeDesc.ofDescriptor(callee.descriptor()).parameterList();
    for (int index = 0; index < types.size(); index++) {
      ClassDesc type = types.get(index);
      // The elements go into the supplied collection, which other code can reach.
      reportUse(type.displayName().equals("Supplier") ? Taint.DEEP : Taint.NONE, Use.ESCAPE);
      callFunction(type, operands.get(operands.size() - types.size() + index), Taint.DEEP);
    }
  }

  /** The operands after {@code captured} and {@code arguments} are not tainted. */
  private Taint callLambda(Lambda lambda, List<Taint> captured, List<Taint> arguments) {
    if (!runningLambdas.add(lambda)) {
      return Taint.NONE;
    }
    MethodReference callee = MethodReference.of(lambda.implementation());
    Kind kind = lambda.implementation().kind();
    List<Taint> operands = new ArrayList<>(captured);
    operands.addAll(arguments);
    MethodTypeDesc type = lambda.implementation().invocationType();
    operands.addAll(
        Collections.nCopies(Math.max(0, type.parameterCount() - operands.size()), Taint.NONE));
    operands.subList(type.parameterCount(), operands.size()).clear();
    for (int index = 0; index < operands.size(); index++) {
      operands.set(index, mutability.limitTaint(operands.get(index), type.parameterType(index)));
    }
    if (kind == Kind.CONSTRUCTOR) {
      createObject(callee.owner());
      operands.addFirst(Taint.NONE);
    }
    Taint result =
        callTargets(callee, kind == Kind.VIRTUAL || kind == Kind.INTERFACE_VIRTUAL, operands);
    runningLambdas.remove(lambda);
    return result;
  }

  /** Applies a method of the JDK or the SDK to {@code operands}, of which one is tainted. */
  private Taint callSharedMethod(MethodReference callee, List<Taint> operands) {
    List<ClassDesc> types = MethodTypeDesc.ofDescriptor(callee.descriptor()).parameterList();
    int firstIndex = operands.size() - types.size();
    if (firstIndex == 1
        && targets.listFunctionalMethods(callee.owner()).stream()
            .anyMatch(method -> method.getName().equals(callee.name()))) {
      // The other targets have the code, unless the JDK has composed this function.
      return operands.stream().skip(1).reduce(Taint.NONE, Taint::merge);
    }
    Taint data = firstIndex == 0 ? Taint.NONE : operands.getFirst();
    if (!ReadOnlyCalls.readsReceiver(callee)) {
      // A Random is thread-safe, and EJML has one for an option that its solvers can reach.
      boolean isDraw =
          callee.owner().equals("java/util/Random") && !callee.name().equals("setSeed");
      reportUse(data, isDraw ? Use.ESCAPE : Use.WRITE);
    }
    for (int index = 0; index < types.size(); index++) {
      Taint argument = operands.get(firstIndex + index);
      if (targets
          .listFunctionalMethods(MethodReference.getInternalName(types.get(index)))
          .isEmpty()) {
        // An argument of a generic type can become an element of the result, as in List.of.
        boolean isElement =
            argument != Taint.NONE && types.get(index).equals(ConstantDescs.CD_Object);
        data = data.merge(isElement ? Taint.DEEP : argument);
        if (argument != Taint.NONE && !ReadOnlyCalls.readsArgument(callee, index, argument)) {
          reportUse(argument, ReadOnlyCalls.writesArgument(callee, index) ? Use.WRITE : Use.ESCAPE);
        }
      }
    }
    for (int index = 0; index < types.size(); index++) {
      callFunction(types.get(index), operands.get(firstIndex + index), data);
    }
    if (firstIndex == 1) {
      // A default method, such as Comparator.reversed, wraps its receiver.
      callFunction(callee.getOwnerType(), operands.getFirst(), Taint.NONE);
    }
    return ReadOnlyCalls.returnsCopy(callee) ? data.getElementTaint() : data;
  }

  /** If {@code type} is a functional interface, passes it the elements of {@code data}. */
  private void callFunction(ClassDesc type, Taint function, Taint data) {
    String owner = MethodReference.getInternalName(type);
    for (Method method : targets.listFunctionalMethods(owner)) {
      List<Taint> operands = new ArrayList<>(List.of(function));
      operands.addAll(Collections.nCopies(method.getParameterCount(), data.getElementTaint()));
      String descriptor =
          MethodType.methodType(method.getReturnType(), method.getParameterTypes())
              .descriptorString();
      Taint result =
          callTargets(new MethodReference(owner, method.getName(), descriptor), true, operands);
      // The result of a call on tainted data is tainted anyway.
      reportUse(data == Taint.DEEP ? Taint.NONE : result, Use.ESCAPE);
    }
  }

  private void addCallback(MethodModel method) {
    if (method.code().isPresent()) {
      Invocation invocation = createInvocation(method, Taint.NONE);
      hasChanged |= callbacks.add(invocation);
      addInvocation(invocation);
    }
  }

  private static Invocation createInvocation(MethodModel method, Taint operandTaint) {
    int count =
        method.methodTypeSymbol().parameterCount()
            + (method.flags().has(AccessFlag.STATIC) ? 0 : 1);
    return new Invocation(MethodReference.of(method), Collections.nCopies(count, operandTaint));
  }

  private Taint addInvocation(Invocation invocation) {
    if (results.putIfAbsent(invocation, Taint.NONE) == null) {
      invocations.add(invocation);
    }
    return results.getOrDefault(invocation, Taint.NONE);
  }

  private <K> void mergeTaint(Map<K, Taint> taints, K key, Taint taint) {
    if (taint.compareTo(taints.getOrDefault(key, Taint.NONE)) > 0) {
      taints.put(key, taint);
      hasChanged = true;
    }
  }

  private void reportUse(Taint taint, Use found) {
    if (taint != Taint.NONE && found.compareTo(use) > 0) {
      use = found;
    }
  }

  private @Nullable FieldModel findField(FieldInstruction access) {
    return targets
        .findField(access.owner().asInternalName(), access.name().stringValue())
        .orElse(null);
  }

  private boolean isTracked(@Nullable FieldModel field) {
    return field != null
        && (trackedFields.contains(field) || isTracked.test(field.parent().orElseThrow()));
  }
}
