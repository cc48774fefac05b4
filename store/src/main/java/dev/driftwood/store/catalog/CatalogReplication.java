package dev.driftwood.store.catalog;

import com.google.protobuf.BoolValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.store.wire.CatalogInstall;
import dev.driftwood.store.wire.CatalogQuery;
import dev.driftwood.store.wire.CatalogState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** This node's copy of the catalog, and the calls that move segments between it and the groups. Thread-safe. */
final class CatalogReplication {
    @FunctionalInterface
    interface GroupCall<T> {
        T to(GroupRecipient group) throws GroupFailure;
    }

    private final GroupCalls groups;
    private final Map<GroupRecipient, Semaphore> turnsToPush = new ConcurrentHashMap<>();
    private volatile CatalogSnapshot copy = CatalogSnapshot.EMPTY;

    CatalogReplication(GroupCalls groups) {
        this.groups = groups;
    }

    /** It holds nothing that the primary has not committed, and goes back only if the whole cluster has. */
    CatalogSnapshot copy() {
        return copy;
    }

    synchronized void adopt(List<CatalogPartition> committed) {
        copy = copy.merge(committed);
    }

    /** The group's revisions, with everything that it had committed when this call began. */
    CatalogState revisionsAt(GroupRecipient group, Deadline deadline) throws NotApplied {
        CatalogSnapshot before = copy;
        CatalogState reported = query(group, List.of(), deadline);
        for (CatalogPartition undone :
                group.equals(CatalogQuorums.PRIMARY) ? before.undoneAt(reported) : before.supersededAt(reported)) {
            takeBack(undone, group, deadline);
        }
        return reported;
    }

    /** The cluster was restored from a backup while this node ran. Its copy would hide later changes, and overwrite them. */
    private void takeBack(CatalogPartition undone, GroupRecipient group, Deadline deadline) throws NotApplied {
        CatalogPartition present = fetch(group, List.of(undone.number()), deadline).stream()
                .findAny()
                .orElse(CatalogPartition.empty(undone.number()));
        synchronized (this) {
            copy = copy.replace(undone, present);
        }
    }

    /** Brings this node's copy up to the revisions that the group has reported. */
    void pull(GroupRecipient group, CatalogState reported, Deadline deadline) throws NotApplied {
        for (List<Integer> wanted = copy().olderThan(reported);
                !wanted.isEmpty();
                wanted = copy().olderThan(reported)) {
            adopt(fetch(group, wanted, deadline));
            if (copy().olderThan(reported).equals(wanted)) {
                throw new NotApplied(group + " has lost revisions that it reported, as a revived group may");
            }
        }
    }

    /** As many of these segments as fit into one reply, without those that have never been written. */
    List<CatalogPartition> fetch(GroupRecipient group, List<Integer> wanted, Deadline deadline) throws NotApplied {
        return query(group, wanted, deadline).getSegmentsList().stream()
                .map(CatalogPartition::of)
                .toList();
    }

    /** Like {@link #pull}, but a primary that was revived is first {@linkplain CatalogRecovery decided}. Returns its revisions. */
    CatalogState pullFromPrimary(CatalogState reported, Deadline deadline) throws NotApplied {
        CatalogState decided =
                CatalogRecovery.isDecided(reported) ? reported : new CatalogRecovery(groups).decide(deadline);
        pull(CatalogQuorums.PRIMARY, decided, deadline);
        return decided;
    }

    /**
     * Brings a mirror up to this node's copy. Changes do not wait for the slowest mirrors, so pushes to one take turns.
     * Otherwise each would hold and send all that the mirror lacks, and put it further behind.
     */
    void pushToMirror(GroupRecipient mirror, Deadline deadline) throws NotApplied {
        Semaphore turn = turnsToPush.computeIfAbsent(mirror, _ -> new Semaphore(1));
        if (!awaitTurn(turn, deadline)) {
            throw new NotApplied(mirror + " has not confirmed an earlier copy");
        }
        try {
            bringUp(mirror, copy(), deadline);
        } finally {
            turn.release();
        }
    }

    /** False once the deadline has passed or the thread is interrupted. */
    static boolean awaitTurn(Semaphore turn, Deadline deadline) {
        try {
            return turn.tryAcquire(deadline.remainingNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** A mirror that was revived gets all that the primary has by now, and so counts again. */
    private void bringUp(GroupRecipient mirror, CatalogSnapshot snapshot, Deadline deadline) throws NotApplied {
        CatalogState reported = revisionsAt(mirror, deadline);
        if (CatalogRecovery.hasLostNothing(reported)) {
            push(mirror, reported, snapshot, deadline);
            return;
        }
        var _ = pullFromPrimary(revisionsAt(CatalogQuorums.PRIMARY, deadline), deadline);
        push(mirror, reported, copy(), deadline);
        installUntilCertain(
                mirror,
                CatalogInstall.newBuilder()
                        .setMendedAfterRevival(CatalogRecovery.revivalOf(reported))
                        .build(),
                deadline);
    }

    /** Brings a group that has reported these revisions up to the snapshot. */
    void push(GroupRecipient group, CatalogState reported, CatalogSnapshot snapshot, Deadline deadline)
            throws NotApplied {
        List<CatalogPartition> lacking = snapshot.newerThan(reported);
        for (int next = 0; next < lacking.size(); ) {
            CatalogInstall.Builder batch = CatalogInstall.newBuilder();
            for (int bytes = 0; next < lacking.size() && bytes < CatalogPartition.BATCH_BYTES; next++) {
                batch.addSegments(lacking.get(next).toWire());
                bytes += lacking.get(next).entries().getSerializedSize();
            }
            installUntilCertain(group, batch.build(), deadline);
        }
    }

    /** Returns false if one of the command's conditions did not hold. */
    boolean install(GroupRecipient group, CatalogInstall command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return Messages.parse(
                        BoolValue.parser(), groups.propose(group, CatalogMachine.ID, command.toByteString(), deadline))
                .getValue();
    }

    /** Makes the call to all these groups at once. A group that fails gives no answer. */
    static <T> ParallelPeerQuery<GroupRecipient, T> poll(
            Collection<? extends GroupRecipient> groups, GroupCall<T> call) {
        return ParallelPeerQuery.of(List.<GroupRecipient>copyOf(groups), group -> {
            try {
                return call.to(group);
            } catch (GroupFailure e) {
                throw new CallFailed.NoReply(String.valueOf(e.getMessage()));
            }
        });
    }

    private void installUntilCertain(GroupRecipient group, CatalogInstall command, Deadline deadline)
            throws NotApplied {
        while (true) {
            try {
                install(group, command, deadline);
                return;
            } catch (OutcomeUnknown e) {
                if (deadline.hasPassed()) {
                    throw new NotApplied(group + " did not confirm a copy in time: " + e.getMessage());
                }
            }
        }
    }

    private CatalogState query(GroupRecipient group, List<Integer> wanted, Deadline deadline) throws NotApplied {
        CatalogQuery query = CatalogQuery.newBuilder().addAllWanted(wanted).build();
        return Messages.parse(
                CatalogState.parser(), groups.query(group, CatalogMachine.ID, query.toByteString(), deadline));
    }
}
