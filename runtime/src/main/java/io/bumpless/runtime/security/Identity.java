package io.bumpless.runtime.security;

import io.bumpless.model.NodeRole;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** Who a certificate stands for: its subject's OU is the kind, and its CN the name. */
public record Identity(Kind kind, String name) {

  /** What the holder of a certificate is, which determines what it may do. */
  public enum Kind {
    MANAGER,
    GATEWAY,
    WORKER,
    /** Sends and receives for the substation that the identity names. */
    SUBSTATION,
    /** Sends and receives for every substation. */
    CONCENTRATOR,
    VIEWER,
    OPERATOR,
    APPROVER,
    /** Sends signals. */
    DISPATCHER,
    ADMINISTRATOR;

    public static Kind fromRole(NodeRole role) {
      return valueOf(role.name());
    }

    public boolean isNode() {
      return this == MANAGER || this == GATEWAY || this == WORKER;
    }
  }

  /** Returns the identity of a certificate that the caller has verified. */
  public static Identity fromCertificate(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      Map<String, String> attributes = new HashMap<>();
      for (Rdn attribute : new LdapName(subject).getRdns()) {
        attributes.put(attribute.getType(), attribute.getValue().toString());
      }
      Kind kind = Kind.valueOf(attributes.getOrDefault("OU", "").toUpperCase(Locale.ROOT));
      return new Identity(kind, attributes.getOrDefault("CN", ""));
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new CertificateException("subject=" + subject + " has no known kind in its OU", e);
    }
  }
}
