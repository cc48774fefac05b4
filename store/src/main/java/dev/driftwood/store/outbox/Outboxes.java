package dev.driftwood.store.outbox;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.GroupCalls;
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
import java.util.stream.Gatherers;

/** Every shard's {@link Outbox}, from any node. */
public record Outboxes(GroupCalls groups) {
    /** Long enough to sit out an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private static final int SHARDS_AT_ONCE = 32;

    /** The most that the answers to one survey take while they are in flight. */
    public static final long SURVEY_BYTES = (long) SHARDS_AT_ONCE * OutboxMachine.MAX_FAILURES_BYTES;

    /** What the shards that answered came to, and how many did not. */
    public record Survey<T>(List<T> answers, int unreachableShards) {}

    /** What to do with one shard's report. It speaks for these {@code hashes}. */
    public interface Visitor<T> {
        T visit(HashRange hashes, OutboxReport report) throws NotApplied, OutcomeUnknown;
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
            long last = ask(first, OutboxQuery.getDefaultInstance()).getLastHash();
            if (last >= hashes.last()) {
                return events;
            }
            first = new KeyHash(last + 1);
        }
    }

    /** Asks every shard. Each says where its keys end, so none is missed even if the map has not heard of a split. */
    public <T> Survey<T> survey(ClusterMap map, OutboxQuery query, Visitor<T> visitor) {
        Queue<T> answers = new ConcurrentLinkedQueue<>();
        var unreachable = new AtomicInteger();
        map.shards().stream()
                .map(shard -> map.rangeAround(new KeyHash(shard.firstHash())))
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, range -> tryVisit(range, query, visitor, answers)))
                .forEach(answered -> unreachable.addAndGet(answered ? 0 : 1));
        return new Survey<>(List.copyOf(answers), unreachable.get());
    }

    private <T> boolean tryVisit(HashRange range, OutboxQuery query, Visitor<T> visitor, Queue<T> answers) {
        try {
            for (var first = new KeyHash(range.first()); ; ) {
                OutboxReport report = ask(first, query);
                var hashes = new HashRange(first.value(), Math.min(report.getLastHash(), range.last()));
                answers.add(visitor.visit(hashes, report));
                if (report.getLastHash() >= range.last()) {
                    return true;
                }
                first = new KeyHash(report.getLastHash() + 1);
            }
        } catch (NotApplied | OutcomeUnknown _) {
            return false;
        }
    }

    private OutboxReport ask(KeyHash shard, OutboxQuery query) throws NotApplied {
        return OutboxView.parse(
                OutboxReport.parser(),
                groups.query(shard, OutboxMachine.ID, query.toByteString(), Deadline.after(PATIENCE)));
    }
}
