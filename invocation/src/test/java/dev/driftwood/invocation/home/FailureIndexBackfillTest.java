package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.replication.NotApplied;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The clock stands still, so no period ends. */
class FailureIndexBackfillTest extends ReviewedHome {
    private final InvocationRecovery recovery = recoveryOn(
            LookUps.breakerOfOneHealthyShard(),
            new MemoryCluster(new SimulatedShards()).commits(),
            Instant.EPOCH,
            Instant.EPOCH);

    @Test
    void aLeaderIndexesTheFailuresOfAnEarlierReleaseAtOnceAndOnlyOnce() throws Exception {
        table.takeCommandsFrom(FormatVersion.V40);
        endCalls(0, 2500);
        table.takeCommandsFrom(FormatVersion.current());
        endCalls(2500, 2510);

        assertThat(commandsOfAReview()).isEqualTo(3);

        assertThat(indexedAmong(2510))
                .isEqualTo(IntStream.range(0, 2510)
                        .filter(call -> call % 3 == 0)
                        .boxed()
                        .toList());
        assertThat(commandsOfAReview()).isZero();
    }

    @Test
    void aHomeThatThisReleaseHasFoundedNeedsNoCommand() throws Exception {
        endCalls(0, 10);

        assertThat(commandsOfAReview()).isZero();
    }

    private long commandsOfAReview() throws NotApplied {
        long before = context().index();
        recovery.review(this);
        return context().index() - before;
    }

    /** Every third one fails. */
    private void endCalls(int from, int to) throws HomeUnreachable {
        for (int call = from; call < to; call++) {
            FirstStep.Builder first = FirstStep.newBuilder();
            var ending = first.getEndBuilder().getEndingBuilder();
            if (call % 3 == 0) {
                ending.getFaultBuilder().setCode("broken");
            }
            homes.accept(requestOf(call), first.build(), Stamp.getDefaultInstance());
        }
    }

    private List<Integer> indexedAmong(int calls) {
        return IntStream.range(0, calls)
                .filter(call -> FailureIndex.rowAt(table, FailureIndex.positionOf(requestOf(call)))
                        .isPresent())
                .boxed()
                .toList();
    }

    private static Request requestOf(int call) {
        return Request.newBuilder().setId("call" + call).setSeed(call).build();
    }
}
