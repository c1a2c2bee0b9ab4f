package io.bumpless.engine.loader.support;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.function.UnaryOperator;

/**
 * Accesses private fields of JDK objects. It uses {@code sun.misc.Unsafe}, because reflection would
 * need {@code --add-opens} in every JVM that loads a component, including the users' tests.
 */
public final class JdkFields {
  private static final MethodHandle GET_OFFSET =
      bindMethod("objectFieldOffset", long.class, Field.class);
  private static final MethodHandle GET_OBJECT =
      bindMethod("getObject", Object.class, Object.class, long.class);
  private static final MethodHandle SWAP_INT =
      bindMethod(
          "compareAndSwapInt", boolean.class, Object.class, long.class, int.class, int.class);
  private static final MethodHandle GET_STATIC_OFFSET =
      bindMethod("staticFieldOffset", long.class, Field.class);
  private static final MethodHandle GET_STATIC_BASE =
      bindMethod("staticFieldBase", Object.class, Field.class);
  private static final MethodHandle PUT_OBJECT =
      bindMethod("putObject", void.class, Object.class, long.class, Object.class);
  private static final MethodHandle PUT_INT =
      bindMethod("putInt", void.class, Object.class, long.class, int.class);

  private JdkFields() {}

  static Field findField(Class<?> type, String name) {
    try {
      return type.getDeclaredField(name);
    } catch (NoSuchFieldException e) {
      throw new InternalError(type.getName() + " of this JDK has no field named " + name, e);
    }
  }

  static void setStaticInt(Field field, int value) {
    try {
      PUT_INT.invokeExact(
          (Object) GET_STATIC_BASE.invokeExact(field),
          (long) GET_STATIC_OFFSET.invokeExact(field),
          value);
    } catch (Throwable e) {
      throw toError(field, e);
    }
  }

  /** Sets the static reference field {@code field} to null, even if it is final. */
  public static void clearStaticField(Field field) {
    try {
      PUT_OBJECT.invokeExact(
          (Object) GET_STATIC_BASE.invokeExact(field),
          (long) GET_STATIC_OFFSET.invokeExact(field),
          (Object) null);
    } catch (Throwable e) {
      throw toError(field, e);
    }
  }

  /** Returns a function that reads the reference field {@code field} of an object. */
  public static UnaryOperator<Object> createReader(Field field) {
    long offset = getOffset(field);
    return object -> {
      try {
        return (Object) GET_OBJECT.invokeExact(object, offset);
      } catch (Throwable e) {
        throw toError(field, e);
      }
    };
  }

  /** Sets the int field {@code field} of {@code target} to {@code value}, if it is 0. */
  static void initializeInt(Object target, Field field, int value) {
    try {
      var _ = (boolean) SWAP_INT.invokeExact(target, getOffset(field), 0, value);
    } catch (Throwable e) {
      throw toError(field, e);
    }
  }

  private static long getOffset(Field field) {
    try {
      return (long) GET_OFFSET.invokeExact(field);
    } catch (Throwable e) {
      throw toError(field, e);
    }
  }

  private static Error toError(Field field, Throwable cause) {
    return cause instanceof VirtualMachineError error
        ? error
        : new InternalError("cannot access " + field, cause);
  }

  private static MethodHandle bindMethod(
      String name, Class<?> returnType, Class<?>... parameterTypes) {
    try {
      Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      return MethodHandles.lookup()
          .bind(instance.get(null), name, MethodType.methodType(returnType, parameterTypes));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JDK has no sun.misc.Unsafe." + name, e);
    }
  }
}
