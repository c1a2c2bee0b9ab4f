package io.bumpless.model.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InputEditSequenceTest {
  @Test
  void revertsTheFirstOfAnySequenceOfEditsToInputsThatTheListHasHad() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      List<List<String>> lists =
          Stream.generate(() -> createList(random)).limit(3 + random.nextInt(3)).toList();
      NetworkDiff remaining =
          NetworkDiff.compute(createNetwork(lists.get(0)), createNetwork(lists.get(1)));
      for (int index = 2; index < lists.size(); index++) {
        remaining =
            remaining.removeOverwritten(
                NetworkDiff.compute(
                    createNetwork(lists.get(index - 1)), createNetwork(lists.get(index))));
        for (ComponentSpec old : remaining.createOldEntries().components()) {
          assertThat(old.definition().inputs()).as("%s", lists).doesNotHaveDuplicates();
        }
      }

      Network reverted = remaining.revertIn(createNetwork(lists.getLast()));

      assertThat(reverted.components().getFirst().definition().inputs())
          .as("%s", lists)
          .isSubsetOf(lists.stream().flatMap(List::stream).toList());
    }
  }

  private static List<String> createList(Random random) {
    List<String> inputs = new ArrayList<>(List.of("a", "b", "c", "d"));
    Collections.shuffle(inputs, random);
    return List.copyOf(inputs.subList(0, 1 + random.nextInt(inputs.size())));
  }

  private static Network createNetwork(List<String> inputs) {
    var definition =
        new ComponentDefinition(
            "relay",
            "probe",
            null,
            "1",
            inputs,
            List.of(),
            5,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(
        new Timing(20, 100_000, 40_000),
        List.of(),
        List.of(new ComponentSpec(definition, 2, List.of())));
  }
}
