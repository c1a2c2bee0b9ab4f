package io.bumpless.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.Since;
import io.bumpless.protocol.codec.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecVersionTest {
  enum OldMode {
    KEEP,
    RESET
  }

  sealed interface OldEntry {
    record Commit(String id, OldMode mode) implements OldEntry {}
  }

  enum Mode {
    @Since(2)
    RESTORE,
    KEEP,
    RESET
  }

  record Details(
      double ratio,
      boolean isHeld,
      String user,
      List<String> names,
      Map<String, Long> ticks,
      @Nullable Long epoch,
      Mode mode) {}

  sealed interface Entry {
    @Since(2)
    record Abort() implements Entry {}

    record Commit(String id, @Since(2) int replicaCount, @Since(2) Details details, Mode mode)
        implements Entry {
      public Commit {
        replicaCount = replicaCount == 0 ? 3 : replicaCount;
      }
    }
  }

  sealed interface Pinned {
    @Tag(5)
    record First() implements Pinned {}

    record Second() implements Pinned {}
  }

  private static final Details EMPTY =
      new Details(0, false, "", List.of(), Map.of(), null, Mode.KEEP);
  private static final Codec<Entry> CODEC = Codec.of(Entry.class);

  private final byte[] oldBytes =
      Codec.of(OldEntry.class).encode(new OldEntry.Commit("a", OldMode.RESET));

  @Test
  void decodesOlderVersionWithEmptyValues() {
    assertThat(Codec.of(Entry.class, 1).decode(oldBytes))
        .isEqualTo(new Entry.Commit("a", 3, EMPTY, Mode.RESET));
  }

  @Test
  void olderVersionRejectsLaterSubtype() {
    byte[] encoded = CODEC.encode(new Entry.Abort());

    assertThatThrownBy(() -> Codec.of(Entry.class, 1).decode(encoded))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void fixedTagIsIndependentOfOtherSubtypes() {
    Codec<Pinned> codec = Codec.of(Pinned.class);

    assertThat(codec.encode(new Pinned.First())).containsExactly(10);
    assertThat(codec.encode(new Pinned.Second())).containsExactly(0);
    assertThatThrownBy(() -> codec.decode(new byte[] {2}))
        .isInstanceOf(MalformedDataException.class);
  }
}
