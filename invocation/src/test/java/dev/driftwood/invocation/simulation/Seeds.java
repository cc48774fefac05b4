package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Entry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Runs simulations side by side. Repeat a seed with {@code -Dsimulation.first=SEED -Dsimulation.seeds=1}, or search further with more. */
final class Seeds {
    static final int USUAL = 600;
    static final long FIRST = Long.getLong("simulation.first", 0);
    static final long COUNT = Long.getLong("simulation.seeds", USUAL);

    /** More would take the cores of the real clusters that other tests run meanwhile. */
    private static final int MOST_AT_ONCE = 10;

    private Seeds() {}

    /** Returns how many invocations ended in each way. It stops at the first seed that fails. */
    static Map<String, Long> runEach(long first, long count, LongFunction<Simulation> simulation) {
        Map<String, Long> endings = new ConcurrentSkipListMap<>();
        forEach(
                first,
                count,
                seed -> run(seed, simulation.apply(seed))
                        .forEach(entry -> endings.merge(classify(entry), 1L, Long::sum)));
        return endings;
    }

    static void assertMostSucceeded(Map<String, Long> endings) {
        if (COUNT >= USUAL) {
            assertThat(endings.getOrDefault("succeeded", 0L) + endings.getOrDefault("recovered", 0L))
                    .as("failing everything is no way to pass: %s", endings)
                    .isGreaterThan(endings.values().stream().mapToLong(n -> n).sum() * 2 / 3);
        }
    }

    /** A run switches threads at every event, which is many times faster if its driver is a virtual thread too. */
    static void forEach(long first, long count, LongConsumer run) {
        var next = new AtomicLong(first);
        Runnable driver = () -> {
            try {
                for (long seed; (seed = next.getAndIncrement()) < first + count; ) {
                    run.accept(seed);
                }
            } finally {
                next.set(first + count);
            }
        };
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(driver, threads))
                            .limit(MOST_AT_ONCE)
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof AssertionError broken ? broken : new AssertionError(e.getCause());
        }
    }

    static List<Entry> run(long seed, Simulation simulation) {
        try {
            return simulation.run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private static String classify(Entry entry) {
        if (entry.getEnding().hasFault()) {
            return entry.getEnding().getFault().getCode();
        }
        return entry.getAttempts() > 1 ? "recovered" : "succeeded";
    }
}
