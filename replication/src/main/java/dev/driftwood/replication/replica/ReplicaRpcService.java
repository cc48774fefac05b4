package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.RpcCaller;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.BatchedHeartbeats;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.LostVoteException;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.wire.AskedTerm;
import dev.driftwood.replication.wire.Barrier;
import dev.driftwood.replication.wire.BarrierRequest;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Pulse;
import dev.driftwood.replication.wire.SnapshotPage;
import dev.driftwood.replication.wire.SnapshotReceipt;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import dev.driftwood.replication.wire.ToldTerm;
import dev.driftwood.replication.wire.Verification;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Answers the calls that other replicas make to this node's. */
public record ReplicaRpcService(
        ReplicaHost host,
        LocalReplicas replicas,
        ReplicaMaintenance upkeep,
        LeaderReclaimThrottle ambition,
        CatchUpQueue catchUps,
        Predicate<Replica> isReadyToVote) {
    public void serve() {
        host.transport().serve(RaftReplica.MESSAGE, this::message);
        host.transport().serve(BatchedHeartbeats.RPC, this::pulse);
        host.transport().serve(RaftReplica.SNAPSHOT, this::snapshot);
        host.transport().serveAsync(TermExchange.RPC, this::terms);
        host.transport().serve(StateVerifier.RPC, this::verify);
        host.transport().serve(LocalReplica.STATUS, (request, _) -> status(request));
        host.transport().serve(LocalReplica.WHO_LEADS, (request, _) -> status(request));
        host.transport()
                .serve(
                        ReadBarrier.RPC,
                        (request, caller) -> answer(
                                request,
                                caller.node(),
                                (barrier, asked) -> barrier.grant(caller.node(), asked, caller.deadline())));
    }

    private CompletionStage<Barrier> terms(BarrierRequest request, RpcCaller caller) {
        Supplier<Barrier> answer =
                () -> answer(request, caller.node(), (barrier, asked) -> barrier.tell(caller.node(), asked));
        // The event loop must not wait for the disk.
        return host.witnesses().hasReadRecordOf(caller.node())
                ? CompletableFuture.completedFuture(answer.get())
                : CompletableFuture.supplyAsync(answer, Thread::startVirtualThread);
    }

    private Barrier answer(
            BarrierRequest request, NodeId peer, BiFunction<ReadBarrier, AskedTerm, Optional<ToldTerm>> tell) {
        Barrier.Builder answer =
                Barrier.newBuilder().setGeneration(host.witnesses().generation());
        if (!host.witnesses().isOutdated(peer, request.getGeneration())) {
            for (AskedTerm asked : request.getGroupsList()) {
                replicas.get(GroupId.of(asked.getGroup()))
                        .flatMap(replica -> tell.apply(replica.barrier(), asked))
                        .ifPresent(answer::addGroups);
            }
        }
        return answer.build();
    }

    private Envelope message(Envelope request, RpcCaller caller) throws CallFailed, IOException {
        int group = request.getProgress().getGroup();
        if (request.getKind() == Envelope.Kind.APPEND) {
            upkeep.calledFor(GroupId.of(group), caller.node());
        }
        CatchUpQueue.Append<Envelope> delivery =
                () -> replica(group).raft().receive(caller.node(), request, caller.deadline());
        return request.getIsCatchUp() ? catchUps.run(caller.deadline(), delivery) : delivery.run();
    }

    private Pulse pulse(Pulse request, RpcCaller caller) {
        return BatchedHeartbeats.answer(host, caller.node(), request, rest -> {
            GroupId group = GroupId.of(rest.getGroup());
            upkeep.calledFor(group, caller.node());
            return replicas.get(group)
                    .filter(replica -> replica.raft().confirm(caller.node(), rest))
                    .isPresent();
        });
    }

    private SnapshotReceipt snapshot(SnapshotPage page, RpcCaller caller) throws CallFailed, IOException {
        upkeep.calledFor(GroupId.of(page.getGroup()), caller.node());
        LocalReplica replica = replica(page.getGroup());
        RaftReplica raft = replica.raft();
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
            SnapshotReceiver.Taken taken = replica.snapshots().add(page, isAlone);
            replicas.headway().note(0);
            return receipt.setFileBytes(taken.fileBytes())
                    .setHolds(taken.whole().isPresent()
                            && replicas.replacer()
                                    .install(replica, taken.whole().get(), leadersEnd))
                    .build();
        } catch (OutOfSpaceException _) {
            throw new Refused("the disk is full");
        } catch (DamagedReplicaException e) {
            if (e instanceof LostVoteException) {
                host.identity().retire(String.valueOf(e.getMessage()));
            }
            throw new Refused("this replica is damaged");
        }
    }

    private Verification verify(StatusRequest request, RpcCaller caller) throws Refused {
        Deadline halfway =
                caller.deadline().atMost(caller.deadline().remaining().dividedBy(2));
        return Verification.newBuilder()
                .setResult(replica(request.getGroup()).verifier().await(halfway))
                .build();
    }

    private Status status(StatusRequest request) throws Refused {
        LocalReplica replica = replica(request.getGroup());
        upkeep.stir();
        boolean rehearsed = request.getRehearses()
                && !host.transport().ownDisk().isSlow()
                && host.witnesses().awaitLedgerRound(Deadline.after(LeaderTransferPrecheck.TIME_ALLOWED));
        CommittedMembers roster = replica.context().roster();
        boolean sound = host.witnesses().isVouchedFor()
                && !replica.isDamaged()
                && replica.raft().hasCaughtUp();
        boolean fit = sound
                && !replica.raft().hasBacklog()
                && !host.shunsLeading()
                && !host.transport().ownDisk().hasBeenSlow();
        Optional<NodeId> preferred =
                host.maps().current().group(replica.group()).map(GroupPlacement::preferredLeader);
        LogPosition end = replica.raft().end();
        return Status.newBuilder()
                .setLastTerm(end.term())
                .setLastIndex(end.index())
                .setTerm(replica.term())
                .setLeader(replica.leader().map(NodeId::toString).orElse(""))
                .setDisk(host.reserve().levelNow())
                .setMissesLeader(replica.missesLeader())
                .setSound(sound)
                .setRehearsed(rehearsed)
                .setFitToLead(fit)
                .setIsAtWorstSlow(sound && !host.isUnwell())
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
