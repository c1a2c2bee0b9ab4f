package io.bumpless.benchmarks.allocation;

import com.sun.management.ThreadMXBean;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** Reads the heap allocation counters of some threads of another JVM on this machine. */
final class AllocationCounter implements Closeable {
  private final JMXConnector connector;
  private final ThreadMXBean threads;
  private final long[] threadIds;

  /** Attaches to process {@code pid}, and selects its threads that have {@code namePrefix}. */
  @SuppressWarnings("BanJNDI") // The address comes from a process that this benchmark started.
  AllocationCounter(long pid, String namePrefix) throws IOException, AttachNotSupportedException {
    VirtualMachine machine = VirtualMachine.attach(String.valueOf(pid));
    try {
      connector =
          JMXConnectorFactory.connect(new JMXServiceURL(machine.startLocalManagementAgent()));
    } finally {
      machine.detach();
    }
    threads =
        ManagementFactory.getPlatformMXBean(
            connector.getMBeanServerConnection(), ThreadMXBean.class);
    threadIds =
        Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
            .filter(thread -> thread != null && thread.getThreadName().startsWith(namePrefix))
            .mapToLong(ThreadInfo::getThreadId)
            .toArray();
    if (threadIds.length == 0) {
      connector.close();
      throw new IOException("process pid=%d has no thread named %s*".formatted(pid, namePrefix));
    }
  }

  long readAllocatedBytes() {
    return Arrays.stream(threads.getThreadAllocatedBytes(threadIds)).sum();
  }

  @Override
  public void close() throws IOException {
    connector.close();
  }
}
