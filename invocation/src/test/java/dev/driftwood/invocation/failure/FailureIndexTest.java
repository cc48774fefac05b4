package dev.driftwood.invocation.failure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.trigger.SimulatedShards.Shard;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.FailureQuery;
import dev.driftwood.invocation.wire.FailureReport;
import dev.driftwood.invocation.wire.IndexedFailure;
import dev.driftwood.invocation.wire.SendPosition;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.map.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureIndexTest {
    @Test
    void onlyFailuresAreIndexedAndTheyGoWithTheirRecords() {
        Shard home = new SimulatedShards().all().getFirst();
        for (int time = 1; time <= 4; time++) {
            Command.Builder command = Command.newBuilder();
            command.getAcceptBuilder().getRequestBuilder().setId("call" + time).setTimeMillis(time);
            Ending.Builder ending =
                    command.getAcceptBuilder().getFirstBuilder().getEndBuilder().getEndingBuilder();
            if (time % 2 == 0) {
                ending.getFaultBuilder().setCode("broken");
            }
            home.apply(SimulatedShards.HOMES, command.build(), Verdict.parser());
        }
        ByteString query =
                FailureIndex.encode(FailureQuery.newBuilder().setLimit(9).build());

        assertThat(home.query(SimulatedShards.HOMES, query, FailureReport.parser())
                        .getFailuresList())
                .map(IndexedFailure::getInvocation)
                .containsExactly("call4", "call2");
        home.apply(
                SimulatedShards.HOMES,
                Command.newBuilder()
                        .setExpire(Command.Expire.newBuilder().setPeriod(9))
                        .build(),
                Verdict.parser());
        assertThat(home.query(SimulatedShards.HOMES, query, FailureReport.parser())
                        .getFailuresList())
                .isEmpty();
    }

    /** A replica that applied the entry before its upgrade has neither. */
    @Test
    void aFailureThatV40LoggedGetsNoRowAndKeepsNoArguments() {
        Shard home = new SimulatedShards().all().getFirst().fromV40();

        Verdict ended = failACallAt(home);

        assertThat(ended.getEntry().getEnding().getFault().getCode()).isEqualTo("broken");
        assertThat(ended.getEntry().getRequest().getArguments()).isEmpty();
        assertThat(listedAt(home)).isEmpty();
    }

    @Test
    void butIsListedOnceThisReleaseHasKeptItsRecord() {
        Shard home = new SimulatedShards().all().getFirst().fromV40();
        var _ = failACallAt(home);
        var expire = Command.Expire.newBuilder().setPeriod(1).setPeriodsKept(9);

        home.upgraded()
                .apply(
                        SimulatedShards.HOMES,
                        Command.newBuilder().setExpire(expire).build(),
                        Verdict.parser());

        assertThat(listedAt(home)).as("the failures that are listed").hasSize(1);
    }

    private static Verdict failACallAt(Shard home) {
        Command.Builder command = Command.newBuilder();
        command.getAcceptBuilder().getRequestBuilder().setId("call").setArguments("{}");
        command.getAcceptBuilder()
                .getFirstBuilder()
                .getEndBuilder()
                .getEndingBuilder()
                .getFaultBuilder()
                .setCode("broken");
        return home.apply(SimulatedShards.HOMES, command.build(), Verdict.parser());
    }

    private static List<IndexedFailure> listedAt(Shard home) {
        ByteString query =
                FailureIndex.encode(FailureQuery.newBuilder().setLimit(9).build());
        return home.query(SimulatedShards.HOMES, query, FailureReport.parser()).getFailuresList();
    }

    @Test
    void aSearchThroughAFloodOfOtherFailuresStopsEarlyAndGoesOnWithoutSkipping() {
        var table = new MemoryTable();
        for (int seed = -FailureIndex.MAX_ROWS_SEARCHED; seed <= 1; seed++) {
            var failure = IndexedFailure.newBuilder()
                    .setPosition(SendPosition.newBuilder().setSeed(seed))
                    .setInvocation("" + seed);
            FailureIndex.put(
                    table,
                    failure.setAccount(Math.floorMod(seed, FailureIndex.MAX_ROWS_SEARCHED) == 1 ? "key" : "other")
                            .build());
        }
        var query = FailureQuery.newBuilder().setAccount("key").setLimit(9);

        FailureReport first = FailureIndex.search(table, FailureIndex.encode(query.build()), HashRange.ALL);
        FailureReport second = FailureIndex.search(
                table, FailureIndex.encode(query.setFrom(first.getNext()).build()), HashRange.ALL);

        assertThat(first.getFailuresList()).map(IndexedFailure::getInvocation).containsExactly("1");
        assertThat(second.getFailuresList())
                .map(IndexedFailure::getInvocation)
                .containsExactly("" + (1 - FailureIndex.MAX_ROWS_SEARCHED));
        assertThat(second.hasNext()).isFalse();
    }
}
