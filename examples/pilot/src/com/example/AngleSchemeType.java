package com.example;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;

/**
 * A wide-area protection stage. It trips if the worst outage of a line would take the angle between
 * two buses beyond a limit. Its delayed inputs are a state estimate, the limit, and what that outage
 * adds to the angle.
 */
public final class AngleSchemeType implements ComponentType {
  @Override
  public String getName() {
    return "angle-scheme";
  }

  @Override
  public Component create(Setup setup) {
    return new AngleScheme(setup);
  }

  private static final class AngleScheme implements Component {
    private static final int ESTIMATE = 1;
    private static final int LIMIT = 2;
    private static final int OUTAGE_ANGLE = 3;

    private static final long NORMAL = 0;
    private static final long TRIPPED = 2;
    private static final long UNKNOWN = 3;

    private static final double DEFAULT_LIMIT_DEG = 60;

    private final int fromPhasor;
    private final int toPhasor;
    private final long maxAgeTicks;

    AngleScheme(Setup setup) {
      fromPhasor = setup.getParameters().getInt("from_phasor", 0, 40_000);
      toPhasor = setup.getParameters().getInt("to_phasor", 0, 40_000);
      maxAgeTicks = setup.getParameters().getLong("max_age_ticks", 1, Integer.MAX_VALUE);
      setup.setInputType(ESTIMATE, "phasors/1");
      setup.setOutputType("relay-state/1");
    }

    @Override
    public void step(Step step) {
      step.getOutput().allocate(Long.BYTES).setLong(0, chooseState(step));
    }

    private long chooseState(Step step) {
      if (step.getInputAgeTicks(ESTIMATE) > maxAgeTicks) {
        return UNKNOWN;
      }
      Input estimate = step.getInput(ESTIMATE);
      double angleDeg = readAngleDeg(estimate, fromPhasor) - readAngleDeg(estimate, toPhasor);
      if (Double.isNaN(angleDeg)) {
        return UNKNOWN;
      }
      angleDeg = Math.abs(Math.IEEEremainder(angleDeg, 360));
      if (step.getInputAgeTicks(OUTAGE_ANGLE) <= maxAgeTicks) {
        angleDeg += step.getInput(OUTAGE_ANGLE).getDouble(0);
      } else {
        step.raiseAlarm("no recent outage analysis; only the present angle counts");
      }
      Input limit = step.getInput(LIMIT);
      return angleDeg > (limit.isPresent() ? limit.getDouble(0) : DEFAULT_LIMIT_DEG) ? TRIPPED : NORMAL;
    }

    /** Returns NaN unless the phasor is good. */
    private static double readAngleDeg(Input phasors, int index) {
      int offset = (2 + 3 * index) * Double.BYTES;
      return phasors.getDouble(offset + 2 * Double.BYTES) != 0
          ? Double.NaN
          : Math.toDegrees(
              StrictMath.atan2(phasors.getDouble(offset + Double.BYTES), phasors.getDouble(offset)));
    }
  }
}
