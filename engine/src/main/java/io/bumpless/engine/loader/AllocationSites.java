package io.bumpless.engine.loader;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;

/**
 * Marks one method's calls of constructors and factory methods, so that {@link IdentityHashes}
 * counts the objects of each chain of such calls separately.
 */
final class AllocationSites {
  private final MethodReference caller;
  private final ClassHierarchy hierarchy;
  private int siteCount;

  AllocationSites(MethodReference caller, ClassHierarchy hierarchy) {
    this.caller = caller;
    this.hierarchy = hierarchy;
  }

  /** Runs {@code emitter}, which emits {@code call}, between the marks if it needs them. */
  void emitMarkedCall(CodeBuilder code, InvokeInstruction call, Runnable emitter) {
    if (caller.name().equals(ConstantDescs.CLASS_INIT_NAME) || !isSite(call)) {
      emitter.run();
      return;
    }
    int siteHash = (caller + caller.descriptor() + siteCount++).hashCode();
    MethodReference.emitStaticCall(code.loadConstant(siteHash), IdentityHashes.class, "enterSite");
    emitter.run();
    MethodReference.emitStaticCall(code.loadConstant(siteHash), IdentityHashes.class, "exitSite");
  }

  private boolean isSite(InvokeInstruction call) {
    return isAllocation(call)
        || hierarchy.findDeclaration(MethodReference.of(call)).flatMap(MethodModel::code).stream()
            .flatMap(CodeModel::elementStream)
            .anyMatch(
                element ->
                    element instanceof InvokeInstruction nested
                        && (isAllocation(nested)
                            || (returnsObject(call) && returnsObject(nested))));
  }

  private static boolean isAllocation(InvokeInstruction call) {
    MethodReference callee = MethodReference.of(call);
    return callee.isConstructor()
        ? !CallPolicy.isSharedClass(callee.owner())
        : callee.name().equals("clone") && !callee.owner().startsWith("[");
  }

  private static boolean returnsObject(InvokeInstruction call) {
    return !call.typeSymbol().returnType().isPrimitive();
  }
}
