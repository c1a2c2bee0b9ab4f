package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;

/**
 * Outputs the sum of its inputs. From {@code first_tick} on it is cached in a Java field, which a
 * new instance loads from the table. So a wrong input corrupts the instance, as a bit flip would.
 */
public final class CachedSumType implements ComponentType {
  static final String NAME = "cached-sum";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    long firstTick = setup.getParameters().getLong("first_tick", 0, Long.MAX_VALUE);
    Table sum = setup.declareTable("sum", Long.BYTES, 1);
    long[] cachedSum = {0};
    return step -> {
      long input = 0;
      for (int offset = 0; offset < step.getInput(0).getSizeBytes(); offset++) {
        input += step.getInput(0).getByte(offset);
      }
      cachedSum[0] =
          (step.getTick() < firstTick || cachedSum[0] == 0 ? sum.getLong(0, 0) : cachedSum[0])
              + input;
      sum.setLong(0, 0, sum.getLong(0, 0) + input);
      step.getOutput().allocate(Long.BYTES).setLong(0, cachedSum[0]);
    };
  }
}
