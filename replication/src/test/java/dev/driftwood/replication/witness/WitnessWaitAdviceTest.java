package dev.driftwood.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WitnessWaitAdviceTest {
    private static final NodeId SELF = new NodeId("s0", 0);
    private static final NodeId WITNESS = new NodeId("s1", 1);

    @Test
    void aWitnessOfAnotherReleaseCallsForAnUpgradeAndNotForTrust() {
        assertThat(adviceFor(WITNESS, Optional.of("Upgrade the older one")))
                .contains("s1 runs another release", "Upgrade")
                .doesNotContain("trust", "answering");
    }

    @Test
    void aClusterThatWasRestoredWholeIsToldToTrustItsDisks() {
        assertThat(adviceFor(SELF, Optional.empty()))
                .contains("restored or copied on purpose", "trust --not-restored s0")
                .doesNotContain("answering", "was not restored");
    }

    @Test
    void silentWitnessesAreDoneWithoutOnlyIfTheDiskWasNotRestored() {
        assertThat(adviceFor(WITNESS, Optional.empty()))
                .contains("Not answering: s1", "was not restored", "trust --not-restored s0");
    }

    private static String adviceFor(NodeId silent, Optional<String> refusal) {
        return WitnessWaitAdvice.of(SELF, new WitnessWait(true, List.of(silent)), _ -> refusal);
    }
}
