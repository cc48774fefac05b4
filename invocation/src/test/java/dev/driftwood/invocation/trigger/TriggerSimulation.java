package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.SimulatedShards.HOMES;
import static dev.driftwood.invocation.trigger.SimulatedShards.OBJECTS;
import static dev.driftwood.invocation.trigger.SimulatedShards.OUTBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.trigger.SimulatedShards.Shard;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import dev.driftwood.store.wire.Query;
import dev.driftwood.store.wire.Result;
import dev.driftwood.store.wire.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One seeded run of the real outbox, ledger, dispatcher and upkeep. Commands are lost, late and repeated, deposed leaders go
 * on dispatching from old states, shards split, records expire at once, and triggers are made while writes are under way.
 * Times are in milliseconds.
 */
final class TriggerSimulation {
    /** Each is a plausible design that the run must show to be wrong. */
    enum Breakage {
        NONE,
        /** The id alone makes a resend harmless, and the event is removed by a later command. */
        ACKNOWLEDGE_AFTER_ACCEPTING,
        WRITE_BEFORE_HOME_DECIDES,
        WRITE_WITH_AN_EXPIRED_LEASE,
        RETURN_BEFORE_OLD_LEASES_END,
        PURGE_LATER_EVENTS_TOO
    }

    private static final int LEASE = 2000;
    private static final int STORM = 20_000;
    private static final int END = 200_000;

    private record Action(long at, long order, Runnable body) {}

    /** A writer may see it from when it is committed, and a reader of the mirrors from when it is published. */
    private record Made(Trigger trigger, long committedAt, long publishedAt) {}

    private final PriorityQueue<Action> actions =
            new PriorityQueue<>(Comparator.comparingLong(Action::at).thenComparingLong(Action::order));
    private final SimulatedShards shards = new SimulatedShards();
    private final List<Made> triggers = new ArrayList<>();
    private final Set<String> owed = new LinkedHashSet<>();
    private final SplittableRandom random;
    private final Breakage breakage;
    private final SimulatedInvocations invocations;
    private long now;
    private long order;

    TriggerSimulation(long seed, Breakage breakage) {
        this.random = new SplittableRandom(seed);
        this.breakage = breakage;
        this.invocations =
                new SimulatedInvocations(shards, this::soon, random, breakage == Breakage.WRITE_BEFORE_HOME_DECIDES);
    }

    TriggerSimulation withOutages() {
        invocations.meetOutages();
        return this;
    }

    void run() {
        IntStream.range(0, 3).forEach(id -> makeTrigger(id + 1, id == 0 ? -10 * LEASE : random.nextInt(STORM / 2)));
        IntStream.range(0, 40).forEach(_ -> at(random.nextInt(STORM), this::write));
        IntStream.range(0, 3).forEach(_ -> at(random.nextInt(STORM), () -> shards.split(anyShard())));
        IntStream.range(0, 6)
                .forEach(_ ->
                        at(random.nextInt(STORM), () -> lead(List.of(anyShard().frozen()), now + 4000)));
        lead(List.of(), END);
        every(1000, END, invocations::recover);
        every(500, STORM, this::expireRecords);
        at(STORM, invocations::endFaults);
        for (Action action; (action = actions.poll()) != null; ) {
            now = action.at();
            action.body().run();
        }
        check();
    }

    private void makeTrigger(long id, long committedAt) {
        String arguments = "out/" + id + "/{key}/{version}";
        var trigger = Triggers.onBox("t" + id, id, arguments);
        triggers.add(new Made(trigger, committedAt, committedAt + random.nextInt(3000)));
    }

    private void write() {
        var name = new ObjectName("box", "k" + random.nextInt(8));
        Write.Builder write =
                WriteCommands.write(new Mutation.Append(name, ByteString.copyFromUtf8("x")), Instant.EPOCH);
        write.getTicketBuilder().setNonce(random.nextLong());
        boolean hasLease = random.nextInt(5) > 0;
        long renewedAt = now - random.nextInt(hasLease ? LEASE : 5 * LEASE);
        if (hasLease || breakage == Breakage.WRITE_WITH_AN_EXPIRED_LEASE) {
            triggers.stream()
                    .filter(made -> (random.nextBoolean() ? made.committedAt() : made.publishedAt()) <= renewedAt)
                    .forEach(made -> write.getNotifyBuilder()
                            .addSubscriptions(made.trigger().id()));
        } else {
            write.getNotifyBuilder().addSubscriptions(Outbox.UNMATCHED);
        }
        long returnedBy = now - (breakage == Breakage.RETURN_BEFORE_OLD_LEASES_END ? 0 : LEASE);
        var command =
                dev.driftwood.store.wire.Command.newBuilder().setWrite(write).build();
        onceOrTwice(() -> {
            long version = shards.of(name.hash())
                    .apply(OBJECTS, command, Applied.parser())
                    .getResult()
                    .getVersion();
            Event event = Event.newBuilder()
                    .setObject(name.toString())
                    .setVersion(version)
                    .build();
            publishedBy(returnedBy).forEach(trigger -> owed.add(trigger.argumentsFor(event)));
        });
    }

    /** @param frozen the replicas of a deposed leader, or none for the true leader of every shard */
    private void lead(List<Replica> frozen, long until) {
        var dispatcher = new TriggerDispatcher(new Sender(), 1, this::soon, () -> now * 1_000_000);
        var upkeep = new OutboxMaintenance(
                new Outboxes(new LateCommands()),
                id -> publishedBy(now).stream().anyMatch(trigger -> trigger.id() == id),
                () -> publishedBy(now),
                this::soon);
        every(200, until, () -> {
            List<OutboxSummary> led =
                    OutboxSummary.among(frozen.isEmpty() ? List.copyOf(shards.all()) : frozen, List.of());
            led.forEach(upkeep::review);
            dispatcher.dispatch(led);
        });
    }

