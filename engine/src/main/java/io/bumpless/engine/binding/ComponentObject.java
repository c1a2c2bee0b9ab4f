package io.bumpless.engine.binding;

import io.bumpless.engine.loader.PooledClasses;
import io.bumpless.engine.state.StateLayout;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of one call of {@link ComponentType#create}, and what its steps have shown. */
record ComponentObject(
    ComponentType type,
    Component component,
    Declarations declarations,
    StateLayout layout,
    LeakDetector leakDetector) {

  /** Returns null if its calls need not acquire its classes. */
  @Nullable PooledClasses findPooledClasses() {
    return PooledClasses.findClasses(type);
  }

  /** Returns the objects from which everything that the component retains is reachable. */
  List<Object> listRoots() {
    List<Object> roots = new ArrayList<>(List.of(component));
    declarations.collectCacheRoots(roots);
    return roots;
  }
}
