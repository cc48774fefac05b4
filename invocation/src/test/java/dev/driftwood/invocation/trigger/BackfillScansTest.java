package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.SimulatedShards.HOMES;
import static dev.driftwood.invocation.trigger.SimulatedShards.OBJECTS;
import static dev.driftwood.invocation.trigger.SimulatedShards.OUTBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.trigger.SimulatedShards.Shard;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.outbox.BackfillScans;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.outbox.OutboxView;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxResult;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Stage;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Walk;
import dev.driftwood.store.wire.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Walks in the real machines, with writes, deletes and splits between their steps. */
class BackfillScansTest {
    private static final long ID = 7;
    private static final Trigger TRIGGER = Triggers.onBox("t", ID, "{}");
    private static final EventFilter PHOTOS =
            EventFilter.newBuilder().setPrefix("box/in/").addSuffixes(".jpg").build();

    private final SimulatedShards shards = new SimulatedShards();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Event> delivered = new ArrayList<>();
    private Versioning versioning = Versioning.UNVERSIONED;

    @Test
    void aJobTakesEachObjectThatWasThereOnceWhateverHappensMeanwhile() {
        List<String> before = IntStream.range(0, 3000)
                .mapToObj(i -> "in/" + i + (i % 2 == 0 ? ".jpg" : ".JPG"))
                .toList();
        before.forEach(this::put);
        List.of("in/1.xmp", "in.jpg", "out/1.jpg").forEach(this::put);
        apply(anyShard(), OutboxCommand.newBuilder().setRaiseGeneration(1));

        finish(walk(1), () -> {
            put(before.get(random.nextInt(before.size())));
            put("in/" + random.nextInt(3000) + ".new.jpg");
        });

        assertThat(delivered.stream().map(Event::getObject).sorted())
                .containsExactlyElementsOf(
                        before.stream().map(key -> "box/" + key).sorted().toList());
        assertThat(shards.all()).hasSizeGreaterThan(3);
        assertThat(total().getCompleted()).isEqualTo(before.size());
    }

    @Test
    void aTriggerTakesEachVersionOnceThoughSomeWritersHaveNotHeardOfIt() {
        var owed = new TreeMap<String, Long>();
        IntStream.range(0, 1500).mapToObj(i -> "in/" + i + ".jpg").forEach(key -> owed.put(key, put(key)));
        apply(anyShard(), OutboxCommand.newBuilder().setWalk(walk(0)));

        finish(walk(0), () -> {
            String key = "in/" + random.nextInt(3000) + ".jpg";
            owed.put(key, random.nextBoolean() ? put(key) : put(key, ID));
        });

        List<String> versions = delivered.stream()
                .map(event -> event.getObject() + " " + event.getVersion())
                .toList();
        assertThat(new HashSet<>(versions))
                .hasSameSizeAs(versions)
                .containsAll(owed.entrySet().stream()
                        .map(last -> "box/" + last.getKey() + " " + last.getValue())
                        .toList());
    }

    @Test
    void aTriggerTakesEachVersionOnceThoughItsWriterLackedTheCatalog() {
        put("in/a.jpg", Outbox.UNMATCHED);
        matchAll(List.of(ID));
        put("in/b.jpg", Outbox.UNMATCHED);
        apply(anyShard(), OutboxCommand.newBuilder().setWalk(walk(0)));
        put("in/c.jpg", Outbox.UNMATCHED);
        matchAll(List.of(ID));
        put("in/d.jpg", Outbox.UNMATCHED);
        matchAll(List.of());

        finish(walk(0), () -> {});

        assertThat(delivered)
                .map(Event::getObject)
                .containsExactlyInAnyOrder("box/in/a.jpg", "box/in/b.jpg", "box/in/c.jpg", "box/in/d.jpg");
    }

    private void matchAll(List<Long> starting) {
        var match = OutboxCommand.Match.newBuilder().addAllStarting(starting);
        Notify notify = Notify.newBuilder().addSubscriptions(ID).build();
        long last = anyShard().read(OutboxMachine.ID, (table, _) -> new OutboxView(table).lastSerial());
        for (long serial = 1; serial <= last; serial++) {
            match.putBySerial(serial, notify);
        }
        apply(anyShard(), OutboxCommand.newBuilder().setMatch(match));
    }

    @Test
    void itCountsEveryObjectButQueuesOnlyAFew() {
        IntStream.range(0, 3000).forEach(i -> put("in/" + i + ".jpg"));
        IntStream.range(0, 3)
                .forEach(_ -> apply(anyShard(), OutboxCommand.newBuilder().setWalk(walk(1))));

        assertThat(total().getShardsCounted()).isOne();
        assertThat(total().getWaiting()).isEqualTo(BackfillScans.MAX_WAITING);
        assertThat(total().getUnqueued()).isEqualTo(3000 - BackfillScans.MAX_WAITING);
    }

    @Test
    void anObjectThatIsDeletedBeforeItIsReachedIsLeftOutAndSoIsItsSuccessor() {
        List.of("in/a.jpg", "in/b.jpg", "in/c.jpg").forEach(this::put);
        apply(anyShard(), OutboxCommand.newBuilder().setRaiseGeneration(1));
        List.of("in/a.jpg", "in/b.jpg")
                .forEach(key -> write(new Mutation.Delete(new ObjectName("box", key), Condition.ALWAYS)));
        put("in/b.jpg");

        finish(walk(1), () -> {});

        assertThat(delivered).map(Event::getObject).containsExactly("box/in/c.jpg");
    }

