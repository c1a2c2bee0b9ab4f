package io.bumpless.protocol.api;

import io.bumpless.model.analysis.CriticalPath;
import org.jspecify.annotations.Nullable;

/**
 * The measured critical path of a cycle.
 *
 * @param admitted the bounds that admission gives for that substation in the running network
 */
public record CycleTiming(CyclePath measured, @Nullable CriticalPath admitted) {}
