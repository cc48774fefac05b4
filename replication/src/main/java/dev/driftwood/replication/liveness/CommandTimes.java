package dev.driftwood.replication.liveness;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.replication.map.GroupId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How long each group's leader takes to answer a command, by this node's own. Thread-safe, and never blocks.
 *
 * <p>Commands that have no answer count with the time that they have taken so far, or the slowest disks would look quick. A command
 * waits for the entry in flight and then for its own, so one answer shows only that the next will take at most twice as long.
 */
public final class CommandTimes {
    /** However many shards there are, a node keeps notes only on so many of those that it uses most. */
    public static final int GROUPS_REMEMBERED = 4096;

    /** A stall is over when its commands end. */
    private static final long SHORT_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

    /** A slow group that is spared new work sends no news, so some is let through again after this. */
    private static final long LONG_MEMORY_NANOS = Duration.ofSeconds(15).toNanos();

    private final LongSupplier nanoTime;
    private final Cache<GroupId, History> histories = Caffeine.newBuilder()
            .maximumSize(GROUPS_REMEMBERED)
            .executor(Runnable::run)
            .build();

    public CommandTimes(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    /** Call it as a command leaves for the group's leader. */
    public Sent begin(GroupId group) {
        return histories.get(group, _ -> new History()).begin();
    }

    /** @param isStillSlow whether the group's holders say that it needs a slow disk or a starved node */
    public Duration of(GroupId group, BooleanSupplier isStillSlow) {
        History history = histories.getIfPresent(group);
        if (history == null) {
            return Duration.ZERO;
        }
        long since = nanoTime.getAsLong() - history.learntAt;
        boolean holds = since < SHORT_MEMORY_NANOS || (since < LONG_MEMORY_NANOS && isStillSlow.getAsBoolean());
        return Duration.ofNanos(Math.max(holds ? history.nanos : 0, history.longestWaitNanos()));
    }

    /** One that is only closed teaches nothing, as befits one whose leader has failed. */
    public final class Sent implements AutoCloseable {
        private final History history;
        private final long sentAt = nanoTime.getAsLong();
        private boolean isIgnored;

        private Sent(History history) {
            this.history = history;
        }

        /** For a command that its leader puts off on purpose. */
        public void ignore() {
            isIgnored = true;
            history.forget(this);
        }

        public void noteAnswer() {
            history.learnFrom(this, true);
        }

        /** Its leader was still at work on it when its caller's time ran out. */
        public void noteTimeout() {
            history.learnFrom(this, false);
        }

        @Override
        public void close() {
            history.forget(this);
        }
    }

    private final class History {
        private final SequencedSet<Sent> unanswered = new LinkedHashSet<>();
        private volatile long nanos;
        private volatile long learntAt = nanoTime.getAsLong();

        synchronized Sent begin() {
            var sent = new Sent(this);
            unanswered.add(sent);
            return sent;
        }

        synchronized void learnFrom(Sent command, boolean isAnswered) {
            if (command.isIgnored) {
                return;
            }
            long now = nanoTime.getAsLong();
            long taken = now - command.sentAt;
            long before = now - learntAt < LONG_MEMORY_NANOS ? nanos : 0;
            nanos = Math.clamp(before, taken, isAnswered ? 2 * taken : Long.MAX_VALUE);
            learntAt = now;
            // Any that it has overtaken are with a leader that has been replaced.
            while (isAnswered && !unanswered.isEmpty() && unanswered.getFirst().sentAt - command.sentAt < 0) {
                unanswered.removeFirst();
            }
        }

        synchronized void forget(Sent command) {
            unanswered.remove(command);
        }

        synchronized long longestWaitNanos() {
            return unanswered.isEmpty() ? 0 : nanoTime.getAsLong() - unanswered.getFirst().sentAt;
        }
    }
}
