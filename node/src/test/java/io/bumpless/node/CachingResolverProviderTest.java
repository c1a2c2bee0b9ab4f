package io.bumpless.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CachingResolverProviderTest {
  @Test
  void theJvmMakesNoReverseLookup() throws UnknownHostException {
    InetAddress loopback = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});

    assertThat(loopback.getHostName()).isEqualTo("127.0.0.1");
  }

  @Test
  void aKnownNameOutlastsAFailureOfDns() throws UnknownHostException {
    InetAddress address = InetAddress.ofLiteral("127.0.0.2");
    Queue<InetAddress> answers = new ArrayDeque<>(List.of(address));
    var resolver =
        new CachingResolverProvider.CachingResolver(
            new InetAddressResolver() {
              @Override
              public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
                  throws UnknownHostException {
                if (answers.isEmpty()) {
                  throw new UnknownHostException(host);
                }
                return Stream.of(answers.remove());
              }

              @Override
              public String lookupByAddress(byte[] bytes) {
                throw new AssertionError("a reverse lookup");
              }
            });
    LookupPolicy policy = LookupPolicy.of(LookupPolicy.IPV4);

    assertThat(resolver.lookupByName("manager.test", policy)).containsExactly(address);
    assertThat(resolver.lookupByName("manager.test", policy)).containsExactly(address);
  }
}