    @Test
    void anObjectWhoseDeleteMarkerIsRemovedIsAsOldAsItWas() {
        versioning = Versioning.ENABLED;
        put("in/old.jpg");
        apply(anyShard(), OutboxCommand.newBuilder().setRaiseGeneration(1));
        put("in/new.jpg");
        for (String key : List.of("in/old.jpg", "in/new.jpg")) {
            var name = new ObjectName("box", key);
            long marker = write(new Mutation.Delete(name, Condition.ALWAYS));
            write(new Mutation.Delete(name, Condition.ALWAYS, OptionalLong.of(marker)));
        }

        finish(walk(1), () -> {});

        assertThat(delivered).map(Event::getObject).containsExactly("box/in/old.jpg");
    }

    @Test
    void aWalkIsForgottenOnlyOnceItsSubscriptionIsGoneForGood() {
        put("in/a.jpg");
        apply(anyShard(), OutboxCommand.newBuilder().setWalk(walk(0)));

        reviewWithoutKnowingIt(false);
        assertThat(total().getWaiting()).isOne();

        reviewWithoutKnowingIt(true);
        put("in/b.jpg");
        assertThat(total()).isEqualTo(Backlog.getDefaultInstance());
    }

    private void reviewWithoutKnowingIt(boolean isGoneForGood) {
        var calls = new GroupCalls() {
            @Override
            public ByteString propose(GroupRecipient to, MachineId machine, ByteString bytes, Deadline deadline) {
                return shards.of(to)
                        .apply(OUTBOX, SimulatedShards.parse(OutboxCommand.parser(), bytes), OutboxResult.parser())
                        .toByteString();
            }

            @Override
            public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
                throw new AssertionError("the driver reads its own replica");
            }
        };
        var driver = new BackfillDriver(new Outboxes(calls), _ -> isGoneForGood, Runnable::run);
        summaries().forEach(outbox -> driver.review(outbox, List.of()));
    }

    private static Walk walk(long generation) {
        return Walk.newBuilder()
                .setSubscription(ID)
                .setFilter(PHOTOS)
                .setGeneration(generation)
                .build();
    }

    private void finish(Walk walk, Runnable meanwhile) {
        for (int step = 0; total().getShardsQueued() < shards.all().size() || total().getWaiting() > 0; step++) {
            assertThat(step).as("steps").isLessThan(10_000);
            Shard shard = anyShard();
            apply(shard, OutboxCommand.newBuilder().setWalk(walk));
            if (step < 100) {
                IntStream.range(0, 5).forEach(_ -> meanwhile.run());
            }
            if (shards.all().size() < 6 && random.nextInt(10) == 0) {
                shards.split(shard);
            }
            shard.read(
                            OutboxMachine.ID,
                            (table, context) -> new OutboxView(table)
                                    .events(ID, Stage.WAITING, 0)
                                    .filter(event -> context.range().contains(KeyHash.of(event.getObject())))
                                    .limit(30)
                                    .toList())
                    .forEach(event -> deliver(shard, event));
            apply(anyShard(), OutboxCommand.newBuilder().setDropStrays(true));
        }
    }

    private void deliver(Shard shard, Event event) {
        Command.Builder command = Command.newBuilder();
        command.getAcceptBuilder()
                .getRequestBuilder()
                .setId(TRIGGER.invocationIdFor(event))
                .setOrigin(TRIGGER.originOf(event));
        command.getAcceptBuilder().getFirstBuilder().setEnd(Command.End.getDefaultInstance());
        assertThat(shard.apply(HOMES, command.build(), Verdict.parser())
                        .getEntry()
                        .hasEnding())
                .isTrue();
        delivered.add(event);
    }

    private Backlog total() {
        return TriggerBacklogs.sum(
                        summaries().stream().map(OutboxSummary::backlogs).toList())
                .getOrDefault(ID, Backlog.getDefaultInstance());
    }

    private List<OutboxSummary> summaries() {
        return OutboxSummary.among(List.copyOf(shards.all()), List.of());
    }

    private long put(String key, Long... named) {
        return write(
                new Mutation.Put(new ObjectName("box", key), ByteString.EMPTY, Metadata.NONE, Condition.ALWAYS), named);
    }

    private long write(Mutation mutation, Long... named) {
        Write.Builder write = WriteCommands.write(mutation, Instant.EPOCH)
                .setVersioning(versioning)
                .setAdmittedBy(SegmentRevision.getDefaultInstance());
        write.getTicketBuilder().setNonce(random.nextLong());
        write.getNotifyBuilder().addAllSubscriptions(List.of(named));
        var command =
                dev.driftwood.store.wire.Command.newBuilder().setWrite(write).build();
        return shards.of(mutation.name().hash())
                .apply(OBJECTS, command, Applied.parser())
                .getResult()
                .getVersion();
    }

    private static void apply(Shard shard, OutboxCommand.Builder command) {
        shard.apply(OUTBOX, command.build(), OutboxResult.parser());
    }

    private Shard anyShard() {
        return shards.all().get(random.nextInt(shards.all().size()));
    }
}
