package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Budget;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.MemoryTable;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.Recipient;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.function.CatalogOnly;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.Homes;
import dev.driftwood.invocation.home.Retention;
import dev.driftwood.invocation.home.Send;
import dev.driftwood.invocation.host.SlowStart;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.catalog.Catalog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** One home is healthy, and neither the map's group nor enough of the catalog's mirrors can be reached. */
class ResendsWithoutTheCatalogTest implements GroupCalls {
    private final HomeMachine machine = new HomeMachine();
    private final MemoryTable table = new MemoryTable();
    private final Context context = new Context(new ShardId(1), 0, Roster.UNKNOWN, HashRange.ALL);
    private final Homes homes = new Homes(this, Retention.DEFAULT, _ -> new ShardId(1));

    @Test
    void aResendIsToldItsOutcome() throws HomeUnreachable {
        Request sent = Request.newBuilder()
                .setId("id")
                .setCode(Code.newBuilder().setFunction("count"))
                .setArguments("{}")
                .build();
        new Send(homes, sent, () -> Duration.ZERO)
                .claim(FirstStep.newBuilder()
                        .setEnding(Ending.newBuilder().setResult("7"))
                        .build());

        assertThat(invoke("id"))
                .isEqualTo(new InvocationReply.Accepted(
                        InvocationRecord.of(homes.find("id").orElseThrow())));
    }

    @Test
    void aNewCallIsToldToTryAgainAndNotThatItsFunctionIsUnknown() {
        assertThat(invoke("new"))
                .isInstanceOfSatisfying(
                        InvocationReply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(InvocationReply.Reason.UNAVAILABLE));
    }

    /** It has only what a send needs until its function is known. */
    @SuppressWarnings("NullAway")
    private InvocationReply invoke(String id) {
        var nanos = new AtomicLong();
        var slowStart = new SlowStart(1, nanos::get);
        nanos.set(Duration.ofDays(1).toNanos());
        var invocations = new Invocations(
                new NodeId("gateway", 1),
                CatalogOnly.functionsIn(new Catalog(this, new SimpleMeterRegistry())),
                homes,
                LookUps.breakerOfOneHealthyShard(),
                null,
                null,
                null,
                null,
                null,
                new Budget("waiters", 1 << 20),
                null,
                slowStart);
        return invocations.invoke(
                new InvocationRequest(id, "count", "{}", Grants.of(Code.getDefaultInstance())), Duration.ZERO);
    }

    @Override
    public ByteString propose(Recipient to, MachineId id, ByteString command, Deadline deadline) throws NotApplied {
        requireHome(id);
        return machine.apply(command, table, context);
    }

    @Override
    public ByteString query(Recipient to, MachineId id, ByteString query, Deadline deadline) throws NotApplied {
        requireHome(id);
        return machine.query(query, table, context);
    }

    private void requireHome(MachineId id) throws NotApplied {
        if (!id.equals(machine.id())) {
            throw new NotApplied("it has no majority");
        }
    }
}
