package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage.SnapshotChunk;
import io.bumpless.protocol.codec.ChunkArrays;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Verifies consecutive chunks and writes them to a sink. It is confined to the sink's lane. */
final class ChunkWriter {
  private final SnapshotSink sink;
  private final CRC32C checksum = new CRC32C();
  private boolean isCorrupt;

  ChunkWriter(SnapshotSink sink) {
    this.sink = sink;
  }

  /** Returns false if this chunk or an earlier one is corrupt, or was refused by the sink. */
  boolean writeChunk(SnapshotChunk chunk) throws IOException {
    checksum.update(chunk.bytes());
    isCorrupt |= (int) checksum.getValue() != chunk.endChecksum();
    if (isCorrupt) {
      return false;
    }
    if (chunk.offset() == 0) {
      sink.open(chunk.tick(), chunk.sizeBytes());
    }
    isCorrupt = !sink.write(chunk.bytes());
    ChunkArrays.releaseArray(chunk.bytes());
    return !isCorrupt;
  }
}
