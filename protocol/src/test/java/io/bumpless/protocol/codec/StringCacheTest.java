package io.bumpless.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.http.ApiJson;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StringCacheTest {
  private final Codec<String> codec = Codec.of(String.class);

  @Test
  void binaryAndJsonDecodingShareEqualStrings() throws IOException {
    String decoded = codec.decode(codec.encode("worker-0"));

    assertThat(ApiJson.readRequest(ApiJson.writeValue("worker-0"), String.class)).isSameAs(decoded);
  }

  @Test
  void distinguishesStringsWithEqualHashCodes() {
    assertThat(StringCache.deduplicateString("Aa")).isEqualTo("Aa").hasSameHashCodeAs("BB");
    assertThat(StringCache.deduplicateString("BB")).isEqualTo("BB");
  }
}
