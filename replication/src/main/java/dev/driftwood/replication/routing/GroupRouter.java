package dev.driftwood.replication.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.QueryTarget;
import dev.driftwood.replication.liveness.CommandTimes;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.replica.LocalReplicas;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Reply;
import dev.driftwood.replication.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Takes commands to leaders and queries to replicas.
 *
 * <p>Why a command is applied at most once: it is sent again only after a failure that proves that it reached no log.
 * The first doubt ends the call, and a redirect after a split is no doubt. Queries change nothing, and are simply tried elsewhere.
 */
public final class GroupRouter {
    /** By then a silent leader has been replaced, and the caller had better hear of it than wait out its deadline. */
    private static final Duration PATIENCE_WITH_A_LEADER = Duration.ofMillis(2500);

    /** A leader that is only slow looks silent until it has answered a probe. */
    private static final Duration TIME_TO_ANSWER_A_PROBE = Duration.ofSeconds(1);

    private static final Duration LOOK_AT_A_LEADER = Duration.ofMillis(250);
    private static final Duration LOOK_FOR_A_SUCCESSOR = Duration.ofMillis(50);

    /** Doubles after every silence, so that a slow query still gets through. */
    private static final Duration FIRST_PATIENCE_WITH_A_REPLICA = Duration.ofSeconds(1);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(100);

    /** A cold node asks every group at once, and would keep the others too busy to elect their leaders. */
    private static final Duration LONGEST_PAUSE_WHILE_COLD = Duration.ofMillis(500);

    /** With less time than this, a command would only be left in doubt. */
    private static final Duration SHORTEST_USEFUL_TRY = Duration.ofMillis(5);

    /** A replica here that heeds its deadline can say that a command was not applied, which is better than a doubt. */
    private static final Duration GRACE_FOR_OWN_REPLICA = Duration.ofMillis(250);

    private final ReplicaHost host;
    private final LocalReplicas replicas;
    private final GroupRequestService own;
    private final Cache<GroupId, LeaderSearch> searches = Caffeine.newBuilder()
            .maximumSize(CommandTimes.GROUPS_REMEMBERED)
            .executor(Runnable::run)
            .build();

    public GroupRouter(ReplicaHost host, LocalReplicas replicas) {
        this.host = host;
        this.replicas = replicas;
        this.own = new GroupRequestService(host, replicas);
    }

    public Optional<NodeId> leader(GroupId group) {
        return replicas.get(group)
                .flatMap(LocalReplica::leader)
                .or(() -> search(group).lastKnown());
    }

    public Optional<NodeId> askForLeader(GroupId group, Deadline deadline) {
        return askForLeaderOr(Optional::empty, group, deadline);
    }

    public Optional<NodeId> askForWayToLeader(GroupId group, Deadline deadline) {
        return askForLeaderOr(search(group)::relay, group, deadline);
    }

    private Optional<NodeId> askForLeaderOr(Supplier<Optional<NodeId>> relay, GroupId group, Deadline deadline) {
        LeaderSearch search = search(group);
        search.lastKnown().ifPresent(search::doubt);
        Optional<NodeId> leader;
        do {
            leader = search.find(deadline).or(relay);
        } while (leader.isEmpty() && deadline.pause(LONGEST_PAUSE));
        return leader;
    }

    public ByteString propose(GroupRecipient to, Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        Command addressed = addressed(command, to);
        Reply reply = tell(groupOf(to), addressed, deadline);
        while (reply.hasMoved()) {
            reply = tell(follow(reply), addressed, deadline);
        }
        return resultOf(reply);
    }

    public Duration commandTime(KeyHash key) {
        GroupId group = groupOf(key);
        return host.liveness().commandTime(group, host.maps().current().holders(group));
    }

    public ByteString query(GroupRecipient to, QueryTarget by, Command query, Deadline deadline) throws NotApplied {
        GroupId group = groupOf(to);
        Reply reply =
                ask(group, by, request(group).setCommand(addressed(query, to)).build(), deadline);
        while (reply.hasMoved()) {
            group = follow(reply);
            reply = ask(
                    group, by, request(group).setCommand(addressed(query, to)).build(), deadline);
        }
        return reply.getResult();
    }

