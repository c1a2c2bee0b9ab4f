package io.bumpless.benchmarks.roofline;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures durable writes to temporary files in {@code directory}. */
record DiskRoofline(Path directory) {
  private static final int PREALLOCATED_RECORD_COUNT = 256;

  /** Times a write and fdatasync in a preallocated file, which needs no metadata update. */
  Roofline.Latency measureSync(int recordBytes, int sampleCount) throws IOException {
    try (FileChannel file = openTemporaryFile()) {
      writeBytes(file, ByteBuffer.allocate(recordBytes * PREALLOCATED_RECORD_COUNT));
      file.force(true);
      long sizeBytes = file.size();
      ByteBuffer record = ByteBuffer.allocateDirect(recordBytes);
      return LatencySampler.measureLatency(
          sampleCount,
          () -> {
            writeBytes(file.position(file.position() % sizeBytes), record.clear());
            file.force(false);
          });
    }
  }

  /** Returns the seconds needed to write {@code content} to a new file and sync it. */
  double measureWrite(MemorySegment content) throws IOException {
    try (FileChannel file = openTemporaryFile()) {
      return LatencySampler.measureSeconds(
          () -> {
            for (ByteBuffer chunk : Roofline.splitIntoChunks(content)) {
              writeBytes(file, chunk);
            }
            file.force(true);
          });
    }
  }

  private FileChannel openTemporaryFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile(directory, "roofline", ""), WRITE, DELETE_ON_CLOSE);
  }

  private static void writeBytes(FileChannel file, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      file.write(buffer);
    }
  }
}
