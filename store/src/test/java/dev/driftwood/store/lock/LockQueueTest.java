package dev.driftwood.store.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.fail;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Place;
import dev.driftwood.store.wire.PlaceRequest;
import dev.driftwood.store.wire.RowNote;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One thread, on a clock that moves only while a caller waits. A caller's number is both its holder and its rank. */
class LockQueueTest implements MonotonicClock {
    private long now;
    private Duration lag = Duration.ZERO;
    private Located key = Located.getDefaultInstance();
    private final Deque<Runnable> duringWaits = new ArrayDeque<>();
    private final LockQueue queue =
            new LockQueue(() -> key, this, new LockLeaseClock(this, () -> lag), (_, longest) -> sleep(longest));

    @Test
    void aTurnEndsWithANewVersionOrWithItsLease() {
        assertThat(ask(1, false)).isEqualTo(granted());
        assertThat(ask(2, false)).isInstanceOf(LockAnswer.Queued.class);
        write();
        assertThat(ask(2, false)).isEqualTo(granted());
        sleep(KeyLock.LONGEST_LEASE);
        assertThat(ask(3, false)).isEqualTo(granted());
    }

    @Test
    void aTurnThatIsAskedForAgainOutlastsItsLease() {
        while (now < 2 * KeyLock.LONGEST_LEASE.toNanos()) {
            assertThat(ask(2, false)).isEqualTo(granted());
            assertThat(ask(1, false)).isInstanceOf(LockAnswer.Queued.class);
        }
    }

