package dev.driftwood.lab.load;

import dev.driftwood.client.InvocationReply;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One call that was due, and what came of it. Both times run from the moment when it was meant to be sent, so that a
 * stalled generator makes the cluster look worse and never better.
 *
 * @param due since its run began
 * @param lag until it was sent
 * @param took until its reply
 * @param reply null if none came
 */
public record Send(
        Call call,
        Duration due,
        Duration lag,
        Duration took,
        @Nullable InvocationReply reply) {
    private static final Duration ALWAYS_ON_TIME = Duration.ofSeconds(1);
    private static final int ALLOWED_OVER_NATIVE = 3;

    /** The reply's state, or {@code unanswered}. */
    public String state() {
        return reply == null ? "unanswered" : reply.state();
    }

    /** Since its run began. */
    public Duration ended() {
        return due.plus(took);
    }

    public boolean endedWithin(Duration from, Duration to) {
        return ended().compareTo(from) > 0 && ended().compareTo(to) <= 0;
    }

    public boolean succeeded() {
        return reply != null && reply.succeeded();
    }

    /** What the function's own code used, by its reply. */
    public Duration guestCpu() {
        return reply == null ? Duration.ZERO : reply.guestCpu();
    }

    public boolean onTime() {
        return succeeded() && isOnTime(took, call.nativeCpu());
    }

    /** Within a second, or within three times the native codec's CPU time if that is more. */
    public static boolean isOnTime(Duration took, Duration nativeCpu) {
        return took.compareTo(ALWAYS_ON_TIME) <= 0 || took.compareTo(nativeCpu.multipliedBy(ALLOWED_OVER_NATIVE)) <= 0;
    }
}
