package io.bumpless.rig.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryMergerTest {
  @TempDir Path directory;

  @Test
  void mergesCyclesInTickOrderAndAbsentLinksOnce() throws IOException {
    HistoryDirectory output = new HistoryDirectory(directory.resolve("merged"));

    HistoryMerger.mergeShards(List.of(writeShard("a", 10), writeShard("b", 10)), output);

    try (var rows = output.readCycles()) {
      List<CycleRow> cycles = rows.readAll();
      assertThat(cycles).extracting(CycleRow::tick).containsExactly(10L, 10L, 11L, 11L);
      assertThat(cycles)
          .extracting(row -> row.substation() + row.tick())
          .containsOnly("a10", "b10", "a11", "b11");
    }
    assertThat(output.readHistory().absentLinks()).hasSize(1);
    assertThat(output.readHistory().run().errors()).containsExactly("error of a", "error of b");
  }

  @Test
  void refusesShardOfAnotherRun() throws IOException {
    List<HistoryDirectory> shards = List.of(writeShard("a", 10), writeShard("b", 20));
    HistoryDirectory output = new HistoryDirectory(directory.resolve("merged"));

    assertThatThrownBy(() -> HistoryMerger.mergeShards(shards, output))
        .hasMessageContaining("from another run");
    assertThat(output.path()).doesNotExist();
  }

  private HistoryDirectory writeShard(String substation, long firstTick) throws IOException {
    HistoryDirectory shard = new HistoryDirectory(directory.resolve(substation));
    shard.prepare();
    Files.writeString(
        shard.path().resolve("cycles.csv"),
        """
        substation,tick,input,input_crc,sent_us,status,reported_us,epoch,output_crc,received_us,conflicts
        %1$s,%2$d,accepted,1,5,on_time,900,1,2,900,0
        %1$s,%3$d,accepted,1,5,on_time,900,1,2,900,0
        """
            .formatted(substation, firstTick, firstTick + 1));
    shard.writeHistory(
        new History(
            new RunRecord(
                firstTick, firstTick, firstTick + 1, Map.of(), List.of("error of " + substation)),
            List.of(),
            List.of(),
            List.of(new AbsentLinkRow(firstTick, "producer", "consumer"))));
    return shard;
  }
}
