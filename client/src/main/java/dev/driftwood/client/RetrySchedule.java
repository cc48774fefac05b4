package dev.driftwood.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Exponential backoff with jitter, within one call's timeout. Not thread-safe. */
final class RetrySchedule {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    private static final Duration FIRST_SILENCE = Duration.ofMillis(400);

    private final long endsAt;
    private Duration silence = FIRST_SILENCE;
    private long pauseNanos = FIRST_PAUSE.toNanos();

    RetrySchedule(Duration timeout) {
        endsAt = System.nanoTime() + timeout.toNanos();
    }

    /** Sleeps until the next try, or returns false if there is no time left for one. */
    boolean pause(Duration atLeast) throws InterruptedException {
        long nanos = atLeast.toNanos() + ThreadLocalRandom.current().nextLong(pauseNanos / 2, pauseNanos);
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
        // A try that is cut short would turn a clear refusal into an unknown outcome.
        if (nanos + LONGEST_PAUSE.toNanos() >= endsAt - System.nanoTime()) {
            return false;
        }
        TimeUnit.NANOSECONDS.sleep(nanos);
        return true;
    }

    /** How long a node may leave a probe unanswered before the call goes to the next. */
    Duration silence() {
        return silence;
    }

    /** It may be the link that is slow, or every node, so the next one gets longer. */
    void noteSilence() {
        silence = silence.multipliedBy(2);
    }

    Duration atMost(Duration time) {
        return Duration.ofNanos(Math.min(time.toNanos(), endsAt - System.nanoTime()));
    }
}
