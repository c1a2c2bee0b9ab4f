package io.bumpless.manager.assignment;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.protocol.assignment.EntryKey;
import io.bumpless.protocol.codec.EncodedList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.agrona.collections.Object2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The assignments of the nodes of one role, as shared entries. An owner, such as a component,
 * provides entries and subscribes nodes to keys. A node's assignment is the provided entries to
 * which any owner subscribes it. Replacing what one owner contributes takes time in proportion to
 * that contribution, and the table records the edits that result for each node.
 */
final class EntryTable {
  private static final Codec<AssignmentEntry> CODEC = Codec.of(AssignmentEntry.class);

  /** What one owner provides, and that it subscribes each of {@code nodes} to {@code keys}. */
  record Contribution(
      List<? extends AssignmentEntry> entries, List<String> nodes, List<EntryKey> keys) {
    static final Contribution NONE = new Contribution(List.of(), List.of(), List.of());

    /**
     * Returns a contribution that subscribes {@code nodes} to {@code entries} and to {@code keys}.
     */
    static Contribution createFor(
        List<String> nodes, List<? extends AssignmentEntry> entries, Collection<EntryKey> keys) {
      List<EntryKey> allKeys = new ArrayList<>(entries.size() + keys.size());
      entries.forEach(entry -> allKeys.add(entry.getKey()));
      allKeys.addAll(keys);
      return new Contribution(entries, nodes, allKeys);
    }

    static Contribution createUnsubscribed(List<? extends AssignmentEntry> entries) {
      return new Contribution(entries, List.of(), List.of());
    }
  }

  /** An entry, which is encoded once for all its nodes. */
  private record Value(AssignmentEntry entry, byte[] encoding, long hash) {
    static Value create(AssignmentEntry entry) {
      byte[] encoding = CODEC.encode(entry);
      CRC32 high = new CRC32();
      CRC32C low = new CRC32C();
      high.update(encoding);
      low.update(encoding);
      // Digests are sums, in which the linearity of the checksums could cancel two edits.
      long hash = (high.getValue() << Integer.SIZE | low.getValue()) * 0x9E3779B97F4A7C15L;
      return new Value(entry, encoding, hash ^ hash >>> Integer.SIZE);
    }
  }

  /** One shared key. */
  private static final class Slot {
    final BitSet nodeIndexes = new BitSet(0);
    @Nullable Value value;
    @Nullable Object owner;
  }

  /** One node's assignment. */
  private static final class Node {
    final String name;
    final int index;
    final Object2IntHashMap<EntryKey> subscriptionCounts = new Object2IntHashMap<>(0);
    Map<EntryKey, Value> privateValues = Map.of();

    /** The value at the last {@link #takeDeltas} of each key that may have changed since. */
    Map<EntryKey, @Nullable Value> previousValues = new LinkedHashMap<>();

    long digest;

    Node(String name, int index) {
      this.name = name;
      this.index = index;
    }

    void recordEdit(EntryKey key, @Nullable Value previous) {
      if (!previousValues.containsKey(key)) {
        previousValues.put(key, previous);
      }
    }
  }

  private final Map<EntryKey, Slot> slots = new HashMap<>();
  private final Map<Object, Contribution> contributionsByOwner = new HashMap<>();
  private final Map<String, Node> nodesByName = new HashMap<>();
  private final List<Node> nodes = new ArrayList<>();

  /** Replaces what {@code owner} contributes. Owners are compared by {@code equals}. */
  void setContribution(Object owner, Contribution contribution) {
    Contribution old =
        Objects.requireNonNullElse(
            contribution.equals(Contribution.NONE)
                ? contributionsByOwner.remove(owner)
                : contributionsByOwner.put(owner, contribution),
            Contribution.NONE);
    setValues(owner, old.entries(), contribution.entries());
    if (!old.nodes().equals(contribution.nodes())) {
      changeSubscriptions(contribution.nodes(), contribution.keys(), 1);
      changeSubscriptions(old.nodes(), old.keys(), -1);
    } else if (!old.keys().equals(contribution.keys())) {
      int sameCount = countCommonPrefix(old.keys(), contribution.keys());
      changeSubscriptions(old.nodes(), skipKeys(contribution.keys(), sameCount), 1);
      changeSubscriptions(old.nodes(), skipKeys(old.keys(), sameCount), -1);
    }
  }

  /** Replaces the provided entry that has the same key. Its owner and its nodes stay. */
  void replaceEntry(AssignmentEntry entry) {
    EntryKey key = entry.getKey();
    setValue(key, requireNonNull(slots.get(key)), Value.create(entry));
  }

  /** Replaces the entries that only {@code node} has. No owner may provide one of their keys. */
  void setPrivateEntries(String node, List<AssignmentEntry> entries) {
    Node target = getNode(node);
    Map<EntryKey, Value> old = target.privateValues;
    target.privateValues = new LinkedHashMap<>();
    old.forEach(target::recordEdit);
    for (AssignmentEntry entry : entries) {
      Value value = old.get(entry.getKey());
      target.recordEdit(entry.getKey(), value);
      target.privateValues.put(
          entry.getKey(),
          value != null && value.entry().equals(entry) ? value : Value.create(entry));
    }
  }

  boolean hasSubscribers(EntryKey key) {
    Slot slot = slots.get(key);
    return slot != null && !slot.nodeIndexes.isEmpty();
  }

