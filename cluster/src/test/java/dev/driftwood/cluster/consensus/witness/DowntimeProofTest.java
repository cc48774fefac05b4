package dev.driftwood.cluster.consensus.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.identity.NodeId;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DowntimeProofTest {
    private static final NodeId SUBJECT = new NodeId("b", 1);

    private final AtomicLong clock = new AtomicLong();
    private final DowntimeProof proof = new DowntimeProof(clock::get);

    DowntimeProofTest() {
        proof.testified(SUBJECT, 1, 0, false);
        pass(1);
        proof.testified(SUBJECT, 2, 1, false);
    }

    @Test
    void aPortThatWasClosedAtEveryProbeAccountsForAnyAbsence() {
        watch(3600, true);
        watch(60, false);
        assertThat(proof.isUnbroken(SUBJECT, Duration.ofSeconds(60))).isTrue();
        assertThat(proof.isUnbroken(SUBJECT, Duration.ofSeconds(50))).isFalse();
    }

    @Test
    void silenceBreaksTheChainForGood() {
        watch(5, false);
        watch(60, true);
        assertThat(proof.isUnbroken(SUBJECT, Duration.ZERO)).isFalse();
    }

    @Test
    void soDoesAPauseOfTheWatcherEvenInTheMiddleOfAProbe() {
        watch(60, true);
        long probeBegan = clock.get();
        pass(5);
        proof.foundClosed(SUBJECT, probeBegan);
        assertThat(proof.isUnbroken(SUBJECT, Duration.ZERO)).isFalse();
    }

    @Test
    void testimoniesThatLayInASocketAreNotNews() {
        pass(60);
        proof.testified(SUBJECT, 3, 2, false);
        proof.testified(SUBJECT, 4, 2, false);
        proof.testified(SUBJECT, 5, 2, false);
        watch(2, true);
        assertThat(proof.isUnbroken(SUBJECT, Duration.ZERO)).isFalse();
    }

    @Test
    void aSubjectWhoseRoundsOverlapIsStillAccountedFor() {
        for (int counter = 3; counter < 100; counter++) {
            pass(1);
            proof.testified(SUBJECT, counter, counter - 2, false);
        }
        watch(60, true);
        assertThat(proof.isUnbroken(SUBJECT, Duration.ZERO)).isTrue();
    }

    @Test
    void aWitnessOnStandbyMayHaveMissedARoundAndSoProvesNothing() {
        proof.testified(SUBJECT, 3, 2, true);
        watch(2, true);
        assertThat(proof.isUnbroken(SUBJECT, Duration.ZERO)).isFalse();
    }

    private void watch(int seconds, boolean portIsClosed) {
        for (int i = 0; i < seconds; i++) {
            pass(1);
            if (portIsClosed) {
                proof.dueForProbe().forEach(subject -> proof.foundClosed(subject, clock.get()));
            }
        }
    }

    private void pass(int seconds) {
        clock.addAndGet(Duration.ofSeconds(seconds).toNanos());
    }
}
