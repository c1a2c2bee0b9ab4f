package io.bumpless.engine.loader;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the methods of a class that can neither loop nor recurse. They need no metering, so
 * accessors and arithmetic helpers stay small enough for the JIT compiler to inline.
 */
final class BoundedMethods {
  /** Types whose methods call back into component code only through an argument. */
  private static final Set<String> VALUE_CLASSES =
      Set.of(
          "io/bumpless/sdk/Input",
          "io/bumpless/sdk/ReadableBytes",
          "io/bumpless/sdk/Table",
          "io/bumpless/sdk/WritableBytes",
          "java/lang/Double",
          "java/lang/Float",
          "java/lang/Integer",
          "java/lang/Long",
          "java/lang/Math",
          "java/lang/StrictMath",
          "java/lang/String",
          "java/lang/StringBuilder");

  private final String className;
  private final Map<String, MethodModel> nonOverridableMethods = new HashMap<>();
  private final Map<String, Boolean> results = new HashMap<>();

  BoundedMethods(ClassModel model) {
    className = model.thisClass().asInternalName();
    for (MethodModel method : model.methods()) {
      if (model.flags().has(AccessFlag.FINAL)
          || method.flags().has(AccessFlag.FINAL)
          || method.flags().has(AccessFlag.STATIC)
          || method.flags().has(AccessFlag.PRIVATE)) {
        nonOverridableMethods.put(MethodReference.of(method).getSignature(), method);
      }
    }
  }

  boolean isBounded(MethodModel method) {
    String signature = MethodReference.of(method).getSignature();
    // A recursive call finds the provisional false.
    Boolean previousResult = results.putIfAbsent(signature, false);
    if (previousResult != null) {
      return previousResult;
    }
    boolean result = method.code().isPresent() && isBoundedCode(method.code().get());
    results.put(signature, result);
    return result;
  }

  private boolean isBoundedCode(CodeModel code) {
    if (!code.exceptionHandlers().isEmpty() || ControlFlow.hasLoop(code)) {
      return false;
    }
    for (CodeElement element : code) {
      if ((element instanceof InvokeInstruction call && !isBoundedCall(call))
          || (element instanceof InvokeDynamicInstruction dynamicCall
              && !hasOnlyValueParameters(dynamicCall.typeSymbol()))) {
        return false;
      }
    }
    return true;
  }

  private boolean isBoundedCall(InvokeInstruction call) {
    MethodReference callee = MethodReference.of(call);
    if (callee.owner().equals(className)) {
      MethodModel method = nonOverridableMethods.get(callee.getSignature());
      return method != null && isBounded(method);
    }
    boolean isJdkConstructor =
        callee.name().equals(ConstantDescs.INIT_NAME) && callee.owner().startsWith("java/lang/");
    return (isJdkConstructor || VALUE_CLASSES.contains(callee.owner()))
        && hasOnlyValueParameters(call.typeSymbol());
  }

  private static boolean hasOnlyValueParameters(MethodTypeDesc type) {
    for (ClassDesc parameter : type.parameterList()) {
      if (!parameter.isPrimitive() && !parameter.equals(ConstantDescs.CD_String)) {
        return false;
      }
    }
    return true;
  }
}
