package dev.driftwood.net.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Where calls wait while this node is swamped, so that consensus does not wait behind them. Thread-safe.
 *
 * <p>Hundreds of peers with a call or two each would make the run queue as long as their timeouts, and then no heartbeat
 * would be in time. So calls go from here to the run queue a few at a time: the next when one has got its thread. That
 * slows nothing which the cores could have done. Each kind of call has its own line, and lines take turns, so a flood of
 * look-ups does not hold up the commits that end invocations. The lanes' budgets bound the lines.
 */
final class InboundRpcQueue {
    static final int AT_A_TIME = 4;

    /** Well within any caller's patience, so that what is let in is not answered in vain. */
    static final Duration LONGEST_WAIT = Duration.ofMillis(500);

    private final Executor threads;
    private final LongSupplier nanoTime;
    private final SequencedMap<String, Queue<Waiting>> lines = new LinkedHashMap<>();
    private int onTheirWay;

    private record Waiting(long since, Runnable answer, Runnable refuse) {}

    InboundRpcQueue(Executor threads, LongSupplier nanoTime) {
        this.threads = threads;
        this.nanoTime = nanoTime;
    }

    /** Runs {@code answer} on a thread of its own, or else {@code refuse}, which must not block. */
    synchronized void join(String kind, Runnable answer, Runnable refuse) {
        lines.computeIfAbsent(kind, _ -> new ArrayDeque<>()).add(new Waiting(nanoTime.getAsLong(), answer, refuse));
        advance();
    }

    private synchronized void gotThread() {
        onTheirWay--;
        advance();
    }

    private void advance() {
        lines.values().removeIf(this::expire);
        while (onTheirWay < AT_A_TIME && !lines.isEmpty()) {
            var line = lines.pollFirstEntry();
            Runnable answer = line.getValue().remove().answer();
            if (!line.getValue().isEmpty()) {
                lines.putLast(line.getKey(), line.getValue());
            }
            onTheirWay++;
            threads.execute(() -> {
                gotThread();
                answer.run();
            });
        }
    }

    /** Returns whether nobody is left. */
    private boolean expire(Queue<Waiting> line) {
        while (!line.isEmpty() && nanoTime.getAsLong() - line.element().since() > LONGEST_WAIT.toNanos()) {
            line.remove().refuse().run();
        }
        return line.isEmpty();
    }
}
