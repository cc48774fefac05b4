package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.replication.NotApplied;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowDiskWriteAdmissionTest {
    private static final int KIB = 1 << 10;

    private final SlowDiskWriteAdmission admission = new SlowDiskWriteAdmission();

    @Test
    void aGroupTakesASecondOfWhatItsDisksHaveBeenMeasuredToWrite() throws NotApplied {
        admission.noteCommit(400 * KIB, Duration.ofSeconds(4));

        admission.admit(60 * KIB);
        admission.admit(40 * KIB);
        assertThatThrownBy(() -> admission.admit(KIB)).isInstanceOf(NotApplied.class);

        admission.release(40 * KIB);
        assertThatCode(() -> admission.admit(KIB)).doesNotThrowAnyException();
    }

    @Test
    void oneCommandAtATimeGetsThroughHoweverSlowTheyAreAndQuickCommitsEarnMore() throws NotApplied {
        admission.noteCommit(KIB, Duration.ofSeconds(10));
        admission.admit(20 * KIB);
        assertThatThrownBy(() -> admission.admit(KIB)).isInstanceOf(NotApplied.class);

        admission.noteCommit(20 * KIB, Duration.ofMillis(10));

        assertThatCode(() -> admission.admit(KIB)).doesNotThrowAnyException();
    }
}
