package dev.driftwood.invocation.simulation;

import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time. Blocking code runs on real threads, but only one runs at any moment, and which one is decided by the
 * queue of events alone. So a seed repeats a run exactly.
 */
final class Timeline implements MonotonicClock {
    /** One life of a node. Its threads stand still while it is paused, and never run again once it is killed. */
    static final class Life {
        long pausedUntil;
        boolean killed;
    }

    private static final class Killed extends Error {
        Killed() {
            super(null, null, false, false);
        }
    }

    private record Event(long at, long order, Runnable action) {}

    private record Fiber(Life life, Semaphore turn) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final Semaphore yielded = new Semaphore(0);
    private long now;
    private long order;
    private @Nullable Fiber running;
    private @Nullable Throwable failure;

    @Override
    public long nanos() {
        return now;
    }

    Life callersLife() {
        return Objects.requireNonNull(running, "only spawned code has a node").life();
    }

    /** The action must not block. */
    void after(Duration delay, Runnable action) {
        events.add(new Event(now + delay.toNanos(), order++, action));
    }

    void spawn(Life life, Runnable body) {
        spawn(life, body, () -> {});
    }

    /** @param afterwards runs even if the thread is killed */
    private void spawn(Life life, Runnable body, Runnable afterwards) {
        var fiber = new Fiber(life, new Semaphore(0));
        Thread.startVirtualThread(() -> {
            try {
                awaitTurn(fiber);
                body.run();
            } catch (Killed _) {
                // Its node is gone.
            } catch (RuntimeException | Error e) {
                failure = e;
            } finally {
                afterwards.run();
                yielded.release();
            }
        });
        after(Duration.ZERO, () -> wake(fiber));
    }

    @Override
    public void sleep(Duration duration) {
        Fiber fiber = Objects.requireNonNull(running, "only spawned code may block");
        after(duration, () -> wake(fiber));
        yielded.release();
        awaitTurn(fiber);
    }

    @Override
    public void sleepUntilDone(CompletableFuture<?> future, Duration duration) {
        Fiber fiber = Objects.requireNonNull(running, "only spawned code may block");
        var isAwake = new AtomicBoolean();
        Runnable wakeOnce = () -> {
            if (!isAwake.getAndSet(true)) {
                wake(fiber);
            }
        };
        after(duration, wakeOnce);
        var _ = future.whenComplete((_, _) -> after(Duration.ZERO, wakeOnce));
        yielded.release();
        awaitTurn(fiber);
    }

    /** Gives each item a thread of the caller's node, and waits for all of them. Throws what the first to fail threw. */
    <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        if (items.size() <= 1) {
            return items.stream().map(work).toList();
        }
        Fiber parent = Objects.requireNonNull(running, "only spawned code may block");
        Map<Integer, R> results = new TreeMap<>();
        List<RuntimeException> failures = new ArrayList<>();
        var left = new AtomicInteger(items.size());
        for (int i = 0; i < items.size(); i++) {
            int index = i;
            spawn(
                    parent.life(),
                    () -> {
                        try {
                            results.put(index, work.apply(items.get(index)));
                        } catch (RuntimeException e) {
                            failures.add(e);
                        }
                    },
                    () -> {
                        if (left.decrementAndGet() == 0) {
                            after(Duration.ZERO, () -> wake(parent));
                        }
                    });
        }
        yielded.release();
        awaitTurn(parent);
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
        return List.copyOf(results.values());
    }

    /** Runs until nothing is left to happen. */
    void run(Duration limit) {
        for (Event event; (event = events.poll()) != null; ) {
            if (event.at() > limit.toNanos()) {
                throw new AssertionError("progress: something still goes on after " + limit);
            }
            now = event.at();
            event.action().run();
            if (failure != null) {
                throw new AssertionError(failure.getMessage(), failure);
            }
        }
    }

    private void wake(Fiber fiber) {
        if (!fiber.life().killed && fiber.life().pausedUntil > now) {
            after(Duration.ofNanos(fiber.life().pausedUntil - now), () -> wake(fiber));
            return;
        }
        running = fiber;
        fiber.turn().release();
        yielded.acquireUninterruptibly();
        running = null;
    }

    private static void awaitTurn(Fiber fiber) {
        fiber.turn().acquireUninterruptibly();
        if (fiber.life().killed) {
            throw new Killed();
        }
    }
}
