package io.bumpless.components.estimator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** The {@code state-estimator} type: weighted least squares on all good measurements. */
public final class EstimatorType implements ComponentType {
  @Override
  public String getName() {
    return "state-estimator";
  }

  @Override
  public Component create(Setup setup) {
    return new Estimator(setup);
  }
}
