package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Has the other holders of this worker's components check its archive, after it has archived a
 * snapshot or restarted. Until each has finished a pass of its {@link ArchiveRepair}, this worker
 * may have the only copy of a snapshot, and the managers do not let it stop.
 */
public final class ArchiveAnnouncer {
  private final Environment environment;
  private final Supplier<Set<String>> getHolders;
  private final Set<String> confirmedHolders = new HashSet<>();
  private long requestId;
  private boolean isConfirmed = true;

  /** {@code getHolders} returns those of the assigned components. */
  public ArchiveAnnouncer(Environment environment, Supplier<Set<String>> getHolders) {
    this.environment = environment;
    this.getHolders = getHolders;
  }

  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Starts again, because the archive has gained a snapshot. */
  public void announceArchive() {
    isConfirmed = false;
    requestId = environment.random().nextLong();
    confirmedHolders.clear();
    confirmedHolders.add(environment.nodeName());
  }

  /** Asks the holders that have not answered. Call it periodically, once there is an assignment. */
  public void sendRequests() {
    if (isConfirmed) {
      return;
    }
    isConfirmed = true;
    for (String holder : getHolders.get()) {
      if (!confirmedHolders.contains(holder)) {
        isConfirmed = false;
        environment
            .transport()
            .send(holder, Transport.TrafficClass.BULK, new TransferMessage.CheckArchive(requestId));
      }
    }
  }

  public void handleReply(String holder, TransferMessage.ArchiveChecked reply) {
    if (reply.transferId() == requestId) {
      confirmedHolders.add(holder);
    }
  }
}
