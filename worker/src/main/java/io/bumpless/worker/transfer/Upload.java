package io.bumpless.worker.transfer;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.codec.ChunkArrays;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import io.bumpless.worker.snapshot.ImageDigest;
import io.bumpless.worker.snapshot.SnapshotImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Open images on a source. Destinations that ask for the same running states share one upload. */
final class Upload {
  private static final int DIGEST_SLICE_BLOCKS = 32;

  /** One destination. */
  static final class Reader {
    final long transferId;
    final String worker;
    final Upload upload;
    int firstNeededBlock;
    long lastRequestNs;

    private Reader(long transferId, String worker, Upload upload) {
      this.transferId = transferId;
      this.worker = worker;
      this.upload = upload;
    }
  }

  private final Environment environment;
  private final Pacer pacer;
  private final Scheduler.Lane lane;
  private final @Nullable SnapshotImage[] images;
  private final List<Reader> readers = new ArrayList<>();
  private @Nullable BlockMap blocks;
  private List<Integer> digests;
  private int digestedBlockCount;
  private int missingImageCount;
  private boolean isClosed;

  /** The images are read on {@code lane}. {@code digests} is empty if they must be computed. */
  Upload(
      Environment environment,
      Pacer pacer,
      Scheduler.Lane lane,
      int imageCount,
      List<Integer> digests) {
    this.environment = environment;
    this.pacer = pacer;
    this.lane = lane;
    this.digests = digests;
    images = new SnapshotImage[imageCount];
    missingImageCount = imageCount;
  }

  /** Returns true until the first block can have been released. */
  boolean acceptsReaders() {
    return blocks == null && !isClosed;
  }

  boolean isClosed() {
    return isClosed;
  }

  Reader addReader(long transferId, String worker) {
    readers.add(new Reader(transferId, worker, this));
    return readers.getLast();
  }

  void removeReader(Reader reader) {
    readers.remove(reader);
    if (readers.isEmpty()) {
      close();
    }
  }

  /** Takes over {@code image}. Null means that the replica cannot supply it. */
  void setImage(int index, @Nullable SnapshotImage image) {
    images[index] = image;
    if (image == null) {
      close();
    } else if (isClosed) {
      closeImage(image);
    } else if (--missingImageCount == 0) {
      blocks =
          new BlockMap(
              IntStream.range(0, images.length)
                  .mapToObj(this::getImage)
                  .map(
                      each ->
                          new TransferMessage.Image(
                              each.getStreamId(), each.getTick(), each.getSizeBytes()))
                  .toList());
      readers.forEach(this::sendStatus);
      if (digests.isEmpty()) {
        digestNextSlice(Stream.generate(ImageDigest::new).limit(images.length).toList());
      }
    }
  }

  /** Leaves out the images unless there is news, because thousands would fill a slow link. */
  void sendHeartbeat(Reader reader, boolean needsDigests) {
    if (isClosed || (needsDigests && !digests.isEmpty())) {
      sendStatus(reader);
    } else {
      sendReply(reader, new TransferMessage.Opened(reader.transferId, List.of(), List.of()));
    }
  }

  void sendStatus(Reader reader) {
    sendReply(
        reader,
        isClosed
            ? new TransferMessage.Refused(reader.transferId)
            : new TransferMessage.Opened(
                reader.transferId, blocks == null ? List.of() : blocks.getImages(), digests));
  }

  /**
   * Answers {@code request}. An image that is corrupt on disk is passed to {@code onCorruption}.
   */
  void sendChunk(
      Reader reader, TransferMessage.ReadBlocks request, Consumer<SnapshotImage> onCorruption) {
    if (blocks == null || isClosed || request.endBlock() > blocks.getBlockCount()) {
      sendStatus(reader);
      return;
    }
    if (request.firstBlock() < reader.firstNeededBlock) {
      return;
    }
    List<BlockMap.Part> parts = blocks.listParts(request.firstBlock(), request.endBlock());
    byte[] chunk =
        ChunkArrays.acquireArray(blocks.countBytes(request.firstBlock(), request.endBlock()));
    pacer.submit(
        lane,
        () -> readParts(parts, chunk),
        corrupt -> {
          if (corrupt.isPresent()) {
            onCorruption.accept(corrupt.get());
            close();
          } else {
            sendReply(
                reader, new TransferMessage.Chunk(reader.transferId, request.firstBlock(), chunk));
          }
        });
  }

  /** Frees the memory that preserves the blocks which nobody needs any more. */
  void releaseBlocks() {
    int endBlock = digestedBlockCount;
    for (Reader reader : readers) {
      endBlock = Math.min(endBlock, reader.firstNeededBlock);
    }
    if (endBlock > 0 && !isClosed) {
      List<BlockMap.Part> parts = requireNonNull(blocks).listParts(0, endBlock);
      environment
          .scheduler()
          .execute(
              lane,
              () -> parts.forEach(part -> getImage(part.imageIndex()).release(part.length())),
              () -> {});
    }
  }

  /** Returns the first corrupt image, if any. */
  private Optional<SnapshotImage> readParts(List<BlockMap.Part> parts, byte[] chunk)
      throws IOException {
    for (BlockMap.Part part : parts) {
      SnapshotImage image = getImage(part.imageIndex());
      if (!image.read(part.imageOffset(), chunk, part.chunkOffset(), part.length())) {
        return Optional.of(image);
      }
    }
    return Optional.empty();
  }

  private void digestNextSlice(List<ImageDigest> partialDigests) {
    BlockMap map = requireNonNull(blocks);
    int firstBlock = digestedBlockCount;
    int endBlock = map.findEndBlock(firstBlock, DIGEST_SLICE_BLOCKS * SnapshotImage.BLOCK_BYTES);
    pacer.submit(
        lane,
        () -> {
          byte[] block = ChunkArrays.acquireArray(SnapshotImage.BLOCK_BYTES);
          for (int index = firstBlock; index < endBlock; index++) {
            BlockMap.Part part = map.listParts(index, index + 1).getFirst();
            getImage(part.imageIndex()).read(part.imageOffset(), block, 0, part.length());
            partialDigests.get(part.imageIndex()).addBlocks(block, 0, part.length());
          }
          ChunkArrays.releaseArray(block);
          return endBlock;
        },
        blockCount -> {
          digestedBlockCount = blockCount;
          if (blockCount == map.getBlockCount()) {
            digests = partialDigests.stream().map(ImageDigest::getValue).toList();
            readers.forEach(this::sendStatus);
          } else if (!isClosed) {
            digestNextSlice(partialDigests);
          }
        });
  }

  private void close() {
    if (!isClosed) {
      isClosed = true;
      readers.forEach(this::sendStatus);
      for (SnapshotImage image : images) {
        if (image != null) {
          closeImage(image);
        }
      }
    }
  }

  private void closeImage(SnapshotImage image) {
    environment.scheduler().execute(lane, image::close, () -> {});
  }

  private void sendReply(Reader reader, TransferMessage.Reply reply) {
    environment.transport().send(reader.worker, Transport.TrafficClass.BULK, reply);
  }

  private SnapshotImage getImage(int index) {
    return requireNonNull(images[index]);
  }
}
