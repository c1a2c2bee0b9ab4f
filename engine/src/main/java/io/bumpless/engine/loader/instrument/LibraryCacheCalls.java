package io.bumpless.engine.loader.instrument;

import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.LibraryCaches;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.regex.Pattern;

/**
 * Finds the calls that fill the caches of Commons Math, and passes them to {@link LibraryCaches}.
 */
final class LibraryCacheCalls {
  private static final String POLYNOMIALS =
      "org/apache/commons/math3/analysis/polynomials/PolynomialsUtils";

  private static final Pattern FILLERS =
      Pattern.compile(
          POLYNOMIALS
              + "\\.computeUpToDegree"
              + "|org/apache/commons/math3/analysis/differentiation/DSCompiler\\.compile\\w+"
              + "|org/apache/commons/math3/analysis/integration/gauss/BaseRuleFactory\\.getRule"
              + "|org/apache/commons/math3/ode/nonstiff/AdamsNordsieck\\w+\\.getInstance"
              + "|org/apache/commons/math3/dfp/DfpField\\.computeStringConstants");

  private LibraryCacheCalls() {}

  /**
   * Returns true if {@code method} is expensive only on a cache miss, which differs between
   * replicas.
   */
  static boolean isFiller(MethodReference method) {
    return FILLERS.matcher(method.owner() + "." + method.name()).matches();
  }

  /** Emits nothing and returns false, unless an abort around {@code call} would corrupt a cache. */
  static boolean tryEmitCall(CodeBuilder code, MethodReference caller, InvokeInstruction call) {
    if (!caller.owner().equals(POLYNOMIALS)) {
      return false;
    }
    if (call.name().equalsString("containsKey")) {
      MethodReference.emitStaticCall(code, LibraryCaches.class, "hasInitialCoefficients");
      return true;
    }
    if (!isFiller(MethodReference.of(call))) {
      return false;
    }
    // The last argument is the cache. The call extends a copy of it.
    int cacheSlot = code.allocateLocal(TypeKind.REFERENCE);
    int copySlot = code.allocateLocal(TypeKind.REFERENCE);
    MethodReference.emitStaticCall(code.dup().astore(cacheSlot), LibraryCaches.class, "copyList");
    code.dup().astore(copySlot).with(call).aload(cacheSlot).aload(copySlot);
    MethodReference.emitStaticCall(code, LibraryCaches.class, "appendAddedElements");
    return true;
  }
}
