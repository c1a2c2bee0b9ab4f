package io.bumpless.worker.replica;

import io.bumpless.engine.Instance;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.Collections;

/** Replaces code that cannot be loaded. It declares no table, and every step fails. */
final class PlaceholderType implements ComponentType {
  /** Omits the parameters, because an instance refuses those that its type does not read. */
  static Instance createInstance(ComponentDefinition definition) {
    return Instance.createUninstrumented(
        new PlaceholderType(), definition.withParams(Collections.emptySortedMap()));
  }

  @Override
  public String getName() {
    return "placeholder";
  }

  @Override
  public Component create(Setup setup) {
    return _ -> {
      throw new IllegalStateException("the code of this version cannot be loaded");
    };
  }
}
