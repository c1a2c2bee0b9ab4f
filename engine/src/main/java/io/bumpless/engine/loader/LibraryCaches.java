package io.bumpless.engine.loader;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Keeps the execution budget from leaving traces in the static caches of Commons Math, which all
 * threads share. It is public only for instrumented code.
 */
public final class LibraryCaches {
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

  /** Those of the polynomials of degree 0 and 1. */
  private static final int INITIAL_COEFFICIENT_COUNT = 3;

  private LibraryCaches() {}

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

  public static boolean hasInitialCoefficients(Map<?, List<?>> cache, Object key) {
    return cache.getOrDefault(key, List.of()).size() >= INITIAL_COEFFICIENT_COUNT;
  }

  public static List<Object> copyList(List<Object> cache) {
    return new ArrayList<>(cache);
  }

  public static void appendAddedElements(List<Object> cache, List<Object> extended) {
    cache.addAll(extended.subList(cache.size(), extended.size()));
  }
}
