package io.bumpless.model.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jgrapht.alg.util.UnionFind;
import org.junit.jupiter.api.Test;

class DisjointSetsTest {
  private static final int ELEMENT_COUNT = 200;

  @Test
  void choosesTheSameRepresentativesAsTheReference() {
    Set<Integer> elements = IntStream.range(0, ELEMENT_COUNT).boxed().collect(Collectors.toSet());
    UnionFind<Integer> expected = new UnionFind<>(elements);
    DisjointSets<Integer> actual = new DisjointSets<>();
    Random random = new Random(1);
    for (int step = 0; step < ELEMENT_COUNT; step++) {
      int first = random.nextInt(ELEMENT_COUNT);
      int second = random.nextInt(ELEMENT_COUNT);
      expected.union(first, second);
      actual.uniteSets(first, second);

      assertThat(elements)
          .allMatch(element -> actual.findRepresentative(element).equals(expected.find(element)));
    }
  }
}
