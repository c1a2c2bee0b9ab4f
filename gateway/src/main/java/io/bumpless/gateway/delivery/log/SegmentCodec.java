package io.bumpless.gateway.delivery.log;

import io.bumpless.gateway.delivery.log.SegmentFile.BlockLocation;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.ResultBlock;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The payloads of the block and index records of a {@link SegmentFile}. */
final class SegmentCodec {
  private interface Writer<T> {
    void write(T element) throws IOException;
  }

  private interface Reader<T> {
    T read() throws IOException;
  }

  private SegmentCodec() {}

  static byte[] encodeBlock(ResultBlock block) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    output.writeInt(block.groupId());
    output.writeLong(block.firstTick());
    output.writeLong(block.endTick());
    output.writeLong(block.epoch());
    output.writeLong(block.deadlineUs());
    writeList(output, block.substations(), output::writeUTF);
    writeList(
        output,
        block.delayedLinks(),
        link -> {
          output.writeUTF(link.producer());
          output.writeInt(link.producerStreamId());
          output.writeInt(link.sealedStreamId());
          writeList(output, link.consumers(), output::writeUTF);
        });
    writeList(
        output,
        block.ticks(),
        tick -> {
          output.writeInt(tick.length);
          output.write(tick);
        });
    return bytes.toByteArray();
  }

  static ResultBlock decodeBlock(byte[] bytes) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(bytes));
    return new ResultBlock(
        input.readInt(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        readList(input, input::readUTF),
        readList(
            input,
            () ->
                new DelayedLink(
                    input.readUTF(),
                    input.readInt(),
                    input.readInt(),
                    readList(input, input::readUTF))),
        readList(input, () -> input.readNBytes(input.readInt())));
  }

  static byte[] encodeIndex(List<BlockLocation> locations) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    writeList(
        output,
        locations,
        location -> {
          output.writeInt(location.groupId());
          output.writeLong(location.firstTick());
          output.writeLong(location.endTick());
          output.writeBoolean(location.isVacant());
          output.writeLong(location.position());
        });
    return bytes.toByteArray();
  }

  static List<BlockLocation> decodeIndex(byte[] bytes) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(bytes));
    return readList(
        input,
        () ->
            new BlockLocation(
                input.readInt(),
                input.readLong(),
                input.readLong(),
                input.readBoolean(),
                input.readLong()));
  }

  private static <T> void writeList(DataOutputStream output, List<T> elements, Writer<T> writer)
      throws IOException {
    output.writeInt(elements.size());
    for (T element : elements) {
      writer.write(element);
    }
  }

  private static <T> List<T> readList(DataInputStream input, Reader<T> reader) throws IOException {
    List<T> elements = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      elements.add(reader.read());
    }
    return elements;
  }
}
