package io.bumpless.protocol;

/** Everything that crosses a connection, grouped by the roles that send and receive it. */
public sealed interface Message
    permits StreamMessage,
        WorkerPeerMessage,
        WorkerCommand,
        WorkerReport,
        GatewayPeerMessage,
        ResultPeerMessage,
        GatewayCommand,
        GatewayReport,
        ManagerPeerMessage,
        AssignmentMessage,
        LineageMessage,
        TraceRequest,
        TraceReply,
        ArtifactMessage,
        SubstationRequest,
        SubstationReply,
        ClusterFileMessage,
        RenewalMessage {}
