package io.bumpless.engine.loader.sharing;

import io.bumpless.engine.loader.bytecode.CallTargets;
import io.bumpless.engine.loader.bytecode.ClassHierarchy;
import io.bumpless.engine.loader.bytecode.ControlFlow;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.bytecode.ReachableCode;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the classes that may be initialized before their first use, because no code can observe
 * when their static initializers run.
 */
final class InitializationOrder {
  private final Map<String, ClassModel> classes;
  private final CallTargets targets;
  private final TypeMutability mutability;
  private final Predicate<FieldModel> isReadOnly;
  private final Map<FieldModel, Boolean> constancyByField = new HashMap<>();
  private final Map<String, Boolean> independenceByClass = new HashMap<>();

  /** {@code isReadOnly} accepts a final field whose mutable content no code modifies. */
  InitializationOrder(ReachableCode code, Predicate<FieldModel> isReadOnly) {
    this.isReadOnly = isReadOnly;
    classes = code.getClasses();
    targets = code.getTargets();
    mutability = new TypeMutability(classes);
  }

  /** Returns false if the time at which {@code className} is initialized can change a value. */
  boolean isIndependent(String className) {
    Set<String> owners = new HashSet<>();
    addInitializerOwners(className, owners);
    return owners.stream().allMatch(this::hasIndependentInitializer);
  }

  private boolean hasIndependentInitializer(String className) {
    // An initializer that is being checked is reached again only through a cycle.
    Boolean known = independenceByClass.putIfAbsent(className, false);
    if (known != null) {
      return known;
    }
    InitializerScan scan = new InitializerScan(className);
    boolean isIndependent =
        !scan.usesForeignVariable
            && scan.triggeredClasses.stream()
                .allMatch(other -> other.equals(className) || hasIndependentInitializer(other));
    independenceByClass.put(className, isIndependent);
    return isIndependent;
  }

  /** Adds those of {@code className} and its supertypes that have a static initializer. */
  private void addInitializerOwners(String className, Set<String> owners) {
    ClassModel model = classes.get(className);
    if (model != null) {
      if (targets.findMethod(getInitializer(className)).isPresent()) {
        owners.add(className);
      }
      ClassHierarchy.getSupertypes(model).forEach(type -> addInitializerOwners(type, owners));
    }
  }

  private boolean isConstant(FieldModel field) {
    return field.flags().has(AccessFlag.FINAL)
        && (mutability.getFieldTaint(field) == Taint.NONE
            || constancyByField.computeIfAbsent(field, isReadOnly::test));
  }

  static MethodReference getInitializer(String className) {
    return new MethodReference(className, ConstantDescs.CLASS_INIT_NAME, "()V");
  }

  /** What one initializer and the methods that it can call do with other classes. */
  private final class InitializerScan {
    final Set<String> triggeredClasses = new HashSet<>();

    /** True if it accesses a static field of another class whose content can change. */
    boolean usesForeignVariable;

    private final String className;
    private final Set<MethodReference> visitedMethods = new HashSet<>();
    private final Deque<MethodModel> pendingMethods = new ArrayDeque<>();

    InitializerScan(String className) {
      this.className = className;
      addMethod(getInitializer(className));
      while (!pendingMethods.isEmpty() && !usesForeignVariable) {
        ControlFlow.listInstructions(pendingMethods.remove()).forEach(this::scanInstruction);
      }
    }

    private void addMethod(MethodReference method) {
      if (visitedMethods.add(method)) {
        addInitializerOwners(method.owner(), triggeredClasses);
        targets.findMethod(method).ifPresent(pendingMethods::add);
      }
    }

    private void scanInstruction(Instruction instruction) {
      if (instruction instanceof FieldInstruction access
          && List.of(Opcode.GETSTATIC, Opcode.PUTSTATIC).contains(access.opcode())) {
        targets
            .findField(access.owner().asInternalName(), access.name().stringValue())
            .ifPresent(this::scanStaticField);
      }
      for (MethodReference callee : MethodReference.findCallees(instruction)) {
        targets.findTargets(callee, !callee.isConstructor()).forEach(this::addMethod);
        if (callee.isConstructor() && classes.containsKey(callee.owner())) {
          targets
              .findCallbacks(callee.owner())
              .forEach(each -> addMethod(MethodReference.of(each)));
        }
      }
    }

    private void scanStaticField(FieldModel field) {
      String owner = field.parent().orElseThrow().thisClass().asInternalName();
      addInitializerOwners(owner, triggeredClasses);
      usesForeignVariable |= !owner.equals(className) && !isConstant(field);
    }
  }
}
