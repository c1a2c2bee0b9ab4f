package io.bumpless.engine.binding;

import io.bumpless.engine.loader.PooledClasses;
import io.bumpless.engine.loader.support.HeapGuard;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one component in the other copies of its classes. With them, a step whose copy is
 * in use need not create the component. A lack of heap releases them.
 */
final class SpareObjects {
  private record Entry(PooledClasses classes, SoftReference<ComponentObject> reference) {}

  private final List<Entry> entries = new ArrayList<>();

  void addObject(PooledClasses classes, ComponentObject object) {
    entries.add(new Entry(classes, HeapGuard.createSoftReference(object)));
  }

  /** Returns null if there is no object in {@code classes}. */
  @Nullable ComponentObject removeObject(PooledClasses classes) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).classes().equals(classes)) {
        return entries.remove(index).reference().get();
      }
    }
    return null;
  }

  /** Drops the unusable objects, and reads the others so that the JVM does not expire them. */
  void refreshObjects() {
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      if (entry.classes().isRemoved() || entry.reference().get() == null) {
        entries.remove(index);
      }
    }
  }
}
