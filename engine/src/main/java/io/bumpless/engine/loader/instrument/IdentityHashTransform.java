package io.bumpless.engine.loader.instrument;

import static java.lang.constant.ConstantDescs.CD_Enum;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.IdentityHashes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Interfaces;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives the objects of a class the hash of {@link IdentityHashes}, if it would inherit the JVM's
 * identity hash directly from a JDK class. Its subclasses inherit the replacement.
 */
final class IdentityHashTransform implements ClassTransform {
  private static final String FIELD_NAME = "identityHash$";
  private static final int METHOD_FLAGS = ClassFile.ACC_PUBLIC | ClassFile.ACC_SYNTHETIC;

  private final ClassModel model;

  private IdentityHashTransform(ClassModel model) {
    this.model = model;
  }

  static ClassTransform createTransform(ClassModel model) {
    String superclass = model.superclass().orElseThrow().asInternalName();
    if (superclass.equals("java/lang/Enum")) {
      return ClassTransform.transformingMethodBodies(
          method -> method.methodName().equalsString(ConstantDescs.INIT_NAME),
          IdentityHashTransform::emitInEnumConstructor);
    }
    boolean declaresHashCode =
        model.methods().stream()
            .anyMatch(method -> MethodReference.of(method).getSignature().equals("hashCode()I"));
    return !declaresHashCode
            && !model.flags().has(AccessFlag.INTERFACE)
            && hasIdentityHash(superclass)
        ? new IdentityHashTransform(model)
        : ClassTransform.ACCEPT_ALL;
  }

  @Override
  public void accept(ClassBuilder builder, ClassElement element) {
    if (element instanceof MethodModel method
        && method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
      builder.transformMethod(method, MethodTransform.transformingCode(new ConstructorTransform()));
    } else if (!(element instanceof Interfaces)) {
      builder.with(element);
    }
  }

  @Override
  public void atEnd(ClassBuilder builder) {
    builder.withInterfaceSymbols(
        Stream.concat(
                model.interfaces().stream().map(ClassEntry::asSymbol),
                Stream.of(ClassDesc.of(IdentityHashes.Hashed.class.getName())))
            .toList());
    builder.withField(
        FIELD_NAME,
        CD_int,
        ClassFile.ACC_PRIVATE | ClassFile.ACC_TRANSIENT | ClassFile.ACC_SYNTHETIC);
    for (String getterName : List.of("hashCode", "getAssignedIdentityHash")) {
      builder.withMethodBody(
          getterName,
          MethodTypeDesc.of(CD_int),
          METHOD_FLAGS,
          code ->
              code.aload(0).getfield(model.thisClass().asSymbol(), FIELD_NAME, CD_int).ireturn());
    }
    builder.withMethodBody(
        "assignIdentityHash", MTD_void, METHOD_FLAGS, code -> emitAssignment(code).return_());
  }

  /** Assigns the hash before the superclass's constructor, which may already use it. */
  private final class ConstructorTransform implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      emitAssignment(code);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }

  private CodeBuilder emitAssignment(CodeBuilder code) {
    code.aload(0).loadConstant(model.thisClass().asInternalName().hashCode());
    MethodReference.emitStaticCall(code, IdentityHashes.class, "drawHash");
    return code.putfield(model.thisClass().asSymbol(), FIELD_NAME, CD_int);
  }

  private static void emitInEnumConstructor(CodeBuilder code, CodeElement element) {
    code.with(element);
    if (element instanceof InvokeInstruction call
        && call.owner().matches(CD_Enum)
        && MethodReference.of(call).isConstructor()) {
      MethodReference.emitStaticCall(code.aload(0), IdentityHashes.class, "assignEnumHash");
    }
  }

  private static boolean hasIdentityHash(String className) {
    try {
      return CallPolicy.isJdkClass(className)
          && Class.forName(className.replace('/', '.'), false, ClassLoader.getPlatformClassLoader())
                  .getMethod("hashCode")
                  .getDeclaringClass()
              == Object.class;
    } catch (ClassNotFoundException | NoSuchMethodException e) {
      return false;
    }
  }
}
