package dev.driftwood.invocation.attempt;

import static dev.driftwood.continuation.RunSupervisor.HEAP_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryMemoryTest {
    private static final int KEYS = 500;
    private static final int KEY_BYTES = 1000;

    @Test
    void whatAnAttemptHasSeenOrWillReplayIsPaidForUntilItLeaves(@TempDir Path folder) throws Exception {
        var budget = new Budget("functions", 100 << 20);
        var here = new AttemptTrace.Stop("s0", new FunctionProfiles());
        Attempt first = Attempt.beginEarly(Request.getDefaultInstance(), here);
        var entry = new Answer.Listing.Entry("test/" + "k".repeat(KEY_BYTES), 1, 1);
        first.history().note(new Effect.List("test/", "", KEYS));
        first.history().answer(() -> new Answer.Listing(Collections.nCopies(KEYS, entry)));
        var recorded = Verdict.newBuilder().addIntents(first.history().intent("test/out"));

        try (var guestMemoryPool = new GuestMemoryPool(budget, new SpillFolder(folder, 0), () -> () -> {})) {
            for (Attempt attempt : new Attempt[] {first, Attempt.begin(recorded.build(), here)}) {
                try (GuestMemoryLease lease = guestMemoryPool.newLodger(0, attempt::heapBytes)) {
                    attempt.lodgeWith(lease);
                    attempt.payForHistory();
                    attempt.payForHistory();

                    assertThat(budget.usedBytes() / HEAP_WEIGHT / KEYS).isBetween((long) KEY_BYTES, KEY_BYTES + 100L);
                }
                assertThat(budget.usedBytes()).isZero();
            }
        }
    }
}
