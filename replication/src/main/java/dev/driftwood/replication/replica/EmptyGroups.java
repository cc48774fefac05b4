package dev.driftwood.replication.replica;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.replica.Survivors.Copy;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.FromAncestor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The groups whose hosts have nothing left, or less than a copy that a {@link Revival} would otherwise destroy. A former
 * holder deletes its replica once the group answers again. And a copy of an ancestor that has not finished a split is replaced,
 * if that ancestor's heir is another survivor. So each such group is first revived from the newest copy that has its keys.
 *
 * <p>Why that is safe. The group has lost its majority, and all of its hosts that are left have said that they have less.
 * An ancestor's replica is only read, so a revival that gets no further leaves it as it was. And no heir is revived until
 * this is done, so a repeat asks the same nodes, and finds what has been made.
 */
final class EmptyGroups {
    private final Survivors survivors;
    private final GoneNodes gone;
    private final Map<NodeId, List<FromAncestor>> orders = new HashMap<>();
    private final Set<GroupId> taken = new HashSet<>();
    private final Map<GroupId, NodeId> formerHolders = new HashMap<>();
    private ClusterMap map;

    /** The storage nodes that answer, if a group that has moved is behind on all its hosts. */
    private List<NodeId> running = List.of();

    EmptyGroups(Survivors survivors, ClusterMap map) throws NotApplied {
        this.survivors = survivors;
        this.gone = survivors.gone();
        this.map = map;
        searchFormerHolders();
        for (GroupPlacement group : map.groups().stream()
                .sorted(Comparator.comparingInt(each -> each.id().value()))
                .toList()) {
            if (group.id() instanceof ShardId
                    && gone.leaveAMinorityOf(group.voters())
                    && holdersOf(group).size() > 1) {
                searchBelow(group);
            }
        }
        for (GroupPlacement group : map.groups()) {
            if (group.isChild() && gone.leaveAMinorityOf(group.voters()) && !taken.contains(group.id())) {
                searchAbove(group);
            }
        }
    }

    /** With the splits that only the survivors know of. */
    ClusterMap map() {
        return map;
    }

    /** The groups that each node is to revive. */
    Map<NodeId, List<FromAncestor>> orders() {
        return orders;
    }

    /** Those, and any that an earlier revival made on a node that the map does not name yet. No heir may revive them again. */
    Set<GroupId> taken() {
        return taken;
    }

    private void searchFormerHolders() throws NotApplied {
        List<GroupPlacement> behind = survivors.behindAmong(map.groups().stream()
                .filter(group -> group.votersIndex() > 0 && gone.leaveAMinorityOf(group.voters()))
                .toList());
        running = behind.isEmpty()
                ? List.of()
                : gone.possibleHoldersOf(behind.getFirst().id());
        for (GroupPlacement group : behind) {
            Optional<Copy> best = survivors.copiesOf(group.id(), running).stream()
                    .filter(copy -> !copy.isEmpty())
                    .max(Survivors.byMeritFor(group))
                    .filter(copy -> !group.hosts().contains(copy.holder()));
            if (best.isPresent()) {
                taken.add(group.id());
                formerHolders.put(group.id(), best.get().holder());
                if (!isRevivedElsewhere(group, best.get())) {
                    order(group, best.get(), FromAncestor.newBuilder());
                }
            }
        }
    }

    private List<NodeId> holdersOf(GroupPlacement group) {
        return gone.leftOf(Stream.concat(group.hosts().stream(), Stream.ofNullable(formerHolders.get(group.id())))
                .toList());
    }

    private void searchBelow(GroupPlacement parent) throws NotApplied {
        var copies = new ArrayList<>(survivors.copiesOf(parent.id(), holdersOf(parent)));
        copies.forEach(this::noteSplitsOf);
        List<GroupPlacement> children = copies.stream()
                .flatMap(copy -> copy.descendantsIn(map))
                .distinct()
                .flatMap(child -> map.group(child).stream())
                .filter(child -> gone.leaveAMinorityOf(child.voters()))
                .toList();
        List<NodeId> nodes = Stream.concat(Stream.of(parent), children.stream())
                .flatMap(group -> holdersOf(group).stream())
                .distinct()
                .toList();
        var lost = new ArrayList<GroupPlacement>();
        for (GroupPlacement child : children) {
            List<Copy> own = survivors.copiesOf(child.id(), nodes);
            if (own.stream().anyMatch(copy -> isRevivedElsewhere(child, copy))) {
                taken.add(child.id());
            } else if (own.stream()
                    .allMatch(copy -> copy.isEmpty() || !child.hosts().contains(copy.holder()))) {
                lost.add(child);
            }
            copies.addAll(own);
        }
        for (GroupPlacement child : lost) {
            if (taken.add(child.id())) {
                orderFromAncestor(child, copies);
            }
        }
    }

