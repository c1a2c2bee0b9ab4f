package io.bumpless.protocol.api;

import io.bumpless.model.SignalSpec;
import org.jspecify.annotations.Nullable;

/** A signal of the running network, and the newest of its values that has reached a consumer. */
public record SignalSummary(SignalSpec signal, @Nullable SignalStatus lastApplied) {}
