package io.bumpless.components.protection;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** The {@code rocof} type: picks up above a rate of change of frequency, in either direction. */
public final class RocofType implements ComponentType {
  @Override
  public String getName() {
    return "rocof";
  }

  @Override
  public Component create(Setup setup) {
    double thresholdHzPerSecond = setup.getParameters().getDouble("threshold_hz_per_s", 0, 1000);
    return new Relay(setup, frame -> thresholdHzPerSecond - Math.abs(frame.getRocof()));
  }
}
