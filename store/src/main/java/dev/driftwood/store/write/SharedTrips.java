package dev.driftwood.store.write;

import dev.driftwood.cluster.Alarms;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.GroupFailure;
import dev.driftwood.cluster.consensus.Groups;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.OutcomeUnknown;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one proposal for a key under way from this node, however many write to it. A lone command goes at once, on its
 * caller's thread. Those that arrive meanwhile travel together in the next. So a popular key costs its leader one message
 * for each node and commit, and what the leader cannot take waits here, where that costs it nothing. Thread-safe.
 *
 * <p><b>Why a failure is named rightly.</b> A command leaves the line either into a proposal or back to its caller, under
 * one lock. Only the second counts as not applied, unless the whole proposal was not.
 */
final class SharedTrips {
    static final int MAX_COMMANDS = 128;
    private static final int MAX_BYTES = Groups.MAX_COMMAND_BYTES / 4;

    @FunctionalInterface
    interface Log {
        Applied propose(KeyHash key, Command command, Deadline deadline) throws NotApplied, OutcomeUnknown;
    }

    private static final class Rider {
        final Command command;
        final Deadline deadline;
        final long since = System.nanoTime();
        final CompletableFuture<Applied> applied = new CompletableFuture<>();

        Rider(Command command, Deadline deadline) {
            this.command = command;
            this.deadline = deadline;
        }
    }

    private final Log log;
    private final LongConsumer backlog;

    /** For each key that has a proposal under way, the commands that wait for the next. */
    private final Map<KeyHash, SequencedSet<Rider>> lines = new HashMap<>();

    /** @param backlog is told how many nanoseconds each command waited, whenever a proposal has no room for them all */
    SharedTrips(Log log, LongConsumer backlog) {
        this.log = log;
        this.backlog = backlog;
    }

    Applied propose(KeyHash key, Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        Rider rider = join(key, command, deadline);
        if (rider != null) {
            return await(key, rider);
        }
        try {
            return log.propose(key, command, deadline);
        } finally {
            sendNext(key);
        }
    }

    /** Null if no proposal was under way, and so the caller's own is. */
    private synchronized @Nullable Rider join(KeyHash key, Command command, Deadline deadline) {
        SequencedSet<Rider> line = lines.putIfAbsent(key, new LinkedHashSet<>());
        if (line == null) {
            return null;
        }
        var rider = new Rider(command, deadline);
        line.add(rider);
        return rider;
    }

    private synchronized void sendNext(KeyHash key) {
        SequencedSet<Rider> line = Objects.requireNonNull(lines.get(key));
        if (line.isEmpty()) {
            lines.remove(key);
            return;
        }
        var riders = new ArrayList<Rider>();
        for (int bytes = 0; !line.isEmpty() && riders.size() < MAX_COMMANDS && bytes < MAX_BYTES; ) {
            riders.add(line.removeFirst());
            bytes += riders.getLast().command.getSerializedSize();
        }
        if (!line.isEmpty()) {
            riders.forEach(rider -> backlog.accept(System.nanoTime() - rider.since));
        }
        Thread.startVirtualThread(() -> send(key, riders));
    }

    private void send(KeyHash key, List<Rider> riders) {
        Command.Builder several = Command.newBuilder();
        riders.forEach(rider -> several.getSeveralBuilder().addCommands(rider.command));
        Deadline latest =
                Collections.max(riders, Comparator.comparingLong(rider -> rider.deadline.remainingNanos())).deadline;
        try {
            Applied applied = log.propose(key, several.build(), latest);
            for (int i = 0; i < riders.size(); i++) {
                riders.get(i).applied.complete(applied.getEach(i));
            }
        } catch (NotApplied | OutcomeUnknown | RuntimeException failure) {
            riders.forEach(rider -> rider.applied.completeExceptionally(failure));
        } finally {
            sendNext(key);
        }
    }

    private Applied await(KeyHash key, Rider rider) throws NotApplied, OutcomeUnknown {
        try {
            if (Alarms.await(rider.applied, rider.deadline)) {
                return GroupFailure.resultOf(rider.applied);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        if (withdraw(key, rider)) {
            throw new NotApplied("earlier writes to the key have not been confirmed");
        }
        throw new OutcomeUnknown("a majority has not confirmed the write in time");
    }

    private synchronized boolean withdraw(KeyHash key, Rider rider) {
        SequencedSet<Rider> line = lines.get(key);
        return line != null && line.remove(rider);
    }
}
