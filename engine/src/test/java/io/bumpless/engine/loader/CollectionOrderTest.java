package io.bumpless.engine.loader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.model.SemanticsVersion;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Hash collections iterate in insertion order, except in definitions of release 0.1.0. */
class CollectionOrderTest {
  /** Outputs the keys of the collection that its version names. */
  public static final class KeysType implements ComponentType {
    private static final List<Integer> KEYS = List.of(3, 1, 4, 2);

    private static final class BusSet extends HashSet<Integer> {
      private static final long serialVersionUID = 1;

      @Override
      public boolean add(Integer bus) {
        return super.add(bus);
      }
    }

    @Override
    public String getName() {
      return "keys";
    }

    @Override
    public Component create(Setup setup) {
      String origin = setup.getVersion();
      return step -> TextOutputs.writeText(step, createCollection(origin));
    }

    private static Collection<Integer> createCollection(String origin) {
      return switch (origin) {
        case "set" -> new HashSet<>(KEYS);
        case "map" -> fillMap(new HashMap<>(4, 0.5f));
        case "setFactory" -> fillSet(HashSet.newHashSet(4));
        case "mapFactory" -> fillMap(HashMap.newHashMap(4));
        case "subclass" -> fillSet(new BusSet());
        case "reference" -> KEYS.stream().collect(toCollection(HashSet::new));
        case "toSet" -> KEYS.stream().collect(toSet());
        case "toMap" -> KEYS.stream().collect(toMap(key -> key, _ -> 0, Integer::sum)).keySet();
        case "groupingBy" -> KEYS.stream().collect(groupingBy(key -> key)).keySet();
        case "downstream" ->
            KEYS.stream().collect(groupingBy(_ -> 0, toSet())).getOrDefault(0, Set.of());
        case "unmodifiableSet" -> KEYS.stream().collect(toUnmodifiableSet());
        case "unmodifiableMap" ->
            KEYS.stream().collect(toUnmodifiableMap(key -> key, _ -> 0)).keySet();
        default ->
            KEYS.stream().collect(toMap(key -> key, _ -> 0, Integer::sum, TreeMap::new)).keySet();
      };
    }

    private static Set<Integer> fillSet(Set<Integer> set) {
      set.addAll(KEYS);
      return set;
    }

    private static Set<Integer> fillMap(Map<Integer, Integer> map) {
      KEYS.forEach(key -> map.put(key, 0));
      return map.keySet();
    }
  }

  static List<String> listOrigins() {
    return List.of(
        "set",
        "map",
        "setFactory",
        "mapFactory",
        "subclass",
        "reference",
        "toSet",
        "toMap",
        "groupingBy",
        "downstream",
        "unmodifiableSet",
        "unmodifiableMap");
  }

  @ParameterizedTest
  @MethodSource("listOrigins")
  void oneJarKeepsTheOrderOfEachSemanticsVersion(String origin) {
    ComponentCode code = TestJars.loadCode(KeysType.class);

    assertThat(runStep(code, origin, SemanticsVersion.CURRENT)).isEqualTo("[3, 1, 4, 2]");
    assertThat(runStep(code, origin, SemanticsVersion.INITIAL)).isEqualTo("[1, 2, 3, 4]");
  }

  @Test
  void keepsTheMapThatACollectorIsGiven() {
    assertThat(runStep(TestJars.loadCode(KeysType.class), "sorted", SemanticsVersion.CURRENT))
        .isEqualTo("[1, 2, 3, 4]");
  }

  private static String runStep(ComponentCode code, String origin, int semanticsVersion) {
    return TestJars.runTextStep(
        new Instance(
            code, TestJars.defineComponent("keys", origin).withSemanticsVersion(semanticsVersion)),
        0);
  }
}
