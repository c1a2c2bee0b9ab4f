package io.bumpless.sdk;

/** A number for monitoring one replica. It is not state, and a step cannot read it. */
public interface Metric {

  void set(double value);

  void add(double increment);
}
