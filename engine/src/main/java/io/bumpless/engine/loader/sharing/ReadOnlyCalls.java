package io.bumpless.engine.loader.sharing;

import io.bumpless.engine.loader.bytecode.MethodReference;
import java.lang.constant.MethodTypeDesc;
import java.util.regex.Pattern;

/** Lists the methods of the JDK and the SDK that are known not to modify an operand. */
final class ReadOnlyCalls {
  private static final String COLLECTION =
      "(?:java/lang/Iterable|java/util/(?:concurrent/)?\\w*(?:Collection|List|Set|Map|Deque|Queue|Entry|Iterator|Optional)(?:\\$Entry)?)";

  private static final Pattern RECEIVER_READERS =
      compile(
          """
          .*\\.(equals|hashCode|toString|getClass|clone|compareTo) | java/lang/Enum\\..*
          | java/util/(function/\\w+|stream/\\w+|Comparator)\\..*
          | COLLECTION\\.((get|contains|is|has|first|last|floor|ceiling|higher|lower|peek|next|previous
              |descending|head|tail|sub|orElse|ifPresent)\\w*|size|length|cardinality|intersects|indexOf
              |iterator|listIterator|keySet|navigableKeySet|values|entrySet|reversed|stream|forEach|toArray|map|filter)
          """);

  /** Unlike their overloads without an index, these do not move the position. */
  private static final Pattern BUFFER_READERS =
      compile("java/nio/\\w*Buffer\\.(get\\w*\\(I\\)|(capacity|limit|remaining)\\(\\))");

  /** These also keep no reference to an argument, except in their result. */
  private static final Pattern ARGUMENT_READERS =
      compile(
          """
          .*\\.equals | java/lang/Enum\\..* | java/util/(Objects|function/\\w+|stream/\\w+|Comparator)\\..*
          | java/lang/String(Builder)?\\.(?!getChars|getBytes).* | java/lang/reflect/Array\\.getLength
          | java/util/Arrays\\.(copyOf\\w*|binarySearch|compare|mismatch|stream|asList|\\w*(ashCode|String|quals))
          | java/util/Collections\\.(unmodifiable\\w+|max|min|binarySearch|frequency|disjoint)
          | COLLECTION\\.(copyOf|of\\w*|get\\w*|contains\\w*|indexOf|lastIndexOf|remove\\w*|retainAll|orElse)
          """);

  /** These copy the elements of an argument into another operand. */
  private static final Pattern ELEMENT_COPIERS =
      compile(
          """
          COLLECTION\\.(<init>|addAll|putAll|and|or|andNot) | java/nio/\\w+Buffer\\.put
          | java/(util/zip/\\w+|security/MessageDigest)\\.update | java/io/\\w+\\.write
          | io/bumpless/sdk/\\w+\\.(set|write|put|add)\\w* | java/lang/System\\.arraycopy
          """);

  private static final Pattern FIRST_ARGUMENT_WRITERS =
      compile(
          """
          java/util/(Arrays|Collections)\\.(fill|sort|setAll|shuffle|reverse|swap|rotate|copy|addAll|replaceAll)
          | .*\\.toArray
          """);

  /** These fill their array argument. */
  private static final Pattern ARRAY_FILLERS =
      compile(
          """
          io/bumpless/sdk/\\w+\\.(get|read)\\w* | java/nio/\\w+Buffer\\.get | java/io/\\w+\\.read\\w*
          | java/lang/\\w+\\.(getChars|getBytes|toChars) | java/util/(random/)?[\\w$]+\\.nextBytes
          """);

  private static final Pattern COPY_FACTORIES = compile(".*\\.(clone|copyOf\\w*|toArray|stream)");

  private ReadOnlyCalls() {}

  static boolean readsReceiver(MethodReference callee) {
    return matches(RECEIVER_READERS, callee)
        || BUFFER_READERS.matcher(callee.owner() + "." + callee.getSignature()).lookingAt();
  }

  /** Returns true if {@code callee} neither modifies nor stores its argument at {@code index}. */
  static boolean readsArgument(MethodReference callee, int index, Taint taint) {
    if (writesArgument(callee, index)) {
      return false;
    }
    return matches(ELEMENT_COPIERS, callee)
        ? taint == Taint.SHALLOW
        : matches(ARGUMENT_READERS, callee);
  }

  /** Returns true if {@code callee} is known to modify its argument at {@code index}. */
  static boolean writesArgument(MethodReference callee, int index) {
    if (matches(ARRAY_FILLERS, callee)) {
      return MethodTypeDesc.ofDescriptor(callee.descriptor()).parameterType(index).isArray();
    }
    return callee.name().equals("arraycopy")
        ? index == 2
        : index == 0 && matches(FIRST_ARGUMENT_WRITERS, callee);
  }

  /** Returns true if the result has the elements of an operand, but is no view of it. */
  static boolean returnsCopy(MethodReference callee) {
    return matches(COPY_FACTORIES, callee);
  }

  private static boolean matches(Pattern pattern, MethodReference callee) {
    return pattern.matcher(callee.owner() + "." + callee.name()).matches();
  }

  private static Pattern compile(String alternatives) {
    return Pattern.compile(alternatives.replace("COLLECTION", COLLECTION), Pattern.COMMENTS);
  }
}
