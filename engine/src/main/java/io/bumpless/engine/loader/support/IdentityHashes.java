package io.bumpless.engine.loader.support;

import java.lang.reflect.Field;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the identity hashes of component objects, which the JVM draws at random, and which order
 * the keys of a {@code HashMap}. It is public only for instrumented code.
 */
public final class IdentityHashes {
  /** Implemented by the classes to which {@code IdentityHashTransform} adds a hash. */
  public interface Hashed {
    int getAssignedIdentityHash();

    void assignIdentityHash();
  }

  /** {@code Enum.hashCode} is final, but returns this field once it is not 0. */
  private static final Field ENUM_HASH = JdkFields.findField(Enum.class, "hash");

  private IdentityHashes() {}

  public static int drawHash(int classHash) {
    return Meter.getCurrent().getEnvironment().drawIdentityHash(classHash);
  }

  /** Replaces {@link System#identityHashCode}. Objects without an assigned hash share one value. */
  public static int getHash(@Nullable Object object) {
    if (object instanceof Hashed hashed) {
      return hashed.getAssignedIdentityHash();
    }
    return object instanceof Enum<?> constant ? computeEnumHash(constant) : 0;
  }

  public static Object rehashClone(Object clone) {
    if (clone instanceof Hashed hashed) {
      hashed.assignIdentityHash();
    }
    return clone;
  }

  /** Derives the hash of {@code constant} from its name, unless it has been hashed already. */
  public static void assignEnumHash(Enum<?> constant) {
    JdkFields.initializeInt(constant, ENUM_HASH, computeEnumHash(constant));
  }

  /** Covers the JDK's enums that schedules and tariffs use as keys. */
  public static void assignCalendarHashes() {
    Stream.of(DayOfWeek.values()).forEach(IdentityHashes::assignEnumHash);
    Stream.of(Month.values()).forEach(IdentityHashes::assignEnumHash);
  }

  private static int computeEnumHash(Enum<?> constant) {
    return constant.name().hashCode() | Integer.MIN_VALUE;
  }
}
