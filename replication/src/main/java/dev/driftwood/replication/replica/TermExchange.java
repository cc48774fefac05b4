package dev.driftwood.replication.replica;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.wire.AskedTerm;
import dev.driftwood.replication.wire.Barrier;
import dev.driftwood.replication.wire.BarrierRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks peers for their terms, in one call at a time to each, for all the groups that have a read waiting. Thread-safe, and
 * never blocks.
 *
 * <p>Why an answer is fresh: a call carries only the questions that were put before it began. Where several are about one
 * group, it tells the latest of their terms, which can only count against the leader.
 */
final class TermExchange {
    static final Rpc<BarrierRequest, Barrier> RPC = Rpc.of(
                    "raft.term", TrafficClass.CONSENSUS, BarrierRequest.parser(), Barrier.parser())
            .endingWhenLate();

    private final Call call;

    /** For each peer that has a call under way, the questions that wait for the next. */
    private final Map<NodeId, Round> waiting = new HashMap<>();

    @FunctionalInterface
    interface Call {
        /** Must not block, and must end. */
        CompletableFuture<Barrier> begin(NodeId peer, Collection<AskedTerm> groups);
    }

    private record Round(Map<Integer, AskedTerm> groups, CompletableFuture<Optional<Barrier>> answer) {
        Round() {
            this(new HashMap<>(), new CompletableFuture<>());
        }
    }

    TermExchange(Call call) {
        this.call = call;
    }

    /** The answer is empty if the call has failed, and may be about other groups too. */
    CompletableFuture<Optional<Barrier>> ask(NodeId peer, AskedTerm question) {
        Round round;
        boolean isFirst;
        synchronized (this) {
            isFirst = !waiting.containsKey(peer);
            round = waiting.computeIfAbsent(peer, _ -> new Round());
            round.groups.merge(
                    question.getGroup(), question, (one, other) -> one.getTerm() > other.getTerm() ? one : other);
        }
        if (isFirst) {
            sendWaiting(peer);
        }
        return round.answer;
    }

    private void sendWaiting(NodeId peer) {
        takeWaiting(peer).ifPresent(round -> {
            var _ = call.begin(peer, round.groups.values()).whenComplete((answer, _) -> {
                round.answer.complete(Optional.ofNullable(answer));
                sendWaiting(peer);
            });
        });
    }

    private synchronized Optional<Round> takeWaiting(NodeId peer) {
        Round round = Objects.requireNonNull(waiting.remove(peer));
        if (round.groups.isEmpty()) {
            return Optional.empty();
        }
        waiting.put(peer, new Round());
        return Optional.of(round);
    }
}
