package io.bumpless.engine.loader;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * The JDK calls that component code makes differently, so that they are deterministic or metered.
 */
final class JdkSubstitutions {
  /** Emits what replaces a call, whose operands are on the stack. */
  @FunctionalInterface
  interface Substitution {
    void emit(CodeBuilder code, InvokeInstruction call);
  }

  /** {@code methods} matches a prefix of the qualified method name and its descriptor. */
  private record Rule(Pattern methods, Substitution substitution) {
    Rule(String methods, Substitution substitution) {
      this(Pattern.compile("(?:java|org).(?:" + methods + ")"), substitution);
    }

    boolean matches(MethodReference method) {
      return methods.matcher(method + method.descriptor()).lookingAt();
    }
  }

  private static final Class<?> CALLS = DeterministicCalls.class;
  private static final Class<?> COLLECTIONS = OrderedCollections.class;
  private static final Class<?> MACHINE = SingleCoreMachine.class;

  /** The lists of what the JDK supports, up to their result type. */
  private static final String CATALOGS =
      "[\\w.]+\\.((getA|a)vailable(Locales|IDs|Currencies|CalendarTypes)|all)\\(I?\\)";

  private static final List<Rule> RULES =
      List.of(
          // Results that differ between processors and compiler tiers
          new Rule(
              "lang.Math.(a?(sin|cos|tan)[h2]?|cbrt|copySign|exp(m1)?|hypot|log(10|1p)?|pow)\\(",
              replaceWithOverload(StrictMath.class)),
          new Rule(
              "lang.(Double.doubleToRawLong|Float.floatToRawInt)Bits",
              (code, call) ->
                  code.invokestatic(
                      call.owner().asSymbol(),
                      call.name().stringValue().replace("Raw", ""),
                      call.typeSymbol())),
          new Rule("nio.DoubleBuffer.put\\(\\[DII", replaceWith(CALLS, "putDoubles")),
          new Rule("nio.FloatBuffer.put\\(\\[FII", replaceWith(CALLS, "putFloats")),
          new Rule(
              "(nio.\\w+Buffer.put|lang.(foreign.MemorySegment|invoke.VarHandle).set|lang.Float.floatToFloat16)"
                  + "\\w*\\((L[^;]*;|[^L)])*[DF]",
              JdkSubstitutions::emitWithCanonicalNans),
          // Iteration order
          new Rule("util.Set.of\\(\\[", replaceWith(COLLECTIONS, "createSet")),
          new Rule("util.Set.of\\(L", packArguments("createSet")),
          new Rule("util.Set.copyOf", replaceWith(COLLECTIONS, "copySet")),
          new Rule("util.Map.of\\(L", packArguments("createMap")),
          new Rule("util.Map.ofEntries", replaceWith(COLLECTIONS, "createMapOfEntries")),
          new Rule("util.Map.copyOf", replaceWith(COLLECTIONS, "copyMap")),
          new Rule(
              "util.stream.Collectors.toUnmodifiable(Set|Map)",
              convertResult(COLLECTIONS, "replaceFinisher")),
          new Rule("util.regex.\\w+.namedGroups", convertResult(COLLECTIONS, "sortMap")),
          new Rule(
              "(nio.charset.Charset.aliases|util.Locale.getISOCountries\\(L)",
              convertResult(COLLECTIONS, "sortSet")),
          new Rule(
              CATALOGS + "\\[",
              (code, call) -> {
                MethodReference.emitStaticCall(code.with(call), COLLECTIONS, "sortCatalogArray");
                code.checkcast(call.typeSymbol().returnType());
              }),
          new Rule(CATALOGS + "Ljava/util/Set", convertResult(COLLECTIONS, "sortCatalogSet")),
          new Rule(CATALOGS + "Ljava/util/stream", convertResult(COLLECTIONS, "sortCatalogStream")),
          // Identity hashes
          new Rule("lang.System.identityHashCode", replaceWith(IdentityHashes.class, "getHash")),
          new Rule("lang.Object.hashCode", JdkSubstitutions::emitHashCode),
          new Rule("lang.Object.clone", convertResult(IdentityHashes.class, "rehashClone")),
          // Clocks
          new Rule("lang.System.currentTimeMillis", replaceWith(CALLS, "currentTimeMillis")),
          new Rule("lang.System.nanoTime", replaceWith(CALLS, "nanoTime")),
          new Rule("time.(Clock|InstantSource).system\\w*\\(\\)", replaceWith(CALLS, "getClock")),
          new Rule("time.Clock.system\\(", replaceWith(CALLS, "getZonedClock")),
          new Rule("time.\\w+.now\\(\\)", supplyArgument("getClock")),
          new Rule("time.\\w+.now\\(Ljava/time/ZoneId", supplyArgument("getZonedClock")),
          new Rule("util.Date.<init>\\(\\)", supplyArgument("currentTimeMillis")),
          new Rule(
              "util.(Gregorian)?Calendar.getInstance", convertResult(CALLS, "setCalendarTime")),
          new Rule("util.GregorianCalendar.<init>\\([L)]", passNewObject("setCalendarTime")),
          new Rule("text.SimpleDateFormat.<init>", passNewObject("fixCentury")),
          new Rule("text.MessageFormat.(<init>|applyPattern)", passNewObject("fixNestedCenturies")),
          new Rule("text.(Simple)?DateFormat.get\\w*Instance", convertResult(CALLS, "fixCentury")),
          new Rule("time.Clock.tick(Millis|Seconds|Minutes)", replaceWithOverload(CALLS)),
          // Errors that would otherwise count as failures of the machine
          new Rule(
              "lang.(Internal|OutOfMemory|StackOverflow|Unknown|VirtualMachine)Error.<init>",
              passNewObject("markConstructedError")),
          // Random numbers
          new Rule("lang.(Strict)?Math.random", replaceWith(CALLS, "drawDouble")),
          new Rule(
              "util.((Splittable)?Random.<init>|random.RandomGeneratorFactory.create)\\(\\)",
              supplyArgument("drawSeed")),
          new Rule(
              "util.random.RandomGeneratorFactory.create\\(\\[B",
              replaceWith(CALLS, "createSeededGenerator")),
          new Rule("util.random.RandomGenerator.getDefault", replaceWith(CALLS, "createRandom")),
          new Rule(
              "util.random.RandomGenerator(\\$\\w+)?\\.of\\(",
              (code, call) -> {
                MethodReference.emitStaticCall(code, CALLS, "createGenerator");
                code.checkcast(call.typeSymbol().returnType());
              }),
          new Rule(
              "util.Collections.shuffle\\(Ljava/util/List;\\)", supplyArgument("createRandom")),
          new Rule("util.UUID.randomUUID", replaceWith(CALLS, "drawUuid")),
          // The default charset
          new Rule("nio.charset.Charset.defaultCharset", replaceWith(CALLS, "getCharset")),
          new Rule(
              "(lang.String.getBytes\\(|lang.String.<init>\\(\\[B(II)?|io.ByteArrayOutputStream.toString\\("
                  + "|io.InputStreamReader.<init>\\(Ljava/io/InputStream;)\\)",
              supplyArgument("getCharset")),
          // Libraries fall back to their English messages and single-threaded algorithms.
          new Rule("util.ResourceBundle.getBundle", dropOperands(CALLS, "getBundle")),
          new Rule(
              "ejml.concurrency.EjmlConcurrency.(use|isUse)Concurrent",
              dropOperands(CALLS, "isConcurrent")),
          // Calls that are refused only at admission. No system property is set.
          new Rule("lang.Boolean.getBoolean\\(", (code, _) -> code.pop().iconst_0()),
          new Rule("lang.(Integer.getInteger|Long.getLong)\\(", JdkSubstitutions::emitDefaultValue),
          new Rule("[^(]+.printStackTrace\\(Ljava/io/PrintStream;", (code, _) -> code.pop().pop()),
          new Rule("util.stream.Gatherers.mapConcurrent", replaceWith(CALLS, "mapSequentially")),
          new Rule(
              "util.concurrent.ConcurrentHashMap.(forEach|reduce|search)\\w*\\(J",
              JdkSubstitutions::emitSequentialCall),
          // Logging
          new Rule(
              "slf4j.LoggerFactory.getLogger",
              dropOperands(ComponentLoggers.class, "createSlf4jLogger")),
          new Rule(
              "util.logging.Logger.get(Logger|Global|AnonymousLogger)",
              dropOperands(ComponentLoggers.class, "createJdkLogger")),
          // Regular expressions that take their input as a String
          new Rule(
              "lang.String.(matches|replaceAll|replaceFirst|split|splitWithDelimiters)\\("
                  + "|util.regex.(Pattern.as(Match)?Predicate\\(|Matcher.replaceAll\\(Ljava/lang)",
              (code, call) ->
                  code.invokestatic(
                      describe(MeteredText.class),
                      call.name().stringValue(),
                      call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()))));

  /** The rules of {@link SemanticsChange#ORDERED_HASH_COLLECTIONS}. */
  private static final List<Rule> ORDER_RULES =
      List.of(
          new Rule("util.HashMap.newHashMap", replaceWith(LinkedHashMap.class, "newLinkedHashMap")),
          new Rule("util.HashSet.newHashSet", replaceWith(LinkedHashSet.class, "newLinkedHashSet")),
          new Rule(
              "util.stream.Collectors.(toSet|toMap|groupingBy)\\((?!.*Supplier)",
              convertResult(COLLECTIONS, "replaceSupplier")),
          new Rule(
              "util.stream.Collectors.toUnmodifiable(Set|Map)",
              (code, call) -> {
                MethodReference.emitStaticCall(code.with(call), COLLECTIONS, "replaceSupplier");
                MethodReference.emitStaticCall(code, COLLECTIONS, "replaceFinisher");
              }));

  /**
   * The rules of {@link SemanticsChange#SINGLE_CORE_MACHINE}. {@link CallPolicy} forbids these
   * calls, so only libraries make them. None can block or observe the real machine.
   */
  private static final List<Rule> MACHINE_RULES =
      List.of(
          new Rule("lang.Runtime.availableProcessors", (code, _) -> code.pop().iconst_1()),
          new Rule("lang.Runtime.(max|total|free)Memory", dropOperands(MACHINE, "getMemoryBytes")),
          new Rule(
              "lang.management.ManagementFactory.get\\w+\\(\\)",
              (code, _) -> {
                MethodReference.emitStaticCall(code, MACHINE, "refuseManagement");
                code.aconst_null();
              }),
          new Rule(
              "lang.reflect.Constructor.newInstance", replaceWith(MACHINE, "invokeConstructor")),
          new Rule("lang.System.getProperty", replaceWithOverload(MACHINE)),
          new Rule("lang.Thread.(isI|i)nterrupted", dropOperands(MACHINE, "isInterrupted")),
          new Rule(
              "lang.ThreadLocal.withInitial", replaceWith(CallLocal.class, "createWithInitial")),
          new Rule(
              "util.concurrent.Executors.new(CachedThreadPool|FixedThreadPool|SingleThreadExecutor)",
              dropOperands(MACHINE, "createExecutor")),
          new Rule(
              "lang.(Runtime.getRuntime|Thread.currentThread|ThreadGroup.<init>|ThreadLocal.(get|set|remove|initialValue))"
                  + "|lang.Class.(getSuperclass|getDeclaredFields|get(Declared)?Constructor\\(|isPrimitive|isInterface|isEnum)"
                  + "|lang.reflect.(Field.get(Modifiers|Name|Type)|Modifier.is|Constructor.setAccessible)"
                  + "|io.Print(Stream|Writer).(<init>\\(Ljava/io/(OutputStream|Writer);Z?\\)|print(ln)?\\(|write|append|flush|close)"
                  + "|util.concurrent.(Executors.callable|Future.(get|isDone)"
                  + "|(Executor|ExecutorService|ThreadPoolExecutor).(execute|submit|invokeAll|shutdown|awaitTermination)"
                  + "|(\\w*(Queue|Deque)|CopyOnWriteArray\\w+|ConcurrentSkipList\\w+)\\.(?!put|take|transfer|.*TimeUnit))",
              CodeBuilder::with));

  private static final Map<Integer, JdkSubstitutions> BY_VERSION = new ConcurrentHashMap<>();

  private final boolean hasSingleCoreMachine;
  private final List<Rule> rules = new ArrayList<>();

  /** The subclass, with the same constructors, that component code instantiates and extends. */
  private final Map<ClassDesc, ClassDesc> replacementsByClass = new HashMap<>();

  private final Map<MethodReference, Optional<Substitution>> matches = new ConcurrentHashMap<>();

  private JdkSubstitutions(int semanticsVersion) {
    hasSingleCoreMachine = SemanticsChange.SINGLE_CORE_MACHINE.isIn(semanticsVersion);
    if (SemanticsChange.ORDERED_HASH_COLLECTIONS.isIn(semanticsVersion)) {
      rules.addAll(ORDER_RULES);
      addReplacements(LinkedHashMap.class, LinkedHashSet.class);
    }
    if (hasSingleCoreMachine) {
      rules.addAll(MACHINE_RULES);
      addReplacements(CallLocal.class, CallerRunsExecutor.class);
    }
    rules.addAll(RULES);
  }

  static JdkSubstitutions getInstance(int semanticsVersion) {
    return BY_VERSION.computeIfAbsent(semanticsVersion, JdkSubstitutions::new);
  }

  /** Returns false if reaching a call of {@code method} must abort the step. */
  boolean isAvailable(MethodReference method) {
    return !method.isForbidden()
        || isReplacedConstructor(method)
        || (hasSingleCoreMachine && MACHINE_RULES.stream().anyMatch(rule -> rule.matches(method)));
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
      MethodReference.emitStaticCall(code, COLLECTIONS, "sortMap");
    } else if (hasSingleCoreMachine && name.matches("java/lang/System\\.(out|err)")) {
      MethodReference.emitStaticCall(code.pop(), MACHINE, "createNullStream");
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

  /** Calls the static method of {@code owner} that has the name and type of the replaced one. */
  private static Substitution replaceWithOverload(Class<?> owner) {
    return (code, call) ->
        code.invokestatic(describe(owner), call.name().stringValue(), call.typeSymbol());
  }

  private static Substitution replaceWith(Class<?> owner, String name) {
    return (code, _) -> MethodReference.emitStaticCall(code, owner, name);
  }

  /** Like {@link #replaceWith}, for a method that takes none of the call's operands. */
  private static Substitution dropOperands(Class<?> owner, String name) {
    return (code, call) -> {
      storeArguments(code, call);
      if (call.opcode() != Opcode.INVOKESTATIC) {
        code.pop();
      }
      MethodReference.emitStaticCall(code, owner, name);
    };
  }

  private static Substitution convertResult(Class<?> owner, String name) {
    return (code, call) -> MethodReference.emitStaticCall(code.with(call), owner, name);
  }

  /**
   * Calls a constructor or a void method, and then {@code name} with the object. Its result is
   * dropped.
   */
  private static Substitution passNewObject(String name) {
    return (code, call) -> {
      int[] slots = storeArguments(code, call);
      code.dup();
      for (int index = 0; index < slots.length; index++) {
        code.loadLocal(TypeKind.from(call.typeSymbol().parameterType(index)), slots[index]);
      }
      MethodReference.emitStaticCall(code.with(call), CALLS, name);
      code.pop();
    };
  }

  /** Replaces the lookup of a system property with its default value, or null. */
  private static void emitDefaultValue(CodeBuilder code, InvokeInstruction call) {
    int[] slots = storeArguments(code, call);
    if (slots.length == 1) {
      code.aconst_null();
      return;
    }
    ClassDesc type = call.typeSymbol().parameterType(1);
    code.loadLocal(TypeKind.from(type), slots[1]);
    if (type.isPrimitive()) {
      ClassDesc boxedType = call.typeSymbol().returnType();
      code.invokestatic(boxedType, "valueOf", MethodTypeDesc.of(boxedType, type));
    }
  }

  /** Replaces the first argument, a parallelism threshold, with one that is never reached. */
  private static void emitSequentialCall(CodeBuilder code, InvokeInstruction call) {
    int[] slots = storeArguments(code, call);
    code.loadConstant(Long.MAX_VALUE);
    for (int index = 1; index < slots.length; index++) {
      code.loadLocal(TypeKind.from(call.typeSymbol().parameterType(index)), slots[index]);
    }
    code.with(call);
  }

  /** Moves the arguments from the operand stack to local variables, and returns their slots. */
  private static int[] storeArguments(CodeBuilder code, InvokeInstruction call) {
    int[] slots = new int[call.typeSymbol().parameterCount()];
    for (int index = slots.length - 1; index >= 0; index--) {
      TypeKind kind = TypeKind.from(call.typeSymbol().parameterType(index));
      slots[index] = code.allocateLocal(kind);
      code.storeLocal(kind, slots[index]);
    }
    return slots;
  }

  /**
   * Calls the overload whose last parameter takes the result of {@code supplierName}, which
   * consumes as many of the last arguments as it has parameters.
   */
  private static Substitution supplyArgument(String supplierName) {
    return (code, call) -> {
      MethodTypeDesc supplier = MethodReference.findType(CALLS, supplierName);
      int parameterCount = call.typeSymbol().parameterCount();
      int keptCount = parameterCount - supplier.parameterCount();
      MethodTypeDesc overload =
          MethodTypeDesc.of(
                  call.typeSymbol().returnType(),
                  call.typeSymbol().parameterList().subList(0, keptCount))
              .insertParameterTypes(keptCount, supplier.returnType());
      code.invokestatic(describe(CALLS), supplierName, supplier)
          .invoke(
              call.opcode(),
              call.owner().asSymbol(),
              call.name().stringValue(),
              overload,
              call.isInterface());
    };
  }

  /** Passes the arguments, which are references, as one array. */
  private static Substitution packArguments(String name) {
    return (code, call) -> {
      int argumentCount = call.typeSymbol().parameterCount();
      code.loadConstant(argumentCount).anewarray(CD_Object);
      for (int index = argumentCount - 1; index >= 0; index--) {
        code.dup_x1().swap().loadConstant(index).swap().aastore();
      }
      MethodReference.emitStaticCall(code, COLLECTIONS, name);
    };
  }

  private static void emitHashCode(CodeBuilder code, InvokeInstruction call) {
    if (call.opcode() == Opcode.INVOKESPECIAL) {
      MethodReference.emitStaticCall(code, IdentityHashes.class, "getHash");
    } else {
      code.with(call);
    }
  }

  private static void emitWithCanonicalNans(CodeBuilder code, InvokeInstruction call) {
    List<ClassDesc> parameters = call.typeSymbol().parameterList();
    int[] slots = storeArguments(code, call);
    for (int index = 0; index < slots.length; index++) {
      ClassDesc type = parameters.get(index);
      code.loadLocal(TypeKind.from(type), slots[index]);
      if (type.descriptorString().matches("\\[?[DF]")) {
        code.invokestatic(describe(CALLS), "canonicalizeNan", MethodTypeDesc.of(type, type));
      }
    }
    code.with(call);
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.of(type.getName());
  }
}
