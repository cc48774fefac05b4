package dev.driftwood.replication.ratis.patches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ApplierSchedulerTest {
    private final AtomicBoolean isFollowing = new AtomicBoolean(true);
    private final Semaphore wakings = new Semaphore(0);
    private final ApplierScheduler scheduler =
            new ApplierScheduler(isFollowing::get, wakings, Deadline.after(Duration.ZERO));

    @Test
    void aFollowersCommitsAreAppliedTogetherAtTheBeatAndThenAtOnceUntilItsLeaderAllowsMore() {
        scheduler.allowDelay();
        scheduler.signal();
        scheduler.signal();
        assertThat(wakings.drainPermits()).isZero();

        scheduler.applyNow();
        assertThat(wakings.drainPermits()).isOne();
        scheduler.applyNow();
        assertThat(wakings.drainPermits()).isZero();
        scheduler.signal();
        assertThat(wakings.drainPermits()).isOne();
    }

    @Test
    void aReaderWaitsNeitherForWhatWasPutOffNorForWhatIsCommittedMeanwhile() {
        scheduler.allowDelay();
        scheduler.signal();

        assertThat(scheduler.whileAwaited(() -> {
                    assertThat(wakings.drainPermits()).isOne();
                    scheduler.allowDelay();
                    scheduler.signal();
                    return wakings.drainPermits() == 1;
                }))
                .isTrue();
    }

    @Test
    void aReplicaThatNoLongerFollowsPutsNothingOff() {
        scheduler.allowDelay();
        isFollowing.set(false);
        scheduler.signal();

        assertThat(wakings.drainPermits()).isOne();
    }

    @Test
    void theBacklogIsBounded() {
        for (int i = 0; i <= ApplierScheduler.MOST_COMMITS_PUT_OFF; i++) {
            scheduler.allowDelay();
            scheduler.signal();
        }

        assertThat(wakings.drainPermits()).isOne();
    }
}
