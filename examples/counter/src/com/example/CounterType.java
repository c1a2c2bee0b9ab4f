package com.example;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;

/** Adds to a counter at each tick that has an input, and outputs the counter. */
public final class CounterType implements ComponentType {
  private static final long INCREMENT = 1;

  @Override
  public String getName() {
    return "counter";
  }

  @Override
  public Component create(Setup setup) {
    Table counter = setup.declareTable("counter", Long.BYTES, 1);
    return step -> {
      long count = counter.getLong(0, 0) + INCREMENT;
      counter.setLong(0, 0, count);
      step.getOutput().allocate(Long.BYTES).setLong(0, count);
    };
  }
}
