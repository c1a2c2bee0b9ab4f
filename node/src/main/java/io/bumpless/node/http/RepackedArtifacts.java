package io.bumpless.node.http;

import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.engine.loader.JarContent;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Replaces the hash of a JAR that was only repacked by that of the equal JAR that is already in
 * use, so that rebuilding a JAR changes no component. It unpacks JARs, so it runs on a request's
 * thread, before the manager sees the network. Thread-safe.
 */
final class RepackedArtifacts {
  private static final int MAX_CACHED_COUNT = 1024;

  private final Supplier<Network> runningNetwork;
  private final Function<String, InputStream> jarReader;
  private final Map<String, String> digestsBySha256 = new ConcurrentHashMap<>();

  RepackedArtifacts(Supplier<Network> runningNetwork, Function<String, InputStream> jarReader) {
    this.runningNetwork = runningNetwork;
    this.jarReader = jarReader;
  }

  ChangeRequest replaceHashes(ChangeRequest request) {
    Network network = replaceHashes(request.network());
    if (request.base() == null) {
      return request.withNetworks(null, network);
    }
    Network base = replaceHashes(request.base());
    return request.withNetworks(base, replaceHashes(network, base));
  }

  Network replaceHashes(Network network) {
    return hasArtifacts(network) ? replaceHashes(network, runningNetwork.get()) : network;
  }

  private Network replaceHashes(Network network, Network reference) {
    Map<String, List<String>> sha256sByName = new HashMap<>();
    reference
        .components()
        .forEach(
            spec ->
                sha256sByName.put(
                    spec.name(), Stream.ofNullable(spec.definition().artifactSha256()).toList()));
    return replaceHashes(network, sha256sByName);
  }

  private Network replaceHashes(Network network, Map<String, List<String>> candidatesByName) {
    Map<String, String> digests = new HashMap<>();
    UnaryOperator<String> digest = sha256 -> digests.computeIfAbsent(sha256, this::getDigest);
    List<ComponentSpec> components = new ArrayList<>();
    for (ComponentSpec spec : network.components()) {
      String sha256 = spec.definition().artifactSha256();
      components.add(
          candidatesByName.getOrDefault(spec.name(), List.of()).stream()
              .filter(
                  candidate ->
                      sha256 != null
                          && (sha256.equals(candidate)
                              || digest.apply(sha256).equals(digest.apply(candidate))))
              .findFirst()
              .map(
                  equal ->
                      new ComponentSpec(
                          spec.definition().withArtifact(equal), spec.replicas(), spec.nodes()))
              .orElse(spec));
    }
    return network.withComponents(components);
  }

  /**
   * Like {@link #replaceHashes(ChangeRequest)}. In a request without a base, it also recognizes the
   * JARs that recent changes have replaced, so that the preview reports their return as an undone
   * edit.
   */
  ChangeRequest replaceHashesForPreview(
      ChangeRequest request, Supplier<Map<String, List<String>>> replacedSha256s) {
    return replaceHashes(
        request.base() == null && hasArtifacts(request.network())
            ? request.withNetworks(null, replaceHashes(request.network(), replacedSha256s.get()))
            : request);
  }

  private static boolean hasArtifacts(Network network) {
    return network.components().stream()
        .anyMatch(spec -> spec.definition().artifactSha256() != null);
  }

  private String computeDigest(String sha256) {
    try (InputStream jar = jarReader.apply(sha256)) {
      return JarContent.computeDigest(jar);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns {@code sha256} for a missing or corrupt JAR, which planning then refuses. */
  private String getDigest(String sha256) {
    if (digestsBySha256.size() > MAX_CACHED_COUNT) {
      digestsBySha256.clear();
    }
    try {
      return digestsBySha256.computeIfAbsent(sha256, this::computeDigest);
    } catch (CodeRefusedException _) {
      return sha256;
    } catch (ApiException e) {
      if (e.getCode() != ApiException.Code.NOT_FOUND) {
        throw e;
      }
      return sha256;
    }
  }
}
