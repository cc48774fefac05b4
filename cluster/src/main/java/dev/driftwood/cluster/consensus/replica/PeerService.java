package dev.driftwood.cluster.consensus.replica;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.consensus.ratis.Pulses;
import dev.driftwood.cluster.consensus.ratis.Raft;
import dev.driftwood.cluster.consensus.ratis.ReplicaHost;
import dev.driftwood.cluster.consensus.state.Damaged;
import dev.driftwood.cluster.consensus.state.OutOfRoom;
import dev.driftwood.cluster.consensus.wire.Envelope;
import dev.driftwood.cluster.consensus.wire.Pulse;
import dev.driftwood.cluster.consensus.wire.SnapshotPage;
import dev.driftwood.cluster.consensus.wire.SnapshotReceipt;
import dev.driftwood.cluster.consensus.wire.Status;
import dev.driftwood.cluster.consensus.wire.StatusRequest;
import dev.driftwood.cluster.consensus.witness.LogPosition;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.Group;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.CallFailed.Refused;
import dev.driftwood.cluster.transport.Caller;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;

/** Answers the calls that other replicas make to this node's. */
public record PeerService(
        ReplicaHost host, Replicas replicas, Upkeep upkeep, Ambition ambition, Predicate<Replica> isReadyToVote) {
    public void serve() {
        host.transport().serve(Raft.MESSAGE, this::message);
        host.transport().serve(Pulses.RPC, this::pulse);
        host.transport().serve(Raft.SNAPSHOT, this::snapshot);
        host.transport()
                .serve(
                        ReadBarrier.TERM,
                        (request, caller) ->
                                replica(request.getGroup()).barrier().tellTerm(caller.node(), request));
        host.transport().serve(LocalReplica.STATUS, (request, _) -> status(request));
        host.transport().serve(LocalReplica.WHO_LEADS, (request, _) -> status(request));
        host.transport()
                .serve(
                        ReadBarrier.RPC,
                        (request, caller) ->
                                replica(request.getGroup()).barrier().grant(caller.node(), request));
    }

    private Envelope message(Envelope request, Caller caller) throws CallFailed, IOException {
        int group = request.getProgress().getGroup();
        if (request.getKind() == Envelope.Kind.APPEND) {
            upkeep.calledFor(GroupId.of(group), caller.node());
            checkMayCatchUp(replica(group), caller);
        }
        return replica(group).raft().receive(caller.node(), request);
    }

    private Pulse pulse(Pulse request, Caller caller) {
        return Pulses.answer(host, caller.node(), request, rest -> {
            GroupId group = GroupId.of(rest.getGroup());
            upkeep.calledFor(group, caller.node());
            return replicas.get(group)
                    .filter(replica -> replica.raft().confirm(caller.node(), rest))
                    .isPresent();
        });
    }

    private SnapshotReceipt snapshot(SnapshotPage page, Caller caller) throws CallFailed, IOException, NotApplied {
        upkeep.calledFor(GroupId.of(page.getGroup()), caller.node());
        LocalReplica replica = replica(page.getGroup());
        checkMayCatchUp(replica, caller);
        Raft raft = replica.raft();
        raft.hear(caller.node(), page.getLeaderTerm(), LogPosition.NONE);
        SnapshotReceipt.Builder receipt = SnapshotReceipt.newBuilder().setTerm(raft.term());
        if (receipt.getTerm() > page.getLeaderTerm()) {
            return receipt.build();
        }
        var entry = new LogPosition(page.getTerm(), page.getIndex());
        boolean isAlone = replicas.all().stream()
                .noneMatch(other -> !other.equals(replica) && other.snapshots().isUnderWay());
        if (page.getNumber() == 0) {
            boolean holds = raft.holds(entry);
            if (!holds) {
                replica.snapshots().checkMayBegin(isAlone);
            }
            return receipt.setHolds(holds)
                    .setOpening(replica.snapshots().opening())
                    .build();
        }
        var leadersEnd = new LogPosition(page.getLastTerm(), page.getLastIndex());
        try {
            boolean isWhole = replica.snapshots().add(page, isAlone);
            replicas.headway().note(0);
            return receipt.setHolds(isWhole && replicas.install(replica, entry, leadersEnd))
                    .build();
        } catch (OutOfRoom _) {
            throw new Refused("the disk is full");
        } catch (Damaged e) {
            host.identity().retire(String.valueOf(e.getMessage()));
            throw new Refused("this replica is damaged");
        }
    }

    private void checkMayCatchUp(LocalReplica replica, Caller leader) throws Refused {
        if (new StrandedChildren(host, replicas).dependOn(replica, leader.node())) {
            throw new Refused("this replica may be the last copy of a shard that was split off " + replica.group());
        }
    }

    private Status status(StatusRequest request) throws Refused {
        LocalReplica replica = replica(request.getGroup());
        upkeep.stir();
        boolean rehearsed = request.getRehearses()
                && !host.transport().ownDisk().isSlow()
                && host.witnesses().awaitLedgerRound(Deadline.after(Rehearsal.TIME_ALLOWED));
        Roster roster = replica.context().roster();
        boolean sound = host.witnesses().isVouchedFor()
                && !replica.isDamaged()
                && replica.raft().hasCaughtUp();
        boolean fit = sound && !host.isUnwell() && !host.transport().ownDisk().hasBeenSlow();
        Optional<NodeId> preferred =
                host.maps().current().group(replica.group()).map(Group::preferredLeader);
        LogPosition end = replica.raft().end();
        return Status.newBuilder()
                .setLastTerm(end.term())
                .setLastIndex(end.index())
                .setTerm(replica.term())
                .setLeader(replica.leader().map(NodeId::toString).orElse(""))
                .setDisk(host.reserve().levelNow())
                .setSound(sound)
                .setRehearsed(rehearsed)
                .setFitToLead(fit)
                .setKeepsUp(ambition.keepsUp() && host.transport().ownDisk().isBrisk())
                .setTakesLead(request.getOffersLead()
                        && fit
                        && preferred.equals(Optional.of(host.self()))
                        && ambition.takesAnother())
                // Copying the shard may itself have made its disk slow.
                .setPromotable(sound
                        && !host.isUnwell()
                        && request.getPromotionFrom() == roster.index()
                        && roster.listeners().contains(host.self())
                        && isReadyToVote.test(replica))
                .build();
    }

    private LocalReplica replica(int group) throws Refused {
        return replicas.get(GroupId.of(group))
                .orElseThrow(() -> new Refused("no replica of " + GroupId.of(group) + " is running here"));
    }
}
