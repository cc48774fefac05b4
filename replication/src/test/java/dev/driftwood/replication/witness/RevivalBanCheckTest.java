package dev.driftwood.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RevivalBanCheckTest {
    private final VirtualClock clock = new VirtualClock(0);
    private int inquiries;
    private final RevivalBanCheck check = new RevivalBanCheck(clock, _ -> inquire());

    @Test
    void aMemberIsHeldBackUntilItHasAskedAfterItsStartAndAfterEachPause() {
        for (int pauses = 0; pauses < 3; pauses++) {
            assertThat(check.hasPassed()).isFalse();
            for (int seconds = 0; seconds < 10; seconds++) {
                check.run();
                clock.sleep(Duration.ofSeconds(1));
                assertThat(check.hasPassed()).isTrue();
            }
            assertThat(inquiries).isEqualTo(pauses + 1);
            clock.sleep(RevivalBanCheck.LONGEST_UNNOTICED_PAUSE);
        }
    }

    private void inquire() {
        assertThat(check.hasPassed()).as("while it asks").isFalse();
        inquiries++;
    }
}
