package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Condition.IfAbsent;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.testing.ExpectedToFail;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbortProtocolTest {
    private static final Ending FAILURE = Ending.newBuilder()
            .setFault(Fault.newBuilder().setCode("trap"))
            .setLog("what it logged")
            .build();

    @Test
    void anInvocationThatItsRevivedHomeNeverSawEndStillEnds() throws HomeUnreachable {
        var homes = new HomeClient(new OneHome(new RecoveryEpoch(0)));
        var request = Request.newBuilder().setId("id").build();
        var first = FirstStep.newBuilder().setIntent(Intent.newBuilder().setKey("test/output"));
        var number = InvocationNumber.of(
                homes.accept(request, first.build(), Stamp.getDefaultInstance()).getEntry());
        var forgetful = (ObjectCalls) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectCalls.class},
                (_, _, _) -> new WriteResult.Forgotten());

        var _ = new AbortProtocol(homes, forgetful)
                .giveUp(number, Fault.newBuilder().setCode("timed_out").build());

        assertThat(homes.find("id").orElseThrow().getEnding().getFault().getCode())
                .isEqualTo("timed_out");
    }

    @Test
    void aNumberThatARevivedHomeHasLostDoesNotEndTheInvocationThatGetsItsSequence() throws HomeUnreachable {
        var request = Request.newBuilder().setId("lost").build();
        Entry lost = new HomeClient(new OneHome(new RecoveryEpoch(0)))
                .accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                .getEntry();
        var revived = new HomeClient(new OneHome(new RecoveryEpoch(1)));
        Entry next = revived.accept(
                        request.toBuilder().setId("next").build(),
                        FirstStep.getDefaultInstance(),
                        Stamp.getDefaultInstance())
                .getEntry();
        assertThat(next.getSequence()).isEqualTo(lost.getSequence());

        assertThat(revived.finish(InvocationNumber.of(lost), 0, 0, Ending.getDefaultInstance(), Optional.empty()))
                .isEmpty();
        assertThat(revived.close(InvocationNumber.of(lost), Fault.getDefaultInstance())
                        .hasEntry())
                .isFalse();

        assertThat(revived.find("next")).contains(next);
    }

    /** The first intent was granted, so its write may have been made. The second attempt sees that, and chooses another key. */
    @Test
    @ExpectedToFail(
            issue = "After a revival, an invocation that was lost writes again if it is resent",
            with = "a second first write")
    void anInvocationWhoseIntentItsRevivedHomeHasLostWritesNothingElseInItsPlace() throws HomeUnreachable {
        var home = new OneHome(new RecoveryEpoch(0));
        var homes = new HomeClient(home);
        var request = Request.newBuilder().setId("id").build();
        Entry accepted = homes.accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                .getEntry();
        var number = InvocationNumber.of(accepted);
        var revived = new HomeClient(new OneHome(new RecoveryEpoch(1), home.table.copy()));
        Intent first = Intent.newBuilder().setKey("test/one").build();
        assertThat(homes.intend(number, 0, first).getGranted()).isTrue();

        boolean runsAgain = revived.retry(number, 2, 0, Instant.EPOCH).getGranted();

        Intent other = Intent.newBuilder().setKey("test/other").build();
        assertThat(runsAgain && revived.intend(number, 0, other).getGranted())
                .as("a second first write")
                .isFalse();
    }

    @Test
    void aHomeWhoseDisksAreFullIsAskedToCloseOnlyOnceASecond() throws HomeUnreachable, NotApplied {
        var home = new OneHome(new RecoveryEpoch(0));
        var homes = new HomeClient(home);
        var request = Request.newBuilder().setId("id").build();
        var number =
                InvocationNumber.of(homes.accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                        .getEntry());
        var _ = homes.close(number, Fault.newBuilder().setCode("timed_out").build());
        home.isFull = true;

        var now = new AtomicLong();
        InvocationRecovery recovery = recoveryOf(homes, now);
        for (int review = 0; review < 50; review++) {
            now.addAndGet(Duration.ofMillis(200).toNanos());
            recovery.review(home);
        }

        assertThat(home.refusedClosings).isBetween(5, 10);
    }

    @Test
    void aReplicaThatIsElectedAsItsNodeRestartsDoesNotGiveUpForTheTimeBeforeThat() throws HomeUnreachable, NotApplied {
        var home = new OneHome(new RecoveryEpoch(0));
        var homes = new HomeClient(home);
        var request = Request.newBuilder().setId("id").build();
        Entry accepted = homes.accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                .getEntry();
        homes.age(new ShardId(1), Map.of(accepted.getSequence(), RecoveryPolicy.TIME_LIMIT.toMillis()));

        recoveryOf(homes, new AtomicLong()).reviewWhileStarting(home);

        Entry entry = homes.find("id").orElseThrow();
        assertThat(entry.hasEnding()).isFalse();
        assertThat(entry.getAgeMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailureWaitsUntilItsLocksAreReleasedAndListsThat(boolean isGivenUp) throws Exception {
        var locked = new Locked("box/a.lock/", "box/db.lock/");
        locked.isDown = true;
        if (isGivenUp) {
            assertThatThrownBy(locked::giveUp).isInstanceOf(StoreException.Unavailable.class);
        } else {
            assertThat(locked.finish(FAILURE)).isEmpty();
        }
        locked.review();
        assertThat(locked.entry().hasEnding()).isFalse();

        locked.isDown = false;
        locked.review();

        assertThat(locked.deleted).containsExactly("box/db.lock/ if 2, step 2", "box/a.lock/ if 1, step 3");
        assertThat(locked.listed())
                .containsExactly("box/a.lock/ 1", "box/db.lock/ 2", "box/db.lock/ 102", "box/a.lock/ 103");
        assertThat(locked.entry().getEnding().getFault()).isEqualTo(FAILURE.getFault());
        assertThat(locked.entry().getEnding().getLog()).isEqualTo(isGivenUp ? "" : FAILURE.getLog());
        locked.review();
        assertThat(locked.deleted).hasSize(2);
    }

    @Test
    void aLateResultOfTheWriteBeforeAReleaseDoesNotEndTheInvocation() throws Exception {
        var locked = new Locked("box/db.lock/");
        Entry closing = locked.homes.close(locked.number, FAILURE.getFault()).getEntry();

        var _ = locked.homes.fail(closing, Optional.of(new WriteResult.Written(1, 0, "")));
        var _ = locked.homes.fail(closing, Optional.of(new WriteResult.Written(1, 0, "")));

        assertThat(locked.entry().hasEnding()).isFalse();
        locked.giveUp();
        assertThat(locked.listed()).containsExactly("box/db.lock/ 1", "box/db.lock/ 101");
    }

    @Test
    void aLockThatAnotherHoldsByNowIsTriedOnceAndNotListed() throws Exception {
        var locked = new Locked("box/db.lock/");
        locked.isReplaced = true;

        locked.giveUp();

        assertThat(locked.deleted).hasSize(1);
        assertThat(locked.listed()).containsExactly("box/db.lock/ 1");
    }

    @Test
    void aLockIsReleasedIfOnlyItsJournalWasSaved() throws Exception {
        var locked = new Locked("box/earlier", "box/db.lock/", "box/db-journal");

        locked.giveUp();

        assertThat(locked.deleted).containsExactly("box/db.lock/ if 2, step 3");
    }

    @Test
    void aDatabasesJournalIsDeletedOnceAndBeforeItsLock() throws Exception {
        var locked = new Locked("box/a.sqlite.lock/", "box/a.sqlite-journal", "box/a.sqlite");

        locked.giveUp();

        assertThat(locked.deleted)
                .containsExactly("box/a.sqlite-journal if 2, step 3", "box/a.sqlite.lock/ if 1, step 4");
        assertThat(locked.listed()).endsWith("box/a.sqlite-journal 103", "box/a.sqlite.lock/ 104");
    }

    @ParameterizedTest
    @ValueSource(strings = {"box/folder/", "box/db.lock/ box/db.lock/", "box/db.lock/ box/db-journal box/db"})
    void aPlainFolderAndALockThatIsGoneOrGuardsUnfinishedWorkAreLeftAlone(String keys) throws Exception {
        var locked = new Locked(keys.split(" "));

        assertThat(locked.finish(FAILURE)).isPresent();
        locked.review();

        assertThat(locked.deleted).isEmpty();
    }

    @Test
    void aSuccessKeepsItsLock() throws Exception {
        var locked = new Locked("box/db.lock/");

        assertThat(locked.finish(Ending.getDefaultInstance())).isPresent();
        locked.review();

        assertThat(locked.deleted).isEmpty();
    }

    /** An invocation that has written these keys, each as the next version. A folder's second write removes it. */
    private static final class Locked {
        final OneHome home = new OneHome(new RecoveryEpoch(0));
        final HomeClient homes = new HomeClient(home);
        final List<String> deleted = new ArrayList<>();
        final InvocationNumber number;
        final int steps;
        final AbortProtocol closing;
        boolean isDown;
        boolean isReplaced;

        Locked(String... keys) throws HomeUnreachable {
            steps = keys.length;
            var request = Request.newBuilder().setId("id").build();
            number = InvocationNumber.of(
                    homes.accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                            .getEntry());
            for (int step = 0; step < steps; step++) {
                var write = new Effect.Write(keys[step], ByteString.EMPTY, new IfAbsent());
                var intent = Intent.newBuilder()
                        .setKey(keys[step])
                        .setPreviousWriteVersion(step)
                        .setIsSqlite(keys[step].matches(".*\\.sqlite(\\.lock/)?"))
                        .setTakesLock(write.takesLock() && List.of(keys).indexOf(keys[step]) == step);
                var _ = homes.intend(number, step, intent.build());
            }
            closing = new AbortProtocol(homes, (ObjectCalls) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ObjectCalls.class},
                    (_, _, arguments) -> arguments[0] instanceof Mutation.Delete delete
                            ? delete(delete, (WriteId) arguments[1])
                            : new WriteResult.Written(steps, 0, "")));
        }

        private WriteResult delete(Mutation.Delete delete, WriteId id) {
            if (isDown) {
                throw new StoreException.Unavailable("the lock's shard is down", null);
            }
            long version = ((Condition.VersionIs) delete.condition()).version();
            deleted.add(delete.name() + " if " + version + ", step " + id.step());
            return isReplaced ? new WriteResult.ConditionFailed(true) : new WriteResult.Written(100 + id.step(), 0, "");
        }

        Optional<Entry> finish(Ending ending) throws HomeUnreachable {
            return homes.finish(number, steps, steps, ending, Optional.empty());
        }

        void giveUp() throws HomeUnreachable {
            assertThat(closing.giveUp(number, FAILURE.getFault())).isPresent();
        }

        void review() throws NotApplied {
            recoveryOf(homes, closing, new AtomicLong()).review(home);
        }

        Entry entry() throws HomeUnreachable {
            return homes.find("id").orElseThrow();
        }

        List<String> listed() throws HomeUnreachable {
            return entry().getWritesList().stream()
                    .map(write -> write.getKey() + " " + write.getVersion())
                    .toList();
        }
    }

    private static InvocationRecovery recoveryOf(HomeClient homes, AtomicLong now) {
        return recoveryOf(homes, new AbortProtocol(homes, LookUps.thatFirst(_ -> {})), now);
    }

    private static InvocationRecovery recoveryOf(HomeClient homes, AbortProtocol closing, AtomicLong now) {
        var idle = (InvocationRecovery.Runner) Proxy.newProxyInstance(
                AbortProtocolTest.class.getClassLoader(),
                new Class<?>[] {InvocationRecovery.Runner.class},
                (_, _, _) -> Duration.ZERO);
        var node = new InvocationRecovery.Surroundings(
                homes,
                closing,
                LookUps.breakerOfOneHealthyShard(),
                idle,
                new RetryPace(1, now::get),
                Instant.EPOCH,
                Instant.EPOCH,
                _ -> {},
                Runnable::run,
                now::get);
        return new InvocationRecovery(new ShardId(1), node);
    }

    private static final class OneHome implements GroupCalls, Replica {
        private final MemoryTable table;
        private final ApplyContext context;
        boolean isFull;
        int refusedClosings;

        OneHome(RecoveryEpoch era) {
            this(era, new MemoryTable());
        }

        OneHome(RecoveryEpoch era, MemoryTable table) {
            this.table = table;
            context = new ApplyContext(new ShardId(1), era.firstIndex(), CommittedMembers.UNKNOWN, HashRange.ALL);
        }

        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
                throws NotApplied {
            if (isFull) {
                refusedClosings += LedgerTable.parse(Command.parser(), command).hasClose() ? 1 : 0;
                throw new NotApplied.NoRoom("the disks are full");
            }
            return new HomeMachine().apply(command, table, context);
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
            return new HomeMachine().query(query, table, context);
        }

        @Override
        public GroupId group() {
            return context.group();
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public long term() {
            return 1;
        }

        @Override
        public ApplyContext context() {
            return context;
        }

        @Override
        public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
            return reader.apply(table, context);
        }
    }
}
