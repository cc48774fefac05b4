package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.wire.TaskEnding;
import dev.driftwood.invocation.wire.TaskReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskInboxTest {
    private static final int MIB = 1 << 20;
    private static final TaskReport LARGE_RESULT = TaskReport.newBuilder()
            .setRun(7)
            .setEnding(TaskEnding.newBuilder().setResult(ByteString.copyFrom(new byte[4 * MIB])))
            .build();

    private final Budget budget = new Budget("functions", 36 * MIB);
    private final GuestMemoryPool guestMemoryPool;
    private final GuestMemoryLease parent;
    private final TaskInbox inbox;

    TaskInboxTest(@TempDir Path folder) throws IOException {
        guestMemoryPool = new GuestMemoryPool(budget, new SpillFolder(folder, MIB), () -> () -> {});
        parent = guestMemoryPool.newLease(1, () -> 0);
        inbox = new TaskInbox(parent);
    }

    @AfterEach
    void close() {
        guestMemoryPool.close();
    }

    @Test
    void resultsThatTheirParentHasNotTakenYetStayWithinTheBudget() {
        for (int i = 0; i < 8; i++) {
            assertThat(inbox.add(LARGE_RESULT)).isTrue();
        }

        assertThat(budget.usedBytes()).isGreaterThan(32 * MIB);
        assertThat(Stream.generate(() -> inbox.await(Duration.ZERO).orElseThrow())
                        .limit(8)
                        .toList())
                .allMatch(report -> report.getRun() == LARGE_RESULT.getRun())
                .filteredOn(TaskReport::hasStopped)
                .hasSize(6);
    }

    @Test
    void aParentMayNotKeepResultsInTheShareForSmallFunctions() {
        var _ = inbox.add(LARGE_RESULT);
        assertThat(parent.awaitRoom()).isTrue();

        var _ = inbox.add(LARGE_RESULT);
        assertThat(parent.awaitRoom()).isFalse();
    }

    @Test
    void aResultThatComesAfterItsParentHasLeftIsNotCharged() {
        var _ = inbox.add(LARGE_RESULT);
        inbox.close();
        parent.close();

        assertThat(inbox.add(LARGE_RESULT)).isFalse();
        assertThat(budget.usedBytes()).isZero();
    }
}
