package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.wire.Condition;
import dev.driftwood.net.transport.wire.Head;
import dev.driftwood.net.transport.wire.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerTableTest {
    private static final NodeId ONE = new NodeId("s1", 1);
    private static final NodeId OTHER = new NodeId("s2", 2);
    private static final NodeId THIRD = new NodeId("s3", 3);
    private static final Head WELL =
            Head.newBuilder().setReplicas(ReplicaReport.getDefaultInstance()).build();

    /** What each peer answers to a heartbeat. The others are silent. */
    private final Map<NodeId, Head> answers = new HashMap<>();

    private final List<NodeId> heartbeats = new ArrayList<>();
    private final VirtualClock clock = new VirtualClock(0);
    private final PeerTable table = new PeerTable(clock, this::sendHeartbeat);

    @Test
    void aPeerWhoseRepliesAreSlowIsNeverLateWhileItAnswersHeartbeats() {
        answers.put(ONE, WELL);
        for (int tick = 0; tick < 300; tick++) {
            table.expectAnswer(ONE);
            pass(PeerTable.TICK);
            assertThat(table.of(ONE).isLate()).isFalse();
        }
    }

    @Test
    void whenSixHundredAreInTroubleTheyAreAskedInTurnAndASlowReplyStillMakesNoneLate() {
        Head returning = Head.newBuilder().setCondition(Condition.RETURNING).build();
        List<NodeId> crowd = IntStream.range(0, 600)
                .mapToObj(i -> new NodeId("n" + i, i + 1))
                .toList();
        for (int i = 0; i < crowd.size(); i += 2) {
            answers.put(crowd.get(i), returning);
            table.reported(crowd.get(i), returning);
            table.connectionFailed(crowd.get(i + 1));
        }
        answers.put(ONE, WELL);

        int ticks = 65;
        for (int tick = 0; tick < ticks; tick++) {
            table.expectAnswer(ONE);
            pass(PeerTable.TICK);
            assertThat(table.of(ONE).isLate()).isFalse();
        }

        heartbeats.removeIf(ONE::equals);
        assertThat(heartbeats).containsAll(crowd).hasSizeLessThanOrEqualTo(ticks * PeerTable.INQUIRIES_IN_A_TICK);
    }

    @Test
    void aSilentPeerIsAvoidedWithinHalfASecondAndTrustedSoonAfterItReturns() {
        table.expectAnswer(ONE);
        pass(Duration.ofMillis(500));
        assertThat(table.of(ONE).isLate()).isTrue();
        assertThat(table.of(ONE).isUnresponsive()).isFalse();

        pass(Duration.ofSeconds(1));
        assertThat(table.of(ONE).isUnresponsive()).isTrue();

        answers.put(ONE, WELL);
        pass(Duration.ofMillis(500));
        assertThat(table.of(ONE).isLate()).isFalse();
    }

    @Test
    void thoseWhoWaitForAPeerAreToldOnceWhenItTurnsLateButNotOfASlowHandshake() {
        var late = new ArrayList<NodeId>();
        table.onLate(late::add);
        answers.put(THIRD, WELL);
        table.expectAnswer(ONE);
        table.dialling(OTHER);
        table.expectAnswer(THIRD);

        pass(Duration.ofMillis(400));
        assertThat(late).isEmpty();

        pass(Duration.ofMillis(100));
        assertThat(late).containsExactly(ONE);

        pass(Duration.ofSeconds(5));
        assertThat(late).containsExactly(ONE);
    }

    @Test
    void aPauseOfThisNodeIsNoSilenceOfItsPeers() {
        table.expectAnswer(ONE);
        clock.sleep(Duration.ofMinutes(1));
        pass(PeerTable.TICK);

        assertThat(table.of(ONE).isLate()).isFalse();
    }

    @Test
    void aSlowHandshakeIsNoOutage() {
        table.dialling(ONE);
        pass(Duration.ofSeconds(4));

        assertThat(table.of(ONE).isUnresponsive()).isFalse();
    }

    @Test
    void amongThousandsOfPeersOnlyOneInTroubleGetsHeartbeatsAndOnlyWhileItIsAskedAbout() {
        List<NodeId> peers =
                IntStream.range(0, 2000).mapToObj(n -> new NodeId("n" + n, n)).toList();
        table.connectionFailed(ONE);
        for (int second = 0; second < 100; second++) {
            for (NodeId peer : peers) {
                table.expectAnswer(peer);
                table.reported(peer, WELL);
                assertThat(table.of(peer).isLate()).isFalse();
            }
            assertThat(table.of(ONE).isUnresponsive()).isTrue();
            pass(Duration.ofSeconds(1));
        }
        assertThat(heartbeats).containsOnly(ONE).hasSizeLessThan(250);

        pass(Duration.ofMinutes(1));
        heartbeats.clear();
        pass(Duration.ofMinutes(1));
        assertThat(heartbeats).isEmpty();
    }

    @Test
    void amongThousandsOfPeersATickLooksOnlyAtThoseThatOweOrAreInTrouble() {
        for (int number = 0; number < 2000; number++) {
            var peer = new NodeId("n" + number, number);
            table.expectAnswer(peer);
            table.reported(peer, WELL);
        }
        table.reported(OTHER, WELL);
        table.expectAnswer(ONE);
        pass(PeerTable.TICK);
        assertThat(table.attendedRows()).isOne();

        table.reported(OTHER, WELL.toBuilder().setCondition(Condition.AVOID).build());
        assertThat(table.inTrouble()).containsExactly(OTHER);

        pass(Duration.ofMinutes(3));
        assertThat(table.attendedRows()).isZero();
    }

    @Test
    void aPeerThatIsAvoidedCanStillSayThatItIsWellAgain() {
        answers.put(ONE, WELL.toBuilder().setCondition(Condition.AVOID).build());
        sendHeartbeat(ONE);
        pass(Duration.ofSeconds(20));
        assertThat(table.of(ONE).condition()).isEqualTo(Condition.AVOID);

        answers.put(ONE, WELL);
        pass(Duration.ofMillis(500));
        assertThat(table.of(ONE).condition()).isEqualTo(Condition.WELL);
    }

    @Test
    void whatAPeerSaidBeforeItsRestartDoesNotShowThatItHasALeader() {
        table.reported(ONE, WELL);
        assertThat(table.of(ONE).hasLeader(1)).isTrue();

        table.connectionFailed(ONE);
        table.heard(ONE);

        assertThat(table.of(ONE).hasLeader(1)).isFalse();
    }

    @Test
    void aNodeThatHearsNobodyIsHeldDownUntilItsLinkHasBeenSteady() {
        loseTouchWith(ONE, OTHER);
        pass(PeerTable.HOLD_DOWN.dividedBy(2));
        assertThat(table.wasCutOff()).isTrue();

        loseTouchWith(ONE, OTHER);
        pass(PeerTable.HOLD_DOWN.minusSeconds(1));
        assertThat(table.wasCutOff()).isTrue();
        pass(Duration.ofSeconds(1));
        assertThat(table.wasCutOff()).isFalse();
    }

    @Test
    void silentPeersAreNotHeldAgainstANodeThatHearsOthers() {
        table.expectAnswer(ONE);
        table.expectAnswer(OTHER);
        pass(Duration.ofMillis(300));
        table.heard(THIRD);
        pass(Duration.ofSeconds(5));

        assertThat(table.wasCutOff()).isFalse();
    }

    @Test
    void oneSilentPeerAtATimeProvesNothingEvenToAnIdleNode() {
        loseTouchWith(ONE);
        loseTouchWith(OTHER);

        assertThat(table.wasCutOff()).isFalse();
    }

    @Test
    void aNodeThatConfirmsFarMoreSlowlyThanItsPeersIsSlowAndTakesNoLeadForAWhileAfterwards() {
        confirmFor(10, 20, 20, 20, 20);
        confirmFor(4, 200, 20, 20, 200);
        assertThat(table.slowness().isSlow()).isFalse();

        confirmFor(1, 200, 20, 20, 200);
        assertThat(table.slowness().isVerySlow()).isTrue();

        confirmFor(5, 20, 20, 20, 20);
        assertThat(table.slowness().isVerySlow()).isFalse();
        assertThat(table.slowness().isSlow()).isTrue();

        confirmFor(15, 20, 20, 20, 20);
        assertThat(table.slowness().isSlow()).isFalse();
    }

    @Test
    void aNodeThatStallsIsNotExcusedByItsQuickConfirmationsInBetween() {
        for (int second = 0; second < 10; second++) {
            IntStream.range(0, 100)
                    .forEach(_ -> table.slowness().confirmations().addRound(Duration.ofMillis(3)));
            confirmFor(1, 300, 20, 20, 20);
        }

        assertThat(table.slowness().isVerySlow()).isTrue();
    }

    @Test
    void norByRoundsThatBeginOnlyWhileItsProcessRuns() {
        for (int second = 0; second < 6; second++) {
            clock.sleep(Duration.ofMillis(600));
            confirmFor(1, 3, 3, 3, 3);
        }

        assertThat(table.slowness().isSlow()).isTrue();
    }

    @Test
    void norByItsWitnessesIfItsOwnSyncsAreSlow() {
        for (int second = 0; second < 6; second++) {
            table.slowness().confirmations().addSync(Duration.ofMillis(100));
            confirmFor(1, 3, 3, 3, 3);
        }

        assertThat(table.slowness().isSlow()).isTrue();
    }

    @Test
    void oneThatTakesThreeTimesAsLongLeadsNothingUntilItIsNearItsPeersButKeepsItsFunctions() {
        confirmFor(6, 90, 30, 30, 30);
        assertThat(table.slowness().isSlow()).isTrue();
        assertThat(table.slowness().isVerySlow()).isFalse();

        confirmFor(60, 55, 30, 30, 30);
        assertThat(table.slowness().isSlow()).isTrue();

        confirmFor(20, 40, 30, 30, 30);
        assertThat(table.slowness().isSlow()).isFalse();

        confirmFor(60, 55, 30, 30, 30);
        assertThat(table.slowness().isSlow()).isFalse();
    }

    @Test
    void noNodeIsSlowInAFloodOrAmongStarvedNodesOrWhileItMakesNoCallLate() {
        confirmFor(20, 20, 1, 1, 1);
        assertThat(table.slowness().isSlow()).isFalse();

        // Its peers' medians take three seconds to show what slows them all, and their reports one more to come.
        confirmFor(4, 900, 1, 1, 1);
        confirmFor(10, 900, 500, 900, 10);
        assertThat(table.slowness().isSlow()).isFalse();
    }

    @Test
    void norBesideOnePeerOrThoseThatConfirmNothing() {
        confirmFor(20, 900, 10, 0, 0);

        assertThat(table.slowness().isSlow()).isFalse();
    }

    @Test
    void peersThatHaveAllJustStartedExcuseANodeThatLagsAsTheyDoButSwampedOnesDoNot() {
        long lag = Duration.ofMillis(400).toNanos();
        for (NodeId peer : List.of(ONE, OTHER)) {
            table.reported(
                    peer,
                    WELL.toBuilder()
                            .setCondition(Condition.RETURNING)
                            .setLagNanos(lag)
                            .build());
        }
        pass(Duration.ofSeconds(1));
        assertThat(table.lagOfPeersNanos()).isEqualTo(lag);

        for (NodeId peer : List.of(ONE, OTHER)) {
            table.reported(
                    peer,
                    WELL.toBuilder()
                            .setCondition(Condition.STARVED)
                            .setLagNanos(lag)
                            .build());
        }
        pass(PeerTable.TICK);
        assertThat(table.lagOfPeersNanos()).isLessThan(lag / 2);
    }

    private void confirmFor(int seconds, int ownMillis, int... peersMillis) {
        List<NodeId> peers = List.of(ONE, OTHER, THIRD);
        for (int second = 0; second < seconds; second++) {
            table.slowness().confirmations().addRound(Duration.ofMillis(ownMillis));
            for (int peer = 0; peer < peers.size(); peer++) {
                table.reported(
                        peers.get(peer),
                        WELL.toBuilder()
                                .setConfirmationMicros(1000L * peersMillis[peer])
                                .build());
            }
            pass(Duration.ofSeconds(1));
        }
    }

    private void loseTouchWith(NodeId... peers) {
        List.of(peers).forEach(table::expectAnswer);
        pass(Duration.ofSeconds(1));
        List.of(peers).forEach(table::heard);
    }

    private void sendHeartbeat(NodeId peer) {
        heartbeats.add(peer);
        Head answer = answers.get(peer);
        if (answer != null) {
            table.expectAnswer(peer);
            table.reported(peer, answer);
        }
    }

    private void pass(Duration time) {
        for (long tick = 0; tick < time.dividedBy(PeerTable.TICK); tick++) {
            table.tick();
        }
    }
}
