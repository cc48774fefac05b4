package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.SimulatedShards.HOMES;
import static dev.driftwood.invocation.trigger.SimulatedShards.OBJECTS;
import static dev.driftwood.invocation.trigger.SimulatedShards.OUTBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.trigger.EventSender.Result;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.V37Finish;
import dev.driftwood.invocation.wire.V37Intend;
import dev.driftwood.invocation.wire.V37Intent;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who waits for whom, and what is bounded. {@link TriggerSimulationTest} has exactly-once. */
class TriggerDispatcherTest {
    private static final Fault TIMED_OUT =
            Fault.newBuilder().setCode("timed_out").build();

    private final SimulatedShards shards = new SimulatedShards();
    private final SimulatedShards.Shard shard = shards.all().getFirst();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<String> sent = new ArrayList<>();
    private BiFunction<Long, Event, Result> onSend = (subscription, event) -> succeed(accept(subscription, event));
    private long admissionsLeft = Long.MAX_VALUE;
    private long now;
    private long nonces;
    private double rate = Double.POSITIVE_INFINITY;

    private final TriggerDispatcher dispatcher = new TriggerDispatcher(
            new EventSender() {
                @Override
                public boolean tryAdmit(long subscription) {
                    return admissionsLeft-- > 0;
                }

                @Override
                public double rateOf(long subscription) {
                    return rate;
                }

                @Override
                public Result send(long subscription, Event event) {
                    sent.add(subscription + ":" + event.getObject());
                    return onSend.apply(subscription, event);
                }
            },
            1,
            tasks::add,
            () -> now);

    @Test
    void aRateIsKeptThoughEachEventFindsItsQueueEmpty() {
        rate = 1;

        for (int key = 0; key < 20; key++) {
            write("box/" + key, 1);
            runFor(Duration.ofMillis(500));
        }

        assertThat(sent).hasSize(10);
    }

