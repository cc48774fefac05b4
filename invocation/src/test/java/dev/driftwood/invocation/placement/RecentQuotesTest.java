package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecentQuotesTest {
    private static final NodeId PEER = new NodeId("peer", 0);

    private final VirtualClock clock = new VirtualClock(0);
    private final RecentQuotes quotes = new RecentQuotes(clock);

    @Test
    void anIdleMomentIsBelievedOnlyBrieflyAndOnlyOfAServer() {
        quote(PEER, 200, 20);
        quote(PEER, 0, 1);
        assertThat(expectedMillis(PEER, true)).isZero();
        assertThat(expectedMillis(PEER, false)).isGreaterThan(100);

        clock.sleep(Duration.ofSeconds(1));
        assertThat(expectedMillis(PEER, true)).isGreaterThan(100);
    }

    @Test
    void aNodeThatIsAlwaysIdleIsKnownForThatInABusyClusterAndAStrangerIsNot() {
        quote(new NodeId("busy", 0), 200, 200);
        quote(PEER, 0, 20);
        clock.sleep(Duration.ofSeconds(1));

        assertThat(expectedMillis(PEER, false)).isLessThan(5);
        assertThat(expectedMillis(new NodeId("stranger", 0), true)).isGreaterThan(100);
    }

    @Test
    void aNodeThatOwesAnAnswerIsNotAskedAgainAndLooksAsBusyAsItHasBeenSilent() {
        assertThat(quotes.takeQuestion(PEER)).isTrue();
        clock.sleep(Duration.ofMillis(300));
        assertThat(quotes.takeQuestion(PEER)).isFalse();
        assertThat(expectedMillis(PEER, true)).isEqualTo(300);

        quotes.noteNoAnswer(PEER);
        assertThat(expectedMillis(PEER, true)).isEqualTo(300);
        assertThat(quotes.takeQuestion(PEER)).isTrue();
    }

    @Test
    void otherRepliesSaveQuestionsButANodesShareIsStillAskedForNowAndThen() {
        quote(PEER, 0, 1);
        clock.sleep(Duration.ofMillis(500));
        quotes.noteWait(PEER, Duration.ofMillis(70), clock.nanos());
        assertThat(quotes.takeQuestion(PEER)).isFalse();
        assertThat(expectedMillis(PEER, true)).isEqualTo(70);

        clock.sleep(Duration.ofSeconds(1));
        quotes.noteWait(PEER, Duration.ZERO, clock.nanos());
        assertThat(quotes.takeQuestion(PEER)).isTrue();
    }

    @Test
    void aNodeThatHasNotQuotedForLongIsForgotten() {
        quote(PEER, 0, 1);
        clock.sleep(Duration.ofMinutes(2));
        quote(new NodeId("other", 0), 0, 1);

        assertThat(quotes.latest()).containsExactly(new NodeId("other", 0));
    }

    private void quote(NodeId node, long waitMillis, int times) {
        Quote quote = Quote.newBuilder()
                .setLongWaitMicros(1000 * waitMillis)
                .setCpuShare(1)
                .build();
        for (int i = 0; i < times; i++) {
            quotes.note(node, quote, Duration.ZERO);
        }
    }

    private long expectedMillis(NodeId node, boolean isServer) {
        return quotes.expectedOf(node, isServer).getLongWaitMicros() / 1000;
    }
}
