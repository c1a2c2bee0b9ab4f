package io.bumpless.components.phasor;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** The {@code phasor-aggregator} type: see {@link Aggregator}. */
public final class AggregatorType implements ComponentType {
  @Override
  public String getName() {
    return "phasor-aggregator";
  }

  @Override
  public Component create(Setup setup) {
    return new Aggregator(setup);
  }
}
