package io.bumpless.protocol.api;

/**
 * Asks for an image of the state of {@code component}.
 *
 * @param id chosen at random by the client
 * @param atLastCut takes the state at the last complete cut of its region, not the current one
 */
public record StateExportRequest(long id, String component, boolean atLastCut) {}
