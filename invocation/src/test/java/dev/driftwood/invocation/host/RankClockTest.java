package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.attempt.AttemptsAtKeys;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.Uptime;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankClockTest {
    private static final Instant NOON = Instant.parse("2027-01-01T12:00:00Z");
    private static final InvocationNumber NUMBER = new InvocationNumber(new KeyHash(0), 1, 1);

    private final VirtualClock clock = new VirtualClock(0);

    @ParameterizedTest
    @ValueSource(ints = {-60, 60})
    void theEarlierOfTwoCallsGoesFirstWhateverTheWallClocksOfTheirGateways(int secondsAhead) {
        var one = new RankClock(clock, NOON);
        var other = new RankClock(clock, NOON.plusSeconds(secondsAhead));
        one.advanceTo(other.millis());
        other.advanceTo(one.millis());

        Request first = sendThrough(one, NOON);
        Request second = sendThrough(other, NOON.plusSeconds(secondsAhead));
        Request third = sendThrough(one, NOON);

        assertThat(new Request[] {first, second, third})
                .extracting(request ->
                        AttemptsAtKeys.firstTurnOf(AttemptsAtKeys.of(request)).rank())
                .isSorted();
        assertThat(new Request[] {first, second, third})
                .extracting(request -> NUMBER.transaction(0, request).beganMillis())
                .isSorted();
    }

    @Test
    void aNodesBootAndStartKeepTheirAgesWhenAPeersClockIsAhead() {
        var ranks = new RankClock(clock, NOON);
        var uptime = ranks.uptimeFromNow(Duration.ofSeconds(40));
        clock.sleep(Duration.ofSeconds(10));
        Instant ahead = NOON.plusSeconds(3600);

        ranks.advanceTo(ahead.toEpochMilli());

        assertThat(uptime.get()).isEqualTo(new Uptime(ahead.minusSeconds(50), ahead.minusSeconds(10), ahead));
    }

    /** Its rows bear that name. */
    @Test
    void theRoundOfARequestFromAnEarlierFormatKeepsItsName() {
        Request stored = Request.newBuilder().setTimeMillis(NOON.toEpochMilli()).build();

        assertThat(NUMBER.transaction(0, stored).beganMillis()).isEqualTo(NOON.toEpochMilli());
    }

    private Request sendThrough(RankClock gateway, Instant itsDate) {
        clock.sleep(Duration.ofMillis(5));
        return Request.newBuilder()
                .setTimeMillis(itsDate.toEpochMilli())
                .setRankOffsetMillis(gateway.millis() - itsDate.toEpochMilli())
                .build();
    }
}
