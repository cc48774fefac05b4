package dev.driftwood.store.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.LockAnswer;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LockWaitTimeoutTest {
    private static final LockAnswer<String> IN_TURN = new LockAnswer.Granted<>("in its turn");
    private static final String WITHOUT_A_TURN = "without a turn";

    private final VirtualClock clock = new VirtualClock(0);
    private int requests;

    @Test
    void aLeaderThatShedsRequestsIsAskedAgain() {
        assertThat(ask(false, shedding(5))).isEqualTo(IN_TURN);
    }

    @Test
    void butNotForSoLongThatTheLookUpHasNoTimeLeft() {
        assertThat(ask(false, shedding(1000))).isEqualTo(new LockAnswer.Granted<>(WITHOUT_A_TURN));
        assertThat(Duration.ofNanos(clock.nanos())).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void norByOneWhoHoldsUpAnotherKey() {
        assertThat(ask(true, shedding(1))).isEqualTo(new LockAnswer.Queued<>(false));
    }

    @Test
    void aSilentLeaderIsAskedOnceMoreAfterTheLookUp() {
        LockWaitTimeout.Leader<String> silentTwice = _ -> Optional.of(IN_TURN).filter(_ -> ++requests > 2);

        assertThat(ask(false, silentTwice)).isEqualTo(new LockAnswer.Granted<>(WITHOUT_A_TURN));
        assertThat(requests).isEqualTo(2);
    }

    private LockWaitTimeout.Leader<String> shedding(int first) {
        return ifShed -> {
            if (++requests > first) {
                return Optional.of(IN_TURN);
            }
            ifShed.run();
            return Optional.empty();
        };
    }

    private LockAnswer<String> ask(boolean holdsOthers, LockWaitTimeout.Leader<String> leader) {
        return LockWaitTimeout.ask(new KeyLock(1, 1, holdsOthers, false), leader, () -> WITHOUT_A_TURN, clock);
    }
}
