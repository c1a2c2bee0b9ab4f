package io.bumpless.runtime.transport;

import io.netty.channel.IoEventLoop;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The threads of a transport.
 *
 * @param cycleLoop runs the role and its cycle connections, so a cycle crosses no thread
 * @param clientLoops run the handshakes and most client connections of a gateway; otherwise empty
 * @param bulkLoop encodes and encrypts bulk traffic
 * @param connector verifies certificates
 */
public record TransportThreads(
    IoEventLoop cycleLoop,
    List<IoEventLoop> clientLoops,
    IoEventLoop bulkLoop,
    Executor connector) {}
