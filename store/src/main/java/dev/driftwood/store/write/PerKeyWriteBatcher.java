package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Keeps one proposal for a key under way from this node, however many write to it. So a popular key costs its leader one
 * message for each node and commit, and what the leader cannot take waits here, where that costs it nothing. Thread-safe.
 */
final class PerKeyWriteBatcher {
    static final int MAX_COMMANDS = 128;
    private static final int MAX_BYTES = Groups.MAX_COMMAND_BYTES / 4;

    @FunctionalInterface
    interface Log {
        Applied propose(KeyHash key, Command command, Deadline deadline) throws NotApplied, OutcomeUnknown;
    }

    private record Request(KeyHash key, Command command, long sinceNanos) {
        double shareOfABatch() {
            return Math.max(1.0 / MAX_COMMANDS, (double) command.getSerializedSize() / MAX_BYTES);
        }
    }

    private final Log log;
    private final LongConsumer backlog;
    private final RequestCoalescer<Request, Applied> flights =
            new RequestCoalescer<>(Request::key, Request::shareOfABatch, this::send);

    /** @param backlog is told how many nanoseconds each command waited, whenever a proposal is full */
    PerKeyWriteBatcher(Log log, LongConsumer backlog) {
        this.log = log;
        this.backlog = backlog;
    }

    Applied propose(KeyHash key, Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        CompletableFuture<Applied> applied = flights.call(new Request(key, command, System.nanoTime()), deadline);
        return switch (applied.state()) {
            case SUCCESS, FAILED -> GroupFailure.resultOf(applied);
            case CANCELLED -> throw new NotApplied("earlier writes to the key have not been confirmed");
            case RUNNING -> throw new OutcomeUnknown("a majority has not confirmed the write in time");
        };
    }

    private List<Applied> send(List<Request> batch, Deadline deadline) throws NotApplied, OutcomeUnknown {
        KeyHash key = batch.getFirst().key();
        if (batch.size() == 1) {
            return List.of(log.propose(key, batch.getFirst().command(), deadline));
        }
        if (batch.stream().mapToDouble(Request::shareOfABatch).sum() >= 1) {
            batch.forEach(request -> backlog.accept(System.nanoTime() - request.sinceNanos()));
        }
        var results = new ArrayList<Applied>();
        while (results.size() < batch.size()) {
            Command.Builder several = Command.newBuilder();
            batch.subList(results.size(), batch.size())
                    .forEach(request -> several.getSeveralBuilder().addCommands(request.command()));
            try {
                results.addAll(log.propose(key, several.build(), deadline).getEachList());
            } catch (NotApplied e) {
                if (results.isEmpty()) {
                    throw e;
                }
                throw new OutcomeUnknown("only some of the writes to the key were applied: " + e.getMessage());
            }
        }
        return results;
    }
}
