package io.bumpless.engine.loader.bytecode;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;

/** A method as bytecode names it. */
public record MethodReference(String owner, String name, String descriptor) {

  public static MethodReference of(MethodModel method) {
    return new MethodReference(
        method.parent().orElseThrow().thisClass().asInternalName(),
        method.methodName().stringValue(),
        method.methodType().stringValue());
  }

  public static MethodReference of(InvokeInstruction call) {
    return new MethodReference(
        call.owner().asInternalName(), call.name().stringValue(), call.type().stringValue());
  }

  public static MethodReference of(DirectMethodHandleDesc handle) {
    return new MethodReference(
        getInternalName(handle.owner()), handle.methodName(), handle.lookupDescriptor());
  }

  /** Returns the methods that {@code element} calls, directly or as a lambda's implementation. */
  public static List<MethodReference> findCallees(CodeElement element) {
    if (element instanceof InvokeInstruction call) {
      return List.of(of(call));
    }
    if (!(element instanceof InvokeDynamicInstruction call)) {
      return List.of();
    }
    List<MethodReference> callees = new ArrayList<>(List.of(of(call.bootstrapMethod())));
    for (ConstantDesc argument : call.bootstrapArgs()) {
      if (argument instanceof DirectMethodHandleDesc handle) {
        callees.add(of(handle));
      }
    }
    return List.copyOf(callees);
  }

  public static String getInternalName(ClassDesc type) {
    String descriptor = type.descriptorString();
    return type.isClassOrInterface()
        ? descriptor.substring(1, descriptor.length() - 1)
        : descriptor;
  }

  /** Returns the type of the only public method of {@code owner} that is named {@code name}. */
  public static MethodTypeDesc findType(Class<?> owner, String name) {
    for (Method method : owner.getMethods()) {
      if (method.getName().equals(name)) {
        return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .describeConstable()
            .orElseThrow();
      }
    }
    throw new IllegalArgumentException(owner.getName() + " has no method " + name);
  }

  /** Emits a call of the only public method of {@code owner} that is named {@code name}. */
  public static void emitStaticCall(CodeBuilder code, Class<?> owner, String name) {
    code.invokestatic(ClassDesc.of(owner.getName()), name, findType(owner, name));
  }

  public ClassDesc getOwnerType() {
    return owner.startsWith("[") ? ClassDesc.ofDescriptor(owner) : ClassDesc.ofInternalName(owner);
  }

  public boolean isConstructor() {
    return name.equals(ConstantDescs.INIT_NAME);
  }

  public String getSignature() {
    return name + descriptor;
  }

  public boolean isForbidden() {
    return CallPolicy.isForbidden(owner, name, descriptor);
  }

  /** Returns the message that refuses this method because it calls the forbidden {@code callee}. */
  public String describeCall(MethodReference callee) {
    return CallPolicy.isUnbounded(callee.owner, callee.name, callee.descriptor)
        ? this + " calls " + callee + ", whose work the execution budget cannot bound"
        : describeViolation("calls " + callee)
            + CallPolicy.findAlternative(owner, callee.owner).map(text -> "; " + text).orElse("");
  }

  /** Returns the message that refuses this method because it does {@code action}. */
  String describeViolation(String action) {
    return this
        + " "
        + action
        + ", but component code must not block, do I/O, use threads or reflection, or exit";
  }

  @Override
  public String toString() {
    return owner.replace('/', '.') + "." + name;
  }
}
