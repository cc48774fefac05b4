package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.MemoryTable;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.Recipient;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.WriteResult;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ClosingTest {
    @Test
    void anInvocationThatItsRevivedHomeNeverSawEndStillEnds() throws HomeUnreachable {
        var homes = new Homes(new OneHome(new Era(0)));
        var request = Request.newBuilder().setId("id").build();
        var first = FirstStep.newBuilder().setIntent(Intent.newBuilder().setKey("test/output"));
        var number = InvocationNumber.of(homes.accept(request, first.build()).getEntry());
        var forgetful = (ObjectCalls) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectCalls.class},
                (_, _, _) -> new WriteResult.Forgotten());

        var _ = new Closing(homes, forgetful)
                .giveUp(number, Fault.newBuilder().setCode("timed_out").build());

        assertThat(homes.find("id").orElseThrow().getEnding().getFault().getCode())
                .isEqualTo("timed_out");
    }

    @Test
    void aNumberThatARevivedHomeHasLostDoesNotEndTheInvocationThatGetsItsSequence() throws HomeUnreachable {
        var request = Request.newBuilder().setId("lost").build();
        Entry lost = new Homes(new OneHome(new Era(0)))
                .accept(request, FirstStep.getDefaultInstance())
                .getEntry();
        var revived = new Homes(new OneHome(new Era(1)));
        Entry next = revived.accept(request.toBuilder().setId("next").build(), FirstStep.getDefaultInstance())
                .getEntry();
        assertThat(next.getSequence()).isEqualTo(lost.getSequence());

        assertThat(revived.finish(InvocationNumber.of(lost), 0, 0, Ending.getDefaultInstance(), Optional.empty()))
                .isEmpty();
        assertThat(revived.close(InvocationNumber.of(lost), Fault.getDefaultInstance())
                        .hasEntry())
                .isFalse();

        assertThat(revived.find("next")).contains(next);
    }

    private static final class OneHome implements GroupCalls {
        private final MemoryTable table = new MemoryTable();
        private final Context context;

        OneHome(Era era) {
            context = new Context(new ShardId(1), era.firstIndex(), Roster.UNKNOWN, HashRange.ALL);
        }

        @Override
        public ByteString propose(Recipient to, MachineId machine, ByteString command, Deadline deadline) {
            return new HomeMachine().apply(command, table, context);
        }

        @Override
        public ByteString query(Recipient to, MachineId machine, ByteString query, Deadline deadline) {
            return new HomeMachine().query(query, table, context);
        }
    }
}
