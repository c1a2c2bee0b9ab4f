package io.bumpless.runtime.transport;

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
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.security.Identity.Kind;

/** Which kind of certificate may send which messages to which. */
final class MessagePolicy {
  private MessagePolicy() {}

  static boolean isAllowed(Kind sender, Kind receiver, Message message) {
    return switch (message) {
      case StreamMessage _ -> hasStreams(sender) && hasStreams(receiver);
      case SubstationRequest _ -> !sender.isNode() && receiver == Kind.GATEWAY;
      case SubstationReply _ -> sender == Kind.GATEWAY && !receiver.isNode();
      case GatewayPeerMessage _, ResultPeerMessage _ ->
          sender == Kind.GATEWAY && receiver == Kind.GATEWAY;
      case WorkerPeerMessage _ -> sender == Kind.WORKER && receiver == Kind.WORKER;
      case ManagerPeerMessage _, ArtifactMessage.Poll _, ArtifactMessage.Holdings _ ->
          sender == Kind.MANAGER && receiver == Kind.MANAGER;
      case LineageMessage.QueryActivation _ -> hasStreams(sender) && receiver == Kind.MANAGER;
      case LineageMessage.Activation _ -> sender == Kind.MANAGER && hasStreams(receiver);
      case LineageMessage.QueryLastInput _ -> sender == Kind.MANAGER && receiver == Kind.GATEWAY;
      case LineageMessage.LastInput _ -> sender == Kind.GATEWAY && receiver == Kind.MANAGER;
      case AssignmentMessage.Update _ -> sender == Kind.MANAGER && hasStreams(receiver);
      case AssignmentMessage.MissingBase _ -> hasStreams(sender) && receiver == Kind.MANAGER;
      case TraceRequest _ -> sender == Kind.MANAGER && hasStreams(receiver);
      case TraceReply _ -> hasStreams(sender) && receiver == Kind.MANAGER;
      case ArtifactMessage.Request _ -> storesJars(sender) && receiver == Kind.MANAGER;
      case ArtifactMessage.Reply _ -> sender == Kind.MANAGER && storesJars(receiver);
      case WorkerCommand _ -> sender == Kind.MANAGER && receiver == Kind.WORKER;
      case WorkerReport _ -> sender == Kind.WORKER && receiver == Kind.MANAGER;
      case GatewayCommand _ -> sender == Kind.MANAGER && receiver == Kind.GATEWAY;
      case ClusterFileMessage.Request _ -> receiver.isNode();
      case ClusterFileMessage.Offer _ -> sender.isNode() && receiver == Kind.MANAGER;
      case ClusterFileMessage.Files _ -> sender.isNode();
      case RenewalMessage.Request _ -> sender.isNode() && receiver == Kind.MANAGER;
      case RenewalMessage.Certificate _ -> sender == Kind.MANAGER && receiver.isNode();
      case GatewayReport _ -> sender == Kind.GATEWAY && receiver == Kind.MANAGER;
    };
  }

  static boolean mayActFor(Identity identity, String substation) {
    return identity.kind() == Kind.CONCENTRATOR
        || (identity.kind() == Kind.SUBSTATION && identity.name().equals(substation));
  }

  static boolean mayReadResults(Identity identity) {
    return !identity.kind().isNode() && identity.kind() != Kind.SUBSTATION;
  }

  private static boolean storesJars(Kind kind) {
    return kind == Kind.WORKER || kind == Kind.MANAGER;
  }

  private static boolean hasStreams(Kind kind) {
    return kind == Kind.WORKER || kind == Kind.GATEWAY;
  }
}
