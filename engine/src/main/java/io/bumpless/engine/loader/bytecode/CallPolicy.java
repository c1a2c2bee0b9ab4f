package io.bumpless.engine.loader.bytecode;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Which JDK methods component code may call: those that only compute. It guards against mistakes,
 * not against a hostile author. Class names are in internal form, such as {@code java/lang/Math}.
 *
 * <p>Clocks and random numbers are allowed, because {@code JdkSubstitutions} replaces them.
 */
public final class CallPolicy {
  /** The package that only inserted code may call. */
  private static final String SUPPORT_PREFIX = "io/bumpless/engine/loader/support/";

  private static final Set<String> PACKAGES =
      splitWords(
          """
          java/lang java/lang/runtime java/math java/nio java/nio/charset java/text java/time
          java/time/format java/time/temporal java/util java/util/concurrent/atomic
          java/util/function java/util/random java/util/regex java/util/stream org/slf4j org/slf4j/event
          org/slf4j/helpers org/slf4j/spi
          """);

  /** Allowed classes of other packages. */
  private static final Set<String> CLASSES =
      splitWords(
          """
          java/io/BufferedReader java/io/ByteArrayInputStream java/io/ByteArrayOutputStream
          java/io/Closeable java/io/DataInput java/io/DataInputStream java/io/DataOutput
          java/io/DataOutputStream java/io/InputStream java/io/InputStreamReader
          java/io/OutputStream java/io/Reader java/io/StreamTokenizer java/io/StringReader
          java/io/StringWriter java/io/Writer java/lang/foreign/MemorySegment
          java/lang/invoke/LambdaMetafactory java/lang/invoke/StringConcatFactory
          java/lang/invoke/VarHandle java/security/MessageDigest
          java/util/concurrent/Callable java/util/concurrent/ConcurrentHashMap
          java/util/concurrent/ConcurrentMap java/util/concurrent/TimeUnit
          java/lang/foreign/ValueLayout java/util/zip/Adler32 java/util/zip/CRC32
          java/util/zip/CRC32C java/util/zip/Checksum java/util/logging/Level java/util/logging/Logger
          java/time/chrono/ChronoLocalDate java/time/chrono/ChronoLocalDateTime
          java/time/chrono/ChronoZonedDateTime java/time/chrono/Era java/time/chrono/IsoEra
          java/time/zone/ZoneOffsetTransition java/time/zone/ZoneOffsetTransitionRule
          java/time/zone/ZoneRules
          """);

  /** Forbidden classes of the allowed packages. */
  private static final Set<String> FORBIDDEN_CLASSES =
      splitWords(
          """
          java/lang/IO java/lang/InheritableThreadLocal java/lang/Module java/lang/ModuleLayer
          java/lang/Process java/lang/ProcessBuilder java/lang/ProcessHandle java/lang/Runtime
          java/lang/StackWalker java/lang/Thread java/lang/ThreadGroup java/lang/ThreadLocal
          java/util/ServiceLoader java/util/Timer org/slf4j/MDC
          """);

  /** Classes of which only the listed methods are allowed. */
  private static final Map<String, Set<String>> RESTRICTED_CLASSES =
      Map.of(
          "java/lang/System",
          splitWords("arraycopy currentTimeMillis identityHashCode lineSeparator nanoTime"),
          "java/lang/Class",
          splitWords(
              """
              cast desiredAssertionStatus equals getCanonicalName getComponentType getEnumConstants
              getName getResourceAsStream getSimpleName isArray isAssignableFrom isInstance toString
              """),
          "org/slf4j/LoggerFactory",
          Set.of("getLogger"),
          "java/util/ResourceBundle",
          Set.of("getBundle"),
          "java/lang/ClassLoader",
          Set.of(),
          "java/lang/reflect/Array",
          splitWords("getLength newInstance"),
          "java/lang/invoke/MethodHandles",
          splitWords("byteArrayViewVarHandle byteBufferViewVarHandle"));

  private static final Set<String> FORBIDDEN_JDK_METHODS =
      splitWords(
          "allocateDirect parallel reinterpret setDefault sleep timedJoin timedWait parallelPrefix"
              + " parallelSetAll parallelSort");

  /** Forbidden on every class, because component classes inherit them. */
  private static final Set<String> FORBIDDEN_SIGNATURES =
      splitWords(
          "wait()V wait(J)V wait(JI)V printStackTrace()V"
              + " parallelStream()Ljava/util/stream/Stream;");

