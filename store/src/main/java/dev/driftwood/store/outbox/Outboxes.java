package dev.driftwood.store.outbox;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;

/**
 * Every shard's {@link Outbox}, from any node.
 *
 * @param patience how long each call waits for its shard
 */
public record Outboxes(GroupCalls groups, Duration patience) {
    /** Long enough to sit out an election. */
    public static final Duration USUAL_PATIENCE = Duration.ofSeconds(4);

    /** The most that the answers to one survey take while they are in flight. */
    public static final long SURVEY_BYTES = (long) ShardSweep.SHARDS_AT_ONCE * FailurePage.MAX_BYTES_OF_A_SHARD;

    public Outboxes(GroupCalls groups) {
        this(groups, USUAL_PATIENCE);
    }

    public Outboxes waiting(Duration other) {
        return new Outboxes(groups, other);
    }

    /** What the shards that answered came to, and how many did not. */
    public record Survey<T>(List<T> answers, int unreachableShards) {}

    /** What to do with one shard's report. It speaks for these {@code hashes}. */
    public interface Visitor<R, T> {
        T visit(HashRange hashes, R report);
    }

    /** Proposes the command until it has nothing more to do, and returns how many events it changed. */
    public int apply(GroupRecipient shard, OutboxCommand.Builder command) throws NotApplied, OutcomeUnknown {
        int events = 0;
        OutboxCommand.Builder rest = command.clone();
        OutboxResult result;
        do {
            result = Messages.parse(
                    OutboxResult.parser(),
                    groups.propose(shard, OutboxMachine.ID, rest.build().toByteString(), deadline()));
            events += result.getEvents();
            if (rest.hasRedrive() || rest.hasDiscard()) {
                (rest.hasRedrive() ? rest.getRedriveBuilder() : rest.getDiscardBuilder())
                        .setAfterSerial(result.getAfterSerial());
            }
        } while (result.getMore());
        return events;
    }

    /**
     * Applies it to the one shard that had these hashes, and to whatever has been split off that since. A shard's range only
     * shrinks, so the command has covered the range that the shard reports afterwards.
     */
    public int applyThroughout(HashRange hashes, OutboxCommand.Builder command) {
        var events = new AtomicInteger();
        ShardSweep.wholly(List.of(hashes), this::deadline, (rest, _) -> {
            var first = new KeyHash(rest.first());
            events.addAndGet(apply(first, command));
            return ask(first, question(OutboxQuery.getDefaultInstance()), deadline())
                    .getLastHash();
        });
        return events.get();
    }

    /** @param lastHashOf the last key hash that a report speaks for */
    public record Question<R>(MachineId machine, ByteString query, Parser<R> report, ToLongFunction<R> lastHashOf) {}

    private static Question<OutboxReport> question(OutboxQuery query) {
        return new Question<>(OutboxMachine.ID, query.toByteString(), OutboxReport.parser(), OutboxReport::getLastHash);
    }

    public <T> Survey<T> survey(ClusterMap map, OutboxQuery query, Visitor<OutboxReport, T> visitor) {
        return survey(map, question(query), visitor);
    }

    /** Asks every shard. One whose visitor throws {@code StoreException.Unavailable} may be asked again. */
    public <R, T> Survey<T> survey(ClusterMap map, Question<R> query, Visitor<R, T> visitor) {
        Queue<T> answers = new ConcurrentLinkedQueue<>();
        List<HashRange> unreachable = ShardSweep.asFarAsPossible(map.ranges(), this::deadline, (hashes, deadline) -> {
            R report = ask(new KeyHash(hashes.first()), query, deadline);
            long last = Math.min(hashes.last(), query.lastHashOf().applyAsLong(report));
            answers.add(visitor.visit(new HashRange(hashes.first(), last), report));
            return last;
        });
        return new Survey<>(List.copyOf(answers), unreachable.size());
    }

    private <R> R ask(KeyHash shard, Question<R> question, Deadline deadline) throws NotApplied {
        return Messages.parse(question.report(), groups.query(shard, question.machine(), question.query(), deadline));
    }

    private Deadline deadline() {
        return Deadline.after(patience);
    }
}
