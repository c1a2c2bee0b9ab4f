package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.ClusterFileMessage;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.LineageMessage;
import io.bumpless.protocol.ManagerPeerMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.RenewalMessage;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.TraceReply;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.security.Identity.Kind;
import java.lang.reflect.Array;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessagePolicyTest {
  private static final String NODE = "(MANAGER|GATEWAY|WORKER)";
  private static final String CLIENT =
      "(SUBSTATION|CONCENTRATOR|VIEWER|OPERATOR|APPROVER|DISPATCHER|ADMINISTRATOR)";
  private static final Map<Class<?>, String> ALLOWED_ROUTES =
      Map.ofEntries(
          Map.entry(StreamMessage.class, "(GATEWAY|WORKER)>(GATEWAY|WORKER)"),
          Map.entry(WorkerPeerMessage.class, "WORKER>WORKER"),
          Map.entry(LineageMessage.QueryActivation.class, "(GATEWAY|WORKER)>MANAGER"),
          Map.entry(LineageMessage.Activation.class, "MANAGER>(GATEWAY|WORKER)"),
          Map.entry(LineageMessage.QueryLastInput.class, "MANAGER>GATEWAY"),
          Map.entry(LineageMessage.LastInput.class, "GATEWAY>MANAGER"),
          Map.entry(AssignmentMessage.Update.class, "MANAGER>(GATEWAY|WORKER)"),
          Map.entry(AssignmentMessage.MissingBase.class, "(GATEWAY|WORKER)>MANAGER"),
          Map.entry(RenewalMessage.Request.class, NODE + ">MANAGER"),
          Map.entry(RenewalMessage.Certificate.class, "MANAGER>" + NODE),
          Map.entry(ClusterFileMessage.Offer.class, NODE + ">MANAGER"),
          Map.entry(ClusterFileMessage.Request.class, ".*>" + NODE),
          Map.entry(ClusterFileMessage.Files.class, NODE + ">.*"),
          Map.entry(TraceRequest.class, "MANAGER>(GATEWAY|WORKER)"),
          Map.entry(TraceReply.class, "(GATEWAY|WORKER)>MANAGER"),
          Map.entry(ArtifactMessage.Request.class, "(MANAGER|WORKER)>MANAGER"),
          Map.entry(ArtifactMessage.Reply.class, "MANAGER>(MANAGER|WORKER)"),
          Map.entry(ArtifactMessage.Poll.class, "MANAGER>MANAGER"),
          Map.entry(ArtifactMessage.Holdings.class, "MANAGER>MANAGER"),
          Map.entry(WorkerCommand.class, "MANAGER>WORKER"),
          Map.entry(WorkerReport.class, "WORKER>MANAGER"),
          Map.entry(GatewayPeerMessage.class, "GATEWAY>GATEWAY"),
          Map.entry(ResultPeerMessage.class, "GATEWAY>GATEWAY"),
          Map.entry(GatewayCommand.class, "MANAGER>GATEWAY"),
          Map.entry(GatewayReport.class, "GATEWAY>MANAGER"),
          Map.entry(ManagerPeerMessage.class, "MANAGER>MANAGER"),
          Map.entry(SubstationRequest.class, CLIENT + ">GATEWAY"),
          Map.entry(SubstationReply.class, "GATEWAY>" + CLIENT));

  @Test
  void allowsEachFamilyOnlyBetweenItsKinds() throws Exception {
    for (Class<?> family : listFamilies(Message.class)) {
      Message message = createMessage(family);
      for (Kind sender : Kind.values()) {
        for (Kind receiver : Kind.values()) {
          String route = sender + ">" + receiver;
          assertThat(MessagePolicy.isAllowed(sender, receiver, message))
              .as("%s %s", family.getSimpleName(), route)
              .isEqualTo(route.matches(ALLOWED_ROUTES.get(family)));
        }
      }
    }
  }

  /** Returns the subtypes of {@code type} that have allowed routes, and fails if one has none. */
  private static List<Class<?>> listFamilies(Class<?> type) {
    if (ALLOWED_ROUTES.containsKey(type)) {
      return List.of(type);
    }
    assertThat(type.isSealed()).as("ALLOWED_ROUTES covers %s", type.getName()).isTrue();
    return Stream.of(type.getPermittedSubclasses())
        .flatMap(subtype -> listFamilies(subtype).stream())
        .toList();
  }

  /** Returns a message of {@code type} whose components are zero or null. */
  private static Message createMessage(Class<?> type) throws ReflectiveOperationException {
    if (type.isSealed()) {
      return createMessage(type.getPermittedSubclasses()[0]);
    }
    var constructor = type.getConstructors()[0];
    return (Message)
        constructor.newInstance(
            Stream.of(constructor.getParameterTypes())
                .map(each -> Array.get(Array.newInstance(each, 1), 0))
                .toArray());
  }
}
