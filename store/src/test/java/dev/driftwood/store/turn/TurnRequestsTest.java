package dev.driftwood.store.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.commit.TurnAnswer;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TurnRequestsTest {
    private static final TurnAnswer<String> IN_TURN = new TurnAnswer.Granted<>("in its turn");
    private static final String WITHOUT_A_TURN = "without a turn";

    private final VirtualClock clock = new VirtualClock(0);
    private int requests;

    @Test
    void aLeaderThatShedsRequestsIsAskedAgain() {
        assertThat(ask(false, shedding(5))).isEqualTo(IN_TURN);
    }

    @Test
    void butNotForSoLongThatTheLookUpHasNoTimeLeft() {
        assertThat(ask(false, shedding(1000))).isEqualTo(new TurnAnswer.Granted<>(WITHOUT_A_TURN));
        assertThat(Duration.ofNanos(clock.nanos())).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void norByOneWhoHoldsUpAnotherKey() {
        assertThat(ask(true, shedding(1))).isEqualTo(new TurnAnswer.Queued<>(false));
    }

    @Test
    void aSilentLeaderIsAskedOnceMoreAfterTheLookUp() {
        TurnRequests.Leader<String> silentTwice = _ -> Optional.of(IN_TURN).filter(_ -> ++requests > 2);

        assertThat(ask(false, silentTwice)).isEqualTo(new TurnAnswer.Granted<>(WITHOUT_A_TURN));
        assertThat(requests).isEqualTo(2);
    }

    private TurnRequests.Leader<String> shedding(int first) {
        return ifShed -> {
            if (++requests > first) {
                return Optional.of(IN_TURN);
            }
            ifShed.run();
            return Optional.empty();
        };
    }

    private TurnAnswer<String> ask(boolean holdsOthers, TurnRequests.Leader<String> leader) {
        return TurnRequests.ask(new KeyTurn(1, 1, holdsOthers, false), leader, () -> WITHOUT_A_TURN, clock);
    }
}