    private final class Sender implements EventSender {
        @Override
        public boolean tryAdmit(long subscription) {
            return random.nextInt(10) > 0;
        }

        @Override
        public Result send(long subscription, Event event) {
            Optional<Trigger> known = publishedBy(now).stream()
                    .filter(trigger -> trigger.id() == subscription)
                    .findAny();
            if (known.isEmpty()) {
                return Result.STALLED;
            }
            Request.Builder request = Request.newBuilder()
                    .setId(known.get().invocationIdFor(event))
                    .setArguments(known.get().argumentsFor(event))
                    .setSeed(random.nextLong())
                    .setTimeMillis(now);
            if (breakage != Breakage.ACKNOWLEDGE_AFTER_ACCEPTING) {
                request.setOrigin(known.get().originOf(event));
            }
            if (now < STORM && random.nextInt(4) == 0) {
                onceOrTwice(() -> accept(request.build(), subscription, event));
                return Result.DEFERRED;
            }
            return accept(request.build(), subscription, event).hasEntry() ? Result.TAKEN : Result.DEFERRED;
        }

        private Verdict accept(Request request, long subscription, Event event) {
            KeyHash home = InvocationIds.homeOf(request.getId());
            Verdict verdict = invocations.accept(request, home);
            if (!request.hasOrigin() && verdict.hasEntry()) {
                var remove = OutboxCommand.Reject.newBuilder()
                        .setSubscription(subscription)
                        .setSerial(event.getSerial());
                soon(() -> apply(home, OutboxCommand.newBuilder().setReject(remove)));
            }
            return verdict;
        }
    }

    /** The upkeep's commands, which arrive late while the storm lasts. */
    private final class LateCommands implements GroupCalls {
        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString bytes, Deadline deadline)
                throws OutcomeUnknown {
            OutboxCommand.Builder command = SimulatedShards.parse(OutboxCommand.parser(), bytes).toBuilder();
            if (breakage == Breakage.PURGE_LATER_EVENTS_TOO && command.hasPurge()) {
                command.getPurgeBuilder().setThroughSerial(Long.MAX_VALUE);
            }
            if (now < STORM && random.nextBoolean()) {
                onceOrTwice(() -> apply(to, command));
                throw new OutcomeUnknown("no reply came");
            }
            return apply(to, command).toByteString();
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
            throw new AssertionError("the upkeep reads its own replica");
        }
    }

    private void expireRecords() {
        var expire = Command.newBuilder()
                .setExpire(Command.Expire.newBuilder().setPeriod(now).setPeriodsKept(0));
        shards.all().forEach(shard -> shard.apply(HOMES, expire.build(), Verdict.parser()));
        // A failure has written nothing, so sending it again is safe.
        if (now % 5000 == 0) {
            var all = OutboxCommand.Failures.newBuilder().setSubscription(1).setThroughSerial(Long.MAX_VALUE);
            shards.all()
                    .forEach(shard ->
                            apply(shard.group(), OutboxCommand.newBuilder().setRedrive(all)));
        }
    }

    /** No write is made twice, and each version's writes are all made, unless it is listed as failed and none was. */
    private void check() {
        for (Made made : triggers) {
            var query = OutboxQuery.newBuilder()
                    .setSubscription(made.trigger().id())
                    .setFailures(1000);
            for (Shard shard : shards.all()) {
                OutboxReport report = shard.query(OUTBOX, query.build().toByteString(), OutboxReport.parser());
                assertThat(report.getBacklogsList()).allMatch(left -> left.getWaiting() + left.getRunning() == 0);
                for (Event failed : report.getFailuresList()) {
                    String delivery = made.trigger().argumentsFor(failed);
                    if (!failed.getFailure().getCode().isEmpty() && owed.remove(delivery)) {
                        assertThat(timesWritten(delivery, 0) + timesWritten(delivery, 1))
                                .as("writes of the failed %s", delivery)
                                .isZero();
                    }
                }
            }
        }
        for (String delivery : owed) {
            for (int step = 0; step < SimulatedInvocations.WRITES; step++) {
                assertThat(timesWritten(delivery, step))
                        .as("write %d of %s", step, delivery)
                        .isOne();
            }
        }
    }

    private long timesWritten(String delivery, int step) {
        Query.Builder query = Query.newBuilder();
        query.getLocateBuilder().setName(delivery + "/" + step);
        return shards.of(KeyHash.of(delivery + "/" + step))
                .query(OBJECTS, query.build().toByteString(), Located.parser())
                .getVersion()
                .getSize();
    }

    private List<Trigger> publishedBy(long time) {
        return triggers.stream()
                .filter(made -> made.publishedAt() <= time)
                .map(Made::trigger)
                .toList();
    }

    private OutboxResult apply(GroupRecipient to, OutboxCommand.Builder command) {
        return shards.of(to).apply(OUTBOX, command.build(), OutboxResult.parser());
    }

    private Shard anyShard() {
        return shards.all().get(random.nextInt(shards.all().size()));
    }

    private void onceOrTwice(Runnable message) {
        soon(message);
        if (random.nextBoolean()) {
            at(now + random.nextInt(8000), message);
        }
    }

    private void soon(Runnable action) {
        at(now + random.nextInt(now < STORM && random.nextInt(10) == 0 ? 4000 : 50), action);
    }

    private void every(int interval, long until, Runnable action) {
        at(now + interval, () -> {
            action.run();
            if (now < until) {
                every(interval, until, action);
            }
        });
    }

    private void at(long time, Runnable body) {
        actions.add(new Action(time, order++, body));
    }
}
