package dev.driftwood.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecentOutagesTest {
    private long now;
    private boolean isOutage;
    private RecentOutages outages = keepingVersionsFor(Duration.ofMinutes(10));

    @Test
    void aNodeThatHasJustStartedMayHaveMissedOne() {
        assertThat(outages.areOver()).isFalse();
        assertThat(secondsUntilOver()).isBetween(60, 62);
    }

    @Test
    void soMayOneThatWasPaused() {
        watchFor(120);
        assertThat(outages.areOver()).isTrue();

        now += Duration.ofMinutes(11).toNanos();

        assertThat(outages.areOver()).isFalse();
        assertThat(secondsUntilOver()).isBetween(60, 62);
    }

    @Test
    void theWorkThatWaitedHasAMinuteAfterTheLastOfSeveral() {
        watchFor(120);
        outageOf(3);
        watchFor(50);
        outageOf(3);

        assertThat(secondsUntilOver()).isBetween(60, 62);
    }

    @Test
    void whereVersionsAreKeptBrieflyItHasAsLongAsItWaitedUpToThatMinute() {
        outages = keepingVersionsFor(Duration.ofSeconds(2));
        assertThat(secondsUntilOver()).isBetween(2, 4);

        outageOf(20);
        assertThat(secondsUntilOver()).isBetween(19, 21);

        outageOf(3600);
        assertThat(secondsUntilOver()).isBetween(60, 62);
    }

    /** A trigger may have 1,000 successors waiting in one home, which starts 16 at a time. These take 2 s each. */
    @Test
    @ExpectedToFail(
            issue = "Many triggered invocations that waited for one outage can outlast what they read",
            with = "seconds for which versions are held")
    void theSuccessorsThatALongOneHasLeftAllHaveTheirTurn() {
        watchFor(120);
        outageOf(15 * 60);

        assertThat(secondsUntilOver()).as("seconds for which versions are held").isGreaterThan(1000 / 16 * 2);
    }

    @Test
    void theWaitForAFirstReplicaIsNone() {
        outages = keepingVersionsFor(Duration.ofSeconds(2));
        now += Duration.ofSeconds(40).toNanos();
        outages.startOver();

        assertThat(secondsUntilOver()).isBetween(2, 4);
    }

    private RecentOutages keepingVersionsFor(Duration kept) {
        return new RecentOutages(() -> isOutage, kept, () -> now);
    }

    private void outageOf(int seconds) {
        isOutage = true;
        watchFor(seconds);
        isOutage = false;
    }

    private int secondsUntilOver() {
        int seconds = 0;
        for (; !outages.areOver() && seconds < 1000; seconds++) {
            watchFor(1);
        }
        return seconds;
    }

    private void watchFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            now += Duration.ofSeconds(1).toNanos();
            outages.run();
        }
    }
}
