package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.invocation.InlineEncoder;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.commit.CommittingAttempt;
import dev.driftwood.invocation.revival.LostWriteAudit;
import dev.driftwood.invocation.revival.RevivedHomeSurvey;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.trigger.SimulatedShards.Shard;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.Steps;
import dev.driftwood.invocation.workflow.WorkflowMachine;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.shard.KeyEvents;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.testing.ExpectedToFail;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real commit, on four shards of which any may go back to an earlier state. Each key has a shard, and the home has its own. */
class RevivedShardsTest {
    private static final ClusterMap FOUNDED = InitialLayout.of(
            1, List.of(new Member(new NodeId("s0", 1), Role.STORAGE, "rack", new Address("machine", 1))), 1);

    private static final String UNLISTED = "may have made writes that are not listed";

    private static final class Killed extends Error {}

    enum Way {
        ONE_KEY,
        DECIDED_AT_HOME,
        DECIDED_BY_A_KEY
    }

    private SimulatedShards shards = fourShards();
    private MemoryCluster cluster = new MemoryCluster(shards);
    private String id = nameIn(0, "id");
    private long seeds;
    private final Tick.Builder tick = Tick.newBuilder();
    private final Stamp.Builder stamp = Stamp.newBuilder();
    private final Request.Builder request = Request.newBuilder();

    /**
     * Every set of shards falls behind at every entry, and is revived at every later one. The coordinator dies with them, or goes on. A
     * resend would write other keys, as a function may that reads what it has written.
     */
    @ParameterizedTest
    @EnumSource
    void anIdWritesOnceAndItsRecordListsWhatIsLeftWhateverARevivalLoses(Way way) throws Exception {
        send(way, "first");
        int entries = cluster.entries();
        for (int lost = 1; lost < 16; lost++) {
            for (int behindAt = 0; behindAt <= entries; behindAt++) {
                for (int revivedAt = behindAt; revivedAt <= entries; revivedAt++) {
                    check(new Loss(way, lost, behindAt, revivedAt, true));
                    check(new Loss(way, lost, behindAt, revivedAt, false));
                }
            }
        }
    }

    private record Loss(Way way, int shardBits, int behindAt, int revivedAt, boolean killsCoordinator) {}

    private void check(Loss loss) throws Exception {
        shards = fourShards();
        cluster = new MemoryCluster(shards);
        suffer(loss);
        cluster.recoverFor(Duration.ofSeconds(4), _ -> {});
        audit();
        List<String> left = written("first");
        if (!left.isEmpty()) {
            assertThat(keysIn(entry())).as("before the resend, %s", loss).containsExactlyInAnyOrderElementsOf(left);
        }

        send(loss.way(), "second");
        cluster.recoverFor(InvocationDeadline.PROMISED_ANSWER, _ -> {});

        List<String> all = Stream.concat(written("first").stream(), written("second").stream())
                .toList();
        assertThat(left.isEmpty() || all.equals(left))
                .as("%s written, %s", all, loss)
                .isTrue();
        assertThat(all).as("%s", loss).allMatch(key -> cluster.read(key).getSize() == 1);
        assertThat(keysIn(entry())).as("%s", loss).containsExactlyInAnyOrderElementsOf(all);
        assertThat(entry().hasEnding()).as("%s", loss).isTrue();
        if (!entry().getEnding().hasFault()) {
            assertThat(all).as("%s", loss).hasSize(loss.way() == Way.ONE_KEY ? 1 : 3);
        } else if (!all.isEmpty()) {
            assertThat(entry().getEnding().getFault().getCode()).as("%s", loss).isEqualTo("writes_lost");
        }
    }

    private void suffer(Loss loss) throws HomeUnreachable {
        var revivals = new ArrayList<Runnable>();
        var next = new AtomicInteger();
        IntConsumer beforeEntry = _ -> {
            int entry = next.getAndIncrement();
            if (entry == loss.behindAt()) {
                IntStream.range(0, 4)
                        .filter(shard -> (loss.shardBits() >> shard & 1) == 1)
                        .forEach(shard -> revivals.add(shards.leaveAReplicaBehind(shard)));
            }
            if (entry == loss.revivedAt()) {
                revivals.forEach(Runnable::run);
                survey();
                if (loss.killsCoordinator()) {
                    throw new Killed();
                }
            }
        };
        cluster.beforeEachEntry(beforeEntry);
        try {
            send(loss.way(), "first");
            cluster.beforeEachEntry(_ -> {});
            IntStream.rangeClosed(next.get(), loss.revivedAt()).forEach(beforeEntry);
        } catch (Killed _) {
            cluster.beforeEachEntry(_ -> {});
        }
    }

