package io.bumpless.gateway.delivery.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockRepliesTest {
  @Test
  void replyHasTheWholeFirstTickOfALargeGroup() {
    List<SubstationRequest.Binding> bindings =
        IntStream.range(0, 400)
            .mapToObj(index -> new SubstationRequest.Binding(index, 1, "s" + index))
            .toList();
    Value command = new Value();
    command.wrap(ValueKind.PRESENT, new byte[2000], 0, 2000);
    CycleRecord record = new CycleRecord();
    record.setAnswer(1, 2);
    record.setCommand(1, 0, command);
    BatchBuffer records = new BatchBuffer();
    bindings.forEach(_ -> record.writeTo(records));
    List<String> names = bindings.stream().map(SubstationRequest.Binding::substation).toList();
    ResultBlock block =
        new ResultBlock(1, 5, 6, 1, 100_000, names, List.of(), List.of(records.takeBytes()));

    var reply =
        (SubstationReply.Results)
            BlockReplies.createResults(
                new SubstationRequest.ReadCycles(7, 5, 6, bindings), List.of(block));

    assertThat(reply.batch().length).isGreaterThan(400 * 2000);
  }
}