    private Reply tell(GroupId group, Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        Request request = request(group).setCommand(command).build();
        String obstacle = "it has no leader that this node can reach";
        Duration pause = FIRST_PAUSE;
        do {
            Optional<NodeId> leader = findLeader(group, deadline);
            Optional<NodeId> recipient = leader.or(search(group)::relay);
            if (recipient.isPresent() && deadline.remaining().compareTo(SHORTEST_USEFUL_TRY) >= 0) {
                try {
                    Reply reply = leader.isPresent()
                            ? proposeAt(leader.get(), group, request, deadline)
                            : relayBy(recipient.get(), request, deadline.atMost(PATIENCE_WITH_A_LEADER));
                    if (!reply.getFrozen()) {
                        return reply;
                    }
                    obstacle = "it is splitting";
                } catch (CallFailed failure) {
                    if (!(failure instanceof CallFailed.Refused refusal && refusal.isBusy())) {
                        search(group).doubt(recipient.get());
                    }
                    obstacle = String.valueOf(failure.getMessage());
                    if (failure.mayHaveRun()) {
                        throw new OutcomeUnknown("The leader of " + group + " did not answer: " + obstacle);
                    }
                }
            }
            pause = longer(pause);
        } while (deadline.pause(pause));
        throw new NotApplied("Cannot write to " + group + ": " + obstacle);
    }

    /** It waits for as long as the leader may still commit the command, since another copy would only queue behind this one. */
    private Reply proposeAt(NodeId leader, GroupId group, Request request, Deadline deadline) throws CallFailed {
        try (var sent = host.liveness().commandTimes().begin(group)) {
            if (request.getCommand().getRidesAlong()) {
                sent.ignore();
            }
            var reply = host.transport().callAsync(leader, GroupRequestService.PROPOSE, request, deadline);
            Deadline patience = Deadline.after(PATIENCE_WITH_A_LEADER);
            Deadline trust = patience;
            Duration look = LOOK_AT_A_LEADER;
            while (!awaitEnd(reply, deadline.atMost(look)) && !deadline.hasPassed()) {
                boolean isLate = host.transport().isLate(leader);
                look = isLate ? LOOK_FOR_A_SUCCESSOR : LOOK_AT_A_LEADER;
                if (isLate && !findLeader(group, deadline).orElse(leader).equals(leader) && !reply.isDone()) {
                    throw new CallFailed.NoReply(leader.name() + " has fallen silent, and been replaced");
                } else if (host.liveness().mayStillCommit(leader, search(group).voters())
                        && leader(group).orElse(leader).equals(leader)) {
                    trust = Deadline.after(TIME_TO_ANSWER_A_PROBE);
                } else if (trust.hasPassed() && patience.hasPassed()) {
                    throw new CallFailed.NoReply(leader.name() + " has fallen silent, or is losing its lead");
                }
            }
            if (deadline.hasPassed()) {
                sent.noteTimeout();
            }
            Reply answer = replyOf(reply, deadline);
            if (answer.hasResult()) {
                sent.noteAnswer();
            }
            return answer;
        }
    }

    private Reply relayBy(NodeId follower, Request request, Deadline deadline) throws CallFailed {
        return replyOf(host.transport().callAsync(follower, GroupRequestService.RELAY, request, deadline), deadline);
    }

    public Applied stateOf(GroupId group, Deadline deadline) throws NotApplied {
        return ask(group, QueryTarget.QUICKEST, request(group).build(), deadline)
                .getApplied();
    }

    private Reply ask(GroupId group, QueryTarget by, Request request, Deadline deadline) throws NotApplied {
        String obstacle = "no replica is known";
        Duration patience = FIRST_PATIENCE_WITH_A_REPLICA;
        Duration pause = FIRST_PAUSE;
        // Most queries end at the replica here, and need no ranking of the others.
        boolean isOwnFirst = by == QueryTarget.QUICKEST && hasFitReplicaHere(group);
        do {
            var readers = new ArrayDeque<>(isOwnFirst ? List.of(host.self()) : readers(group, by));
            for (NodeId node = readers.poll(); node != null; node = readers.poll()) {
                try {
                    Reply reply = queryAt(node, request, deadline.atMost(patience));
                    if (reply.hasNotApplied()) {
                        throw new NotApplied(reply.getNotApplied());
                    }
                    return reply;
                } catch (CallFailed failure) {
                    obstacle = String.valueOf(failure.getMessage());
                    if (failure.mayHaveRun()) {
                        patience = deadline.atMost(patience.multipliedBy(2)).remaining();
                    } else if (failure instanceof CallFailed.Refused refusal
                            && !refusal.isBusy()
                            && !node.equals(host.self())) {
                        host.maps().refreshFrom(node);
                    }
                }
                if (isOwnFirst) {
                    isOwnFirst = false;
                    readers.addAll(readers(group, by));
                    readers.remove(host.self());
                }
            }
            pause = longer(pause);
        } while (deadline.pause(pause));
        throw new NotApplied("Cannot read from " + group + ": " + obstacle);
    }

    private Reply queryAt(NodeId node, Request request, Deadline deadline) throws CallFailed {
        return node.equals(host.self())
                ? own.query(request, deadline, step -> onItsOwnThread(step, deadline))
                : host.transport().call(node, GroupRequestService.QUERY, request, deadline);
    }

