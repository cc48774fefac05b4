package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.testing.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultMemoryTest {
    @Test
    @ExpectedToFail(issue = "A burst of large results can kill a node", with = "paid for the result")
    void aResultThatWaitsForItsCommitIsPaidFor(@TempDir Path folder) throws IOException {
        var budget = new Budget("functions", 100 << 20);
        Attempt attempt =
                Attempt.beginEarly(Request.getDefaultInstance(), new AttemptTrace.Stop("s0", new FunctionProfiles()));
        try (var pool = new GuestMemoryPool(budget, new SpillFolder(folder, 0), () -> () -> {});
                GuestMemoryLease lease = pool.newLodger(0, attempt::heapBytes)) {
            attempt.lodgeWith(lease);

            Ending ending = attempt.ending(new Outcome.Succeeded("x".repeat(250_000), ""));

            assertThat(budget.usedBytes()).as("paid for the result").isGreaterThanOrEqualTo(ending.getSerializedSize());
        }
    }
}
