package dev.driftwood.invocation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GuestMemoryPoolTest {
    private static final int MIB = 1 << 20;

    private final Budget budget = new Budget("functions", 100 * MIB);

    @TempDir
    Path folder;

    @Test
    void whenTwoHeapsWaitForEachOthersMemoryTheYoungerGivesWay() throws IOException {
        try (var pool = pool()) {
            GuestMemoryLease older = pool.newLease(1, () -> 0);
            GuestMemoryLease younger = pool.newLease(2, () -> 0);
            assertThat(older.tryReserve(40 * MIB) && younger.tryReserve(40 * MIB))
                    .isTrue();

            var youngerGrew = CompletableFuture.supplyAsync(() -> {
                try (younger) {
                    return younger.tryReserve(20 * MIB);
                }
            });

            assertThat(older.tryReserve(20 * MIB)).isTrue();
            assertThat(youngerGrew.join()).isFalse();
            assertThat(younger.isCancelled()).isTrue();
            assertThat(younger.wasEvicted()).isTrue();
        }
    }

    @Test
    void aHeapComesFreeThoughSmallerLeasesWereDrawnAfterIt() throws IOException {
        try (var pool = pool();
                GuestMemoryLease parent = pool.newLease(1, () -> 0);
                GuestMemoryLease task = parent.newTask(() -> 0)) {
            assertThat(parent.tryReserve(60 * MIB) && parent.tryReserve(MIB)).isTrue();

            parent.release(60 * MIB);

            assertThat(parent.bytes()).isEqualTo(MIB);
            assertThat(task.tryReserve(60 * MIB)).isTrue();
        }
    }

    @Test
    void aDeadlockEvictsTheYoungerHalfOfTheCallsThatCanBeRefused() throws IOException {
        try (var pool = pool()) {
            List<GuestMemoryLease> parents = IntStream.range(0, 8)
                    .mapToObj(age -> pool.newLease(age, () -> 0))
                    .toList();
            for (GuestMemoryLease parent : parents) {
                assertThat(parent.tryReserve(10 * MIB)).isTrue();
                parent.refusableWhile(() -> !parent.equals(parents.get(6)));
                var _ = parent.awaitTasks();
            }
            GuestMemoryLease task = parents.getFirst().newTask(() -> 0);
            // So the wait ends after its first round of evictions.
            parents.getFirst().refusableWhile(() -> {
                task.cancel();
                return true;
            });

            assertThat(task.tryReserve(20 * MIB)).isFalse();

            assertThat(parents)
                    .filteredOn(GuestMemoryLease::wasEvicted)
                    .containsExactly(parents.get(4), parents.get(5), parents.get(7));
        }
    }

    @Test
    void aDeadlockOfAcceptedCallsEvictsEnoughForTheOldestToDoubleWhateverElseTheBudgetPaysFor() throws IOException {
        try (var pool = pool();
                var _ = budget.tryTake(20 * MIB).orElseThrow()) {
            List<GuestMemoryLease> parents = IntStream.range(0, 6)
                    .mapToObj(age -> pool.newLease(age, () -> 0))
                    .toList();
            for (GuestMemoryLease parent : parents) {
                assertThat(parent.tryReserve(10 * MIB)).isTrue();
                var _ = parent.awaitTasks();
            }
            GuestMemoryLease oldest = parents.getFirst();
            GuestMemoryLease task = oldest.newTask(() -> 0);
            oldest.keepsForTasks(10 * MIB);
            // So the wait ends after its first round of evictions.
            oldest.refusableWhile(() -> {
                task.cancel();
                return false;
            });

            assertThat(task.tryReserve(10 * MIB)).isFalse();

            assertThat(parents)
                    .filteredOn(GuestMemoryLease::wasEvicted)
                    .containsExactly(parents.get(4), parents.get(5));
        }
    }

    @Test
    void aCallThatLacksMemoryKeepsItsPlaceBetweenTwoRequestsButNotForEver() throws IOException {
        var clock = new VirtualClock(0);
        var precedence = new MemoryPrecedence(clock);
        try (var pool = pool()) {
            GuestMemoryLease older = pool.newLease(1, () -> 0);
            GuestMemoryLease younger = pool.newLease(2, () -> 0);
            precedence.noteAsking(younger);
            precedence.noteAsking(older);

            assertThat(precedence.isBehindAnother(older)).isFalse();
            assertThat(precedence.isBehindAnother(younger)).isTrue();

            var _ = Deadline.after(clock, Duration.ofMinutes(1)).pause(Duration.ofSeconds(1));
            assertThat(precedence.isBehindAnother(younger)).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"10, false, true", "45, false, false", "10, true, false"})
    void aCallThatOnceLackedMemoryYieldsOnlyWhileThatIsScarceOrAnOlderOneWaits(
            int oldersMib, boolean doesOlderWait, boolean isServedAtOnce) throws IOException {
        var waits = new Semaphore(0);
        var giveUp = new AtomicReference<Runnable>(waits::release);
        BlockingListener stalls = () -> {
            Objects.requireNonNull(giveUp.get()).run();
            return () -> {};
        };
        try (var pool = new GuestMemoryPool(
                budget, new SpillFolder(folder, MIB), stalls, new MemoryPrecedence(new VirtualClock(0)))) {
            GuestMemoryLease older = pool.newLease(1, () -> 0);
            GuestMemoryLease younger = pool.newLease(2, () -> 0);
            assertThat(pool.newLease(3, () -> 0).tryReserve(20 * MIB)).isTrue();
            List.of(older, younger).forEach(GuestMemoryLease::noteLackOfMemory);
            assertThat(older.tryReserve((long) oldersMib * MIB)).isTrue();
            var olderGrew = CompletableFuture.supplyAsync(() -> doesOlderWait && older.tryReserve(70 * MIB));
            waits.acquireUninterruptibly(doesOlderWait ? 1 : 0);
            giveUp.set(younger::cancel);

            assertThat(younger.tryReserve(10 * MIB)).isEqualTo(isServedAtOnce);
            older.cancel();
            assertThat(olderGrew.join()).isFalse();
        }
    }

    @Test
    void aYoungerParentThatWaitsForItsTasksGivesWayWithThem() throws IOException {
        try (var pool = pool()) {
            GuestMemoryLease older = pool.newLease(1, () -> 0);
            GuestMemoryLease younger = pool.newLease(2, () -> 0);
            GuestMemoryLease youngersTask = younger.newTask(() -> 0);
            assertThat(older.tryHoldForAnswer(10 * MIB) && younger.tryHoldForAnswer(10 * MIB))
                    .isTrue();

            try (var _ = older.awaitTasks();
                    var _ = younger.awaitTasks()) {
                var youngerGrew = CompletableFuture.supplyAsync(() -> {
                    try (younger) {
                        return youngersTask.tryReserve(20 * MIB);
                    }
                });

                assertThat(older.newTask(() -> 0).tryReserve(20 * MIB)).isTrue();
                assertThat(youngerGrew.join()).isFalse();
            }
            assertThat(younger.wasEvicted()).isTrue();
            assertThat(older.isCancelled()).isFalse();
        }
    }

    @Test
    void whenTwoTasksWaitForEachOthersMemoryTheLaterGivesWayAndTheirParentStays() throws IOException {
        try (var pool = pool()) {
            GuestMemoryLease parent = pool.newLease(1, () -> 0);
            GuestMemoryLease first = parent.newTask(() -> 0);
            GuestMemoryLease second = parent.newTask(() -> 0);
            assertThat(first.tryReserve(40 * MIB) && second.tryReserve(40 * MIB))
                    .isTrue();

            var secondGrew = growOrLeave(second, () -> {});

            assertThat(first.tryReserve(20 * MIB)).isTrue();
            assertThat(secondGrew.join()).isFalse();
            assertThat(parent.isCancelled()).isFalse();
        }
    }

    @Test
    void aWaiterThatHoldsOnlyAReadBufferGivesWayToo() throws IOException {
        try (var pool = pool()) {
            GuestMemoryLease older = pool.newLease(1, () -> 0);
            GuestMemoryLease younger = pool.newLease(2, () -> 0);
            Budget.Lease buffer = budget.tryTake(70 * MIB).orElseThrow();
            younger.holdsBuffer(70 * MIB);

            var youngerGrew = growOrLeave(younger, buffer::close);

            assertThat(older.tryReserve(20 * MIB)).isTrue();
            assertThat(youngerGrew.join()).isFalse();
        }
    }

    private static CompletableFuture<Boolean> growOrLeave(GuestMemoryLease lease, Runnable onLeaving) {
        return CompletableFuture.supplyAsync(() -> {
            try (lease) {
                return lease.tryReserve(20 * MIB);
            } finally {
                onLeaving.run();
            }
        });
    }

    @Test
    void largeHeapsLeaveRoomForSmallFunctions() throws IOException {
        try (var pool = pool()) {
            GuestMemoryLease large = pool.newLease(1, () -> 0);
            assertThat(large.tryReserve(84 * MIB)).isTrue();
            assertThat(large.tryReserve(2 * MIB)).isFalse();

            assertThat(large.wasEvicted()).as("it would never fit").isFalse();
            assertThat(pool.hasRoom()).isTrue();
            assertThat(pool.newLease(2, () -> 0).tryReserve(4 * MIB)).isTrue();
        }
    }

    private GuestMemoryPool pool() throws IOException {
        return new GuestMemoryPool(budget, new SpillFolder(folder, MIB), () -> () -> {});
    }
}
