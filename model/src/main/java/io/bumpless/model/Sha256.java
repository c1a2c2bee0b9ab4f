package io.bumpless.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The hash by which a network pins a JAR. */
public final class Sha256 {
  private Sha256() {}

  /** Returns the SHA-256 of {@code content} in lowercase hexadecimal. */
  public static String computeHex(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }
}
