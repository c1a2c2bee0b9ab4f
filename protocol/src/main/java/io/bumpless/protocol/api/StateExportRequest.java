package io.bumpless.protocol.api;

/**
 * Asks for an image of the current state of {@code component}.
 *
 * @param id chosen at random by the client
 */
public record StateExportRequest(long id, String component) {}
