package dev.driftwood.replication;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is alone has no witness and no peer, and here no parity. It still never answers as if it had all that it saved when it has not. */
class LoneReplicaTest {
    @TempDir
    Path folder;

    private TestCluster cluster;
    private Node node;
    private SavedItems saved;

    enum Loss {
        A_BIT_IN_THE_MIDDLE,
        A_BIT_IN_THE_LAST_ENTRY,
        THE_END,
        THE_FILE
    }

    @BeforeEach
    void start() throws Exception {
        cluster = new TestCluster(folder, 1);
        node = cluster.node(0);
        saved = new SavedItems(cluster, 1);
        Damage.removeParity(node);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void aLogThatHasLostSavedEntriesAnswersNothingUntilItIsPutBack(Loss loss) throws Exception {
        List<String> items = saved.add(3, 100);
        node.powerOff();
        Damage.Place last = Damage.find(node, "log_.*", items.getLast());
        byte[] whole = Files.readAllBytes(last.file());
        switch (loss) {
            case A_BIT_IN_THE_MIDDLE ->
                Damage.find(node, "log_.*", items.get(1)).flip();
            case A_BIT_IN_THE_LAST_ENTRY -> last.flip();
            case THE_END -> Files.write(last.file(), Arrays.copyOf(whole, last.offset()));
            case THE_FILE -> Files.delete(last.file());
        }

        assertStaysClosed();

        node.stop();
        Files.write(last.file(), whole);
        node.start();
        saved.assertAllIsMended();
    }

    @Test
    void aLogFromAReleaseThatKeptNoMarkIsNotCutAtItsRot() throws Exception {
        List<String> items = saved.add(3, 100);
        node.powerOff();
        Damage.Place rot = Damage.find(node, "log_.*", items.getLast());
        Files.deleteIfExists(rot.file().resolveSibling("saved"));
        rot.flip();

        assertStaysClosed();

        rot.flip();
        saved.assertAllIsMended();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatAPowerCutLeavesOfAnUnsavedEntryIsCutOff(boolean hasItsEnd) throws Exception {
        saved.add(3, 100);
        node.powerOff();
        byte[] entry = {4, 8, 0, 0, 0, 1, 2, 3, 4};
        Files.write(
                Damage.filesOf(node, "log_inprogress.*").getFirst(),
                Arrays.copyOf(entry, hasItsEnd ? entry.length : 2),
                APPEND);

        node.start();

        saved.assertAllIsMended();
    }

    @Test
    void aStateThatHasLostTheNameOfItsManifestIsNotTakenForANewOne() throws Exception {
        saved.dropFromLogs();
        node.powerOff();
        Files.delete(Damage.filesOf(node, "CURRENT").getFirst());

        node.start();

        saved.assertAllIsMended();
    }

    @Test
    void aStateWhoseManifestHasLostItsEndKeepsItsFiles() throws Exception {
        saved.dropFromLogs();
        node.powerOff();
        List<Path> files = Damage.filesOf(node, ".*(sst|blob)");
        Path list = Damage.filesOf(node, "MANIFEST.*").getFirst();
        Files.write(list, Arrays.copyOf(Files.readAllBytes(list), (int) Files.size(list) - 20));

        assertStaysClosed();
        RevivalPlan plan = node.groups()
                .revive(new Revival.Request(Set.of(), Set.of(), Map.of(), true), Deadline.after(TestCluster.PATIENCE));

        assertThat(plan.withoutCopy()).containsExactly(TestCluster.SHARD);
        assertThat(files).isNotEmpty().allMatch(Files::exists);
    }

    @Test
    @ExpectedToFail(issue = "Damage beyond the reach of parity can stop a whole shard", with = "Cannot read from")
    void theRowsOfAStateThatHasLostItsManifestStayReadable() throws Exception {
        saved.dropFromLogs();
        node.powerOff();
        Damage.flip(Damage.filesOf(node, "MANIFEST.*").getFirst(), 10, 0);

        assertThat(node.start().query(Lists.HOW_LONG, Duration.ofSeconds(12))).isNotEmpty();
    }

    @Test
    void aStateThatDoesNotOpenIsMadeAgainFromACompleteLog() throws Exception {
        saved.add(3, 100);
        node.powerOff();
        Damage.flip(Damage.filesOf(node, "CURRENT").getFirst(), 0, 0);

        node.start();

        saved.assertAllIsMended();
    }

    @Test
    void aDamagedValueThatTheLogStillHasIsWrittenAgain() throws Exception {
        saved.dropFromLogs();
        String item = saved.add(1, 2000).getFirst();
        saved.closeSegment();

        Damage.find(node, ".*blob", item.substring(0, 12)).flip();

        saved.assertAllIsMended();
    }

    @Test
    void anOperatorCanCarryOnFromTheEntriesBeforeTheDamage() throws Exception {
        List<String> items = saved.add(3, 100);
        node.powerOff();
        Damage.find(node, "log_.*", items.get(1)).flip();
        assertStaysClosed();

        assertThat(node.revive()).contains(TestCluster.SHARD);

        assertThat(node.items()).containsExactly(items.getFirst());
    }

    @Test
    void aDamagedValueFailsOnlyTheReadsThatNeedIt() throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        int length = node.length();
        Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        assertThat(SavedItems.passesScrub(node)).isFalse();

        node.save("later");

        assertThat(node.length()).isGreaterThan(length);
        assertThatThrownBy(() -> node.query(ByteString.EMPTY, Duration.ofSeconds(1)))
                .isInstanceOf(NotApplied.class);
        assertThat(node.groups().holding().isBehind()).isTrue();
    }

    @Test
    void aCommandThatDeletesADamagedValueLeavesTheOthersReadable() throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        var eraser = new Eraser(new MachineId(10));
        node.groups().register(eraser);

        var _ = catchThrowable(() -> node.groups()
                .propose(TestCluster.SHARD, eraser.id(), ByteString.EMPTY, Deadline.after(Duration.ofSeconds(15))));

        assertThat(node.query(Lists.HOW_LONG, Duration.ofSeconds(5))).isNotEmpty();
    }

