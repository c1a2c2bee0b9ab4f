package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment.CommandGap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@link CommandGap}s of this gateway's groups. */
final class CommandGaps {
  private record Reader(int groupId, int streamId) {}

  private final Map<Reader, List<CommandGap>> gapsByReader = new HashMap<>();

  void setGaps(List<CommandGap> gaps) {
    gapsByReader.clear();
    for (CommandGap gap : gaps) {
      gapsByReader
          .computeIfAbsent(new Reader(gap.groupId(), gap.streamId()), _ -> new ArrayList<>())
          .add(gap);
    }
  }

  List<CommandGap> listGaps(int groupId, int streamId) {
    return gapsByReader.isEmpty()
        ? List.of()
        : gapsByReader.getOrDefault(new Reader(groupId, streamId), List.of());
  }
}
