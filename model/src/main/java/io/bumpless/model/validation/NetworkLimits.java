package io.bumpless.model.validation;

/** The limits of a network, each well above the growth targets. */
public final class NetworkLimits {
  public static final int MAX_RATE_HZ = 1000;
  public static final long MAX_DURATION_US = 60_000_000;
  public static final int MAX_RECOVERY_TIME_S = 86_400;
  public static final int MAX_PERIOD_TICKS = 10_000_000;
  public static final int MAX_REPLICAS = 9;
  public static final int MAX_SUBSTATIONS = 50_000;
  public static final int MAX_COMPONENTS = 100_000;
  public static final int MAX_SIGNALS = 100_000;
  public static final int MAX_SIGNAL_LENGTH = 8_192;
  public static final int MAX_INPUTS = 10_000;
  public static final int MAX_NAME_LENGTH = 200;
  public static final int MAX_ARTIFACT_BYTES = 256 << 20;

  private NetworkLimits() {}
}
