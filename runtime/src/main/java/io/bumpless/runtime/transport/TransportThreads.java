package io.bumpless.runtime.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;

/**
 * The threads of a transport.
 *
 * @param cycleLoop runs the role and its cycle connections, so a cycle crosses no thread
 * @param bulkLoop encodes and encrypts bulk traffic
 * @param connector resolves host names and verifies certificates
 */
public record TransportThreads(EventLoop cycleLoop, EventLoop bulkLoop, Executor connector) {}
