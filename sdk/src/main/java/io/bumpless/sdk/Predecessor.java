package io.bumpless.sdk;

/** The running definition whose state a new definition would take over. */
public record Predecessor(String type, String version, Parameters parameters) {}
