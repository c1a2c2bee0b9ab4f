package io.bumpless.engine.loader;

import io.bumpless.engine.loader.support.JdkFields;
import io.bumpless.engine.loader.support.OperandSizes;
import java.lang.classfile.TypeKind;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that component code keeps reachable, by traversing fields. It runs none of
 * that code, and does not enter the runtime's objects.
 */
public final class RetainedMemory {
  private static final int HEADER_BYTES = 16;
  private static final int MAX_HASHED_OBJECT_COUNT = 1 << 16;

  /** The size of a class's objects, and a reader of each of their reference fields. */
  private record Shape(int sizeBytes, List<UnaryOperator<Object>> readers) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return computeShape(type);
        }
      };

  private final ClassLoader loader;
  private final int maxObjectCount;
  private final @Nullable ClassLoader libraryLoader;
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> pending = new ArrayDeque<>();

  /** Starts a measurement of the code that {@code loader} has loaded. Each object counts once. */
  public RetainedMemory(ClassLoader loader) {
    this(loader, Integer.MAX_VALUE);
  }

  private RetainedMemory(ClassLoader loader, int maxObjectCount) {
    this.maxObjectCount = maxObjectCount;
    this.loader = loader;
    libraryLoader =
        loader instanceof InstrumentingClassLoader copy ? copy.getLibraryLoader() : null;
  }

  /**
   * Makes the JVM number the objects of a new component, and new constants, in the order of their
   * fields. A {@code HashMap} orders keys with equal hash codes by those numbers, which would
   * otherwise depend on the earlier steps of this replica.
   */
  public static void assignJvmHashes(Object type, List<Object> roots) {
    if (type.getClass().getClassLoader() instanceof InstrumentingClassLoader loader) {
      RetainedMemory memory = new RetainedMemory(loader, MAX_HASHED_OBJECT_COUNT);
      for (Class<?> owner = loader.getUnhashedClasses().poll();
          owner != null;
          owner = loader.getUnhashedClasses().poll()) {
        for (Field field : listStaticReferences(owner)) {
          memory.measureObject(readField(field, owner));
        }
      }
      memory.measureObject(type);
      memory.measureObject(roots);
    }
  }

  /** Returns the bytes that {@code root} keeps reachable. */
  public long measureObject(@Nullable Object root) {
    long sizeBytes = 0;
    addReference(root);
    while (!pending.isEmpty()) {
      sizeBytes += visitObject(pending.pop());
    }
    return sizeBytes;
  }

  /** Returns the bytes that static fields keep reachable. */
  public long measureStaticFields() {
    return measureStaticFields(loader) + measureStaticFields(libraryLoader);
  }

  private long measureStaticFields(@Nullable ClassLoader source) {
    long sizeBytes = 0;
    if (source instanceof InstrumentingClassLoader owner) {
      for (Field field : listStaticReferences(owner)) {
        sizeBytes += measureObject(readField(field, field.getDeclaringClass()));
      }
    }
    return sizeBytes;
  }

  /**
   * Clears the static fields of the classes that only {@code discardedType} has used. Until a full
   * collection unloads those classes, every young one would copy what the fields refer to.
   */
  public static void releaseStaticFields(Object discardedType) {
    if (discardedType.getClass().getClassLoader() instanceof InstrumentingClassLoader owner
        && owner.isPrivate()) {
      listStaticReferences(owner).stream()
          .filter(field -> !field.getDeclaringClass().isRecord())
          .forEach(JdkFields::clearStaticField);
    }
  }

  private static List<Field> listStaticReferences(InstrumentingClassLoader owner) {
    return owner.getInitializedClasses().stream()
        .flatMap(type -> listStaticReferences(type).stream())
        .toList();
  }

  private static List<Field> listStaticReferences(Class<?> type) {
    return Arrays.stream(listFields(type))
        .filter(
            field ->
                Modifier.isStatic(field.getModifiers())
                    && !field.getType().isPrimitive()
                    && field.trySetAccessible())
        .toList();
  }

  public int getObjectCount() {
    return visited.size();
  }

  private long visitObject(Object object) {
    if (object instanceof Object[] elements) {
      for (Object element : elements) {
        addReference(element);
      }
    }
    if (object.getClass().isArray()) {
      return HEADER_BYTES + (long) Array.getLength(object) * OperandSizes.getElementBytes(object);
    }
    Shape shape = SHAPES.get(object.getClass());
    for (UnaryOperator<Object> reader : shape.readers()) {
      addReference(reader.apply(object));
    }
    return shape.sizeBytes();
  }

  private void addReference(@Nullable Object object) {
    if (object != null
        && visited.size() < maxObjectCount
        && isComponentData(object)
        && visited.add(object)) {
      pending.push(object);
    }
  }

  private boolean isComponentData(Object object) {
    ClassLoader owner = object.getClass().getClassLoader();
    return owner != null
        ? (owner == loader || owner == libraryLoader)
        : !(object instanceof Class
            || object instanceof ClassLoader
            || object instanceof Module
            || object instanceof Thread
            || object instanceof Reference);
  }

  private static Shape computeShape(Class<?> type) {
    int sizeBytes = HEADER_BYTES;
    List<UnaryOperator<Object>> readers = new ArrayList<>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : listFields(owner)) {
        if (!Modifier.isStatic(field.getModifiers())) {
          sizeBytes += OperandSizes.getSizeBytes(TypeKind.from(field.getType()));
          createReader(field).ifPresent(readers::add);
        }
      }
    }
    return new Shape(sizeBytes, readers);
  }

  private static Optional<UnaryOperator<Object>> createReader(Field field) {
    if (field.getType().isPrimitive()) {
      return Optional.empty();
    }
    if (field.trySetAccessible()) {
      return Optional.of(object -> readField(field, object));
    }
    if (field.getDeclaringClass().isHidden() || field.getDeclaringClass().isRecord()) {
      return Optional.empty();
    }
    return Optional.of(JdkFields.createReader(field));
  }

  private static Object readField(Field field, Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " was made accessible", e);
    }
  }

  private static Field[] listFields(Class<?> type) {
    try {
      return type.getDeclaredFields();
    } catch (LinkageError _) {
      // The type of a field belongs to an optional dependency that the JAR omits.
      return new Field[0];
    }
  }
}
