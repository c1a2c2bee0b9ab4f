package io.bumpless.protocol.api;

import java.io.InputStream;

/** An open JAR file. Reading {@code stream} blocks, and the reader must close it. */
public record ArtifactContent(InputStream stream, int sizeBytes) {}
