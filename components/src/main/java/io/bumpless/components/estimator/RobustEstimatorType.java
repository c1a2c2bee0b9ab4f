package io.bumpless.components.estimator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** The {@code state-estimator-2} type: the estimator with bad-data detection. */
public final class RobustEstimatorType implements ComponentType {
  @Override
  public String getName() {
    return "state-estimator-2";
  }

  @Override
  public Component create(Setup setup) {
    return new RobustEstimator(setup);
  }
}
