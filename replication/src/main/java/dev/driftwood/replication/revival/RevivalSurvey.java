package dev.driftwood.replication.revival;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.ratis.PriorIncarnation;
import dev.driftwood.replication.wire.NodeInventory;
import dev.driftwood.replication.witness.LogPosition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the nodes that are left have said, and what follows from it for each group. Immutable. */
final class RevivalSurvey {
    private final ClusterMap map;
    private final Map<NodeId, NodeInventory> nodes = new TreeMap<>();
    private final Map<GroupId, List<GroupCopy>> copies = new HashMap<>();
    private final Map<GroupId, Integer> fencedIn = new HashMap<>();

    RevivalSurvey(ClusterMap map, Collection<NodeInventory> inventories) {
        this.map = map;
        inventories.forEach(inventory -> nodes.put(NodeId.parse(inventory.getNode()), inventory));
        nodes.forEach((node, inventory) -> {
            inventory.getCopiesList().stream()
                    .map(entry -> new GroupCopy(node, entry))
                    .forEach(copy -> copies.computeIfAbsent(copy.group(), _ -> new ArrayList<>())
                            .add(copy));
            inventory.getFloorsMap().forEach((group, floor) -> {
                if (!GroupCopy.positionOf(floor).equals(PriorIncarnation.UNKNOWN_END)) {
                    fencedIn.merge(
                            GroupId.of(group),
                            RecoveryEpoch.of(floor.getIndex()).number(),
                            Math::max);
                }
            });
        });
    }

    ClusterMap map() {
        return map;
    }

    Map<NodeId, NodeInventory> nodes() {
        return Collections.unmodifiableMap(nodes);
    }

    Stream<GroupCopy> copies() {
        return copies.values().stream().flatMap(List::stream);
    }

    Stream<GroupCopy> copiesOf(GroupId group) {
        return copies.getOrDefault(group, List.of()).stream();
    }

    /**
     * Later than any that these nodes know of. Two revivals that know nothing of each other have asked different nodes,
     * so the first storage node that answers picks the lane.
     */
    RecoveryEpoch nextEpoch(Instant now) {
        int latest = Stream.of(
                        nodes.values().stream().map(NodeInventory::getEpoch),
                        copies().map(GroupCopy::epoch),
                        fencedIn.values().stream(),
                        map.groups().stream()
                                .map(group ->
                                        RecoveryEpoch.of(group.votersIndex()).number()))
                .flatMap(epochs -> epochs)
                .reduce(0, Math::max);
        List<NodeId> storage = map.members().stream()
                .filter(member -> member.role() == Role.STORAGE)
                .map(Member::id)
                .toList();
        int lane = storage.stream()
                .filter(nodes::containsKey)
                .findFirst()
                .or(() -> storage.stream().filter(this::hasSuccessor).findFirst())
                .map(storage::indexOf)
                .orElse(0);
        return new RecoveryEpoch(latest).next(lane, now);
    }

    /**
     * The group's newest replica, if the nodes that are left can elect it. By Raft's own rules it then has every saved write.
     * That does not hold if disks have gone back behind the map, and a revival that has begun must be finished.
     */
    Optional<GroupCopy> electableCopyOf(GroupId group) {
        return currentCopiesOf(group)
                .max(Comparator.comparing(GroupCopy::end, LogPosition.BY_AGE))
                .filter(newest -> newest.epoch() >= fencedIn.getOrDefault(group, 0))
                .filter(newest -> map.group(group).stream().allMatch(newest::hasHeardOf))
                .filter(newest -> !newest.electorates().isEmpty())
                .filter(newest ->
                        newest.electorates().stream().allMatch(voters -> wouldElect(voters, group, newest.end())));
    }

    /** Whether it belongs to a new cluster, and its founders have yet to elect their first leader. */
    boolean isAboutToBegin(GroupId group) {
        return copiesOf(group).findAny().isEmpty()
                && map.group(group)
                        .filter(placement -> !placement.hasHistory())
                        .filter(placement -> wouldElect(placement.voters(), group, LogPosition.NONE))
                        .isPresent();
    }

    /** Whether anything shows that the group has run, apart from copies that may be from a history that was given up. */
    boolean hasRun(GroupId group) {
        return map.group(group).isPresent()
                || fencedIn.containsKey(group)
                || currentCopiesOf(group).findAny().isPresent();
    }

    private Stream<GroupCopy> currentCopiesOf(GroupId group) {
        return copiesOf(group).filter(copy -> copy.entry().getIsCurrent());
    }

    private boolean wouldElect(Collection<NodeId> voters, GroupId group, LogPosition candidate) {
        long votes = voters.stream()
                .flatMap(voter -> Stream.ofNullable(nodes.get(voter)))
                .filter(voter -> !voter.containsFloors(group.value())
                        || LogPosition.BY_AGE.compare(
                                        candidate, GroupCopy.positionOf(voter.getFloorsOrThrow(group.value())))
                                >= 0)
                .count();
        return votes > voters.size() / 2;
    }

    private boolean hasSuccessor(NodeId member) {
        return nodes.keySet().stream().anyMatch(node -> node.name().equals(member.name()));
    }
}
