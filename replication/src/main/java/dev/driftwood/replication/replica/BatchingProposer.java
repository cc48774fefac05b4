package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Puts many commands in one entry, since an entry costs far more than a command. A lone command goes at once; those that
 * arrive while an entry is being committed share the next. While the node is busy, a group with several writers
 * also leaves a gap between its entries, so that more of them do. And where slow disks make an entry take seconds, even a
 * lone command waits a moment, or those that came just after it would take twice as long. A command that rides along
 * starts no entry until it has waited in vain for another to.
 *
 * <p>Why a failure is named rightly: a command leaves the queue either into an entry or back to its caller, under one
 * lock. Only the second, or an entry that was refused before it reached the log, counts as not applied. A command returns
 * to the queue only when its entry has been applied, and has deferred it.
 */
final class BatchingProposer {
    static final int MAX_QUEUED_BYTES = 4 << 20;
    /** Charged for each command on top of its bytes, which also covers its framing in an entry. */
    private static final int COMMAND_OVERHEAD_BYTES = 256;

    private static final int WORTH_AN_ENTRY_BYTES = Groups.MAX_COMMAND_BYTES / 4;

    private static final String NO_TIME = "the leader had no time for the command";

    @FunctionalInterface
    interface Log {
        /** Does not block. It fails with {@link NotApplied} if the entry will never be in a log. */
        CompletableFuture<List<Reply>> commit(Batch batch);
    }

    private record Waiting(Command command, Deadline deadline, CompletableFuture<Reply> result, AtomicBoolean isDue) {
        int bytes() {
            return command.getBody().size() + COMMAND_OVERHEAD_BYTES;
        }
    }

    private final Log log;
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private long queuedBytes;

    /** Twice as many as fitted into the last entry, if that deferred any. So little is written to the log in vain. */
    private long mostCommands = Integer.MAX_VALUE;

    /** Whether an entry is on its way or about to be, after which the queue will be looked at again. */
    private boolean draining;

    private volatile Deadline nextEntry = Deadline.after(Duration.ZERO);

    /** Held while an entry is on its way. Fair, so that a hand-over gets its turn under load. */
    private final Semaphore turn = new Semaphore(1, true);

    private final Supplier<Duration> gap;
    private final Supplier<Duration> linger;

    /** @param linger how long a lone command waits for company */
    BatchingProposer(Log log, Supplier<Duration> gap, Supplier<Duration> linger) {
        this.linger = linger;
        this.log = log;
        this.gap = gap;
    }

    Reply propose(Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        var waiting = new Waiting(command, deadline, new CompletableFuture<>(), new AtomicBoolean());
        enqueue(waiting);
        if (command.getRidesAlong()) {
            var _ = deadline.atMost(Groups.LONGEST_WAIT_FOR_AN_ENTRY).awaitDone(waiting.result);
        }
        if (fallDue(waiting)) {
            Duration forCompany = linger.get();
            if (forCompany.compareTo(nextEntry.remaining()) > 0) {
                nextEntry = Deadline.after(forCompany);
            }
            if (nextEntry.hasPassed() && !turn.hasQueuedThreads() && turn.tryAcquire()) {
                commitNextEntry();
            } else {
                commitNextEntryLater();
            }
        }
        try {
            if (TimeoutScheduler.await(waiting.result, deadline)) {
                return GroupFailure.resultOf(waiting.result);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        if (withdraw(waiting)) {
            throw new NotApplied(NO_TIME);
        }
        throw new OutcomeUnknown("a majority has not confirmed the command in time");
    }

    /** Runs the action between two entries, so that giving up the lead leaves none in doubt. */
    boolean betweenEntries(BooleanSupplier action) {
        turn.acquireUninterruptibly();
        try {
            return action.getAsBoolean();
        } finally {
            turn.release();
        }
    }

    private synchronized void enqueue(Waiting waiting) throws NotApplied {
        if (queuedBytes + waiting.bytes() > MAX_QUEUED_BYTES) {
            throw new NotApplied("the leader has too many commands waiting");
        }
        queue.add(waiting);
        queuedBytes += waiting.bytes();
    }

    /** Returns whether the caller must see to the next entry. */
    private synchronized boolean fallDue(Waiting waiting) {
        waiting.isDue.set(true);
        boolean first = !draining && queue.contains(waiting);
        draining |= first;
        return first;
    }

    private synchronized boolean withdraw(Waiting waiting) {
        boolean queued = queue.remove(waiting);
        queuedBytes -= queued ? waiting.bytes() : 0;
        return queued;
    }

    private void commitNextEntryLater() {
        Thread.startVirtualThread(() -> {
            if (!nextEntry.hasPassed()) {
                nextEntry.pause(nextEntry.remaining());
            }
            turn.acquireUninterruptibly();
            commitNextEntry();
        });
    }

    /** The caller has the turn, which is given up when the entry has ended. */
    private void commitNextEntry() {
        List<Waiting> entry = takeEntry();
        if (entry.isEmpty()) {
            turn.release();
            return;
        }
        Batch.Builder batch = Batch.newBuilder();
        entry.forEach(waiting -> batch.addCommands(
                waiting.command.toBuilder().setFormat(FormatVersion.active().number())));
        Deadline afterGap = Deadline.after(gap.get());
        var _ = log.commit(batch.build()).whenComplete((results, failure) -> {
            if (failure == null) {
                putBackDeferred(entry, results);
            }
            turn.release();
            if (endEntry(entry, afterGap)) {
                commitNextEntryLater();
            }
            for (int i = 0; i < entry.size(); i++) {
                if (failure != null) {
                    entry.get(i).result.completeExceptionally(failure);
                } else if (!results.get(i).getDeferred()) {
                    entry.get(i).result.complete(results.get(i));
                }
            }
        });
    }

    /** They keep their order and go first. A caller whose deadline has passed may have left, and cannot withdraw its own. */
    private synchronized void putBackDeferred(List<Waiting> entry, List<Reply> results) {
        int applied = entry.size();
        while (applied > 0 && results.get(applied - 1).getDeferred()) {
            Waiting deferred = entry.get(--applied);
            if (deferred.deadline.hasPassed()) {
                deferred.result.completeExceptionally(new NotApplied(NO_TIME));
            } else {
                queue.addFirst(deferred);
                queuedBytes += deferred.bytes();
            }
        }
        mostCommands = applied < entry.size() ? 2L * applied : Math.max(mostCommands, 2L * applied);
    }

    /** Returns whether more commands are waiting. A lone writer would gain no company by a gap, nor would a backlog. */
    private synchronized boolean endEntry(List<Waiting> entry, Deadline afterGap) {
        long commands = entry.stream()
                .filter(waiting -> !waiting.command.getRidesAlong())
                .count();
        draining = queue.stream().anyMatch(waiting -> waiting.isDue.get());
        if ((draining || commands > 1) && queuedBytes < WORTH_AN_ENTRY_BYTES) {
            nextEntry = afterGap;
        }
        return draining;
    }

    private synchronized List<Waiting> takeEntry() {
        var entry = new ArrayList<Waiting>();
        long bytes = 0;
        while (!queue.isEmpty()
                && (entry.isEmpty()
                        || (entry.size() < mostCommands
                                && bytes + queue.element().bytes() <= Groups.MAX_COMMAND_BYTES))) {
            bytes += queue.element().bytes();
            entry.add(queue.remove());
        }
        queuedBytes -= bytes;
        draining = !entry.isEmpty();
        return entry;
    }
}
