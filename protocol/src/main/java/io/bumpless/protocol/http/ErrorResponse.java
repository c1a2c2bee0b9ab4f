package io.bumpless.protocol.http;

import io.bumpless.protocol.api.ApiException;
import org.jspecify.annotations.Nullable;

/**
 * The body of every response whose status is not 200.
 *
 * @param leader the manager to ask instead, if known
 */
public record ErrorResponse(ApiException.Code code, String message, @Nullable String leader) {}