    /** The replica here gets a thread, as it would for any other node, so that a stalled disk does not hold up the caller. */
    private static Reply onItsOwnThread(GroupRequestService.Step step, Deadline deadline) throws CallFailed {
        var reply = new CompletableFuture<Reply>();
        Thread.startVirtualThread(() -> {
            try {
                reply.complete(step.run());
            } catch (CallFailed failure) {
                reply.completeExceptionally(failure);
            }
        });
        return replyOf(reply, deadline);
    }

    /** Returns false if it is worth waiting on. */
    private static boolean awaitEnd(CompletableFuture<Reply> reply, Deadline deadline) {
        try {
            return TimeoutScheduler.await(reply, deadline);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return true;
        }
    }

    private static Reply replyOf(CompletableFuture<Reply> reply, Deadline deadline) throws CallFailed {
        var _ = awaitEnd(reply, Deadline.after(deadline.remaining().plus(GRACE_FOR_OWN_REPLICA)));
        return switch (reply.state()) {
            case SUCCESS -> reply.resultNow();
            case FAILED -> throw (CallFailed) reply.exceptionNow();
            case RUNNING, CANCELLED -> throw new CallFailed.NoReply("the replica did not answer in time");
        };
    }

    private boolean hasFitReplicaHere(GroupId group) {
        return replicas.get(group).flatMap(LocalReplica::leader).isPresent()
                && host.liveness().healthOf(host.self()).mayAnswerLookUps();
    }

    /** The replica here, the leader, which need not catch up first, the others, the slow, and only for want of any other the silent. */
    private List<NodeId> readers(GroupId group, QueryTarget by) {
        var others = new ArrayList<>(search(group).voters());
        Collections.shuffle(others, ThreadLocalRandom.current());
        var readers = new LinkedHashSet<NodeId>(by == QueryTarget.ANY_REPLICA ? others : List.of());
        replicas.get(group).flatMap(LocalReplica::leader).ifPresent(leader -> {
            readers.add(host.self());
            readers.add(leader);
        });
        search(group)
                .lastKnown()
                .or(() -> host.maps()
                        .current()
                        .group(group)
                        .map(GroupPlacement::preferredLeader)
                        .filter(others::contains))
                .ifPresent(readers::add);
        readers.addAll(others);
        List.copyOf(readers).stream()
                .filter(node -> !host.liveness().healthOf(node).mayAnswerLookUps())
                .forEach(readers::addLast);
        List<NodeId> trusted = readers.stream()
                .filter(node ->
                        !host.liveness().isSuspect(node) && !host.transport().isLate(node))
                .toList();
        return trusted.isEmpty() ? List.copyOf(readers) : trusted;
    }

    private Optional<NodeId> findLeader(GroupId group, Deadline deadline) {
        LeaderSearch search = search(group);
        Optional<NodeId> followed = replicas.get(group).flatMap(LocalReplica::leader);
        search.presumePreferredLeader();
        if (followed.isPresent()) {
            if (followed.get().equals(host.self())) {
                return followed;
            }
            search.lastKnown().filter(known -> !known.equals(followed.get())).ifPresent(search::doubt);
        }
        return search.find(deadline);
    }

    private GroupId groupOf(GroupRecipient to) {
        return switch (to) {
            case GroupId group -> group;
            case KeyHash hash -> host.maps().current().shardFor(hash);
        };
    }

    /** Needs no help from the map, whose group may have no majority. */
    private GroupId follow(Reply redirect) {
        CompletedSplit split = SplitState.splitOf(redirect.getMoved());
        search(split.child()).foundedBy(split.founders().voters());
        return split.child();
    }

    private static Command addressed(Command command, GroupRecipient to) {
        return to instanceof KeyHash(long hash)
                ? command.toBuilder().setKeyHash(hash).build()
                : command;
    }

    private LeaderSearch search(GroupId group) {
        return searches.get(group, _ -> new LeaderSearch(host, group));
    }

    private static ByteString resultOf(Reply reply) throws NotApplied, OutcomeUnknown {
        return switch (reply.getOutcomeCase()) {
            case RESULT -> reply.getResult();
            case NOT_APPLIED -> throw new NotApplied(reply.getNotApplied());
            case NO_ROOM -> throw new NotApplied.NoRoom(reply.getNoRoom());
            case DAMAGED -> throw new NotApplied.Damaged(reply.getDamaged());
            case UNKNOWN, APPLIED, MOVED, FROZEN, DEFERRED, OUTCOME_NOT_SET ->
                throw new OutcomeUnknown(reply.getUnknown());
        };
    }

    private static Request.Builder request(GroupId group) {
        return Request.newBuilder().setGroup(group.value());
    }

    private Duration longer(Duration pause) {
        Duration longest = host.transport().isReturning() ? LONGEST_PAUSE_WHILE_COLD : LONGEST_PAUSE;
        return Collections.min(List.of(pause.multipliedBy(2), longest));
    }
}
