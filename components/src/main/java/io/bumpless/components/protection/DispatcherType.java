package io.bumpless.components.protection;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** The {@code breaker-dispatcher} type: see {@link Dispatcher}. */
public final class DispatcherType implements ComponentType {
  @Override
  public String getName() {
    return "breaker-dispatcher";
  }

  @Override
  public Component create(Setup setup) {
    return new Dispatcher(setup);
  }
}
