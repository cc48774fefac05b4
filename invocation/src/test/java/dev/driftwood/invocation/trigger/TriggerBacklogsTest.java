package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.SimulatedShards.OBJECTS;
import static dev.driftwood.invocation.trigger.SimulatedShards.OUTBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.invocation.trigger.SimulatedShards.Shard;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.outbox.FailurePage;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.FailurePosition;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import dev.driftwood.store.wire.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriggerBacklogsTest {
    private static final int FAILURES = 20;
    private static final Trigger TRIGGER = Triggers.onBox("t", 1, "{}");

    private final SimulatedShards shards = new SimulatedShards();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetryOrADiscardReachesTheHalvesThatAreSplitOffMeanwhile(boolean isRetry, @TempDir Path folder)
            throws IOException {
        TriggerBacklogs backlogs = withFailures(FAILURES, folder);

        var changed = isRetry
                ? backlogs.retry(TRIGGER, Optional.empty(), false)
                : backlogs.discard(TRIGGER, Optional.empty());

        assertThat(changed).isEqualTo(new TriggerBacklogs.Partial<>(FAILURES, 0));
        assertThat(listAll(backlogs, FAILURES)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {97, 1000})
    void thousandsOfFailuresAreEachListedOnceAndAllSentAgain(int limit, @TempDir Path folder) throws IOException {
        int failures = 9000;
        TriggerBacklogs backlogs = withFailures(failures, folder);

        assertThat(backlogs.discard(TRIGGER, Optional.of("box/k" + failures)).value())
                .isOne();
        assertThat(listAll(backlogs, limit))
                .isEqualTo(IntStream.range(1, failures)
                        .mapToObj(serial -> "box/k" + serial)
                        .toList()
                        .reversed());
        assertThat(backlogs.retry(TRIGGER, Optional.empty(), false).value()).isEqualTo(failures - 1);
        assertThat(listAll(backlogs, limit)).isEmpty();
    }

    private static List<String> listAll(TriggerBacklogs backlogs, int limit) {
        List<String> objects = new ArrayList<>();
        Optional<FailurePosition> from = Optional.empty();
        do {
            FailurePage<Event> page = backlogs.failures(TRIGGER, limit, from).value();
            assertThat(page.events()).hasSizeLessThanOrEqualTo(limit);
            page.events().forEach(event -> objects.add(event.getObject()));
            from = page.next();
        } while (from.isPresent());
        return objects;
    }

    private TriggerBacklogs withFailures(int count, Path folder) throws IOException {
        var maps = new MapCache(folder);
        var only = new Member(new NodeId("s0", 1), Role.STORAGE, "rack", new Address("machine", 1));
        maps.offer(InitialLayout.of(1, List.of(only), 1));
        IntStream.rangeClosed(1, count).forEach(this::failAnEvent);
        return new TriggerBacklogs(new Outboxes(new SplitsBeforeCommands()), maps);
    }

    private void failAnEvent(int serial) {
        var append = new Mutation.Append(new ObjectName("box", "k" + serial), ByteString.copyFromUtf8("x"));
        Write.Builder write = WriteCommands.write(append, Instant.EPOCH);
        write.getTicketBuilder().setNonce(serial);
        write.getNotifyBuilder().addSubscriptions(TRIGGER.id());
        Shard shard = shards.all().getFirst();
        shard.apply(OBJECTS, Command.newBuilder().setWrite(write).build(), Applied.parser());
        // The event takes one serial to wait, and another to fail.
        var reject =
                OutboxCommand.Reject.newBuilder().setSubscription(TRIGGER.id()).setSerial(2L * serial - 1);
        // At this size a shard's answer is full before a page of 1,000 is.
        reject.getFailureBuilder().setMessage("x".repeat(500));
        shard.apply(OUTBOX, OutboxCommand.newBuilder().setReject(reject).build(), OutboxResult.parser());
    }

    /** Each of the first two commands finds that its shard has just split. */
    private final class SplitsBeforeCommands implements GroupCalls {
        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline) {
            if (shards.all().size() < 3) {
                shards.split(shards.of(to));
            }
            return shards.of(to)
                    .apply(OUTBOX, SimulatedShards.parse(OutboxCommand.parser(), command), OutboxResult.parser())
                    .toByteString();
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
            return shards.of(to).query(OUTBOX, query, OutboxReport.parser()).toByteString();
        }
    }
}
