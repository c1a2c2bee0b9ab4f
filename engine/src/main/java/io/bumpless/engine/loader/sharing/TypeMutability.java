package io.bumpless.engine.loader.sharing;

import io.bumpless.engine.loader.bytecode.ClassHierarchy;
import io.bumpless.engine.loader.bytecode.MethodReference;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.Signature;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Bounds the {@link Taint} of a value by its type. */
final class TypeMutability {
  private static final Pattern IMMUTABLE_CLASSES =
      Pattern.compile(
          """
          java/lang/(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double|Class)
          | java/(math|time|lang/invoke|util/logging)/.* | org/slf4j/.* | java/lang/foreign/ValueLayout.*
          | java/nio/(ByteOrder|charset/Charset) | java/util/stream/(Int|Long|Double)Stream
          | java/util/(Locale|UUID|Currency|Optional(Int|Long|Double)|regex/Pattern|concurrent/TimeUnit)
          """,
          Pattern.COMMENTS);

  private final Map<String, ClassModel> classes;
  private final Map<String, Boolean> immutabilityByClass = new HashMap<>();
  private final Map<FieldModel, Taint> taintsByField = new HashMap<>();

  /** {@code classes} has all classes that the code can instantiate, by internal name. */
  TypeMutability(Map<String, ClassModel> classes) {
    this.classes = classes;
  }

  Taint limitTaint(Taint taint, ClassDesc type) {
    if (taint == Taint.NONE || isImmutable(type)) {
      return Taint.NONE;
    }
    return type.isArray() && isImmutable(type.componentType()) ? Taint.SHALLOW : taint;
  }

  /** Returns the taint of the value of {@code field} in a shared object or class. */
  Taint getFieldTaint(FieldModel field) {
    return taintsByField.computeIfAbsent(
        field, _ -> isEmptyArray(field) ? Taint.NONE : computeFieldTaint(field));
  }

  /** Returns true if {@code field} is final, and is assigned a literal such as {@code {1, 2}}. */
  static boolean isPrimitiveArrayLiteral(FieldModel field) {
    return isFinalArrayAssignedBy(
        field,
        (_, last) -> last instanceof ArrayStoreInstruction && last.opcode() != Opcode.AASTORE);
  }

  private static boolean isEmptyArray(FieldModel field) {
    return isFinalArrayAssignedBy(
        field,
        (length, allocation) ->
            length.opcode() == Opcode.ICONST_0
                && List.of(Opcode.NEWARRAY, Opcode.ANEWARRAY).contains(allocation.opcode()));
  }

  /** {@code isMatch} tests the last two instructions before each assignment of {@code field}. */
  private static boolean isFinalArrayAssignedBy(
      FieldModel field, BiPredicate<Instruction, Instruction> isMatch) {
    if (!field.flags().has(AccessFlag.FINAL) || !field.fieldTypeSymbol().isArray()) {
      return false;
    }
    // A label in an expression joins the branches of a condition.
    List<CodeElement> code =
        field.parent().orElseThrow().methods().stream()
            .filter(method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
            .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
            .filter(element -> element instanceof Instruction || element instanceof LabelTarget)
            .toList();
    List<Integer> assignmentIndexes =
        IntStream.range(2, code.size())
            .filter(
                index ->
                    code.get(index) instanceof FieldInstruction access
                        && access.opcode() == Opcode.PUTSTATIC
                        && access.name().equals(field.fieldName()))
            .boxed()
            .toList();
    return !assignmentIndexes.isEmpty()
        && assignmentIndexes.stream()
            .allMatch(
                index ->
                    code.get(index - 2) instanceof Instruction first
                        && code.get(index - 1) instanceof Instruction second
                        && isMatch.test(first, second));
  }

  private Taint computeFieldTaint(FieldModel field) {
    boolean hasImmutableElements =
        field
            .findAttribute(Attributes.signature())
            .filter(
                attribute ->
                    attribute.asTypeSignature() instanceof Signature.ClassTypeSig type
                        && type.className().matches("java/util/\\w*(List|Set|Map|Collection)")
                        && type.typeArgs().stream().allMatch(this::isImmutable))
            .isPresent();
    return limitTaint(hasImmutableElements ? Taint.SHALLOW : Taint.DEEP, field.fieldTypeSymbol());
  }

  /** Returns true if {@code className} is, extends or implements {@code ancestor} in the JAR. */
  private boolean isSubtype(String className, String ancestor) {
    ClassModel model = classes.get(className);
    return className.equals(ancestor)
        || (model != null
            && ClassHierarchy.getSupertypes(model).stream()
                .anyMatch(supertype -> isSubtype(supertype, ancestor)));
  }

  private boolean isImmutable(Signature.TypeArg argument) {
    return argument instanceof Signature.TypeArg.Bounded bounded
        && bounded.boundType() instanceof Signature.ClassTypeSig type
        && isImmutable(type.classDesc());
  }

  private boolean isImmutable(ClassDesc type) {
    if (!type.isClassOrInterface()) {
      return type.isPrimitive();
    }
    String name = MethodReference.getInternalName(type);
    // A recursive type finds the provisional value.
    Boolean known = immutabilityByClass.putIfAbsent(name, false);
    if (known != null) {
      return known;
    }
    boolean isImmutable =
        classes.containsKey(name)
            ? classes.keySet().stream()
                .filter(subclass -> isSubtype(subclass, name))
                .allMatch(this::hasOnlyConstantFields)
            : IMMUTABLE_CLASSES.matcher(name).matches();
    immutabilityByClass.put(name, isImmutable);
    return isImmutable;
  }

  private boolean hasOnlyConstantFields(String className) {
    ClassModel model = classes.get(className);
    if (model == null) {
      return List.of("java/lang/Object", "java/lang/Enum", "java/lang/Record", "java/lang/Number")
          .contains(className);
    }
    // A lambda that implements an interface has no class in the JAR.
    return !model.flags().has(AccessFlag.INTERFACE)
        && model.fields().stream()
            .filter(field -> !field.flags().has(AccessFlag.STATIC))
            .allMatch(
                field ->
                    field.flags().has(AccessFlag.FINAL) && isImmutable(field.fieldTypeSymbol()))
        && hasOnlyConstantFields(model.superclass().orElseThrow().asInternalName());
  }
}