    @Test
    void aHolderThatMakesProgressKeepsItsTurnButNotForEver() {
        var _ = ask(1, false);
        while (!ask(2, false).equals(granted())) {
            queue.renew(1);
        }

        assertThat(Duration.ofNanos(now)).isEqualTo(KeyLock.LONGEST_LEASE);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "2, 1", "8, 4", "20, 10", "500, 10"})
    void aHolderThatIsOnlyAliveKeepsItsTurnLongerWhileMessagesWaitForThreads(int lagMillis, int seconds) {
        lag = Duration.ofMillis(lagMillis);
        var _ = ask(1, false);

        while (!ask(2, false).equals(granted())) {
            queue.hear(1);
        }

        assertThat(Duration.ofNanos(now)).isCloseTo(Duration.ofSeconds(seconds), Duration.ofMillis(10));
    }

    @Test
    void oneThatIsNotHeardOfDoesNot() throws InterruptedException {
        lag = Duration.ofMillis(500);
        var _ = queue.take(new KeyLock(1, 1, false, true), () -> key);

        awaitTurn(2);

        assertThat(Duration.ofNanos(now)).isCloseTo(KeyLock.LONGEST_LEASE, Duration.ofMillis(10));
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "2, 1", "4, 2", "20, 3"})
    void norDoesItKeepItsTurnForLongerThanItsLease(int lagMillis, int seconds) {
        lag = Duration.ofMillis(lagMillis);
        var _ = ask(1, false);

        awaitTurn(2);

        assertThat(Duration.ofNanos(now)).isCloseTo(Duration.ofSeconds(seconds), Duration.ofMillis(10));
    }

    @Test
    void theOldestWaiterKeepsItsPlaceWhileItAsksAgain() {
        var _ = ask(1, false);
        var _ = ask(2, false);
        queue.end(1);
        duringWaits.add(() -> assertThat(ask(2, false)).isEqualTo(granted()));

        assertThat(ask(3, false)).isInstanceOf(LockAnswer.Queued.class);
        assertThat(duringWaits).isEmpty();
    }

    @Test
    void aWaiterThatGetsNoTurnNeverLooksAtTheKeyAndItsEndingEndsNoOtherTurn() throws InterruptedException {
        var _ = ask(1, false);
        duringWaits.add(() -> queue.end(2));

        assertThat(queue.take(new KeyLock(2, 2, false, true), () -> fail("it looked")))
                .isInstanceOf(LockAnswer.Queued.class);
        assertThat(duringWaits).isEmpty();
        assertThat(ask(3, false)).isInstanceOf(LockAnswer.Queued.class);
    }

    @Test
    void writersThatATurnHasHeldUpAllGoBeforeTheNext() throws InterruptedException {
        var _ = ask(1, false);
        duringWaits.add(() ->
                assertThatCode(() -> assertThat(queue.awaitGap(8)).isTrue()).doesNotThrowAnyException());
        duringWaits.add(this::write);

        assertThat(queue.awaitGap(7)).isTrue();
        assertThat(ask(2, false)).isInstanceOf(LockAnswer.Queued.class);
        queue.end(7);
        assertThat(ask(2, false)).isInstanceOf(LockAnswer.Queued.class);
        queue.end(8);
        assertThat(ask(2, false)).isEqualTo(granted());
    }

    @Test
    void laterWritersWaitForThatTurn() throws InterruptedException {
        assertThat(queue.awaitGap(7)).isTrue();
        duringWaits.add(() -> {
            queue.end(7);
            assertThatCode(() -> assertThat(queue.awaitGap(8)).isFalse()).doesNotThrowAnyException();
        });

        assertThat(ask(1, false)).isEqualTo(granted());
        assertThat(duringWaits).isEmpty();
    }

    @Test
    void aWriterThatIsSentBackKeepsItsPlaceWhileItComesAgain() throws InterruptedException {
        var _ = ask(1, false);
        assertThat(queue.awaitGap(7)).isFalse();
        write();
        duringWaits.add(() ->
                assertThatCode(() -> assertThat(queue.awaitGap(7)).isTrue()).doesNotThrowAnyException());

        assertThat(ask(2, false)).isInstanceOf(LockAnswer.Queued.class);
        assertThat(duringWaits).isEmpty();
    }

    @Test
    void aWriterThatDoesNotComeAgainLosesItsPlace() throws InterruptedException {
        var _ = ask(1, false);
        assertThat(queue.awaitGap(7)).isFalse();
        write();

        assertThat(ask(2, false)).isEqualTo(granted());
    }

    /** That writer may have the key for which the holder is waiting. */
    @Test
    void aHolderThatAsksAgainLetsAWaitingWriterGoFirst() throws InterruptedException {
        var _ = ask(1, false);
        assertThat(queue.awaitGap(7)).isFalse();
        duringWaits.add(() ->
                assertThatCode(() -> assertThat(queue.awaitGap(7)).isTrue()).doesNotThrowAnyException());

        assertThat(ask(1, false)).isInstanceOf(LockAnswer.Queued.class);
        assertThat(duringWaits).isEmpty();
    }

    @Test
    void aWriterWaitsForALineOfAppendsWhichThenTakesNobodyElse() throws InterruptedException {
        assertThat(join(1)).isInstanceOf(LockAnswer.Granted.class);
        assertThat(queue.awaitGap(7)).isFalse();
        duringWaits.add(() -> {
            queue.end(1);
            assertThatCode(() -> assertThat(queue.awaitGap(7)).isTrue()).doesNotThrowAnyException();
        });

        assertThat(join(2)).isInstanceOf(LockAnswer.Queued.class);
        queue.end(7);
        assertThat(join(2)).isInstanceOf(LockAnswer.Granted.class);
    }

    @Test
    void aWaiterThatDoesNotAskAgainHoldsNobodyUp() {
        var _ = ask(1, false);
        var _ = ask(2, false);
        queue.end(1);

        assertThat(ask(3, false)).isEqualTo(granted());
    }

    @Test
    void anOlderCallerOvertakesAWaiterAndAYoungerOneDoesNot() {
        var _ = ask(9, false);
        duringWaits.add(() -> {
            queue.end(9);
            assertThat(ask(6, false)).isInstanceOf(LockAnswer.Queued.class);
            assertThat(ask(4, false)).isEqualTo(granted());
        });

        assertThat(ask(5, false)).isInstanceOf(LockAnswer.Queued.class);
        assertThat(duringWaits).isEmpty();
    }

    @Test
    void aCallerWithOtherTurnsWaitsOnlyForAHolderThatIsYoungerOrCommitting() {
        var _ = ask(5, false);

        assertThat(isNext(ask(6, true))).isFalse();
        assertThat(now).as("it was sent away at once").isZero();
        assertThat(isNext(ask(4, true))).isTrue();
        key = key.toBuilder()
                .setStaged(KeyRows.newBuilder().addRows(RowNote.getDefaultInstance()))
                .build();
        assertThat(isNext(ask(6, true))).isTrue();
    }

    /** That holder may be waiting for the caller's other key. */
    @Test
    void aRowThatAnotherHasLeftDoesNotPassForTheHoldersCommit() {
        key = key.toBuilder()
                .setStaged(KeyRows.newBuilder().addRows(RowNote.newBuilder().setKind(RowNote.Kind.CHECK)))
                .build();
        var _ = ask(5, false);

        assertThat(isNext(ask(6, true))).isFalse();
    }

    @Test
    void aHolderThatIsCommittingKeepsItsTurnUntilItFallsSilent() {
        var _ = ask(1, false);
        while (now < 3 * KeyLock.LONGEST_LEASE.toNanos()) {
            assertThat(ask(2, false)).isInstanceOf(LockAnswer.Queued.class);
            queue.extend(1);
        }

        sleep(KeyLock.USUAL_LEASE);
        assertThat(ask(2, false)).isEqualTo(granted());
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void sleep(Duration time) {
        if (duringWaits.isEmpty()) {
            now += time.toNanos();
        } else {
            duringWaits.remove().run();
        }
    }

    private LockAnswer<Located> ask(long caller, boolean holdsOthers) {
        try {
            return queue.take(new KeyLock(caller, caller, holdsOthers, false), () -> key);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private LockAnswer<Place> join(long caller) throws InterruptedException {
        return queue.joinAppends(
                new KeyLock(caller, caller, false, false), PlaceRequest.getDefaultInstance(), () -> key);
    }

    private void awaitTurn(long caller) {
        while (!ask(caller, false).equals(granted())) {
            assertThat(Duration.ofNanos(now)).isLessThan(Duration.ofMinutes(1));
        }
    }

    private void write() {
        key = key.toBuilder().setLastNumber(key.getLastNumber() + 1).build();
    }

    private LockAnswer<Located> granted() {
        return new LockAnswer.Granted<>(key);
    }

    private static boolean isNext(LockAnswer<Located> answer) {
        return queued(answer).isNext();
    }

    private static LockAnswer.Queued<Located> queued(LockAnswer<Located> answer) {
        return (LockAnswer.Queued<Located>) answer;
    }
}
