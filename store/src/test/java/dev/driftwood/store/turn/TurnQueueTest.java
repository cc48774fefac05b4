package dev.driftwood.store.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.commit.TurnAnswer;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.RowNote;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** One thread, on a clock that moves only while a caller waits. A caller's number is both its holder and its rank. */
class TurnQueueTest implements MonotonicClock {
    private long now;
    private Located key = Located.getDefaultInstance();
    private final Deque<Runnable> duringWaits = new ArrayDeque<>();
    private final TurnQueue queue = new TurnQueue(() -> key, this, (_, longest) -> sleep(longest));

    @Test
    void aTurnEndsWithANewVersionOrWithItsLease() {
        assertThat(ask(1, false)).isEqualTo(granted());
        assertThat(ask(2, false)).isInstanceOf(TurnAnswer.Queued.class);
        write();
        assertThat(ask(2, false)).isEqualTo(granted());
        sleep(KeyTurn.LONGEST_LEASE);
        assertThat(ask(3, false)).isEqualTo(granted());
    }

    @Test
    void aTurnThatIsAskedForAgainOutlastsItsLease() {
        while (now < 2 * KeyTurn.LONGEST_LEASE.toNanos()) {
            assertThat(ask(2, false)).isEqualTo(granted());
            assertThat(ask(1, false)).isInstanceOf(TurnAnswer.Queued.class);
        }
    }

    @Test
    void aHolderThatMakesProgressKeepsItsTurnButNotForEver() {
        var _ = ask(1, false);
        while (!ask(2, false).equals(granted())) {
            queue.renew(1);
        }

        assertThat(Duration.ofNanos(now)).isEqualTo(KeyTurn.LONGEST_LEASE);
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
            assertThat(ask(6, false)).isInstanceOf(TurnAnswer.Queued.class);
            assertThat(ask(4, false)).isEqualTo(granted());
        });

        assertThat(ask(5, false)).isInstanceOf(TurnAnswer.Queued.class);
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

    @Test
    void theExpectedWaitIsThePaceOfTheQueueTimesThePlaceInIt() {
        for (int caller = 1; caller < 40; caller++) {
            assertThat(ask(caller, false)).isEqualTo(granted());
            duringWaits.add(() -> {
                sleep(Duration.ofMillis(20));
                write();
            });
        }
        duringWaits.clear();

        assertThat(queued(ask(50, false)).expectedWait().toMillis()).isEqualTo(20);
        assertThat(queued(ask(51, false)).expectedWait().toMillis())
                .as("behind one who is between two requests")
                .isEqualTo(40);
    }

    @Test
    void aNewcomerIsExpectedToWaitAsLongAsTheHeadOfTheQueueHas() {
        var _ = ask(1, false);
        var _ = ask(KeyTurn.rankOf(1_000, 0), false);

        assertThat(queued(ask(KeyTurn.rankOf(10_000, 0), false)).expectedWait()).isEqualTo(Duration.ofSeconds(9));
    }

    @Test
    void turnsThatAreGivenBackDoNotMakeAQueueLookQuick() {
        var _ = ask(1, false);
        Duration before = queued(ask(99, false)).expectedWait();
        for (int caller = 2; caller < 40; caller++) {
            int last = caller - 1;
            duringWaits.add(() -> queue.end(last));
            assertThat(ask(caller, false)).isEqualTo(granted());
        }

        assertThat(queued(ask(99, false)).expectedWait()).isEqualTo(before);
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

    private TurnAnswer<Located> ask(long caller, boolean holdsOthers) {
        try {
            return queue.take(new KeyTurn(caller, caller, holdsOthers, false), () -> key);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private void write() {
        key = key.toBuilder().setLastNumber(key.getLastNumber() + 1).build();
    }

    private TurnAnswer<Located> granted() {
        return new TurnAnswer.Granted<>(key);
    }

    private static boolean isNext(TurnAnswer<Located> answer) {
        return queued(answer).isNext();
    }

    private static TurnAnswer.Queued<Located> queued(TurnAnswer<Located> answer) {
        return (TurnAnswer.Queued<Located>) answer;
    }
}
