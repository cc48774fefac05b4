package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.function.CatalogOnly;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.host.RankClock;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.catalog.Catalog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** One home is healthy, and neither the map's group nor enough of the catalog's mirrors can be reached. */
class ResendsWithoutTheCatalogTest implements GroupCalls {
    private final HomeMachine machine = new HomeMachine(TriggerDeliveries::new);
    private final MemoryTable table = new MemoryTable();
    private final ApplyContext context = new ApplyContext(new ShardId(1), 0, CommittedMembers.UNKNOWN, HashRange.ALL);
    private final HomeClient homes = new HomeClient(this, RecordRetention.DEFAULT, _ -> new ShardId(1));

    @Test
    void aResendIsToldItsOutcome() throws HomeUnreachable {
        Request sent = Request.newBuilder()
                .setId("id")
                .setCode(Code.newBuilder().setFunction("count"))
                .setArguments("{}")
                .build();
        new PendingSubmission(homes, sent, () -> Duration.ZERO)
                .claim(FirstStep.newBuilder()
                        .setEnd(dev.driftwood.invocation.wire.Command.End.newBuilder()
                                .setEnding(Ending.newBuilder().setResult("7")))
                        .build());

        assertThat(invoke("id"))
                .isEqualTo(new InvocationReply.Accepted(homes.find("id").orElseThrow()));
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
        ShardCircuitBreaker breaker = LookUps.breakerOfOneHealthyShard();
        var memory = new Budget("waiters", 1 << 20);
        MonotonicClock clock = MonotonicClock.SYSTEM;
        var functions = CatalogOnly.functionsIn(new Catalog(this, new SimpleMeterRegistry()));
        var invocations = new Invocations(
                new SendAdmission(
                        new NodeId("gateway", 1),
                        functions,
                        breaker,
                        null,
                        memory,
                        null,
                        () -> false,
                        new RankClock(clock, Instant.EPOCH),
                        clock),
                new Submitter(homes, breaker, null, null, null, null, new SpeculationBudget(), null, null, clock),
                entry -> entry);
        return invocations.invoke(
                new InvocationRequest(id, "count", "{}", Grants.of(Code.getDefaultInstance())), Duration.ZERO);
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
            throws NotApplied {
        requireHome(id);
        return machine.apply(command, table, context);
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline) throws NotApplied {
        requireHome(id);
        return machine.query(query, table, context);
    }

    private void requireHome(MachineId id) throws NotApplied {
        if (!id.equals(machine.id())) {
            throw new NotApplied("it has no majority");
        }
    }
}