    @Test
    void aWorkflowThatItsHomeHasLostIsNotStartedAgainIfALaterStepWrote() throws Exception {
        Runnable revival = shards.leaveAReplicaBehind(0);
        WorkflowStep start = Steps.startOf(id);
        Request first =
                Request.newBuilder().setId(Steps.idOf(start)).setStep(start).build();
        Ending.Builder checkpoint = Ending.newBuilder();
        checkpoint.getWaitBuilder();
        endStep(first.toBuilder(), checkpoint);
        request.setStep(start.toBuilder().setTurn(1));
        id = Steps.idOf(request.getStep());
        send(Way.ONE_KEY, "first");
        assertThat(written("first")).hasSize(1);

        revival.run();
        survey();

        Verdict resent = cluster.homes.accept(
                first.toBuilder().setSeed(-1).build(), FirstStep.getDefaultInstance(), stamp.build());
        assertThat(resent.getEntry().getEnding().getFault().getCode()).isEqualTo("writes_lost");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitInOneEntryIsNotMadeAgainOnceASplitHasPartedItFromItsHome(boolean wasAccepted) throws Exception {
        Shard parent = shards.all().getFirst();
        long homesHalf = InvocationIds.homeOf(id).value() >> 61;
        String key = IntStream.range(0, 1000)
                .mapToObj(i -> nameIn(0, "box/" + i + "-"))
                .filter(name -> KeyHash.of(name).value() >> 61 != homesHalf)
                .findFirst()
                .orElseThrow();
        if (wasAccepted) {
            cluster.homes.accept(request.setId(id).build(), FirstStep.getDefaultInstance(), stamp.build());
        }
        Shard behind = parent.frozen();
        send(List.of(key), Optional.empty());
        shards.split(parent);

        shards.reviveHalf(InvocationIds.homeOf(id), behind);
        survey();
        send(List.of(key), Optional.empty());

        assertThat(cluster.read(key).getSize()).isEqualTo(1);
        assertThat(entry().getEnding().getFault().getCode()).isEqualTo("writes_lost");
        assertThat(keysIn(entry())).containsExactly(key);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkflowWhoseStepHasWrittenAndIsLostSaysSo(boolean hadFailed) throws Exception {
        String workflow = id;
        WorkflowStep start = Steps.startOf(workflow);
        Runnable revival = shards.leaveAReplicaBehind(0);
        if (hadFailed) {
            Ending.Builder failure = Ending.newBuilder();
            failure.getFaultBuilder().setCode("gave_up").setOfFunction(true);
            endStep(Request.newBuilder().setId(Steps.idOf(start)).setStep(start), failure);
            revival = shards.leaveAReplicaBehind(0);
            var retry = WorkflowCommand.newBuilder()
                    .setTarget(start.toBuilder().setTurn(1))
                    .setRetry(true);
            shards.all().getFirst().apply(new WorkflowMachine(), retry.build(), WorkflowReport.parser());
        }
        request.setStep(start.toBuilder().setTurn(hadFailed ? 1 : 0));
        id = Steps.idOf(request.getStep());
        send(Way.ONE_KEY, "first");
        assertThat(written("first")).hasSize(1);

        revival.run();
        survey();

        WorkflowReport report = shards.all()
                .getFirst()
                .query(new WorkflowMachine(), ByteString.copyFromUtf8(workflow), WorkflowReport.parser());
        assertThat(report.getRoot().getEnding().getFault().getCode()).isEqualTo("writes_lost");
        assertThat(report.getRoot().getIsFinal()).isTrue();
    }

    @Test
    void theReceiptsOfAnEventsLaterStepsLastADayThoughRecordsDoNot() throws Exception {
        cluster = new MemoryCluster(shards, new RecordRetention(Duration.ofMinutes(1)));
        putTheSource();
        Runnable revival = shards.leaveAReplicaBehind(0);
        String source = nameIn(0, "box/source");
        Origin origin = Origin.newBuilder()
                .setSubscription(1)
                .setSerial(1)
                .setObject(source)
                .setVersion(1)
                .build();
        WorkflowStep start = Steps.startOf(InvocationIds.routed("lost", source));
        Ending.Builder checkpoint = Ending.newBuilder();
        checkpoint.getWaitBuilder();
        endStep(Request.newBuilder().setId(Steps.idOf(start)).setStep(start).setOrigin(origin), checkpoint);
        request.setStep(start.toBuilder().setTurn(1).setOrigin(origin));
        id = Steps.idOf(request.getStep());
        send(Way.DECIDED_AT_HOME, "first");
        assertThat(written("first")).hasSize(3);
        letHoursPassAtEveryKey(2);

        revival.run();
        survey();
        request.clearStep();
        deliver("again", 1, 1, "second");

        assertThat(written("second")).isEmpty();
    }

    private void endStep(Request.Builder step, Ending.Builder ending) throws HomeUnreachable {
        Entry accepted = cluster.homes
                .accept(step.build(), FirstStep.getDefaultInstance(), stamp.build())
                .getEntry();
        Command.Builder end = Command.newBuilder();
        end.getEndBuilder().setEnding(ending);
        var _ = cluster.homes.propose(InvocationNumber.of(accepted), end);
    }

    @Test
    void aRevivedHomeTakesNewIdsOnlyOnceEveryShardHasAnswered() throws Exception {
        shards.leaveAReplicaBehind(0).run();
        cluster.beforeEachEntry(entries -> {
            if (entries == 3) {
                throw new StoreException.Unavailable("it has no majority", null);
            }
        });
        survey();
        cluster.beforeEachEntry(_ -> {});
        assertThatThrownBy(this::entry).hasMessageContaining("it was revived");
        assertThatThrownBy(() -> send(Way.ONE_KEY, "first")).hasMessageContaining("it was revived");

        survey();
        send(Way.ONE_KEY, "first");

        assertThat(InvocationRecord.of(entry()).state()).isEqualTo(InvocationRecord.State.SUCCEEDED);
    }

    @Test
    void theReceiptsOfALargeCommitAreFoundAcrossPagesSplitsAndRevivals() throws Exception {
        Runnable revival = shards.leaveAReplicaBehind(0);
        List<String> keys = IntStream.range(0, 3000)
                .mapToObj(i -> nameIn(1, "box/" + "long".repeat(20) + i + "-"))
                .toList();
        send(keys, Optional.empty());
        shards.split(shards.all().get(1));
        for (int revivals = 0; revivals < 2; revivals++) {
            revival.run();
            survey();

            assertThat(Set.copyOf(keysIn(entry()))).isEqualTo(Set.copyOf(keys));
        }
    }

    @ParameterizedTest
    @CsvSource({"24, true", "26, false"})
    void aReceiptLastsAsLongAsARecord(int hours, boolean isKnown) throws Exception {
        Runnable revival = shards.leaveAReplicaBehind(0);
        send(Way.ONE_KEY, "first");
        letHoursPassAtEveryKey(hours);

        revival.run();
        survey();

        assertThat(cluster.homes.find(id).isPresent()).isEqualTo(isKnown);
    }

    @Test
    @ExpectedToFail(issue = "A revival can leave a call's writes in part", with = "the keys that are left")
    void aRevivalLeavesAllOfACallsWritesOrNone() throws Exception {
        Runnable revival = shards.leaveAReplicaBehind(1);
        send(Way.DECIDED_AT_HOME, "first");

        revival.run();
        survey();
        audit();

        assertThat(written("first").size()).as("the keys that are left").isIn(0, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventWhoseDeliveryIsLostIsNotActedOnAgainUnderAnotherId(boolean isAWriteLost) throws Exception {
        loseADelivery(1, isAWriteLost);

        deliver("again", 1, 1, "second");

        assertThat(written("second")).isEmpty();
        assertThat(keysIn(entry())).containsExactlyInAnyOrderElementsOf(written("first"));
        ByteString failures = OutboxQuery.newBuilder()
                .setSubscription(1)
                .setFailures(1)
                .build()
                .toByteString();
        assertThat(shards.all()
                        .getFirst()
                        .query(new OutboxMachine(KeyEvents::visitHeads), failures, OutboxReport.parser())
                        .getFailuresList())
                .hasSize(isAWriteLost ? 1 : 0);
    }

    @Test
    void aCallThatItsHomeHasAsUnfinishedListsItsWritesHoweverLongTheHomeWasDown() throws Exception {
        Runnable revival = loseTheEndOfACall();
        tick.addSilentHomesBuilder().setFirst(Long.MIN_VALUE).setLast(Long.MIN_VALUE / 2 - 1);
        IntStream.range(0, 3).forEach(_ -> letHoursPassAtEveryKey(100));

        revival.run();
        survey();

        assertThat(keysIn(entry())).isNotEmpty().isEqualTo(written("first"));
    }

    @Test
    void aCallSaysThatItMayHaveWrittenIfItsHomeGoesBackFurtherThanReceiptsLast() throws Exception {
        Runnable revival = loseTheEndOfACall();
        letHoursPassAtEveryKey(48);

        revival.run();
        survey();

        assertThat(entry().getEnding().getFault().getMessage()).contains(UNLISTED);
    }

    @Test
    @ExpectedToFail(
            issue = "A revival from a copy that is over a day old cannot list what calls wrote",
            with = "the writes in its record")
    void aCallThatItsHomeHasAsUnfinishedListsItsWritesHoweverOldTheCopyIs() throws Exception {
        Runnable revival = loseTheEndOfACall();
        letHoursPassAtEveryKey(48);

        revival.run();
        survey();

        assertThat(keysIn(entry())).as("the writes in its record").isEqualTo(written("first"));
    }

    @Test
    void anEventWhoseReceiptsHaveExpiredIsActedOnAgainOnlyAtAPersonsWord() throws Exception {
        putTheSource();
        Runnable revival = shards.leaveAReplicaBehind(0);
        deliver("lost", 1, 1, "first");
        letHoursPassAtEveryKey(48);
        revival.run();
        survey();

        deliver("again", 1, 1, "second");
        assertThat(written("second")).isEmpty();
        assertThat(entry().getEnding().getFault().getMessage()).contains(UNLISTED);

        var all = OutboxCommand.newBuilder();
        all.getRedriveBuilder().setSubscription(1).setThroughSerial(2).setIncludesWritesLost(true);
        tellTheOutbox(all);
        deliver("confirmed", 3, 1, "second");
        assertThat(written("second")).hasSize(3);
    }

    /** The new version is a new event for a trigger, but a job acts once on an object. */
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 3"})
    void rewritingItsObjectDoesNotLetAJobActAgain(boolean isOfJob, int writes) throws Exception {
        request.getOriginBuilder().setIsOfJob(isOfJob);
        putTheSource();
        Runnable revival = shards.leaveAReplicaBehind(0);
        deliver("lost", 1, 1, "first");
        letHoursPassAtEveryKey(48);
        revival.run();
        survey();
        putTheSource();

        deliver("again", 2, cluster.read(nameIn(0, "box/source")).getNumber(), "second");

        assertThat(written("second")).hasSize(writes);
    }

    @Test
    void theExpiredReceiptsOfCallsThatTheCopyHasAsEndedStopNoEvent() throws Exception {
        send(Way.DECIDED_AT_HOME, "first");
        letHoursPassAtEveryKey(48);
        putTheSource();
        shards.leaveAReplicaBehind(0).run();
        survey();

        deliver("only", 1, 1, "second");

        assertThat(written("second")).hasSize(3);
    }

    @Test
    void aRecordThatASurveyHasMadeOutlastsTheWaitForOtherShards() throws Exception {
        Runnable revival = shards.leaveAReplicaBehind(0);
        send(Way.ONE_KEY, "first");
        revival.run();
        cluster.beforeEachEntry(_ -> letRecordsExpire());

        survey();

        assertThat(cluster.homes.find(id)).isPresent();
    }

    @Test
    void aCallThatAnEarlierReleaseLeftUnfinishedSaysThatItMayHaveWritten() throws Exception {
        shards.all().getFirst().fromV40();
        cluster.homes.accept(request.setId(id).build(), FirstStep.getDefaultInstance(), Stamp.getDefaultInstance());

        shards.leaveAReplicaBehind(0).run();
        survey();

        assertThat(entry().getEnding().getFault().getMessage()).contains(UNLISTED);
    }

    @Test
    void anEventThatAnEarlierReleaseMayHaveDeliveredIsNotActedOn() throws Exception {
        shards.all().getFirst().fromV40();
        putTheSource();
        shards.leaveAReplicaBehind(0).run();
        survey();

        deliver("again", 1, 1, "second");

        assertThat(written("second")).isEmpty();
        assertThat(entry().getEnding().getFault().getMessage()).contains(UNLISTED);
    }

    private Runnable loseTheEndOfACall() throws HomeUnreachable {
        cluster.homes.accept(request.setId(id).build(), FirstStep.getDefaultInstance(), Stamp.getDefaultInstance());
        Runnable revival = shards.leaveAReplicaBehind(0);
        send(Way.ONE_KEY, "first");
        return revival;
    }

    private void letRecordsExpire() {
        var expire = Command.newBuilder();
        for (int periods = 1; periods < 100; periods++) {
            stamp.setPeriod(stamp.getPeriod() + 1);
            expire.getExpireBuilder().setPeriod(stamp.getPeriod()).setPeriodsKept(1);
            shards.all().getFirst().apply(SimulatedShards.HOMES, expire.build(), Verdict.parser());
        }
    }

    @Test
    void aJobDoesNotActAgainOnAnObjectThatHasGoneBackToAnEarlierVersion() throws Exception {
        request.getOriginBuilder().setIsOfJob(true);
        loseADelivery(2, false);

        deliver("again", 1, 1, "second");

        assertThat(written("second")).isEmpty();
        assertThat(keysIn(entry())).hasSize(3);
    }

    @Test
    void anEventIsNotActedOnAgainHoweverLongItWaitsAfterTheRevival() throws Exception {
        loseADelivery(1, false);
        stamp.setSeries(shards.all()
                .getFirst()
                .read(HomeMachine.ID, (table, context) -> new LedgerTable(table).seriesIn(context)));
        letRecordsExpire();

        deliver("again", 1, 1, "second");

        assertThat(written("second")).as("the second writes").isEmpty();
    }

    @Test
    void retryingAllFailuresRepeatsNoWriteThatIsLeft() throws Exception {
        loseADelivery(1, true);
        var all = OutboxCommand.newBuilder();
        all.getRedriveBuilder().setSubscription(1).setThroughSerial(2);
        deliver("again", 1, 1, "second");
        tellTheOutbox(all);

        deliver("retried", 3, 1, "second");

        assertThat(written("second")).as("the second writes").isEmpty();
    }

    /** The home goes back to when the source's first version was waiting, and forgets that this version was acted on. */
    private void loseADelivery(int version, boolean isAWriteLost) throws HomeUnreachable {
        putTheSource();
        List<Runnable> revivals = IntStream.range(0, isAWriteLost ? 2 : 1)
                .mapToObj(shards::leaveAReplicaBehind)
                .toList();
        for (int earlier = 1; earlier < version; earlier++) {
            putTheSource();
            var reject = OutboxCommand.newBuilder();
            reject.getRejectBuilder().setSubscription(1).setSerial(earlier);
            tellTheOutbox(reject);
        }
        deliver("lost", version, version, "first");
        assertThat(written("first")).hasSize(3);
        revivals.forEach(Runnable::run);
        survey();
    }

    private void putTheSource() {
        String source = nameIn(0, "box/source");
        var put = dev.driftwood.store.wire.Command.newBuilder();
        put.getWriteBuilder()
                .setName(source)
                .setPut(WriteCommands.inline(ByteString.EMPTY))
                .getNotifyBuilder()
                .addSubscriptions(1);
        put.getWriteBuilder().getTicketBuilder().setNonce(++seeds);
        cluster.propose(KeyHash.of(source), put.build(), cluster.deadline());
    }

    private void deliver(String stem, int serial, long version, String run) throws HomeUnreachable {
        String source = nameIn(0, "box/source");
        request.getOriginBuilder()
                .setSubscription(1)
                .setSerial(serial)
                .setObject(source)
                .setVersion(version);
        id = InvocationIds.routed(stem, source);
        send(Way.DECIDED_AT_HOME, run);
    }

    private void tellTheOutbox(OutboxCommand.Builder command) {
        shards.all().getFirst().apply(new OutboxMachine(KeyEvents::visitHeads), command.build(), OutboxResult.parser());
    }

    private void letHoursPassAtEveryKey(int hours) {
        tick.setFrom(tick.getFrom() + tick.getElapsedMillis())
                .setElapsedMillis(Duration.ofHours(hours).toMillis());
        var command =
                dev.driftwood.store.wire.Command.newBuilder().setTick(tick).build();
        keys("first").forEach(key -> cluster.propose(KeyHash.of(key), command, cluster.deadline()));
    }

    private void send(Way way, String run) throws HomeUnreachable {
        List<String> keys = keys(run).subList(0, way == Way.ONE_KEY ? 1 : 3);
        send(
                keys,
                Optional.of(new ChangeSet.InLine(ObjectName.parse(keys.getLast()), OptionalLong.empty()))
                        .filter(_ -> way == Way.DECIDED_BY_A_KEY));
    }

    /** An invocation that is unfinished is run too, as by another attempt. */
    private void send(List<String> keys, Optional<ChangeSet.InLine> inLine) throws HomeUnreachable {
        Entry entry = cluster.homes
                .accept(request.setId(id).setSeed(++seeds).build(), FirstStep.getDefaultInstance(), stamp.build())
                .getEntry();
        var store = (ObjectCalls) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectCalls.class}, (_, _, _) -> cluster.commits());
        List<Change> appends =
                keys.stream().map(key -> InlineEncoder.append(key, "x")).toList();
        new CommitCoordinator(
                        cluster.homes,
                        (_, _) -> Optional.empty(),
                        store,
                        LookUps.breakerOfOneHealthyShard(),
                        cluster.clock,
                        () -> ++seeds,
                        Runnable::run)
                .commit(
                        new Accepted(entry.getRequest(), InvocationNumber.of(entry)),
                        Ending.getDefaultInstance(),
                        new ChangeSet(appends, Map::of, List.of(), 0, inLine));
    }

    private record Accepted(Request request, InvocationNumber number) implements CommittingAttempt {
        @Override
        public boolean isAccepted() {
            return true;
        }

        @Override
        public void acceptedAs(InvocationNumber accepted) {}
    }

    private void survey() {
        new RevivedHomeSurvey(
                        this::replicas,
                        () -> FOUNDED,
                        () -> List.of(1L),
                        cluster.commits(),
                        cluster.homes,
                        cluster.clock,
                        Runnable::run)
                .run();
    }

    private void audit() throws Exception {
        ShardId shard = FOUNDED.shardFor(id);
        List<NodeId> voters = FOUNDED.holders(shard);
        long index = new RecoveryEpoch(0).next(0).firstIndex();
        ClusterMap revived = FOUNDED.next(
                List.of(),
                List.of(new GroupPlacement(shard, false, voters, index, List.of(), voters, voters.getFirst())));
        LostWriteAudit.Shards keys = (name, version, deadline) -> {
            cluster.read(name.toString());
            return cluster.locate(name.hash(), WriteCommands.locateHead(name), deadline).getSkippedList().stream()
                    .anyMatch(skipped -> skipped.getAbove() < version && version < skipped.getBelow());
        };
        new LostWriteAudit(this::replicas, () -> revived, keys, cluster.commits(), cluster.homes, cluster.clock).run();
    }

    private List<Replica> replicas() {
        return List.copyOf(shards.all());
    }

    private Entry entry() throws HomeUnreachable {
        return cluster.homes.find(id).orElseThrow();
    }

    private static List<String> keysIn(Entry entry) {
        return entry.getWritesList().stream().map(AppliedWrite::getKey).toList();
    }

    private List<String> written(String run) {
        return keys(run).stream().filter(key -> cluster.read(key).getSize() > 0).toList();
    }

    private List<String> keys(String run) {
        return IntStream.range(1, 4)
                .mapToObj(shard -> nameIn(shard, "box/" + run))
                .toList();
    }

    private String nameIn(int place, String prefix) {
        Shard shard = shards.all().get(place);
        return IntStream.range(0, 1000)
                .mapToObj(i -> prefix + i)
                .filter(name -> shards.of(KeyHash.of(name)).equals(shard))
                .findFirst()
                .orElseThrow();
    }

    private static SimulatedShards fourShards() {
        var shards = new SimulatedShards();
        IntStream.range(0, 2).forEach(_ -> shards.all().forEach(shards::split));
        return shards;
    }
}
