package io.bumpless.engine.binding;

import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.loader.PooledClasses;
import io.bumpless.engine.loader.RetainedMemory;
import io.bumpless.engine.loader.instrument.SemanticsChange;
import io.bumpless.engine.loader.support.LargeStack;
import io.bumpless.engine.state.StateLayout;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates and replaces the object of a {@link BoundComponent}. Fields are scratch space by
 * contract, so a new object computes the same outputs. One replaces an object that leaks, whose
 * classes are corrupt, or whose classes a concurrent step uses.
 */
final class ComponentObjects {
  private final BoundComponent owner;
  private final ComponentSource source;
  private final ClassScope scope;

  /** Other threads read its metrics. */
  private volatile ComponentObject current;

  private @Nullable SpareObjects spares;
  private boolean hasReportedLeak;

  ComponentObjects(
      BoundComponent owner,
      ComponentSource source,
      ClassScope scope,
      Supplier<ComponentType> typeSupplier) {
    this.owner = owner;
    this.source = source;
    this.scope = scope;
    current = createObject(SetupCalls.callWithBudget("", null, typeSupplier));
  }

  ComponentObject getCurrent() {
    return current;
  }

  /** Creates the objects that steps switch to while another step holds the current classes. */
  void prepareSpares(PooledClasses classes) {
    try {
      for (PooledClasses copy : classes.listPreparedCopies(scope)) {
        if (!copy.equals(classes)) {
          getSpares().addObject(copy, createRepeatably(copy.copyType(current.type())));
        }
      }
    } catch (OutOfMemoryError _) {
      // The component runs without them.
    }
  }

  /**
   * Acquires and returns {@code classes}, which are the current object's. If a concurrent step uses
   * them, it switches to an object in another copy, and returns that copy.
   */
  PooledClasses acquireClasses(PooledClasses classes) {
    if (spares != null) {
      spares.refreshObjects();
    }
    PooledClasses acquired = classes.acquireCopy(scope);
    if (!acquired.equals(classes)) {
      try {
        ComponentObject previous = current;
        ComponentObject spare = getSpares().removeObject(acquired);
        setCurrent(spare != null ? spare : createRepeatably(acquired.copyType(previous.type())));
        getSpares().addObject(classes, previous);
      } catch (RuntimeException | Error e) {
        acquired.release();
        throw e;
      }
    }
    return acquired;
  }

  void recreateCurrent() {
    setCurrent(createRepeatably(current.type()));
  }

  void replaceCorruptClasses() {
    if (ComponentCode.isCorrupt(current.type())) {
      spares = null;
      setCurrent(createRepeatably(source.typeFactory().apply(scope)));
    }
  }

  /** Replaces the object, or its classes, if it leaks. The first leak is written to {@code log}. */
  void releaseLeak(@Nullable ComponentLog log) {
    ComponentObject measured = current;
    LeakDetector.Leak leak =
        measured.leakDetector().findLeak(measured.type(), measured.listRoots());
    if (leak == LeakDetector.Leak.NONE) {
      return;
    }
    if (log != null && !hasReportedLeak) {
      log.reportLeak(leak == LeakDetector.Leak.STATIC_FIELDS);
      hasReportedLeak = true;
    }
    if (leak == LeakDetector.Leak.INSTANCE_FIELDS) {
      recreateCurrent();
      return;
    }
    PooledClasses classes = measured.findPooledClasses();
    if (classes != null) {
      classes.removeFromPool();
    }
    spares = null;
    setCurrent(createRepeatably(ComponentCode.reloadType(measured.type())));
    RetainedMemory.releaseStaticFields(measured.type());
  }

  private SpareObjects getSpares() {
    if (spares == null) {
      spares = new SpareObjects();
    }
    return spares;
  }

  private void setCurrent(ComponentObject object) {
    object.declarations().restoreMetrics(current.declarations().readMetrics());
    current = object;
    owner.bindObject(object);
  }

  private ComponentObject createRepeatably(ComponentType type) {
    return LargeStack.callOrRepeat(() -> createObject(type));
  }

  private ComponentObject createObject(ComponentType type) {
    Declarations declarations = new Declarations(owner, source.definition());
    Component component = SetupCalls.callWithBudget("", type, () -> type.create(declarations));
    StateLayout layout = SetupCalls.callWithBudget("", type, declarations::finish);
    ComponentObject object =
        new ComponentObject(type, component, declarations, layout, new LeakDetector());
    if (!SemanticsChange.ORDERED_HASH_COLLECTIONS.isIn(source.definition().semanticsVersion())) {
      RetainedMemory.assignJvmHashes(type, object.listRoots());
    }
    return object;
  }
}
