package io.bumpless.components.probe;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/**
 * The {@code probe} type, for testing a cluster. Its output depends on every version, input and
 * state write upstream, so an outside program can recompute it.
 */
public final class ProbeType implements ComponentType {
  static final String NAME = "probe";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    return new Probe(setup);
  }
}