  /** See {@link #isRefusedAtAdmission}. */
  private static final Pattern SUBSTITUTED_CALLS =
      Pattern.compile(
          "java/lang/(Boolean|Integer|Long)\\.get\\1\\("
              + "|java/util/concurrent/ConcurrentHashMap\\.(forEach|reduce|search)\\w*\\(J"
              + "|java/util/stream/Gatherers\\.mapConcurrent\\("
              + "|[^.]+\\.printStackTrace\\(Ljava/io/PrintStream;\\)V");

  /** These match or pad text that {@code CallCosts} cannot measure. */
  private static final Set<String> UNBOUNDED_CLASSES =
      splitWords("java/util/Formatter java/util/Scanner");

  /** These take more than quadratic time, or use other threads. */
  private static final Set<String> UNBOUNDED_BIG_INTEGER_METHODS =
      splitWords("isProbablePrime modPow nextProbablePrime parallelMultiply probablePrime");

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
          "java/lang/StringBuilder",
          "java/util/BitSet");

  private static final String RANDOM_PRIME_CONSTRUCTOR = "(IILjava/util/Random;)V";

  private CallPolicy() {}

  /** SLF4J counts as part of the JDK: components use the copy of the runtime, and not their own. */
  public static boolean isJdkClass(String className) {
    return className.startsWith("java/")
        || className.startsWith("javax/")
        || className.startsWith("jdk/")
        || className.startsWith("sun/")
        || className.startsWith("com/sun/")
        || className.startsWith("org/slf4j/");
  }

  /** Returns true if components share {@code className} with the runtime, uninstrumented. */
  public static boolean isSharedClass(String className) {
    return isJdkClass(className)
        || className.startsWith("io/bumpless/sdk/")
        || className.startsWith(SUPPORT_PREFIX);
  }

  /** Returns true if {@code callee} can call component code only through an argument. */
  public static boolean isValueOperation(MethodReference callee) {
    return VALUE_CLASSES.contains(callee.owner())
        || (callee.isConstructor() && callee.owner().startsWith("java/lang/"));
  }

  /**
   * Also includes calls that released versions have admitted. Only the applied code can recompute
   * the ticks since the last cut, so {@code JdkSubstitutions} replaces those instead of aborting.
   */
  static boolean isRefusedAtAdmission(MethodReference callee) {
    return callee.isForbidden()
        || SUBSTITUTED_CALLS.matcher(callee.owner() + "." + callee.getSignature()).lookingAt();
  }

  public static boolean isForbidden(String owner, String name, String descriptor) {
    if (owner.startsWith(SUPPORT_PREFIX)
        || isUnbounded(owner, name, descriptor)
        || FORBIDDEN_SIGNATURES.contains(name + descriptor)) {
      return true;
    }
    if (!isJdkClass(owner) || owner.endsWith("Exception")) {
      return false;
    }
    String topLevelClass = owner.contains("$") ? owner.substring(0, owner.indexOf('$')) : owner;
    Set<String> allowedMethods = RESTRICTED_CLASSES.get(topLevelClass);
    if (allowedMethods != null) {
      return !allowedMethods.contains(name);
    }
    String packageName = owner.substring(0, owner.lastIndexOf('/'));
    return !(PACKAGES.contains(packageName) || CLASSES.contains(topLevelClass))
        || FORBIDDEN_CLASSES.contains(topLevelClass)
        || FORBIDDEN_JDK_METHODS.contains(name);
  }

  static boolean isUnbounded(String owner, String name, String descriptor) {
    return UNBOUNDED_CLASSES.contains(owner)
        || (owner.equals("java/math/BigInteger")
            && (UNBOUNDED_BIG_INTEGER_METHODS.contains(name)
                || descriptor.equals(RANDOM_PRIME_CONSTRUCTOR)));
  }

  /**
   * Returns what to use instead, if {@code caller} makes a forbidden call to the class {@code
   * callee}.
   */
  static Optional<String> findAlternative(String caller, String callee) {
    if (callee.equals("java/util/concurrent/ThreadLocalRandom")) {
      return Optional.of("use new Random() instead");
    }
    return callee.equals("java/io/PrintStream")
            || caller.contains("/log4j/")
            || callee.startsWith("java/util/logging/")
        ? Optional.of("to log, use Step.log, or a Logger of SLF4J or java.util.logging")
        : Optional.empty();
  }

  private static Set<String> splitWords(String text) {
    return Set.of(text.strip().replace('\n', ' ').split(" ", -1));
  }
}
