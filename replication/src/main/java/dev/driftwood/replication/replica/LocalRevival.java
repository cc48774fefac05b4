package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.FromAncestor;
import dev.driftwood.replication.wire.Revive;
import dev.driftwood.replication.wire.Revived;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One node's part in a {@link Revival}. One thread owns it. */
final class LocalRevival {
    private static final Duration POLL = Duration.ofMillis(50);

    private final ReplicaHost host;
    private final LocalReplicas replicas;
    private final Revive request;
    private final Deadline deadline;
    private final GoneNodes gone;
    private final Set<GroupId> revived = new HashSet<>();

    LocalRevival(ReplicaHost host, LocalReplicas replicas, Revive request, Deadline deadline) {
        this.host = host;
        this.replicas = replicas;
        this.request = request;
        this.deadline = deadline;
        this.gone = GoneNodes.parse(host, request.getGoneList());
    }

    Revived run() throws CallFailed, IOException, NotApplied {
        gone.giveUpOnceItIsSafe(deadline);
        BooleanSupplier isReady =
                () -> host.witnesses().isCleared() && host.witnesses().isVouchedFor();
        deadline.await(isReady);
        if (!isReady.getAsBoolean()) {
            throw new CallFailed.Refused("no witnesses vouch for this disk");
        }
        RecoveryEpoch present = RecoveryEpoch.awaitNew(InstantSource.system(), deadline);
        if (request.getFromCopiesCount() > 0) {
            reviveFromCopies(present);
        } else {
            reviveAll(present);
        }
        return Revived.newBuilder()
                .addAllGroups(revived.stream().map(GroupId::value).toList())
                .addAllChildren(revived.stream()
                        .flatMap(group -> replicas.get(group).stream())
                        .flatMap(parent -> parent.splits().stream())
                        .map(split -> split.child().value())
                        .toList())
                .build();
    }

    private void reviveFromCopies(RecoveryEpoch present) throws CallFailed, IOException, NotApplied {
        for (FromAncestor order : request.getFromCopiesList()) {
            GroupId from = GroupId.of(order.getAncestor());
            LocalReplica source = replicas.get(from).orElseThrow(() -> new NotApplied(from + " is not ready"));
            if (order.getGroup() == order.getAncestor()) {
                if (host.maps()
                        .current()
                        .group(from)
                        .filter(group -> group.hosts().contains(host.self()))
                        .isPresent()) {
                    throw new NotApplied("by this node's map, it is no former holder of " + from);
                }
                replicas.revive(source, present, deadline);
            } else {
                replicas.reviveFromAncestor(
                        new ShardId(order.getGroup()), SplitState.decode(order.getRange()), source, present);
            }
            revived.add(GroupId.of(order.getGroup()));
        }
    }

    private void reviveAll(RecoveryEpoch present) throws CallFailed, IOException, NotApplied {
        for (int group : request.getFromRetiredList()) {
            if (new RetiredCopies(host, replicas).revive(GroupId.of(group), present, deadline)) {
                revived.add(GroupId.of(group));
            }
        }
        // An empty replica may be a child's, whose keys are all in its parent here. So those come last.
        while (reviveEach(replica -> !isEmpty(replica), present) || !finishSplits()) {
            if (!deadline.pause(POLL)) {
                throw new NotApplied("a revived shard has yet to finish a split");
            }
        }
        for (GroupPlacement group : host.maps().current().groupsOn(host.self())) {
            // On a disk that has only just been cleared, the upkeep may not have made it yet.
            if (group.isChild() && group.voters().contains(host.self())) {
                replicas.create(group.id());
            }
        }
        reviveEach(LocalRevival::isEmpty, present);
    }

    /** Returns whether there were any. */
    private boolean reviveEach(Predicate<LocalReplica> due, RecoveryEpoch present)
            throws CallFailed, IOException, NotApplied {
        var heirs = new ArrayList<LocalReplica>();
        for (LocalReplica replica : replicas.all()) {
            if (due.test(replica) && isHeir(replica)) {
                heirs.add(replica);
            }
        }
        for (LocalReplica replica : heirs) {
            revive(replica, present);
            revived.add(replica.group());
        }
        return !heirs.isEmpty();
    }

