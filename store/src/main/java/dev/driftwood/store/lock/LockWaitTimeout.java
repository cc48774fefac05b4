package dev.driftwood.store.lock;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.LockAnswer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * How long a caller goes on asking a key's leader for a turn. To go ahead without one is the last resort, since it spoils the run of
 * the holder. If all who were waiting did so at once, all but one of them would run in vain.
 *
 * <p>A leader that sheds a request still has its queue, so it is asked again. If no leader answers, a plain look-up waits for the
 * election, or throws, and then the new leader is asked.
 */
public final class LockWaitTimeout {
    /** The look-up that follows must still fit in its caller's patience, and one key's flood must not starve the leader's other keys. */
    private static final Duration PATIENCE_WITH_SHEDDING = Duration.ofSeconds(2);

    private static final Duration PAUSE = Duration.ofMillis(100);

    /** The leader of one key, as one caller sees it. */
    public interface Leader<T> {
        /** @param ifShed runs if the leader was too busy to look at the request */
        Optional<LockAnswer<T>> ask(Runnable ifShed);
    }

    private LockWaitTimeout() {}

    /** @param lookUp looks the key up without a turn */
    public static <T> LockAnswer<T> ask(KeyLock turn, Leader<T> leader, Supplier<T> lookUp, MonotonicClock clock) {
        if (turn.holdsOthers()) {
            return leader.ask(() -> {}).orElseGet(() -> new LockAnswer.Queued<>(false));
        }
        return askWhileShed(leader, Deadline.after(clock, PATIENCE_WITH_SHEDDING))
                .orElseGet(() -> {
                    T withoutATurn = lookUp.get();
                    return leader.ask(() -> {}).orElseGet(() -> new LockAnswer.Granted<>(withoutATurn));
                });
    }

    private static <T> Optional<LockAnswer<T>> askWhileShed(Leader<T> leader, Deadline patience) {
        while (true) {
            var wasShed = new AtomicBoolean();
            Optional<LockAnswer<T>> answer = leader.ask(() -> wasShed.set(true));
            if (answer.isPresent() || !wasShed.get() || !patience.pause(PAUSE)) {
                return answer;
            }
        }
    }
}
