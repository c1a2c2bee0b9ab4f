package io.bumpless.runtime.cluster;

import io.bumpless.model.file.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last addresses of the cluster's hosts on a node's disk, so that after a blackout the
 * node can start before DNS does. The file is only a hint, so an error is logged and has no effect.
 */
public final class AddressFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressFile.class);

  private final Path file;
  private final AddressCache cache;
  private String savedText = "";

  public AddressFile(Path dataDirectory, AddressCache cache) {
    file = dataDirectory.resolve("addresses");
    this.cache = cache;
  }

  /** Adds the file's addresses for the hosts that the cache has not resolved. It blocks. */
  public void loadAddresses() {
    try {
      Map<String, List<InetAddress>> addressesByHost = new LinkedHashMap<>();
      savedText = Files.exists(file) ? Files.readString(file) : "";
      for (String line : savedText.lines().toList()) {
        String host = line.substring(line.indexOf(' ') + 1);
        InetAddress address = InetAddress.ofLiteral(line.split(" ", 2)[0]);
        addressesByHost
            .computeIfAbsent(host, _ -> new ArrayList<>())
            .add(InetAddress.getByAddress(host, address.getAddress()));
      }
      addressesByHost.forEach(cache.getKnownAddresses()::putIfAbsent);
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("Ignoring {}: {}", file, e.toString());
    }
  }

  /** Writes the file if an address of {@code cluster} has changed, which blocks. */
  public void saveAddresses(Cluster cluster) {
    String text =
        cluster.members().stream()
            .map(Member::host)
            .distinct()
            .flatMap(
                host ->
                    cache.getKnownAddresses().getOrDefault(host, List.of()).stream()
                        .map(address -> address.getHostAddress() + " " + host + "\n"))
            .collect(Collectors.joining());
    if (!text.equals(savedText)) {
      savedText = text;
      try {
        DurableFiles.writeFile(file, text.getBytes(StandardCharsets.UTF_8));
      } catch (IOException e) {
        LOGGER.warn("Cannot write {}: {}", file, e.toString());
      }
    }
  }
}
