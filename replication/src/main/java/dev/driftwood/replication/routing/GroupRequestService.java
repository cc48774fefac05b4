package dev.driftwood.replication.routing;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.CommandGate;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.replica.LocalReplicas;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Reply;
import dev.driftwood.replication.wire.Request;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives commands and queries, from other nodes or this one, to the replicas here. It forwards only the command of a node that
 * cannot reach the leader itself, and that only once, so the sender's account of what may have been applied still holds.
 */
public record GroupRequestService(ReplicaHost host, LocalReplicas replicas) {
    static final Rpc<Request, Reply> PROPOSE =
            Rpc.of("group.propose", TrafficClass.CONTROL, Request.parser(), Reply.parser());
    public static final Rpc<Request, Reply> QUERY = Rpc.of(
                    "group.query", TrafficClass.CONTROL, Request.parser(), Reply.parser())
            .asQuery()
            .endingWhenLate();

    static final Rpc<Request, Reply> RELAY =
            Rpc.of("group.relay", TrafficClass.CONTROL, Request.parser(), Reply.parser());

    private static final Duration TIME_TO_CONFIRM_THE_LEADER = Duration.ofMillis(200);

    private static final Duration TIME_TO_ASK_ABOUT_ROOM = Duration.ofMillis(1250);

    private static final Logger log = LoggerFactory.getLogger(GroupRequestService.class);

    /** Work that a stalled disk can hold up, in Ratis or in RocksDB, whatever its deadline. */
    @FunctionalInterface
    interface Step {
        Reply run() throws CallFailed;
    }

    @FunctionalInterface
    interface StepRunner {
        Reply run(Step step) throws CallFailed;
    }

    public void serve(Supplier<CommandGate> gate) {
        host.transport().serve(PROPOSE, (request, caller) -> propose(request, gate.get(), caller.deadline()));
        host.transport().serve(QUERY, (request, caller) -> query(request, caller.deadline(), Step::run));
        host.transport().serve(RELAY, (request, caller) -> relay(request, caller.deadline()));
    }

    /** A command that went to a leader which has just died would be in doubt, so the leader must first have answered a read. */
    private Reply relay(Request request, Deadline deadline) throws Refused {
        LocalReplica replica = replica(request);
        boolean isConfirmed = replica.awaitFresh(deadline.atMost(TIME_TO_CONFIRM_THE_LEADER));
        NodeId leader = replica.leader()
                .filter(_ -> isConfirmed)
                .orElseThrow(() -> new Refused(host.self().name() + " does not reach its leader either"));
        try {
            return host.transport().call(leader, PROPOSE, request, deadline);
        } catch (CallFailed failure) {
            if (failure.mayHaveRun()) {
                return Reply.newBuilder()
                        .setUnknown("the leader did not answer: " + failure.getMessage())
                        .build();
            }
            throw new Refused(String.valueOf(failure.getMessage()));
        }
    }

    private Reply propose(Request request, CommandGate gate, Deadline deadline) throws Refused, InterruptedException {
        LocalReplica replica = replica(request);
        Optional<Reply> turnedAway = replica.lineage()
                .turnAway(request.getCommand())
                .filter(reply -> !reply.getFrozen() || replica.isLeader());
        if (turnedAway.isPresent()) {
            return turnedAway.get();
        }
        if (!replica.isLeader()) {
            throw new Refused(host.self().name() + " does not lead it");
        }
        // A command that no replica could apply would stop them all.
        if (!host.machines().has(request.getCommand().getMachine())) {
            return notApplied(
                    "the leader has no machine " + request.getCommand().getMachine());
        }
        if (replica.lineage()
                .wouldDropKeys(
                        request.getCommand(), replica.group(), host.maps().current())) {
            return notApplied("it lacks a split that the map has, as after a restore: run `driftwood revive` first");
        }
        if (!replica.hasRoomFor(request.getCommand())) {
            // Half of the time is left for the refusal, which would otherwise reach its sender as a doubt.
            if (replica.learnsNewsOfDisks(
                            Deadline.after(deadline.remaining().dividedBy(2)).atMost(TIME_TO_ASK_ABOUT_ROOM))
                    || replica.hasRoomFor(request.getCommand())) {
                throw Refused.busy("the room on the disks of " + replica.group() + " has just changed");
            }
            return Reply.newBuilder()
                    .setNoRoom("the disks of " + replica.group() + " are full")
                    .build();
        }
        try {
            if (request.getCommand().getMachine() == SplitState.SPLIT_STEP && !replica.hasRoomToSplit()) {
                return Reply.newBuilder()
                        .setNoRoom("the disks of " + replica.group() + " have no room to rewrite its two halves")
                        .build();
            }
            if (!replica.isWithinItsShare(request.getCommand())) {
                return Reply.newBuilder()
                        .setNoRoom("this key has used its share of the disks of " + replica.group())
                        .build();
            }
            try (var _ = pass(gate, request.getCommand(), deadline)) {
                return replica.propose(request.getCommand(), deadline);
            }
        } catch (NotApplied e) {
            String why = String.valueOf(e.getMessage());
            if (replica.isLeader() && host.witnesses().isVouchedFor()) {
                throw Refused.busy(why);
            }
            throw new Refused(why);
        } catch (OutcomeUnknown e) {
            return Reply.newBuilder().setUnknown(String.valueOf(e.getMessage())).build();
        }
    }

    private CommandGate.Pass pass(CommandGate gate, Command command, Deadline deadline)
            throws Refused, InterruptedException {
        return command.getMachine() == SplitState.SPLIT_STEP
                ? CommandGate.Pass.FREE
                : gate.enter(host.machines().get(command.getMachine()), command.getBody(), deadline)
                        .orElseThrow(() -> Refused.busy("a key that it writes is locked"));
    }

    Reply query(Request request, Deadline deadline, StepRunner forDisk) throws CallFailed {
        LocalReplica replica = replica(request);
        Optional<Reply> redirect = replica.lineage().redirect(request.getCommand());
        if (redirect.isPresent()) {
            return redirect.get();
        }
        if (replica.isDamaged() || !replica.awaitFresh(deadline)) {
            throw new Refused(host.self().name() + " cannot confirm that it is up to date");
        }
        if (!request.hasCommand()) {
            return Reply.newBuilder().setApplied(replica.applied()).build();
        }
        Command query = request.getCommand();
        try {
            Optional<ByteString> cached = replica.answerFromMemory(query);
            return cached.isPresent() ? replyTo(query, cached.get(), replica) : forDisk.run(() -> read(query, replica));
        } catch (RuntimeException e) {
            return failed(replica, e);
        }
    }

    private static Reply read(Command query, LocalReplica replica) throws Refused {
        try {
            return replyTo(query, replica.answer(query), replica);
        } catch (NotApplied e) {
            throw new Refused(String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            return failed(replica, e);
        }
    }

    /** A range only ever narrows, so if the hash is still the shard's own afterwards, it was in the state that answered. */
    private static Reply replyTo(Command query, ByteString answer, LocalReplica replica) {
        return replica.lineage()
                .redirect(query)
                .orElseGet(() -> Reply.newBuilder().setResult(answer).build());
    }

    private static Reply failed(LocalReplica replica, RuntimeException failure) {
        log.error("A query of {} failed", replica.group(), failure);
        return notApplied("the query failed: " + failure);
    }

    private LocalReplica replica(Request request) throws Refused {
        return replicas.get(GroupId.of(request.getGroup()))
                .orElseThrow(() -> new Refused(host.self().name() + " has no replica running"));
    }

    private static Reply notApplied(String why) {
        return Reply.newBuilder().setNotApplied(why).build();
    }
}
