package io.bumpless.engine.loader.instrument;

import static io.bumpless.engine.loader.instrument.Substitution.convertResult;
import static io.bumpless.engine.loader.instrument.Substitution.describe;
import static io.bumpless.engine.loader.instrument.Substitution.dropOperands;
import static io.bumpless.engine.loader.instrument.Substitution.packArguments;
import static io.bumpless.engine.loader.instrument.Substitution.passNewObject;
import static io.bumpless.engine.loader.instrument.Substitution.replaceWith;
import static io.bumpless.engine.loader.instrument.Substitution.replaceWithOverload;
import static io.bumpless.engine.loader.instrument.Substitution.supplyArgument;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.CallLocal;
import io.bumpless.engine.loader.support.ComponentLoggers;
import io.bumpless.engine.loader.support.DeterministicCalls;
import io.bumpless.engine.loader.support.IdentityHashes;
import io.bumpless.engine.loader.support.MeteredText;
import io.bumpless.engine.loader.support.OrderedCollections;
import io.bumpless.engine.loader.support.SingleCoreMachine;
import java.lang.classfile.CodeBuilder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Pattern;

/** Lists the {@link Substitution} of each JDK method that has one. The first match applies. */
final class SubstitutionRules {
  /** {@code methods} matches a prefix of the qualified method name and its descriptor. */
  record Rule(Pattern methods, Substitution substitution) {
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

  /** The rules of every semantics version. */
  static final List<Rule> COMMON_RULES =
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
              Substitution::emitWithCanonicalNans),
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
          new Rule("lang.Object.hashCode", Substitution::emitHashCode),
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
          new Rule("lang.(Integer.getInteger|Long.getLong)\\(", Substitution::emitDefaultValue),
          new Rule("[^(]+.printStackTrace\\(Ljava/io/PrintStream;", (code, _) -> code.pop().pop()),
          new Rule("util.stream.Gatherers.mapConcurrent", replaceWith(CALLS, "mapSequentially")),
          new Rule(
              "util.concurrent.ConcurrentHashMap.(forEach|reduce|search)\\w*\\(J",
              Substitution::emitSequentialCall),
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
  static final List<Rule> ORDER_RULES =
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
  static final List<Rule> MACHINE_RULES =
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

  private SubstitutionRules() {}
}
