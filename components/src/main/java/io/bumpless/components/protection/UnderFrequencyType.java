package io.bumpless.components.protection;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** The {@code under-frequency} type: picks up below a frequency. */
public final class UnderFrequencyType implements ComponentType {
  @Override
  public String getName() {
    return "under-frequency";
  }

  @Override
  public Component create(Setup setup) {
    double thresholdHz = setup.getParameters().getDouble("threshold_hz", 0, 1000);
    return new Relay(setup, frame -> frame.getFrequencyHz() - thresholdHz);
  }
}
