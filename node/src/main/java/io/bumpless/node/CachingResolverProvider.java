package io.bumpless.node;

import io.bumpless.runtime.cluster.AddressCache;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.net.spi.InetAddressResolverProvider;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The JVM's resolver in nodes and in the command, so that no library depends on DNS once a name is
 * known. The JVM finds it as a service.
 */
public final class CachingResolverProvider extends InetAddressResolverProvider {
  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new CachingResolver(configuration.builtinResolver());
  }

  @Override
  public String name() {
    return "bumpless";
  }

  static final class CachingResolver implements InetAddressResolver {
    private final InetAddressResolver delegate;
    private final Map<Integer, AddressCache> cachesByPolicy = new ConcurrentHashMap<>();

    CachingResolver(InetAddressResolver delegate) {
      this.delegate = delegate;
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      AddressCache cache =
          cachesByPolicy.computeIfAbsent(
              policy.characteristics(),
              _ ->
                  AddressCache.getShared()
                      .withResolver(name -> delegate.lookupByName(name, policy).toList()));
      try {
        return cache.lookUpHost(host).join().stream();
      } catch (CompletionException e) {
        throw new UnknownHostException(e.getMessage());
      }
    }

    /**
     * Makes the JVM use the address as the name. The JDK's HTTPS server would otherwise wait for a
     * reverse lookup of each client.
     */
    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
      throw new UnknownHostException("reverse lookups are disabled");
    }
  }
}
