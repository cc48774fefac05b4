package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeat a seed with {@code -Dsimulation.first=SEED -Dsimulation.seeds=1}, or search further with more seeds. */
class SimulationTest {
    private static final int USUAL_SEEDS = 4000;
    private static final long FIRST = Long.getLong("simulation.first", 0);
    private static final long SEEDS = Long.getLong("simulation.seeds", USUAL_SEEDS);

    @ParameterizedTest
    @EnumSource
    void everyPromiseHoldsWhateverFails(Workload workload) {
        long seeds = switch (workload) {
            case SPLITTING, FORKING, LONG_OUTAGE, FAILING_MACHINES -> Math.ceilDiv(SEEDS, 4);
            case PREDICTABLE_WRITERS, REPEATED_OUTAGES -> Math.ceilDiv(SEEDS, 16);
            default -> SEEDS;
        };
        Map<String, Long> endings = new ConcurrentHashMap<>();
        runAll(FIRST, seeds, workload, Sabotage.NONE, entry -> endings.merge(classify(entry), 1L, Long::sum));
        System.out.println(workload + ": " + new TreeMap<>(endings));

        if (seeds >= USUAL_SEEDS && workload != Workload.LONG_OUTAGE && workload != Workload.FAILING_MACHINES) {
            assertThat(endings)
                    .as("the storms reach every way of ending")
                    .containsKeys("succeeded", "recovered", "trap", "timed_out", "replay_diverged", "version_gone")
                    .containsKeys("timed_out after writing", "too_many_attempts");
        }
        if (SEEDS >= USUAL_SEEDS) {
            long succeeded = endings.getOrDefault("succeeded", 0L) + endings.getOrDefault("recovered", 0L);
            assertThat(succeeded)
                    .as("failing everything is no way to pass")
                    .isGreaterThan(endings.values().stream().mapToLong(n -> n).sum() * 2 / 3);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSeedRepeatsItsRun(Workload workload) {
        var seeds = new AtomicLong();
        onVirtualThreads(20, () -> {
            long seed = seeds.getAndIncrement();
            assertThat(run(seed, workload, Sabotage.NONE))
                    .extracting(Entry::getWritesList)
                    .isEqualTo(run(seed, workload, Sabotage.NONE).stream()
                            .map(Entry::getWritesList)
                            .toList());
        });
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aBrokenProtocolIsCaught(Sabotage sabotage) {
        for (Workload workload : sabotage.workloads()) {
            assertThatThrownBy(() -> runAll(0, USUAL_SEEDS, workload, sabotage, _ -> {}))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageStartingWith("seed ")
                    .satisfies(caught -> System.out.println(sabotage + ": " + caught.getMessage()));
        }
    }

    @Test
    void aShardThatIsDownForAnHourDisturbsNoOtherCall() {
        var hour = new LongOutage(FIRST, Workload.LONG_OUTAGE, Sabotage.NONE, Duration.ofHours(1));
        onVirtualThreads(1, () -> assertThat(hour.run()).hasSizeGreaterThan(10_000));
    }

    @Test
    void aClusterIsIdleInAnOutageApartFromTheExpiryOfRecords() {
        runEach(
                9_100_000,
                1,
                seed -> new LongOutage(seed, Workload.LONG_OUTAGE, Sabotage.NONE, Duration.ofMinutes(10)));
    }

    /** In each, a long call is under way when the shard returns. */
    @ParameterizedTest
    @ValueSource(longs = {77_001_218, 77_003_592, 77_004_836})
    void whatHasWaitedForAShardDoesNotMakeOtherCallsLateWhenItReturns(long first) {
        runEach(first, 1, seed -> new LongOutage(seed, Workload.LONG_OUTAGE, Sabotage.NONE));
    }

    @Test
    void shortOutagesOfAHomeDoNotAddUp() {
        runEach(
                FIRST,
                Math.ceilDiv(SEEDS, 16),
                seed -> new RepeatedOutages(seed, Sabotage.NONE, Duration.ofSeconds(4), false));
    }

    @Test
    void whatHasWrittenIsFinishedAfterSilencesOfItsHomeThatOutlastThePromisedTime() {
        runEach(
                FIRST,
                Math.ceilDiv(SEEDS, 16),
                seed -> new RepeatedOutages(seed, Sabotage.NONE, Duration.ofSeconds(31), true));
    }

    @Test
    @ExpectedToFail(
            issue = "An invocation that has written can run out of time while its home is silent",
            with = "is finished once its home is back")
    void whatHasWrittenIsFinishedAfterAnySilencesOfItsHome() {
        runEach(0, 1000, seed -> new RepeatedOutages(seed, Sabotage.NONE, RepeatedOutages.SHORTEST_OUTAGE, true));
    }

    @Test
    @ExpectedToFail(
            issue = "An invocation that has written can run out of time while it waits to read",
            with = "is finished once its shards are back")
    void whatHasWrittenIsFinishedHoweverLongItWaitedToRead() {
        runEach(
                0,
                2000,
                seed -> new LongOutage(seed, Workload.LONG_OUTAGE, Sabotage.NONE).owingTimeSpentWaitingToRead());
    }

    @Test
    void whatHasWrittenIsFinishedHoweverManyPowerCutsKillItsAttempts() {
        runEach(0, 20, seed -> new FatalOutages(seed, 5));
    }

    @Test
    @ExpectedToFail(issue = "Five kills of the process that runs it fail an invocation", with = "too_many_attempts")
    void whatHasWrittenIsFinishedHoweverManyOutagesKillItsAttempts() {
        runEach(0, 20, seed -> new FatalOutages(seed, 0));
    }

    private static void runAll(long first, long seeds, Workload workload, Sabotage sabotage, Consumer<Entry> ended) {
        forEachSeed(first, seeds, seed -> run(seed, workload, sabotage).forEach(ended));
    }

    private static void runEach(long first, long seeds, LongFunction<Simulation> simulation) {
        forEachSeed(first, seeds, seed -> run(seed, simulation.apply(seed)));
    }

    /** Stops at the first seed that fails. */
    private static void forEachSeed(long first, long seeds, LongConsumer run) {
        var next = new AtomicLong(first);
        Runnable driver = () -> {
            try {
                for (long seed; (seed = next.getAndIncrement()) < first + seeds; ) {
                    run.accept(seed);
                }
            } finally {
                next.set(first + seeds);
            }
        };
        onVirtualThreads(2 * Runtime.getRuntime().availableProcessors(), driver);
    }

    /** A run switches threads at every event, which is many times faster if its driver is a virtual thread too. */
    private static void onVirtualThreads(int count, Runnable driver) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(driver, threads))
                            .limit(count)
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof AssertionError broken ? broken : new AssertionError(e.getCause());
        }
    }

    private static List<Entry> run(long seed, Workload workload, Sabotage sabotage) {
        return run(seed, Simulation.of(seed, workload, sabotage));
    }

    private static List<Entry> run(long seed, Simulation simulation) {
        try {
            return simulation.run();
        } catch (AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private static String classify(Entry entry) {
        if (!entry.getEnding().hasFault()) {
            return entry.getAttempts() > 1 ? "recovered" : "succeeded";
        }
        return entry.getEnding().getFault().getCode() + (entry.getWritesCount() > 0 ? " after writing" : "");
    }
}
