package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LinkFlapDetectorTest {
    private static final NodeId ONE = new NodeId("s1", 1);
    private static final NodeId OTHER = new NodeId("s2", 2);

    private long now;
    private final LinkFlapDetector detector = new LinkFlapDetector(() -> now);

    @Test
    void aNodeThatHearsNobodyIsHeldDownUntilItsLinkHasBeenSteady() {
        loseTouchWith(ONE, OTHER);
        pass(LinkFlapDetector.HOLD_DOWN.dividedBy(2));
        detector.heardFromAnyPeer();
        assertThat(detector.isHeldDown()).isTrue();

        loseTouchWith(ONE, OTHER);
        detector.heardFromAnyPeer();
        pass(LinkFlapDetector.HOLD_DOWN.minusSeconds(1));
        assertThat(detector.isHeldDown()).isTrue();
        pass(Duration.ofSeconds(1));
        assertThat(detector.isHeldDown()).isFalse();
    }

    @Test
    void silentPeersAreNotHeldAgainstANodeThatHearsOthers() {
        long askedAt = pass(Duration.ofSeconds(1));
        pass(Duration.ofMillis(1));
        detector.heardFromAnyPeer();
        detector.foundSilent(ONE, askedAt);
        detector.foundSilent(OTHER, askedAt);

        assertThat(detector.isHeldDown()).isFalse();
    }

    @Test
    void oneSilentPeerAtATimeProvesNothingEvenToAnIdleNode() {
        loseTouchWith(ONE, ONE);
        pass(Duration.ofSeconds(1));
        detector.heardFromAnyPeer();
        loseTouchWith(OTHER);

        assertThat(detector.isHeldDown()).isFalse();
    }

    private void loseTouchWith(NodeId... peers) {
        long askedAt = pass(Duration.ofSeconds(1));
        pass(Duration.ofSeconds(1));
        for (NodeId peer : peers) {
            detector.foundSilent(peer, askedAt);
        }
    }

    private long pass(Duration time) {
        now += time.toNanos();
        return now;
    }
}
