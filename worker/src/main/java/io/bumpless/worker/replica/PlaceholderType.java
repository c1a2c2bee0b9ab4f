package io.bumpless.worker.replica;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** Replaces code that cannot be loaded. It declares no table, and every step fails. */
final class PlaceholderType implements ComponentType {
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