    /**
     * A sleeper's copy of an ancestor bears a child again only if it is the heir of both, and of any shard in between. Otherwise
     * it is deleted, or lets go of the keys. A former holder is asked only for a child that a repeat would find there.
     */
    private void searchAbove(GroupPlacement child) throws NotApplied {
        List<NodeId> hosts = gone.leftOf(child.hosts());
        List<GroupPlacement> ancestors = ancestorsOf(child);
        boolean sharesItsHeir = ancestors.stream()
                .allMatch(ancestor -> !taken.contains(ancestor.id()) && hosts.equals(gone.leftOf(ancestor.hosts())));
        if (sharesItsHeir || !survivors.copiesOf(child.id(), hosts).stream().allMatch(Copy::isEmpty)) {
            return;
        }
        List<NodeId> nodes = child.votersIndex() == 0
                ? hosts
                : Stream.concat(hosts.stream(), running.stream()).distinct().toList();
        var copies = new ArrayList<Copy>();
        for (GroupPlacement ancestor : ancestors) {
            copies.addAll(survivors.copiesOf(ancestor.id(), nodes));
        }
        if (copies.stream().flatMap(copy -> copy.descendantsIn(map)).anyMatch(child.id()::equals)) {
            taken.add(child.id());
            orderFromAncestor(child, copies);
        }
    }

    /** A child's parent is the nearest shard before it that has a lower number. */
    private List<GroupPlacement> ancestorsOf(GroupPlacement child) {
        List<ShardId> shards = map.shards().stream().map(Shard::id).toList();
        var ancestors = new ArrayList<GroupPlacement>();
        GroupPlacement last = child;
        for (ShardId shard : shards.subList(
                        0, shards.indexOf(new ShardId(child.id().value())))
                .reversed()) {
            if (last.isChild() && shard.value() < last.id().value()) {
                last = map.group(shard).orElseThrow();
                ancestors.add(last);
            }
        }
        return ancestors;
    }

    /** A nearer ancestor has a higher number, and was split off later than the further one's copy ends. */
    private void orderFromAncestor(GroupPlacement child, List<Copy> copies) {
        Copy best = copies.stream()
                .filter(copy -> copy.descendantsIn(map).anyMatch(child.id()::equals))
                .max(Comparator.<Copy>comparingInt(copy -> copy.group().value())
                        .thenComparing(Survivors.byMeritFor(child)))
                .orElseThrow();
        HashRange range = map.rangeOf(new ShardId(child.id().value())).orElseThrow();
        order(child, best, FromAncestor.newBuilder().setRange(SplitState.encode(range)));
    }

    /** It goes first, so that a child is copied before a former holder revives its ancestor. */
    private void order(GroupPlacement group, Copy source, FromAncestor.Builder order) {
        orders.computeIfAbsent(source.holder(), _ -> new ArrayList<>())
                .addFirst(order.setGroup(group.id().value())
                        .setAncestor(source.group().value())
                        .build());
    }

    private static boolean isRevivedElsewhere(GroupPlacement group, Copy copy) {
        return !group.hosts().contains(copy.holder())
                && RecoveryEpoch.of(copy.end().index()).number()
                        > RecoveryEpoch.of(group.votersIndex()).number();
    }

    private void noteSplitsOf(Copy copy) {
        for (CompletedSplit split : copy.lineage().splits()) {
            if (map.group(split.child()).isEmpty()) {
                map = map.with(
                        new Shard(split.child(), split.range().first()),
                        GroupPlacement.founded(
                                split.child(), List.copyOf(split.founders().voters())));
            }
        }
    }
}
