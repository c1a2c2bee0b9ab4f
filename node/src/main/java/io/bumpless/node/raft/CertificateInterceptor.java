package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import io.bumpless.runtime.security.Credential;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Rechecks both certificates at each Raft message, because connections outlast revocations and
 * expiry. A follower that could not take part in an election thus does not count as a voter.
 */
record CertificateInterceptor(Credential credential) implements ServerInterceptor {

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    SSLSession session = requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q message) {
        try {
          credential.recheckCertificate((X509Certificate) session.getPeerCertificates()[0]);
          credential.recheckCertificate(credential.certificate());
        } catch (CertificateException | SSLPeerUnverifiedException e) {
          throw Status.UNAUTHENTICATED.withDescription(e.getMessage()).asRuntimeException();
        }
        super.onMessage(message);
      }
    };
  }
}