    @Test
    void aCommandThatNeedsADamagedValueIsRefusedAndTheOthersGoOn() throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        int length = node.length();
        Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        var eraser = new Eraser(new MachineId(10));
        node.groups().register(eraser);

        assertThatThrownBy(() -> node.groups()
                        .propose(
                                TestCluster.SHARD,
                                eraser.id(),
                                Eraser.READ_FIRST,
                                Deadline.after(TestCluster.PATIENCE)))
                .isInstanceOf(NotApplied.Damaged.class)
                .hasMessageContaining("that is damaged");

        assertThat(node.append("later")).isEqualTo(length + 1);
    }

    @Test
    void soIsOneThatOnlyReliesOnIt() throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        var eraser = new Eraser(new MachineId(10));
        node.groups().register(eraser);

        assertThatThrownBy(() -> node.groups()
                        .propose(
                                TestCluster.SHARD,
                                eraser.id(),
                                Eraser.RELY_ON_FIRST,
                                Deadline.after(TestCluster.PATIENCE)))
                .isInstanceOf(NotApplied.Damaged.class)
                .hasMessageContaining("that is damaged");
    }

    @Test
    void aLeaderThatHasAnEntryToApplyLogsNoSuchCommandEither() throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        var eraser = new Eraser(new MachineId(10));
        var slow = new Slow(new MachineId(20), new CompletableFuture<>(), new CompletableFuture<>());
        node.groups().register(eraser);
        node.groups().register(slow);
        var leader = (LocalReplica) node.replica().orElseThrow();

        Gates.commitWithoutTrial(leader, slow.id());
        try {
            cluster.runUntil(slow.hasBegun::isDone);
            assertThatThrownBy(() -> Gates.proposeOnce(
                            leader, eraser.id(), Eraser.RELY_ON_FIRST, Deadline.after(TestCluster.PATIENCE)))
                    .isInstanceOf(NotApplied.class);
        } finally {
            slow.mayEnd.complete(true);
        }
    }

    private record Slow(MachineId id, CompletableFuture<Boolean> hasBegun, CompletableFuture<Boolean> mayEnd)
            implements ReplicatedMachine {
        @Override
        public ByteString apply(ByteString command, Table state, ApplyContext context) {
            hasBegun.complete(true);
            var _ = mayEnd.join();
            return command;
        }

        @Override
        public ByteString query(ByteString query, TableView state, ApplyContext context) {
            return query;
        }
    }

    @Test
    void aMemberThatMissesOneRollCallDoesNotGetARevivalRefused() throws Exception {
        var calls = new AtomicInteger();
        node.tap(Revival.ROLL_CALL, (call, caller, real) -> {
            if (calls.incrementAndGet() == 1) {
                throw new CallFailed.Refused("it is too busy");
            }
            return real.handle(call, caller);
        });

        assertThat(node.reviveWithin(TestCluster.PATIENCE).steps()).isEmpty();
        assertThat(calls).hasValueGreaterThan(1);
    }

    @Test
    void aRevivalGivesUpOnlyTheSavedCommandThatNowMeetsDamage() throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        int length = node.length();
        node.save(Lists.COPY_OF_THE_FIRST);
        node.save("later");
        node.powerOff();
        Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        node.start();
        cluster.runUntil(node.groups()::isStoppedByDamage);

        RevivalPlan plan = node.reviveWithin(TestCluster.PATIENCE);

        assertThat(plan.lossOf(plan.steps().getFirst())).contains("damaged rows");
        assertThat(node.length()).isGreaterThan(length);
    }

    @Test
    void aStateIsSoundAgainOnceItsDamagedValueHasBeenDeleted() throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        var eraser = new Eraser(new MachineId(10));
        node.groups().register(eraser);

        var _ = node.groups()
                .propose(TestCluster.SHARD, eraser.id(), ByteString.EMPTY, Deadline.after(TestCluster.PATIENCE));

        cluster.runUntil(
                () -> SavedItems.passesScrub(node) && !node.groups().holding().isBehind());
        assertThat(node.localItems()).isEmpty();
    }

    /** Deletes every item, as the store deletes the extents of a replaced version. */
    private record Eraser(MachineId id) implements ReplicatedMachine {
        static final ByteString READ_FIRST = ByteString.copyFromUtf8(Lists.COPY_OF_THE_FIRST);
        static final ByteString RELY_ON_FIRST = ByteString.copyFromUtf8("rely");

        @Override
        public ByteString apply(ByteString command, Table state, ApplyContext context) {
            Table items = state.of(Lists.ID);
            var _ = items.get(command);
            if (command.equals(RELY_ON_FIRST)) {
                items.relyOn(READ_FIRST);
            }
            items.scanPrefix(ByteString.copyFromUtf8("item/")).forEach(item -> items.delete(item.key()));
            return command;
        }

        @Override
        public ByteString query(ByteString query, TableView state, ApplyContext context) {
            return query;
        }
    }

    private void assertStaysClosed() throws Exception {
        node.start();
        cluster.runUntil(node.groups()::isReady);
        assertThatThrownBy(() -> node.query(Lists.HOW_LONG, Duration.ofSeconds(3)))
                .isInstanceOf(NotApplied.class);
        assertThat(node.groups().isStoppedByDamage()).isTrue();
    }
}