  boolean isSubscribed(String node, EntryKey key) {
    return getNode(node).subscriptionCounts.containsKey(key);
  }

  List<String> listSubscribers(EntryKey key) {
    Slot slot = slots.get(key);
    return slot == null
        ? List.of()
        : slot.nodeIndexes.stream().mapToObj(index -> nodes.get(index).name).toList();
  }

  /** Adds, for each node whose assignment has changed since the last call, that change. */
  void takeDeltas(Map<String, AssignmentDelta> deltasByNode) {
    for (Node node : nodes) {
      long baseDigest = node.digest;
      List<byte[]> encodings = new ArrayList<>();
      List<EntryKey> removedKeys = new ArrayList<>();
      boolean changesPlans = false;
      for (Map.Entry<EntryKey, @Nullable Value> edit : node.previousValues.entrySet()) {
        Value value = findValue(node, edit.getKey());
        long difference = getHash(value) - getHash(edit.getValue());
        if (difference != 0) {
          node.digest += difference;
          changesPlans |= !edit.getKey().isForCheckpoints();
          if (value == null) {
            removedKeys.add(edit.getKey());
          } else {
            encodings.add(value.encoding());
          }
        }
      }
      node.previousValues = new LinkedHashMap<>();
      if (!encodings.isEmpty() || !removedKeys.isEmpty()) {
        deltasByNode.put(
            node.name,
            new AssignmentDelta(
                baseDigest, node.digest, encodeEdits(encodings, removedKeys), changesPlans));
      }
    }
  }

  /** Returns the whole assignment of {@code node} as encoded edits. */
  byte[] encodeAssignment(String node) {
    Node source = getNode(node);
    List<EntryKey> keys = new ArrayList<>(source.privateValues.keySet());
    source.subscriptionCounts.forEachInt((key, _) -> keys.add(key));
    keys.sort(null);
    List<byte[]> encodings = new ArrayList<>(keys.size());
    for (EntryKey key : keys) {
      Value value = findValue(source, key);
      if (value != null) {
        encodings.add(value.encoding());
      }
    }
    return encodeEdits(encodings, List.of());
  }

  /** An entry can pass from one owner to another, in either order of their calls. */
  private void setValues(
      Object owner, List<? extends AssignmentEntry> old, List<? extends AssignmentEntry> entries) {
    int sameKeyCount = 0;
    while (sameKeyCount < Math.min(old.size(), entries.size())
        && old.get(sameKeyCount).getKey().equals(entries.get(sameKeyCount).getKey())) {
      sameKeyCount++;
    }
    for (AssignmentEntry entry : old.subList(sameKeyCount, old.size())) {
      Slot slot = slots.get(entry.getKey());
      if (slot != null && owner.equals(slot.owner)) {
        setValue(entry.getKey(), slot, null);
        releaseIfUnused(entry.getKey(), slot);
      }
    }
    for (AssignmentEntry entry : entries) {
      Slot slot = slots.computeIfAbsent(entry.getKey(), _ -> new Slot());
      slot.owner = owner;
      if (slot.value == null || !slot.value.entry().equals(entry)) {
        setValue(entry.getKey(), slot, Value.create(entry));
      }
    }
  }

  private void setValue(EntryKey key, Slot slot, @Nullable Value value) {
    BitSet indexes = slot.nodeIndexes;
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      nodes.get(index).recordEdit(key, slot.value);
    }
    slot.value = value;
  }

  private void changeSubscriptions(List<String> names, List<EntryKey> keys, int increment) {
    for (String name : names) {
      Node node = getNode(name);
      for (EntryKey key : keys) {
        int oldCount = node.subscriptionCounts.getValue(key);
        int count = oldCount + increment;
        if (count == 0) {
          node.subscriptionCounts.removeKey(key);
        } else {
          node.subscriptionCounts.put(key, count);
        }
        if (count == 0 || oldCount == 0) {
          Slot slot = slots.computeIfAbsent(key, _ -> new Slot());
          node.recordEdit(key, count == 0 ? slot.value : null);
          slot.nodeIndexes.set(node.index, count != 0);
          releaseIfUnused(key, slot);
        }
      }
    }
  }

  private void releaseIfUnused(EntryKey key, Slot slot) {
    if (slot.value == null && slot.nodeIndexes.isEmpty()) {
      slots.remove(key);
    }
  }

  private @Nullable Value findValue(Node node, EntryKey key) {
    Slot slot = slots.get(key);
    return slot != null && slot.nodeIndexes.get(node.index)
        ? slot.value
        : node.privateValues.get(key);
  }

  private Node getNode(String name) {
    return nodesByName.computeIfAbsent(
        name,
        _ -> {
          nodes.add(new Node(name, nodes.size()));
          return nodes.getLast();
        });
  }

  private static long getHash(@Nullable Value value) {
    return value == null ? 0 : value.hash();
  }

  static <T> int countCommonPrefix(List<T> first, List<T> second) {
    int count = 0;
    while (count < Math.min(first.size(), second.size())
        && Objects.equals(first.get(count), second.get(count))) {
      count++;
    }
    return count;
  }

  private static List<EntryKey> skipKeys(List<EntryKey> keys, int count) {
    return keys.subList(count, keys.size());
  }

  private static byte[] encodeEdits(List<byte[]> encodings, List<EntryKey> removedKeys) {
    return new AssignmentEdits(new EncodedList<>(encodings, CODEC::decode), removedKeys).encode();
  }
}
