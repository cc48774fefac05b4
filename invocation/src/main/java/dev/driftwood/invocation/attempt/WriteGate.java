package dev.driftwood.invocation.attempt;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.invocation.wire.WritePermit;
import dev.driftwood.invocation.wire.WriteProgress;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an attempt from its first write until the {@link WriteBudget} has room for all of its writes. Until then it can be refused
 * or failed without a trace. So under overload those that have begun are finished, and the others have written nothing. Thread-safe.
 *
 * <p>While there is room to spare, nobody asks how often a call will write. Otherwise a {@link DryRun} counts that. A long count
 * is work too, so only the one attempt that is next in turn makes it.
 *
 * <p>A send that waits here defers its acceptance, and its gateway refuses it after a few seconds. One that is accepted already goes
 * before those. If it is short it does not wait at all, since it is far likelier to end in time than any forecast is to be right.
 */
public final class WriteGate {
    /** One that has waited begins only if it can expect to end by this age, which leaves some of its time to spare. */
    private static final Duration LATEST_END = Duration.ofSeconds(17);

    /** One is failed only if that has looked impossible for so long, since a short stall upsets the forecast. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final Duration TIME_TO_COUNT = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final String self;
    private final WriteBudget budget;
    private final BiConsumer<String, WriteProgress> tell;
    private final Set<Attempt> waiting = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable Attempt> next = new AtomicReference<>();

    /** @param tell takes news to the gate of the named node, without waiting */
    public WriteGate(String self, WriteBudget budget, BiConsumer<String, WriteProgress> tell) {
        this.self = self;
        this.budget = budget;
        this.tell = tell;
    }

    /** Call it when the attempt is about to save a write, which is its held write or else the pending effect of {@code rest}. */
    void pass(Attempt attempt, Continuation rest, DryRun dryRun) throws Doomed, Superseded {
        if (attempt.permit().isPresent()) {
            return;
        }
        // A trigger's invocation gets a successor if it runs out of time, so it is never left half done.
        boolean mustGoOn =
                attempt.history().isBoundByIntents() || attempt.request().hasOrigin();
        OptionalLong uncounted = mustGoOn
                ? OptionalLong.of(budget.take(1))
                : waiting.isEmpty() ? budget.tryTake(WriteBudget.GUESS) : OptionalLong.empty();
        long id = uncounted.isPresent() ? uncounted.getAsLong() : countAndAwaitRoom(attempt, rest, dryRun);
        attempt.permit(WritePermit.newBuilder().setNode(self).setId(id).build());
    }

    /** The hashes of the modules whose calls are waiting for room. Their other calls had better not be accepted yet either. */
    public Set<String> crowdedCodes() {
        return waiting.isEmpty()
                ? Set.of()
                : waiting.stream().map(attempt -> attempt.journey().code()).collect(Collectors.toSet());
    }

    void noteWrite(Attempt attempt) {
        report(attempt, false);
    }

    /** Call it when the attempt ends or stops, but not when it moves. */
    void release(Attempt attempt) {
        report(attempt, true);
    }

    /** For an attempt that this gate let through, wherever it is now. */
    public void hear(WriteProgress progress) {
        if (progress.getIsOver()) {
            budget.release(progress.getPermit());
        } else {
            budget.noteWrite(progress.getPermit());
        }
    }

    private void report(Attempt attempt, boolean isOver) {
        attempt.permit().ifPresent(permit -> {
            WriteProgress progress = WriteProgress.newBuilder()
                    .setPermit(permit.getId())
                    .setIsOver(isOver)
                    .build();
            if (permit.getNode().equals(self)) {
                hear(progress);
            } else {
                tell.accept(permit.getNode(), progress);
            }
        });
    }

    private long countAndAwaitRoom(Attempt attempt, Continuation rest, DryRun dryRun) throws Doomed, Superseded {
        attempt.setWaitingToWrite(true);
        try {
            OptionalInt writes =
                    dryRun.countWritesAhead(attempt, rest, Duration.ZERO).ifKnown();
            Deadline givesUpAt = Deadline.after(GRACE);
            while (true) {
                if (writes.isEmpty() && tryToBeNext(attempt)) {
                    writes = OptionalInt.of(dryRun.countWritesAhead(attempt, rest, TIME_TO_COUNT)
                            .orGuess());
                }
                boolean isShort = writes.isPresent() && writes.getAsInt() <= WriteBudget.SEVERAL;
                if (attempt.isCancelled()) {
                    throw new Superseded("it was refused or cancelled while it waited to write");
                } else if (isShort && attempt.isAccepted()) {
                    return budget.take(writes.orElseThrow());
                }
                if (isShort
                        || !waiting.contains(attempt)
                        || canEndInTime(attempt, writes.orElse(WriteBudget.SEVERAL))) {
                    OptionalLong id = writes.isPresent() ? budget.tryTake(writes.getAsInt()) : OptionalLong.empty();
                    if (id.isPresent()) {
                        return id.getAsLong();
                    }
                    givesUpAt = Deadline.after(GRACE);
                } else if (attempt.isAccepted() && givesUpAt.hasPassed()) {
                    throw Doomed.noTimeToWrite();
                }
                waiting.add(attempt);
                pause();
            }
        } finally {
            waiting.remove(attempt);
            next.compareAndSet(attempt, null);
            attempt.setWaitingToWrite(false);
        }
    }

    private boolean canEndInTime(Attempt attempt, int writes) {
        return attempt.age().plus(budget.timeFor(writes)).compareTo(LATEST_END) < 0;
    }

    private boolean tryToBeNext(Attempt attempt) {
        return next.get() == null
                && budget.fits(WriteBudget.SEVERAL + 1)
                && (attempt.isAccepted() || waiting.stream().noneMatch(Attempt::isAccepted))
                && next.compareAndSet(null, attempt);
    }

    private static void pause() throws Superseded {
        try {
            Thread.sleep(PAUSE);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new Superseded("this node is stopping");
        }
    }
}
