package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Reply;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A home's commands are small, and the records that they touch can be large. No entry of its log holds many of those. */
class LargeRecordsTest implements GroupCalls {
    private static final ShardId HOME = new ShardId(1);
    private static final int MOST_HELD_BYTES = 6 << 20;
    private static final int RESULT_BYTES = 768 << 10;
    private static final int ARGUMENT_BYTES = 64 << 10;

    private static final FirstStep LARGE_ENDING = FirstStep.newBuilder()
            .setEnd(dev.driftwood.invocation.wire.Command.End.newBuilder()
                    .setEnding(Ending.newBuilder().setResult("x".repeat(RESULT_BYTES))))
            .build();

    private final HomeMachine machine = new HomeMachine(TriggerDeliveries::new);
    private final MachineRegistry machines = new MachineRegistry();
    private final RocksMemoryBudget memory = new RocksMemoryBudget(32 << 20, System::nanoTime);
    private final Budget budget = new Budget("functions", 32 << 20);
    private final HomeClient homes = new HomeClient(this, RecordRetention.DEFAULT, _ -> HOME, budget);
    private final List<Command> log = new ArrayList<>();
    private final ReplicaDatabase state;
    private long mostUnchargedBytes;

    LargeRecordsTest(@TempDir Path folder) {
        machines.register(machine);
        state = new ReplicaDatabase(HOME, folder, memory);
    }

    @AfterEach
    void close() {
        state.close();
        memory.close();
    }

    @Test
    void aResendGetsALargeRecordThoughTheLeadersReplyIsSmall() throws Exception {
        homes.accept(request("id", 1, ""), LARGE_ENDING, Stamp.getDefaultInstance());

        Verdict joined = homes.accept(request("id", 2, ""), FirstStep.getDefaultInstance(), Stamp.getDefaultInstance());

        assertThat(joined.getGranted()).isFalse();
        assertThat(joined.getEntry().getEnding().getResult()).hasSize(RESULT_BYTES);
        assertThat(state.apply(1, log.size(), List.of(log.getLast()), machines)
                        .getFirst()
                        .getSerializedSize())
                .isLessThan(InvocationLedger.SMALL_ENTRY_BYTES);
    }

    @Test
    void aLargeRecordIsChargedBeforeItIsAskedFor() throws Exception {
        homes.accept(request("id", 1, ""), LARGE_ENDING, Stamp.getDefaultInstance());

        assertThat(homes.find("id").orElseThrow().getEnding().getResult()).hasSize(RESULT_BYTES);

        assertThat(mostUnchargedBytes).isLessThan(InvocationLedger.SMALL_ENTRY_BYTES);
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void repeatsOfACommandWithALargeResultDoNotAllGetItFromOneEntry() throws Exception {
        homes.accept(request("id", 1, ""), LARGE_ENDING, Stamp.getDefaultInstance());
        homes.accept(request("id", 1, ""), FirstStep.getDefaultInstance(), Stamp.getDefaultInstance());

        List<Reply> replies = state.apply(1, log.size(), Collections.nCopies(100, log.getLast()), machines);

        assertThat(replies.stream().mapToInt(Reply::getSerializedSize).sum()).isBetween(RESULT_BYTES, MOST_HELD_BYTES);
    }

    @Test
    void largeRecordsExpireAFewAtATimeUntilAllAreGone() throws Exception {
        int records = 40;
        for (int i = 0; i < records; i++) {
            homes.accept(request("id-" + i, i, ""), LARGE_ENDING, Stamp.getDefaultInstance());
        }

        int commands = 1;
        while (homes.expire(HOME, RecordRetention.DEFAULT.periodsKept())) {
            commands++;
        }

        assertThat(commands).isGreaterThanOrEqualTo(records * RESULT_BYTES / MOST_HELD_BYTES);
        assertThat(homes.find("id-" + (records - 1))).isEmpty();
    }

    @Test
    void aKeysRecordsAreCountedAgainstItUntilTheyExpire() throws Exception {
        for (int i = 0; i < 3; i++) {
            Request request =
                    request("id-" + i % 2, i, "").toBuilder().setAccount("key").build();
            homes.accept(request, LARGE_ENDING, Stamp.getDefaultInstance());
        }
        ByteString account = machine.accountOf(log.getLast().getBody()).orElseThrow();
        assertThat(row(account).orElseThrow().asReadOnlyByteBuffer().getLong())
                .isBetween(2L * RESULT_BYTES, 2L * RESULT_BYTES + 1024);

        assertThat(homes.expire(HOME, RecordRetention.DEFAULT.periodsKept())).isFalse();

        assertThat(row(account)).isEmpty();
    }

    private Optional<ByteString> row(ByteString key) throws NotApplied {
        return state.read(machine.id().value(), (view, _) -> view.get(key));
    }

    @Test
    void invocationsWithLargeArgumentsAreAgedAFewAtATimeUntilAllAre() throws Exception {
        int records = 300;
        var ages = new HashMap<Long, Long>();
        for (int i = 0; i < records; i++) {
            Request request = request("id-" + i, i, " ".repeat(ARGUMENT_BYTES));
            ages.put(
                    homes.accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                            .getEntry()
                            .getSequence(),
                    1000L + i);
        }

        homes.age(HOME, ages, false);

        assertThat(log.size() - records).isGreaterThanOrEqualTo(records * ARGUMENT_BYTES / MOST_HELD_BYTES);
        for (int i = 0; i < records; i++) {
            assertThat(homes.find("id-" + i).orElseThrow().getAgeMillis()).isEqualTo(1000 + i);
        }
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId id, ByteString body, Deadline deadline) {
        log.add(Command.newBuilder().setMachine(id.value()).setBody(body).build());
        return state.apply(1, log.size() - 1, List.of(log.getLast()), machines)
                .getFirst()
                .getResult();
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline) throws NotApplied {
        ByteString reply = state.read(id.value(), (view, context) -> machine.query(query, view, context));
        mostUnchargedBytes = Math.max(mostUnchargedBytes, reply.size() - budget.usedBytes());
        return reply;
    }

    private static Request request(String id, long seed, String arguments) {
        return Request.newBuilder()
                .setId(id)
                .setSeed(seed)
                .setArguments(arguments)
                .build();
    }
}
