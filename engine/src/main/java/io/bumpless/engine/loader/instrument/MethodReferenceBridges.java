package io.bumpless.engine.loader.instrument;

import io.bumpless.engine.loader.bytecode.MethodReference;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns a method reference to the JDK, such as {@code BigInteger::multiply}, into a reference to a
 * new static method of the same class, where the call can be instrumented like any other.
 */
final class MethodReferenceBridges {
  private static final int IMPLEMENTATION_INDEX = 1;

  private record Bridge(
      String name, MethodTypeDesc type, DirectMethodHandleDesc target, CallTransform transform) {}

  private final ClassModel owner;
  private final List<Bridge> bridges = new ArrayList<>();

  MethodReferenceBridges(ClassModel owner) {
    this.owner = owner;
  }

  /**
   * Returns the call site that replaces {@code lambda}; {@code transform} instruments its bridge.
   */
  DynamicCallSiteDesc redirectLambda(InvokeDynamicInstruction lambda, CallTransform transform) {
    ConstantDesc[] arguments = lambda.bootstrapArgs().toArray(new ConstantDesc[0]);
    if (arguments[IMPLEMENTATION_INDEX] instanceof DirectMethodHandleDesc target
        && transform.isRewritten(MethodReference.of(target))) {
      // The types of captured arguments must match exactly.
      MethodTypeDesc type = target.invocationType();
      for (int index = 0; index < lambda.typeSymbol().parameterCount(); index++) {
        type = type.changeParameterType(index, lambda.typeSymbol().parameterType(index));
      }
      Bridge bridge = new Bridge("metered$" + bridges.size(), type, target, transform);
      bridges.add(bridge);
      arguments[IMPLEMENTATION_INDEX] =
          MethodHandleDesc.ofMethod(
              owner.flags().has(AccessFlag.INTERFACE)
                  ? DirectMethodHandleDesc.Kind.INTERFACE_STATIC
                  : DirectMethodHandleDesc.Kind.STATIC,
              owner.thisClass().asSymbol(),
              bridge.name(),
              type);
    }
    return DynamicCallSiteDesc.of(
        lambda.bootstrapMethod(), lambda.name().stringValue(), lambda.typeSymbol(), arguments);
  }

  void emitBridges(ClassBuilder builder) {
    for (Bridge bridge : bridges) {
      builder.withMethodBody(
          bridge.name(),
          bridge.type(),
          ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC,
          code -> code.transforming(bridge.transform(), body -> emitBody(body, bridge)));
    }
  }

  private static void emitBody(CodeBuilder code, Bridge bridge) {
    DirectMethodHandleDesc target = bridge.target();
    if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
      code.new_(target.owner()).dup();
    }
    for (int index = 0; index < bridge.type().parameterCount(); index++) {
      code.loadLocal(TypeKind.from(bridge.type().parameterType(index)), code.parameterSlot(index));
    }
    Opcode opcode =
        switch (target.kind()) {
          case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
          case VIRTUAL -> Opcode.INVOKEVIRTUAL;
          case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
          default -> Opcode.INVOKESPECIAL;
        };
    code.invoke(
            opcode,
            target.owner(),
            target.methodName(),
            MethodTypeDesc.ofDescriptor(target.lookupDescriptor()),
            target.isOwnerInterface())
        .return_(TypeKind.from(bridge.type().returnType()));
  }
}
