package io.bumpless.node.raft;

import io.bumpless.runtime.transport.TcpOption;
import org.apache.ratis.thirdparty.io.netty.bootstrap.ChannelInitializerExtension;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Makes the kernel close a Raft connection that has died silently, as after a firewall has lost its
 * state. Ratis has no setting for that, so its copy of Netty loads this class as a service.
 */
public final class KeepaliveExtension extends ChannelInitializerExtension {
  private static final int IDLE_S = 1;
  private static final int TIMEOUT_S = 4;

  /** Call it before Ratis opens its first socket. */
  static void enableExtension() {
    System.setProperty("org.apache.ratis.thirdparty.io.netty.bootstrap.extensions", "serviceload");
  }

  @Override
  public void postInitializeClientChannel(Channel channel) {
    for (TcpOption option : TcpOption.listKeepaliveOptions(IDLE_S, TIMEOUT_S)) {
      channel
          .config()
          .setOption(
              new IntegerUnixChannelOption(option.name(), option.level(), option.number()),
              option.value());
    }
  }

  @Override
  public void postInitializeServerChildChannel(Channel channel) {
    postInitializeClientChannel(channel);
  }
}
