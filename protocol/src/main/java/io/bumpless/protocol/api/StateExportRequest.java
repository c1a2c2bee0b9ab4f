package io.bumpless.protocol.api;

/**
 * Asks for a snapshot of the current state of {@code component}.
 *
 * @param id chosen at random by the client
 */
public record StateExportRequest(long id, String component) {}
