package io.bumpless.runtime.cluster;

import io.bumpless.runtime.host.ThreadPriority;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names, and falls back to a name's last known addresses when DNS fails or is slow. A
 * stale address is safe, because peers are authenticated by their certificates. Thread-safe.
 */
public final class AddressCache {
  /** How long the lookup of a known name may take before its last addresses are returned. */
  private static final Duration FALLBACK_DELAY = Duration.ofMillis(100);

  private static final Duration PREFETCH_RETRY_INTERVAL = Duration.ofSeconds(10);
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(ThreadPriority.MEDIUM.createFactory("resolver"));
  private static final AddressCache SHARED =
      new AddressCache(host -> List.of(InetAddress.getAllByName(host)));

  /** A blocking lookup, which returns at least one address. */
  @FunctionalInterface
  public interface Resolver {
    List<InetAddress> resolveHost(String host) throws UnknownHostException;
  }

  private final Resolver resolver;
  private final Map<String, List<InetAddress>> addressesByHost;
  private final Set<String> prefetchedHosts = ConcurrentHashMap.newKeySet();

  /** The results of the lookups that are running. Each host blocks at most one thread. */
  private final Map<String, CompletableFuture<List<InetAddress>>> resultsByHost =
      new ConcurrentHashMap<>();

  public AddressCache(Resolver resolver) {
    this(resolver, new ConcurrentHashMap<>());
  }

  private AddressCache(Resolver resolver, Map<String, List<InetAddress>> addressesByHost) {
    this.resolver = resolver;
    this.addressesByHost = addressesByHost;
  }

  /** Returns a cache that shares this one's known addresses, but asks {@code other}. */
  public AddressCache withResolver(Resolver other) {
    return new AddressCache(other, addressesByHost);
  }

  /** Returns a live view of the last addresses of each host. */
  Map<String, List<InetAddress>> getKnownAddresses() {
    return addressesByHost;
  }

  /** Returns this process's cache of the JVM's resolver. */
  public static AddressCache getShared() {
    return SHARED;
  }

  /** Returns the address that {@code host} spells out, or null if it is a name. */
  public static @Nullable InetAddress parseLiteral(String host) {
    return NetUtil.createInetAddressFromIpAddressString(host);
  }

  /**
   * Starts a lookup, which may start a thread. It fails with an {@link UnknownHostException} only
   * if {@code host} has never been resolved.
   */
  public CompletableFuture<List<InetAddress>> lookUpHost(String host) {
    var result = new CompletableFuture<List<InetAddress>>();
    var running = resultsByHost.putIfAbsent(host, result);
    if (running != null) {
      return running.copy();
    }
    List<InetAddress> known = addressesByHost.get(host);
    if (known != null) {
      var _ = result.completeOnTimeout(known, FALLBACK_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    }
    EXECUTOR.execute(() -> runLookup(host, result));
    return result.copy();
  }

  /** Resolves {@code hosts} in the background, so that the first use of one needs no DNS. */
  public void prefetchHosts(Collection<String> hosts) {
    List<String> added =
        hosts.stream()
            .filter(host -> parseLiteral(host) == null && prefetchedHosts.add(host))
            .toList();
    if (!added.isEmpty()) {
      EXECUTOR.execute(() -> resolveUntilKnown(new ArrayList<>(added)));
    }
  }

  private void resolveUntilKnown(List<String> hosts) {
    while (true) {
      hosts.removeIf(host -> lookUpHost(host).handle((_, failure) -> failure == null).join());
      if (hosts.isEmpty()) {
        return;
      }
      LockSupport.parkNanos(PREFETCH_RETRY_INTERVAL.toNanos());
    }
  }

  private void runLookup(String host, CompletableFuture<List<InetAddress>> result) {
    Exception failure = null;
    try {
      addressesByHost.put(host, resolver.resolveHost(host));
    } catch (UnknownHostException | RuntimeException e) {
      failure = e;
    }
    resultsByHost.remove(host);
    List<InetAddress> addresses = addressesByHost.get(host);
    if (addresses != null) {
      result.complete(addresses);
    } else {
      result.completeExceptionally(failure);
    }
  }
}
