package dev.driftwood.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.load.DiskLoad;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DiskSchedulerTest {
    private static final int STEP = Frame.BYTES;
    private static final Duration AT_10_MIB = Duration.ofMillis(25);
    private static final Duration AT_1_GIB = Duration.ofNanos(250_000);

    private final Queue<Runnable> atTheDisk = new ArrayDeque<>();
    private final List<String> served = new ArrayList<>();
    private long now;
    private final DiskScheduler disk = new DiskScheduler(atTheDisk::add, () -> now);

    @Test
    void aSlowDiskIsGivenTwoReadsAtOnceAndAQuickOneEight() {
        submit(200, "flood", now);
        serve(30, AT_10_MIB);
        assertThat(atTheDisk).hasSize(2);

        serve(30, AT_1_GIB);
        assertThat(atTheDisk).hasSize(8);
    }

    @Test
    void olderWorkIsServedFirstAndBackgroundWorkOnlyOnceItHasWaited() {
        submit(40, "teaching", now);
        serve(38, AT_10_MIB);
        submit(1, "background", disk.backgroundSince());
        submit(2, "new", now);
        submit(2, "accepted", now - Duration.ofMillis(500).toNanos());
        submit(1, "much later", now + Duration.ofSeconds(3).toNanos());

        serve(8, AT_10_MIB);

        assertThat(served).endsWith("accepted", "accepted", "new", "new", "background", "much later");
    }

    @Test
    void theBacklogIsTheTimeThatTheQueuedBytesWillTake() {
        submit(100, "flood", now);
        serve(60, AT_10_MIB);

        assertThat(disk.load().backlog()).isBetween(Duration.ofMillis(990), Duration.ofMillis(1010));
    }

    @Test
    void aQuickDiskThatStallsShowsItBeforeAnyReadEnds() {
        submit(101, "reads", now);
        serve(100, AT_1_GIB);
        assertThat(disk.load().isFarSlowerThan(DiskLoad.IDLE)).isFalse();

        now += Duration.ofMillis(100).toNanos();

        assertThat(disk.load().isFarSlowerThan(DiskLoad.IDLE)).isTrue();
    }

    @Test
    void aSlowDiskThatIsLeftAloneIsTriedAgainAndKnownAtOnceIfItIsStillSlow() {
        submit(40, "reads", now);
        serve(40, AT_10_MIB.multipliedBy(2));
        now += Duration.ofSeconds(5).toNanos();
        assertThat(disk.load().isFarSlowerThan(DiskLoad.IDLE)).isTrue();

        now += Duration.ofSeconds(10).toNanos();
        assertThat(disk.load().isFarSlowerThan(DiskLoad.IDLE)).isFalse();

        submit(1, "probe", now);
        serve(1, AT_10_MIB.multipliedBy(2));
        assertThat(disk.load().isFarSlowerThan(DiskLoad.IDLE)).isTrue();
    }

    @Test
    void aBusyDiskAdmitsOnlyWhatItCanDeliverInTimeAndAnIdleOneAnything() {
        submit(60, "reads", now);
        serve(40, AT_10_MIB);
        assertThat(disk.load().admits(4 << 20, Duration.ofSeconds(1))).isTrue();
        assertThat(disk.load().admits(6 << 20, Duration.ofSeconds(1))).isFalse();

        serve(20, AT_10_MIB);
        assertThat(disk.load().admits(60 << 20, Duration.ofSeconds(1))).isTrue();
    }

    @Test
    void aReadThatCannotBeOnTimeIsRefusedOnlyWhileOthersThatCouldAreTurnedAway() {
        Duration timeLeft = Duration.ofSeconds(1);
        submit(60, "reads", now);
        serve(40, AT_10_MIB);
        assertThat(disk.admits(60 << 20, timeLeft)).isFalse();
        serve(18, AT_10_MIB);
        assertThat(disk.admits(60 << 20, timeLeft)).isTrue();

        submit(18, "more reads", now);
        assertThat(disk.admits(6 << 20, timeLeft)).isFalse();
        serve(18, AT_10_MIB);
        assertThat(disk.admits(60 << 20, timeLeft)).isFalse();
        assertThat(disk.admits(6 << 20, timeLeft)).isTrue();

        serve(2, AT_10_MIB);
        now += Duration.ofSeconds(1).toNanos();
        assertThat(disk.admits(60 << 20, timeLeft)).isTrue();
    }

    @Test
    void backgroundWorkAloneGetsNoClientRefused() {
        Duration timeLeft = Duration.ofMillis(600);
        submit(100, "scrubbing", disk.backgroundSince());
        serve(40, AT_10_MIB.multipliedBy(10));

        assertThat(disk.admits(1 << 20, timeLeft)).as("a call on this node").isTrue();
        assertThat(disk.load().admits(1 << 20, timeLeft)).as("a pull").isTrue();
        assertThat(disk.load().isFarSlowerThan(DiskLoad.IDLE)).isTrue();

        submit(4, "call", now - Duration.ofSeconds(10).toNanos());
        assertThat(disk.admits(1 << 20, timeLeft)).as("the next call").isFalse();

        serve(6, AT_10_MIB.multipliedBy(10));
        assertThat(served).endsWith("call");
        assertThat(disk.admits(1 << 20, timeLeft)).as("once that is served").isTrue();
    }

    @Test
    void aQuickDiskIsGivenFewLongRequestsAndASlowOneShortOnes() {
        assertThat(disk.requestBytes()).isEqualTo(2 << 20);
        for (int i = 0; i < 8; i++) {
            disk.submit(now, i, disk.requestBytes(), () -> {});
        }
        assertThat(atTheDisk).hasSize(2);

        serve(4, AT_10_MIB.multipliedBy(8));

        assertThat(disk.requestBytes()).isEqualTo(STEP);
    }

    @Test
    void aHiccupDoesNotPutADiskBehindButASecondOfSlownessDoes() {
        submit(200, "reads", now);
        serve(1, Duration.ofMillis(500));
        assertThat(disk.hasFallenBehind()).isFalse();

        serve(50, AT_10_MIB);
        assertThat(disk.hasFallenBehind()).isTrue();

        serve(8, AT_1_GIB);
        assertThat(disk.hasFallenBehind()).isFalse();
    }

    private void submit(int reads, String name, long since) {
        for (int i = 0; i < reads; i++) {
            disk.submit(since, i, STEP, () -> served.add(name));
        }
    }

    private void serve(int reads, Duration each) {
        for (int i = 0; i < reads; i++) {
            now += each.toNanos();
            atTheDisk.remove().run();
        }
    }
}
