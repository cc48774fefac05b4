package dev.driftwood.store.catalog;

import com.google.protobuf.BoolValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.store.wire.CatalogInstall;
import dev.driftwood.store.wire.CatalogQuery;
import dev.driftwood.store.wire.CatalogState;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** This node's copy of the catalog, and the calls that move segments between it and the groups. Thread-safe. */
final class CatalogReplication {
    @FunctionalInterface
    interface GroupCall<T> {
        T to(GroupRecipient group) throws GroupFailure;
    }

    private final GroupCalls groups;
    private volatile CatalogSnapshot copy = CatalogSnapshot.EMPTY;

    /** The latest of the primary's eras in which this node has read the mirrors. Nothing is lost in the first. */
    private final AtomicInteger recoveredEra = new AtomicInteger();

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
        CatalogPartition present = query(group, List.of(undone.number()), deadline).getSegmentsList().stream()
                .map(CatalogPartition::of)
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
            adopt(query(group, wanted, deadline).getSegmentsList().stream()
                    .map(CatalogPartition::of)
                    .toList());
            if (copy().olderThan(reported).equals(wanted)) {
                throw new NotApplied(group + " has lost revisions that it reported, as a revived group may");
            }
        }
    }

    /**
     * A primary that was revived from one replica may lack changes that were published. So before this node believes it,
     * it reads a quorum of the mirrors, once for each revival. That is needless once the primary has committed a change in
     * its new era, because whoever made that change first gave it what the mirrors had.
     */
    void recoverIfRevived(CatalogState primary, Deadline deadline) throws NotApplied {
        int era = RecoveryEpoch.of(primary.getLeastNewRevision()).number();
        if (era <= recoveredEra.get() || Collections.max(primary.getRevisionsList()) >= primary.getLeastNewRevision()) {
            return;
        }
        Map<GroupRecipient, CatalogState> mirrors = poll(
                        CatalogQuorums.MIRRORS, mirror -> revisionsAt(mirror, deadline))
                .await(answers -> CatalogQuorums.isReadQuorum(answers.keySet()), deadline);
        if (!CatalogQuorums.isReadQuorum(mirrors.keySet())) {
            throw new NotApplied("the map's group was revived, and only " + mirrors.size() + " mirrors answered");
        }
        for (Map.Entry<GroupRecipient, CatalogState> mirror : mirrors.entrySet()) {
            pull(mirror.getKey(), mirror.getValue(), deadline);
        }
        recoveredEra.accumulateAndGet(era, Math::max);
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
        return CatalogMachine.parse(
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
        return CatalogMachine.parse(
                CatalogState.parser(), groups.query(group, CatalogMachine.ID, query.toByteString(), deadline));
    }
}
