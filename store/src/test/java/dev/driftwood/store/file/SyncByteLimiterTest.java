package dev.driftwood.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A sync that is made inside another's step stands for one that arrives while that step is at the disk. */
class SyncByteLimiterTest {
    private static final long KIB = 1024;
    private static final long MIB = 1024 * KIB;

    private long now;
    private final SyncByteLimiter window = new SyncByteLimiter(() -> now);

    @Test
    void aDiskThatKeepsUpWithManyFilesSyncsThemWholeAndSideBySide() throws IOException {
        keepBusy();

        syncNow(8 * MIB, (_, _) -> assertThat(syncAt(100 * MIB, 8 * MIB)).containsExactly(8 * MIB));
    }

    /** It may have turned slow meanwhile, and nothing would have shown that. */
    @Test
    void aDiskThatHasBeenIdleIsGivenLittleAtFirstHoweverQuickItWas() throws IOException {
        keepBusy();
        now += Duration.ofSeconds(10).toNanos();

        assertThat(syncAt(256 * KIB, 8 * MIB)).startsWith(512 * KIB).allMatch(step -> step <= 512 * KIB);
    }

    @Test
    void aSlowDiskIsNeverGivenMoreThanItWritesInAFifthOfASecond() throws IOException {
        syncAt(256 * KIB, 300 * KIB);

        assertThat(syncAt(256 * KIB, 8 * MIB)).allMatch(step -> step <= 256 * KIB / 5);
        syncNow(30 * KIB, (_, _) -> assertThatAnotherHasToWait());
    }

    @Test
    void aDiskThatHasJustSlowedDownIsGivenNoMore() throws IOException {
        syncNow(300 * KIB, (_, _) -> {
            now += Duration.ofSeconds(1).toNanos();
            assertThatAnotherHasToWait();
        });
    }

    @Test
    void aDiskThatMayYetTurnOutSlowIsNotGivenEveryLongFileAtOnce() throws IOException {
        keepBusy();
        syncNow(8 * MIB, (_, _) -> syncNow(8 * MIB, (_, _) -> assertThatAnotherHasToWait()));
    }

    @Test
    void quickStepsOpenItAgain() throws IOException {
        syncAt(16 * KIB, 300 * KIB);

        assertThat(syncAt(100 * MIB, 8 * MIB)).hasSizeLessThan(16);
        keepBusy();
        assertThat(syncAt(100 * MIB, 8 * MIB)).hasSize(1);
    }

    @Test
    void aSmallFileThatIsSyncedInTimeDoesNotNarrowIt() throws IOException {
        keepBusy();
        syncNow(KIB, (_, _) -> now += Duration.ofMillis(50).toNanos());

        assertThat(syncAt(100 * MIB, 8 * MIB)).hasSize(1);
    }

    @Test
    void aDiskThatTakesLongForASyncOfAnySizeEndsUpWithWholeFiles() throws IOException {
        List<Long> steps = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            syncNow(MIB, (_, length) -> {
                steps.add(length);
                now += Duration.ofMillis(500).toNanos();
            });
        }

        assertThat(steps.subList(steps.size() - 10, steps.size())).containsOnly(MIB);
    }

    @Test
    void aSyncThatFailsOrGivesUpHoldsUpNoOther() throws IOException {
        syncAt(256 * KIB, 300 * KIB);
        assertThatThrownBy(() -> syncNow(MIB, (_, _) -> {
                    assertThatAnotherHasToWait();
                    throw new IOException("it was deleted");
                }))
                .hasMessage("it was deleted");

        assertThat(syncAt(256 * KIB, 16 * KIB)).containsExactly(16 * KIB);
    }

    private void keepBusy() throws IOException {
        syncAt(1024 * MIB, 200 * MIB);
    }

    private void assertThatAnotherHasToWait() {
        assertThatThrownBy(() -> syncNow(100 * KIB, (_, _) -> {})).isInstanceOf(DiskTooSlowException.class);
    }

    /** Returns the lengths of its steps. */
    private List<Long> syncAt(long bytesASecond, long bytes) throws IOException {
        List<Long> steps = new ArrayList<>();
        syncNow(bytes, (position, length) -> {
            assertThat(position)
                    .isEqualTo(steps.stream().mapToLong(step -> step).sum());
            steps.add(length);
            now += Duration.ofSeconds(length).dividedBy(bytesASecond).toNanos();
        });
        return steps;
    }

    private void syncNow(long bytes, SyncByteLimiter.Steps steps) throws IOException {
        window.sync(0, bytes, false, Optional.of(Deadline.after(Duration.ZERO)), steps);
    }
}
