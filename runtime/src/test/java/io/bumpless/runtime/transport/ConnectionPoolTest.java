package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.CertificateException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
  @Test
  void failureDescriptionNamesTheRootCauseOnce() {
    var cause = new CertificateException("the certificate is revoked");

    for (String message : List.of("General OpenSslEngine problem", "the certificate is revoked")) {
      assertThat(ConnectionPool.describeFailure(new SSLException(message, cause)))
          .containsOnlyOnce("the certificate is revoked");
    }
  }
}
