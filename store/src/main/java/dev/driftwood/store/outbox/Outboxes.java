package dev.driftwood.store.outbox;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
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
import java.util.stream.Gatherers;

/** Every shard's {@link Outbox}, from any node. */
public record Outboxes(GroupCalls groups) {
    /** Long enough to sit out an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private static final int SHARDS_AT_ONCE = 32;

    /** The most that the answers to one survey take while they are in flight. */
    public static final long SURVEY_BYTES = (long) SHARDS_AT_ONCE * FailurePage.MAX_BYTES_OF_A_SHARD;

    /** What the shards that answered came to, and how many did not. */
    public record Survey<T>(List<T> answers, int unreachableShards) {}

    /** What to do with one shard's report. It speaks for these {@code hashes}. */
    public interface Visitor<R, T> {
        T visit(HashRange hashes, R report) throws NotApplied, OutcomeUnknown;
    }

    /** Proposes the command until it has nothing more to do, and returns how many events it changed. */
    public int apply(GroupRecipient shard, OutboxCommand.Builder command) throws NotApplied, OutcomeUnknown {
        int events = 0;
        OutboxCommand.Builder rest = command.clone();
        OutboxResult result;
        do {
            result = OutboxView.parse(
                    OutboxResult.parser(),
                    groups.propose(shard, OutboxMachine.ID, rest.build().toByteString(), Deadline.after(PATIENCE)));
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
    public int applyThroughout(HashRange hashes, OutboxCommand.Builder command) throws NotApplied, OutcomeUnknown {
        int events = 0;
        for (var first = new KeyHash(hashes.first()); ; ) {
            events += apply(first, command);
            long last = ask(first, question(OutboxQuery.getDefaultInstance())).getLastHash();
            if (last >= hashes.last()) {
                return events;
            }
            first = new KeyHash(last + 1);
        }
    }

    /** @param lastHashOf the last key hash that a report speaks for */
    public record Question<R>(MachineId machine, ByteString query, Parser<R> report, ToLongFunction<R> lastHashOf) {}

    private static Question<OutboxReport> question(OutboxQuery query) {
        return new Question<>(OutboxMachine.ID, query.toByteString(), OutboxReport.parser(), OutboxReport::getLastHash);
    }

    public <T> Survey<T> survey(ClusterMap map, OutboxQuery query, Visitor<OutboxReport, T> visitor) {
        return survey(map, question(query), visitor);
    }

    /** Asks every shard. Each says where its keys end, so none is missed even if the map has not heard of a split. */
    public <R, T> Survey<T> survey(ClusterMap map, Question<R> query, Visitor<R, T> visitor) {
        Queue<T> answers = new ConcurrentLinkedQueue<>();
        var unreachable = new AtomicInteger();
        map.shards().stream()
                .map(shard -> map.rangeAround(new KeyHash(shard.firstHash())))
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, range -> tryVisit(range, query, visitor, answers)))
                .forEach(answered -> unreachable.addAndGet(answered ? 0 : 1));
        return new Survey<>(List.copyOf(answers), unreachable.get());
    }

    private <R, T> boolean tryVisit(HashRange range, Question<R> query, Visitor<R, T> visitor, Queue<T> answers) {
        try {
            for (var first = new KeyHash(range.first()); ; ) {
                R report = ask(first, query);
                long last = query.lastHashOf().applyAsLong(report);
                var hashes = new HashRange(first.value(), Math.min(last, range.last()));
                answers.add(visitor.visit(hashes, report));
                if (last >= range.last()) {
                    return true;
                }
                first = new KeyHash(last + 1);
            }
        } catch (NotApplied | OutcomeUnknown _) {
            return false;
        }
    }

    private <R> R ask(KeyHash shard, Question<R> question) throws NotApplied {
        return OutboxView.parse(
                question.report(), groups.query(shard, question.machine(), question.query(), Deadline.after(PATIENCE)));
    }
}
