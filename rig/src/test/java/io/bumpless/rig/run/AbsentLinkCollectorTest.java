package io.bumpless.rig.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.SubstationReply.AbsentLink;
import io.bumpless.rig.history.AbsentLinkRow;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AbsentLinkCollectorTest {
  private final Map<List<Long>, CompletableFuture<List<AbsentLink>>> repliesByRange =
      new LinkedHashMap<>();
  private final AbsentLinkCollector collector =
      new AbsentLinkCollector(
          (firstTick, endTick) ->
              List.of(
                  repliesByRange.computeIfAbsent(
                      List.of(firstTick, endTick), _ -> new CompletableFuture<>())),
          10);

  @Test
  void requestsEachTickOnce() {
    List.of(5L, 20L, 20L, 40L, 30L).forEach(collector::requestTicksBefore);

    assertThat(repliesByRange.keySet()).containsExactly(List.of(10L, 20L), List.of(20L, 40L));
  }

  @Test
  void namesAnUnansweredRangeAndKeepsTheOthers() {
    List.of(20L, 30L, 40L).forEach(collector::requestTicksBefore);
    answerRange(30, 40);
    answerRange(10, 20);

    assertThat(collector.describeMissingRange().orElseThrow())
        .contains("firstTick=20 to endTick=30");
    assertThat(collector.getRows()).extracting(AbsentLinkRow::tick).containsExactly(10L, 30L);

    answerRange(20, 30);

    assertThat(collector.describeMissingRange()).isEmpty();
    assertThat(collector.getRows()).extracting(AbsentLinkRow::tick).containsExactly(10L, 20L, 30L);
  }

  private void answerRange(long firstTick, long endTick) {
    repliesByRange
        .get(List.of(firstTick, endTick))
        .complete(List.of(new AbsentLink(firstTick, "producer", "consumer")));
  }
}
