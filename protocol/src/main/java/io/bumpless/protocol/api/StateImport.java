package io.bumpless.protocol.api;

/**
 * A state image that an operator uploads, so that a change can start components from it.
 *
 * @param id chosen at random by the client
 * @param crc32c the unsigned CRC-32C of the image
 */
public record StateImport(long id, long sizeBytes, long crc32c) {}
