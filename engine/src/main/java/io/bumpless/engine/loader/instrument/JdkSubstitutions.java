package io.bumpless.engine.loader.instrument;

import static io.bumpless.engine.loader.instrument.Substitution.describe;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.instrument.SubstitutionRules.Rule;
import io.bumpless.engine.loader.support.CallLocal;
import io.bumpless.engine.loader.support.CallerRunsExecutor;
import io.bumpless.engine.loader.support.OrderedCollections;
import io.bumpless.engine.loader.support.SingleCoreMachine;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The JDK calls and classes that component code of one semantics version uses differently, so that
 * they are deterministic or metered.
 */
public final class JdkSubstitutions {
  private static final Map<Integer, JdkSubstitutions> BY_VERSION = new ConcurrentHashMap<>();

  private final boolean hasSingleCoreMachine;
  private final List<Rule> rules = new ArrayList<>();

  /** The subclass, with the same constructors, that component code instantiates and extends. */
  private final Map<ClassDesc, ClassDesc> replacementsByClass = new HashMap<>();

  private final Map<MethodReference, Optional<Substitution>> matches = new ConcurrentHashMap<>();

  private JdkSubstitutions(int semanticsVersion) {
    hasSingleCoreMachine = SemanticsChange.SINGLE_CORE_MACHINE.isIn(semanticsVersion);
    if (SemanticsChange.ORDERED_HASH_COLLECTIONS.isIn(semanticsVersion)) {
      rules.addAll(SubstitutionRules.ORDER_RULES);
      addReplacements(LinkedHashMap.class, LinkedHashSet.class);
    }
    if (hasSingleCoreMachine) {
      rules.addAll(SubstitutionRules.MACHINE_RULES);
      addReplacements(CallLocal.class, CallerRunsExecutor.class);
    }
    rules.addAll(SubstitutionRules.COMMON_RULES);
  }

  public static JdkSubstitutions getInstance(int semanticsVersion) {
    return BY_VERSION.computeIfAbsent(semanticsVersion, JdkSubstitutions::new);
  }

  /** Returns false if reaching a call of {@code method} must abort the step. */
  boolean isAvailable(MethodReference method) {
    return !method.isForbidden()
        || isReplacedConstructor(method)
        || (hasSingleCoreMachine
            && SubstitutionRules.MACHINE_RULES.stream().anyMatch(rule -> rule.matches(method)));
  }

  /** Returns the class to instantiate or extend in place of {@code type}, which may be itself. */
  ClassDesc replaceClass(ClassDesc type) {
    return replacementsByClass.getOrDefault(type, type);
  }

  Optional<Substitution> findSubstitution(MethodReference method) {
    return CallPolicy.isJdkClass(method.owner())
            || method.owner().startsWith("org/ejml/concurrency/")
        ? matches.computeIfAbsent(method, this::matchRules)
        : Optional.empty();
  }

  /** Emits what follows a read of {@code field}, whose value is on the stack. */
  void emitFieldConversion(CodeBuilder code, FieldInstruction field) {
    String name = field.owner().asInternalName() + "." + field.name();
    if (name.matches("java/time/.*\\.SHORT_IDS")) {
      MethodReference.emitStaticCall(code, OrderedCollections.class, "sortMap");
    } else if (hasSingleCoreMachine && name.matches("java/lang/System\\.(out|err)")) {
      MethodReference.emitStaticCall(code.pop(), SingleCoreMachine.class, "createNullStream");
    }
  }

  private void addReplacements(Class<?>... subclasses) {
    for (Class<?> subclass : subclasses) {
      replacementsByClass.put(describe(subclass.getSuperclass()), describe(subclass));
    }
  }

  private boolean isReplacedConstructor(MethodReference method) {
    return method.isConstructor() && replacementsByClass.containsKey(method.getOwnerType());
  }

  private Optional<Substitution> matchRules(MethodReference method) {
    if (isReplacedConstructor(method)) {
      ClassDesc replacement = replaceClass(method.getOwnerType());
      return Optional.of(
          (code, call) -> code.invokespecial(replacement, method.name(), call.typeSymbol()));
    }
    return rules.stream().filter(rule -> rule.matches(method)).map(Rule::substitution).findFirst();
  }
}
