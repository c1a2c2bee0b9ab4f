package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationReply.AbsentLink;
import io.bumpless.protocol.SubstationRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the absent delayed links of a range of ticks, page by page from each group's gateways. */
final class AbsentLinkQuery {

  /** The progress in one group. */
  private static final class Cursor {
    final Substation.Group group;
    long nextTick;
    int gatewayIndex;
    boolean hasAdvanced;

    Cursor(Substation.Group group, long nextTick) {
      this.group = group;
      this.nextTick = nextTick;
      this.gatewayIndex = group.groupId();
    }
  }

  private final long endTick;
  private final Consumer<List<AbsentLink>> onCompletion;
  private final Map<Integer, Cursor> cursorsByGroupId = new TreeMap<>();
  private final List<AbsentLink> links = new ArrayList<>();

  AbsentLinkQuery(
      List<Substation.Group> groups,
      long firstTick,
      long endTick,
      Consumer<List<AbsentLink>> onCompletion) {
    this.endTick = endTick;
    this.onCompletion = onCompletion;
    if (firstTick < endTick) {
      groups.forEach(group -> cursorsByGroupId.put(group.groupId(), new Cursor(group, firstTick)));
    }
  }

  /** Asks the next gateway of each group that has not advanced since the last call. */
  void retryRequests() {
    for (Cursor cursor : cursorsByGroupId.values()) {
      if (!cursor.hasAdvanced) {
        cursor.gatewayIndex++;
        requestPage(cursor);
      }
      cursor.hasAdvanced = false;
    }
  }

  void handlePage(SubstationReply.AbsentLinks page) {
    Cursor cursor = cursorsByGroupId.get(page.groupId());
    if (cursor == null
        || page.firstTick() != cursor.nextTick
        || page.endTick() <= cursor.nextTick) {
      return;
    }
    page.links().stream().filter(link -> link.tick() < endTick).forEach(links::add);
    cursor.nextTick = page.endTick();
    cursor.hasAdvanced = true;
    if (cursor.nextTick < endTick) {
      requestPage(cursor);
    } else {
      cursorsByGroupId.remove(page.groupId());
    }
  }

  boolean isComplete() {
    return cursorsByGroupId.isEmpty();
  }

  void reportLinks() {
    links.sort(Comparator.comparingLong(AbsentLink::tick));
    onCompletion.accept(links);
  }

  private void requestPage(Cursor cursor) {
    List<GatewaySession> sessions = cursor.group.sessions();
    sessions
        .get(Math.floorMod(cursor.gatewayIndex, sessions.size()))
        .sendQuery(
            new SubstationRequest.ReadAbsentLinks(
                cursor.group.groupId(), cursor.nextTick, endTick));
  }
}
