package io.bumpless.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.NodeRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AddressCacheTest {
  private static final String HOST = "worker.test";
  private static final List<InetAddress> FIRST = List.of(InetAddress.ofLiteral("127.0.0.2"));
  private static final List<InetAddress> SECOND = List.of(InetAddress.ofLiteral("127.0.0.3"));

  private final Semaphore queries = new Semaphore(0);
  private volatile CompletableFuture<List<InetAddress>> answer =
      CompletableFuture.completedFuture(FIRST);
  private final AddressCache cache = new AddressCache(this::resolveHost);

  @Test
  void returnsTheLastAddressWhileDnsIsSilentAndAdoptsItsLateAnswer() throws InterruptedException {
    assertThat(cache.lookUpHost(HOST).join()).isEqualTo(FIRST);
    answer = new CompletableFuture<>();

    for (int count = 0; count < 3; count++) {
      assertThat(cache.lookUpHost(HOST).join()).isEqualTo(FIRST);
    }
    queries.acquire(2);
    assertThat(queries.availablePermits()).as("further queries of a silent server").isZero();

    answer.complete(SECOND);
    while (!cache.lookUpHost(HOST).join().equals(SECOND)) {
      Thread.sleep(1);
    }
  }

  @Test
  void failsOnlyForANameThatWasNeverResolved() {
    cache.lookUpHost(HOST).join();
    answer = CompletableFuture.failedFuture(new IllegalStateException());

    assertThat(cache.lookUpHost(HOST).join()).isEqualTo(FIRST);
    assertThatThrownBy(cache.lookUpHost("other.test")::join)
        .hasCauseInstanceOf(UnknownHostException.class);
  }

  @Test
  void knowsAPrefetchedNameAtItsFirstUse() throws InterruptedException {
    cache.prefetchHosts(List.of("127.0.0.9", HOST));
    queries.acquire();
    answer = new CompletableFuture<>();

    assertThat(cache.lookUpHost(HOST).join()).isEqualTo(FIRST);
    answer.complete(FIRST);
  }

  @Test
  void knowsANameFromTheFileOfAnEarlierProcess(@TempDir Path directory) {
    cache.lookUpHost(HOST).join();
    Member member = new Member("worker", NodeRole.WORKER, "zone", 0, HOST, 7400, 0, 0);
    new AddressFile(directory, cache).saveAddresses(new Cluster(List.of(member), List.of()));
    answer = CompletableFuture.failedFuture(new IllegalStateException());
    AddressCache restarted = new AddressCache(this::resolveHost);

    new AddressFile(directory, restarted).loadAddresses();

    assertThat(restarted.lookUpHost(HOST).join()).isEqualTo(FIRST);
  }

  @Test
  void ignoresACorruptFile(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("addresses"), "127.0.0.9 " + HOST + "\nnonsense\n");

    new AddressFile(directory, cache).loadAddresses();

    assertThat(cache.getKnownAddresses()).isEmpty();
  }

  private List<InetAddress> resolveHost(String host) throws UnknownHostException {
    CompletableFuture<List<InetAddress>> current = answer;
    queries.release();
    try {
      return current.join();
    } catch (CompletionException _) {
      throw new UnknownHostException(host);
    }
  }
}