    /** An empty child's keys may be in an ancestor here that is not revived, and has yet to catch up. The nearest has the highest number. */
    private void revive(LocalReplica replica, RecoveryEpoch present) throws CallFailed, IOException, NotApplied {
        ClusterMap map = host.maps().current();
        Optional<LocalReplica> ancestor = replicas.all().stream()
                .filter(other -> isEmpty(replica) && !other.isDamaged())
                .filter(other ->
                        Survivors.Copy.of(other, host.self()).descendantsIn(map).anyMatch(replica.group()::equals))
                .max(Comparator.comparingInt(other -> other.group().value()));
        if (ancestor.isPresent() && replica.group() instanceof ShardId child) {
            replicas.reviveFromAncestor(child, map.rangeOf(child).orElseThrow(), ancestor.get(), present);
        } else {
            replicas.revive(replica, present, deadline);
        }
    }

    /**
     * Takes the next step of each split that a last copy was in the middle of, or had missed. Returns whether none is
     * left. A child that lives on by itself must not be born again, so for that one the parent only lets go of the keys.
     */
    private boolean finishSplits() throws NotApplied {
        boolean finished = true;
        for (LocalReplica parent : replicas.all()) {
            Optional<ShardId> pending = parent.lineage().pending().map(CompletedSplit::child);
            Optional<MissedSplit> missed =
                    MissedSplit.of(parent.context(), host.maps().current());
            if (!parent.context().roster().voters().equals(Set.of(host.self()))
                    || (pending.isEmpty() && missed.isEmpty())) {
                continue;
            }
            finished = false;
            ShardId child = pending.orElseGet(() -> missed.orElseThrow().child());
            boolean isBornHere = !isTaken(child)
                    && (inherits(child)
                            || request.getUnclaimedList().contains(child.value())
                            || host.maps().current().group(child).isEmpty())
                    && (pending.isPresent()
                            || replicas.get(child).map(LocalRevival::isEmpty).orElse(true));
            Batch.Builder steps = Batch.newBuilder();
            if (pending.isEmpty()) {
                steps.addCommands(SplitState.begin(missed.orElseThrow().range()));
            }
            if (isBornHere) {
                revived.add(child);
            } else {
                steps.addCommands(SplitState.end(child));
            }
            if (steps.getCommandsCount() > 0 && parent.isLeader()) {
                // Each step names what it expects to find, so the next turn may repeat it.
                var _ = parent.raft().leadership().commit(steps.build());
            }
        }
        return finished;
    }

    /** A listener will do, if it has more than a voter that is left. If none is left, the retired copies may have more. */
    private boolean isHeir(LocalReplica replica) throws NotApplied {
        return !replica.isDamaged()
                && (replica.raft().electorates().stream().anyMatch(gone::leaveAMinorityOf)
                        || hasMissedTheLostVoters(replica))
                && !isTaken(replica.group())
                && inherits(replica.group());
    }

    /** The map's voters were committed. A log that ends before them, or has passed that entry without them, knows only earlier ones. */
    private boolean hasMissedTheLostVoters(LocalReplica replica) {
        ApplyContext own = replica.context();
        long end = replica.raft().end().index();
        return !isEmpty(replica)
                && host.maps()
                        .current()
                        .group(replica.group())
                        .filter(group -> gone.leaveAMinorityOf(group.voters()))
                        .map(GroupPlacement::votersIndex)
                        .filter(index -> end < index || (own.roster().index() < index && own.index() >= index))
                        .isPresent();
    }

    /** Of a child that the map has not heard of, the founders say what the map would. */
    private boolean inherits(GroupId id) throws NotApplied {
        Optional<GroupPlacement> group = host.maps()
                .current()
                .group(id)
                .or(() -> foundersOf(id).map(founders -> GroupPlacement.founded(id, List.copyOf(founders))));
        return group.isPresent()
                && new Survivors(host, gone).heirOf(group.get()).equals(Optional.of(host.self()));
    }

    private Optional<Set<NodeId>> foundersOf(GroupId child) {
        return replicas.all().stream()
                .map(LocalReplica::lineage)
                .flatMap(lineage -> Stream.concat(lineage.splits().stream(), lineage.pending().stream()))
                .filter(split -> split.child().equals(child))
                .map(split -> split.founders().voters())
                .findAny();
    }

    private static boolean isEmpty(LocalReplica replica) {
        return replica.raft().end().index() < 0;
    }

    private boolean isTaken(GroupId group) {
        return request.getTakenList().contains(group.value());
    }
}
