package io.bumpless.runtime.security;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Gives each new TLS handshake the newest key, so that a rotation rebuilds no TLS context. */
final class RotatingKeyManager extends X509ExtendedKeyManager {
  private static final String KEY_TYPE = "EC";

  private volatile CredentialFiles current;

  /** Serves a handshake that chose its alias just before a rotation. */
  private volatile CredentialFiles previous;

  RotatingKeyManager(CredentialFiles files) {
    this.current = files;
    this.previous = files;
  }

  CredentialFiles getFiles() {
    return current;
  }

  void replaceFiles(CredentialFiles files) {
    previous = current;
    current = files;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {findFiles(alias).certificate()};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return findFiles(alias).key();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return Stream.ofNullable(chooseAlias(keyType)).toArray(String[]::new);
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return getClientAliases(keyType, issuers);
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return chooseAlias(keyType);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(keyType);
  }

  private @Nullable String chooseAlias(String... keyTypes) {
    return Arrays.asList(keyTypes).contains(KEY_TYPE) ? current.getAlias() : null;
  }

  private CredentialFiles findFiles(String alias) {
    CredentialFiles files = current;
    return files.getAlias().equals(alias) ? files : previous;
  }
}
