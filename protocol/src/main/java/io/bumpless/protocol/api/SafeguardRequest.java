package io.bumpless.protocol.api;

/** Enables or disables {@code safeguard}. {@code comment} says why, for the audit record. */
public record SafeguardRequest(Safeguard safeguard, boolean enabled, String comment) {}
