package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaHistory.Step;
import io.bumpless.protocol.StreamReport.Delivery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A history is a string with the output of each tick from 1 on. Its prefixes stand for the hashes,
 * and the whole for the candidate's digest. The replica of an empty history is down.
 */
class CandidateRankingTest {
  private static final int PRODUCER_ID = 1;
  private static final int CONSUMER_ID = 2;
  private static final int SUBSTATION_ID = 3;

  @Test
  void prefersTheOnlyReplicaWithTheDeliveredHistory() {
    Candidates candidates = rankProducer("ab", "axy", "axz", "abc");

    assertThat(candidates.digests()).isEqualTo(listDigests("abc", "axy", "axz"));
    assertThat(candidates.continuingCount()).isOne();
    assertThat(requireNonNull(candidates.deliveredStep()).tick()).isEqualTo(2);
  }

  @Test
  void prefersThePairWithTheLongestCommonHistoryIfNoGatewayReports() {
    Candidates candidates = rankProducer("", "axy", "abc", "abd");

    assertThat(candidates.digests()).isEqualTo(listDigests("abc", "abd", "axy"));
    assertThat(candidates.continuingCount()).isEqualTo(3);
    assertThat(candidates.deliveredStep()).isNull();
  }

  @Test
  void breaksATieByTheReplicaIndex() {
    assertThat(rankProducer("a", "az", "ay", "ax").digests())
        .isEqualTo(listDigests("az", "ay", "ax"));
  }

  @Test
  void listsEqualCandidatesOnce() {
    assertThat(rankProducer("a", "ax", "ab", "ab").digests()).isEqualTo(listDigests("ab", "ax"));
  }

  @Test
  void ignoresAReplicaThatIsDown() {
    assertThat(rankProducer("ab", "axy", "", "abc").digests()).isEqualTo(listDigests("abc", "axy"));
  }

  @Test
  void bindsTheRecomputationToTheReplayIfTheDeliveredHistoryIsLost() {
    Candidates candidates = rankProducer("ab", "xyz", "xyz", "xyz");

    assertThat(candidates.hasLostHistory()).isTrue();
    assertThat(requireNonNull(candidates.deliveredStep()).hash()).isEqualTo("xy".hashCode());
  }

  @Test
  void bindsTwoReplicasOnlyToWhatBothHaveComputed() {
    Candidates candidates = rankProducer("ax", "abc", "axy");

    assertThat(candidates.digests()).isEqualTo(listDigests("axy", "abc"));
    assertThat(requireNonNull(candidates.deliveredStep()).tick()).isOne();
  }

  /** The delivering consumers have read the third pipeline at tick 2, and their own afterwards. */
  @Test
  void selectsTheProducerByWhatTheDeliveredStepHasRead() {
    HaltReports producer = createProducer("", "axy", "axz", "abc");
    HaltReports consumer =
        createComponent(
            CONSUMER_ID,
            PRODUCER_ID,
            "kl",
            List.of(
                createHistory(CONSUMER_ID, "klm", "a", "ab", "axy"),
                createHistory(CONSUMER_ID, "kln", "a", "ab", "axz"),
                createHistory(CONSUMER_ID, "kop", "a", "ax", "abc")));

    CandidateRanking ranking = new CandidateRanking(List.of(producer, consumer));

    assertThat(ranking.rankCandidates(CONSUMER_ID).digests()).startsWith("klm".hashCode());
    assertThat(ranking.rankCandidates(PRODUCER_ID).digests()).startsWith("abc".hashCode());
    assertThat(ranking.rankCandidates(PRODUCER_ID).continuingCount()).isOne();
  }

  @Test
  void followsTheInputOfAnEarlierRevision() {
    HaltReports current =
        createComponent(
            CONSUMER_ID,
            SUBSTATION_ID,
            "klm",
            List.of(createHistory(CONSUMER_ID, "klm", "a", "ab", "")));
    HaltReports consumer =
        new HaltReports(
            CONSUMER_ID,
            current.hosting(),
            List.of(
                new HaltReports.Inputs(1, List.of(PRODUCER_ID)),
                new HaltReports.Inputs(3, List.of(SUBSTATION_ID))),
            current.digests(),
            current.histories(),
            current.deliveries());

    CandidateRanking ranking =
        new CandidateRanking(List.of(createProducer("", "axy", "axz", "abc"), consumer));

    assertThat(ranking.rankCandidates(PRODUCER_ID).digests()).startsWith("abc".hashCode());
  }

  private static Candidates rankProducer(String delivered, String... outputs) {
    return new CandidateRanking(List.of(createProducer(delivered, outputs)))
        .rankCandidates(PRODUCER_ID);
  }

  private static HaltReports createProducer(String delivered, String... outputs) {
    return createComponent(
        PRODUCER_ID,
        SUBSTATION_ID,
        delivered,
        List.of(outputs).stream()
            .map(each -> createHistory(PRODUCER_ID, each, "", "", ""))
            .toList());
  }

  private static HaltReports createComponent(
      int streamId, int inputId, String delivered, List<ReplicaHistory> replicas) {
    List<String> hosts = new ArrayList<>();
    Map<String, Integer> digests = new HashMap<>();
    Map<String, ReplicaHistory> histories = new HashMap<>();
    for (ReplicaHistory history : replicas) {
      hosts.add("worker-" + hosts.size());
      if (history.lastStep() != null) {
        digests.put(hosts.getLast(), history.lastStep().hash());
        histories.put(hosts.getLast(), history);
      }
    }
    return new HaltReports(
        streamId,
        Hosting.NONE.addTargets(hosts, hosts.size()),
        List.of(new HaltReports.Inputs(1, List.of(inputId))),
        digests,
        histories,
        delivered.isEmpty()
            ? List.of()
            : List.of(new Delivery(1, streamId, delivered.length(), delivered.hashCode())));
  }

  /** {@code inputs} has the producer's history that each step has read. */
  private static ReplicaHistory createHistory(int streamId, String outputs, String... inputs) {
    List<Step> steps =
        IntStream.rangeClosed(1, outputs.length())
            .mapToObj(
                tick ->
                    new Step(
                        tick,
                        outputs.substring(0, tick).hashCode(),
                        List.of(inputs[tick - 1].hashCode())))
            .toList();
    return new ReplicaHistory(
        streamId, steps, steps.size(), steps.isEmpty() ? null : steps.getLast(), steps.size());
  }

  private static List<Integer> listDigests(String... histories) {
    return List.of(histories).stream().map(String::hashCode).toList();
  }
}
