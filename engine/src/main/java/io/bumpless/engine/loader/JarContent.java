package io.bumpless.engine.loader;

import io.bumpless.model.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;

/** Identifies a JAR by its classes and resources. */
public final class JarContent {
  /** Directories, and the files in which build tools record when and where they ran. */
  private static final Pattern IGNORED_PATHS =
      Pattern.compile(".*/|META-INF/(MANIFEST\\.MF|maven/.*)");

  private JarContent() {}

  /**
   * Returns a SHA-256 that the order, times and compression of the entries do not affect, and
   * closes {@code jar}.
   *
   * @throws CodeRefusedException if {@code jar} is not a JAR or is too large
   */
  public static String computeDigest(InputStream jar) throws IOException {
    SortedMap<String, String> sha256sByPath = new TreeMap<>();
    MessageDigest digest = Sha256.createDigest();
    try (JarScanner scanner = new JarScanner(jar)) {
      for (ZipEntry entry = scanner.scanEntry(digest::update);
          entry != null;
          entry = scanner.scanEntry(digest::update)) {
        sha256sByPath.put(entry.getName(), HexFormat.of().formatHex(digest.digest()));
      }
    }
    sha256sByPath.keySet().removeIf(IGNORED_PATHS.asMatchPredicate());
    sha256sByPath.forEach(
        (path, sha256) ->
            digest.update((sha256 + path.length() + ":" + path).getBytes(StandardCharsets.UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }
}