    @Test
    void theLeaderOfTheFirstShardBeginsAtOnceHoweverLowTheRate() {
        rate = 1e-6;
        IntStream.range(0, 5).forEach(key -> write("box/" + key, 1));

        runFor(Duration.ofSeconds(1));

        assertThat(sent).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"DEFERRED, 1", "STALLED, 1", "UNKNOWN, 0"})
    void onlyASendThatMayHaveStartedAnInvocationCountsTowardsTheRate(Result first, int started) {
        rate = 1e-6;
        IntStream.range(0, 5).forEach(key -> write("box/" + key, 1));
        onSend = (subscription, event) -> sent.size() == 1 ? first : succeed(accept(subscription, event));

        runFor(Duration.ofSeconds(10));

        assertThat(backlog(1).getWaiting()).isEqualTo(5 - started);
    }

    @Test
    void aRateIsKeptAndAPauseSavesUpNoBurst() {
        IntStream.range(0, 200).forEach(key -> write("box/" + key, 1));
        rate = 10;
        runFor(Duration.ofSeconds(5));
        assertThat(sent).hasSize(50);

        rate = 0;
        runFor(Duration.ofSeconds(60));
        rate = 10;
        runFor(Duration.ofSeconds(1));
        assertThat(sent).hasSize(60);
    }

    @Test
    void aLongBacklogDoesNotTakeAllThatIsAdmitted() {
        IntStream.range(0, 1000).forEach(key -> write("box/long" + key, 1));
        IntStream.range(0, 10).forEach(key -> write("box/short" + key, 2));
        for (int round = 0; round < 16; round++) {
            admissionsLeft = 1;
            runFor(Duration.ofMillis(100));
        }

        assertThat(sent).hasSize(16);
        assertThat(backlog(2).getWaiting()).isEqualTo(2);
    }

    @Test
    void neitherAStalledTriggerNorADeferredEventHoldsUpTheRest() {
        write("box/blocked", 2);
        IntStream.range(0, 300)
                .forEach(key -> List.of(1, 2).forEach(trigger -> write("box/" + trigger + key, trigger)));
        onSend = (subscription, event) -> subscription == 1
                ? Result.STALLED
                : event.getObject().equals("box/blocked") ? Result.DEFERRED : succeed(accept(subscription, event));
        runFor(Duration.ofSeconds(3));

        assertThat(backlog(2).getWaiting()).isOne();
        assertThat(sent).filteredOn(send -> send.startsWith("1:")).hasSizeLessThan(10);
        assertThat(sent).filteredOn("2:box/blocked"::equals).hasSizeLessThan(10);
    }

    @Test
    void howeverManyEventsAreDeferredOtherObjectsGoOnAndEachKeepsItsOrder() {
        IntStream.range(0, 3 * QueueCursor.LOOK_AHEAD).forEach(key -> write("box/blocked" + key % 200, 1));
        IntStream.range(0, 30).forEach(key -> write("box/fine" + key % 3, 1));
        Map<String, List<Long>> versions = new HashMap<>();
        Set<String> freed = new HashSet<>(Set.of("box/fine0", "box/fine1", "box/fine2"));
        onSend = (subscription, event) -> {
            if (!freed.contains(event.getObject())) {
                return Result.DEFERRED;
            }
            versions.computeIfAbsent(event.getObject(), _ -> new ArrayList<>()).add(event.getVersion());
            return succeed(accept(subscription, event));
        };
        runFor(Duration.ofSeconds(30));
        assertThat(backlog(1).getWaiting()).isEqualTo(3 * QueueCursor.LOOK_AHEAD);

        freed.add("box/blocked150");
        runFor(Duration.ofSeconds(10));
        assertThat(versions.get("box/blocked150")).hasSize(2);

        IntStream.range(0, 200).forEach(key -> freed.add("box/blocked" + key));
        runFor(Duration.ofSeconds(10));
        assertThat(report().getBacklogsList()).isEmpty();
        assertThat(versions.values())
                .allSatisfy(each -> assertThat(each).isSorted().doesNotHaveDuplicates());
    }

    @Test
    void norDoInvocationsThatWaitForAShardHoldUpOtherObjects() {
        IntStream.range(0, QueueCursor.MAX_RUNNING).forEach(key -> write("box/midway" + key, 1));
        write("box/fine", 1);
        onSend = (subscription, event) -> {
            Entry entry = accept(subscription, event);
            if (event.getObject().equals("box/fine")) {
                return succeed(entry);
            }
            return block(entry, new ArrayList<>());
        };
        runFor(Duration.ofSeconds(10));

        assertThat(sent).as("events that were sent").contains("1:box/fine");
    }

    @Test
    void anObjectsNextEventWaitsForItsBlockedInvocationWhileOtherObjectsGoOn() {
        IntStream.range(0, 400).forEach(key -> write("box/midway" + key % 200, 1));
        write("box/fine", 1);
        List<Entry> blocked = new ArrayList<>();
        onSend = (subscription, event) -> event.getObject().equals("box/fine")
                ? succeed(accept(subscription, event))
                : block(accept(subscription, event), blocked);
        runFor(Duration.ofSeconds(10));
        assertThat(sent).hasSize(201).doesNotHaveDuplicates();
        assertThat(backlog(1).getRunning()).isEqualTo(200);
        Event next = Event.newBuilder()
                .setSerial(201)
                .setObject("box/midway0")
                .setVersion(201)
                .build();
        assertThat(accept(1, next).hasRequest())
                .as("a rival dispatcher's send is accepted")
                .isFalse();

        blocked.forEach(this::succeed);
        onSend = (subscription, event) -> succeed(accept(subscription, event));
        runFor(Duration.ofSeconds(10));

        assertThat(sent).hasSize(401);
        assertThat(report().getBacklogsList()).isEmpty();
    }

    @Test
    void theInvocationsThatWaitForAShardAreBounded() {
        IntStream.range(0, QueueCursor.MAX_PARKED + 100).forEach(key -> write("box/" + key, 1));
        onSend = (subscription, event) -> block(accept(subscription, event), new ArrayList<>());
        runFor(Duration.ofSeconds(10));

        assertThat(backlog(1).getRunning()).isEqualTo(QueueCursor.MAX_PARKED);
    }

    private Result block(Entry entry, List<Entry> blocked) {

        commit(Command.newBuilder().setBlock(Command.Block.newBuilder().setSequence(entry.getSequence())));
        blocked.add(entry);
        return Result.TAKEN;
    }

    @Test
    void anEventFarBehindDeferredOnesIsTriedAgainAfterAPlatformFailure() {
        IntStream.range(0, QueueCursor.LOOK_AHEAD).forEach(key -> write("box/blocked" + key, 1));
        write("box/a", 1);
        onSend = (subscription, event) ->
                event.getObject().equals("box/a") ? giveUp(accept(subscription, event)) : Result.DEFERRED;
        runFor(Duration.ofSeconds(10));
        assertThat(sent).filteredOn("1:box/a"::equals).hasSizeBetween(2, 5);

        runFor(Duration.ofMinutes(2));
        assertThat(backlog(1).getFailed()).isOne();
    }

    @Test
    void triggersThatAllWriteUnderOnePrefixSeeEachOthersWritesOnceAndDoNotMultiply() {
        List<Long> all = LongStream.rangeClosed(1, 6).boxed().toList();
        write("box/first", all, List.of());
        onSend = (subscription, event) -> {
            Entry entry = accept(subscription, event);
            write("box/" + nonces, all, entry.getRequest().getOrigin().getCausesList());
            return succeed(entry);
        };
        runFor(Duration.ofSeconds(10));

        assertThat(sent.size()).isEqualTo(6 + 6 * 5);
        assertThat(report().getBacklogsList()).allMatch(left -> left.getWaiting() == 0 && left.getFailed() > 0);
    }

    @Test
    void aChainOfEightTriggersRunsToItsEndThoughItsFirstFeedsItself() {
        write("box/1", 1);
        onSend = (subscription, event) -> {
            Entry entry = accept(subscription, event);
            List<Long> next = subscription == 1 ? List.of(1L, 2L) : List.of(subscription + 1);
            write(
                    "box/" + (subscription + 1),
                    next,
                    entry.getRequest().getOrigin().getCausesList());
            return succeed(entry);
        };
        runFor(Duration.ofSeconds(1));

        assertThat(sent).hasSize(8);
        assertThat(backlog(9).getFailed()).isOne();
    }

    @Test
    void aFailureOfFormatV37ListsEveryWrite() {
        List<String> keys = IntStream.range(0, 2000).mapToObj(n -> "out/" + n).toList();

        DeliveryFailure failure = failureAfterWriting(keys);

        assertThat(failure.getWritesList()).isEqualTo(keys);
        assertThat(failure.getUnlistedWrites()).isZero();
    }

    @Test
    void itCountsTheWritesThatDoNotFitInAListing() {
        DeliveryFailure failure = failureAfterWriting(Collections.nCopies(700, "out/" + "x".repeat(1000)));

        assertThat(failure.getUnlistedWrites()).isPositive().isEqualTo(700 - failure.getWritesCount());
    }

    private DeliveryFailure failureAfterWriting(List<String> keys) {
        write("box/a", 1);
        onSend = (subscription, event) -> {
            long sequence = accept(subscription, event).getSequence();
            intend(sequence, keys);
            commit(Command.newBuilder()
                    .setV37Finish(V37Finish.newBuilder()
                            .setSequence(sequence)
                            .setStep(keys.size())
                            .setPreviousWriteVersion(keys.size())
                            .setEnding(Ending.newBuilder()
                                    .setFault(Fault.newBuilder().setOfFunction(true)))));
            return Result.TAKEN;
        };
        runFor(Duration.ofMillis(10));
        return report().getFailures(0).getFailure();
    }

    @Test
    void aPlatformFailureIsTriedAgainEverMoreSlowlyAndThenListed() {
        write("box/a", 1);
        onSend = (subscription, event) -> giveUp(accept(subscription, event));
        runFor(Duration.ofSeconds(10));
        assertThat(sent).hasSize(4);

        runFor(Duration.ofMinutes(3));
        assertThat(sent).hasSize(7);
        assertThat(backlog(1).getFailed()).isOne();
    }

    private void intend(long sequence, List<String> keys) {
        for (int step = 0; step < keys.size(); step++) {
            var intent = V37Intent.newBuilder().setKey(keys.get(step)).setPreviousWriteVersion(step);
            commit(Command.newBuilder()
                    .setV37Intend(V37Intend.newBuilder()
                            .setSequence(sequence)
                            .setStep(step)
                            .setIntent(intent)));
        }
    }

    @Test
    void everyFailureIsKept() {
        IntStream.range(0, 1005).forEach(key -> write("box/" + key, 1, 1L));

        assertThat(backlog(1).getFailed()).isEqualTo(1005);
        assertThat(backlog(1).getDroppedFailures()).isZero();
    }

    @Test
    void eachHalfOfASplitEndsUpCountingOnlyItsOwnEvents() {
        IntStream.range(0, 1500).forEach(key -> write("box/" + key, 1));
        shards.split(shard);
        var drop = OutboxCommand.newBuilder().setDropStrays(true).build();
        int batches = 1;
        while (shard.apply(OUTBOX, drop, OutboxResult.parser()).getMore()) {
            batches++;
        }

        assertThat(batches).isEqualTo(3);
        assertThat(backlog(1).getWaiting())
                .isEqualTo(IntStream.range(0, 1500)
                        .filter(key -> shard.context().range().contains(KeyHash.of("box/" + key)))
                        .count());
    }

    private void runFor(Duration length) {
        for (long end = now + length.toNanos();
                now < end;
                now += Duration.ofMillis(10).toNanos()) {
            dispatcher.dispatch(OutboxSummary.among(List.of(shard), List.of()));
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    private void write(String object, long subscription, Long... causes) {
        write(object, List.of(subscription), List.of(causes));
    }

    private void write(String object, List<Long> subscriptions, List<Long> causes) {
        var write = WriteCommands.write(
                new Mutation.Append(ObjectName.parse(object), ByteString.EMPTY, causes), Instant.EPOCH);
        write.getTicketBuilder().setNonce(++nonces);
        write.getNotifyBuilder().addAllSubscriptions(subscriptions);
        shard.apply(
                OBJECTS,
                dev.driftwood.store.wire.Command.newBuilder().setWrite(write).build(),
                Applied.parser());
    }

    private Entry accept(long subscription, Event event) {
        var trigger = Triggers.onBox("t", subscription, "{}");
        var request = Request.newBuilder().setId(trigger.invocationIdFor(event)).setOrigin(trigger.originOf(event));
        return commit(Command.newBuilder().setAccept(Command.Accept.newBuilder().setRequest(request)));
    }

    private Result succeed(Entry entry) {
        return end(entry, Ending.newBuilder());
    }

    private Result giveUp(Entry entry) {
        return end(entry, Ending.newBuilder().setFault(TIMED_OUT));
    }

    private Result end(Entry entry, Ending.Builder ending) {
        var addressee =
                Command.Addressee.newBuilder().setSeries(entry.getSeries()).setSequence(entry.getSequence());
        commit(Command.newBuilder()
                .setAddressee(addressee)
                .setEnd(Command.End.newBuilder().setEnding(ending)));
        return Result.TAKEN;
    }

    private Entry commit(Command.Builder command) {
        return shard.apply(HOMES, command.build(), Verdict.parser()).getEntry();
    }

    private OutboxReport report() {
        var query = OutboxQuery.newBuilder().setSubscription(1).setFailures(1);
        return shard.query(OUTBOX, query.build().toByteString(), OutboxReport.parser());
    }

    private Backlog backlog(long subscription) {
        return report().getBacklogsList().stream()
                .filter(backlog -> backlog.getSubscription() == subscription)
                .findAny()
                .orElseThrow();
    }
}
