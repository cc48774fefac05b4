package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.MemoryTable;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.consensus.TableView;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.Recipient;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosingTest {
    @Test
    void anInvocationThatItsRevivedHomeNeverSawEndStillEnds() throws HomeUnreachable {
        var homes = new Homes(new OneHome(new Era(0)));
        var request = Request.newBuilder().setId("id").build();
        var first = FirstStep.newBuilder().setIntent(Intent.newBuilder().setKey("test/output"));
        var number = InvocationNumber.of(homes.accept(request, first.build()).getEntry());
        var forgetful = (ObjectCalls) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectCalls.class},
                (_, _, _) -> new WriteResult.Forgotten());

        var _ = new Closing(homes, forgetful)
                .giveUp(number, Fault.newBuilder().setCode("timed_out").build());

        assertThat(homes.find("id").orElseThrow().getEnding().getFault().getCode())
                .isEqualTo("timed_out");
    }

    @Test
    void aNumberThatARevivedHomeHasLostDoesNotEndTheInvocationThatGetsItsSequence() throws HomeUnreachable {
        var request = Request.newBuilder().setId("lost").build();
        Entry lost = new Homes(new OneHome(new Era(0)))
                .accept(request, FirstStep.getDefaultInstance())
                .getEntry();
        var revived = new Homes(new OneHome(new Era(1)));
        Entry next = revived.accept(request.toBuilder().setId("next").build(), FirstStep.getDefaultInstance())
                .getEntry();
        assertThat(next.getSequence()).isEqualTo(lost.getSequence());

        assertThat(revived.finish(InvocationNumber.of(lost), 0, 0, Ending.getDefaultInstance(), Optional.empty()))
                .isEmpty();
        assertThat(revived.close(InvocationNumber.of(lost), Fault.getDefaultInstance())
                        .hasEntry())
                .isFalse();

        assertThat(revived.find("next")).contains(next);
    }

    @Test
    void aHomeWhoseDisksAreFullIsAskedToCloseOnlyOnceASecond() throws HomeUnreachable, NotApplied {
        var home = new OneHome(new Era(0));
        var homes = new Homes(home);
        var request = Request.newBuilder().setId("id").build();
        var number = InvocationNumber.of(
                homes.accept(request, FirstStep.getDefaultInstance()).getEntry());
        var _ = homes.close(number, Fault.newBuilder().setCode("timed_out").build());
        home.isFull = true;

        var now = new AtomicLong();
        Recovery recovery = recoveryOf(homes, now);
        for (int review = 0; review < 50; review++) {
            now.addAndGet(Duration.ofMillis(200).toNanos());
            recovery.review(home);
        }

        assertThat(home.refusedClosings).isBetween(5, 10);
    }

    @Test
    void aReplicaThatIsElectedAsItsNodeRestartsDoesNotGiveUpForTheTimeBeforeThat() throws HomeUnreachable, NotApplied {
        var home = new OneHome(new Era(0));
        var homes = new Homes(home);
        var request = Request.newBuilder().setId("id").build();
        Entry accepted = homes.accept(request, FirstStep.getDefaultInstance()).getEntry();
        homes.age(new ShardId(1), Map.of(accepted.getSequence(), RecoveryPolicy.TIME_LIMIT.toMillis()));

        recoveryOf(homes, new AtomicLong()).reviewWhileStarting(home);

        Entry entry = homes.find("id").orElseThrow();
        assertThat(entry.hasEnding()).isFalse();
        assertThat(entry.getAgeMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLocksOfAFailedInvocationAreReleasedOnceTheirShardAnswers(boolean isGivenUp) throws Exception {
        var home = new OneHome(new Era(0));
        var homes = new Homes(home);
        var deleted = new ArrayList<String>();
        var isDown = new AtomicBoolean(true);
        var store = (ObjectCalls) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectCalls.class}, (_, method, arguments) -> {
                    if (method.getName().equals("settle")) {
                        return new WriteResult.Written(5, 0, "");
                    }
                    if (isDown.get()) {
                        throw new StoreException.Unavailable("the lock's shard is down", null);
                    }
                    return deleted.add(arguments[0] + " " + arguments[1]);
                });
        var closing = new Closing(homes, store);
        Fault fault = Fault.newBuilder().setCode("timed_out").build();
        InvocationNumber succeeding = afterMakingFolders(homes, "succeeding");
        var _ = homes.finish(succeeding, 5, 5, Ending.getDefaultInstance(), Optional.empty());
        InvocationNumber failing = afterMakingFolders(homes, "failing");
        var _ = isGivenUp
                ? closing.giveUp(failing, fault)
                : homes.finish(
                        failing, 5, 5, Ending.newBuilder().setFault(fault).build(), Optional.empty());

        recoveryOf(homes, closing, new AtomicLong()).review(home);
        isDown.set(false);
        recoveryOf(homes, closing, new AtomicLong()).review(home);
        recoveryOf(homes, closing, new AtomicLong()).review(home);

        assertThat(deleted).containsExactly("failing/db.lock/ 5");
    }

    /** Of its three folders, it removes one and writes in another. Each write makes the next version. */
    private static InvocationNumber afterMakingFolders(Homes homes, String id) throws HomeUnreachable {
        var request = Request.newBuilder().setId(id).build();
        var number = InvocationNumber.of(
                homes.accept(request, FirstStep.getDefaultInstance()).getEntry());
        List<String> keys = List.of("removed/", "removed/", "out/", "out/file", "db.lock/");
        for (int step = 0; step < keys.size(); step++) {
            var intent = Intent.newBuilder().setKey(id + "/" + keys.get(step)).setPreviousWriteVersion(step);
            var _ = homes.intend(
                    number, step, intent.setMakesFolder(step % 2 == 0).build());
        }
        return number;
    }

    private static Recovery recoveryOf(Homes homes, AtomicLong now) {
        return recoveryOf(homes, new Closing(homes, LookUps.thatFirst(_ -> {})), now);
    }

    private static Recovery recoveryOf(Homes homes, Closing closing, AtomicLong now) {
        var idle = (Recovery.Runner) Proxy.newProxyInstance(
                ClosingTest.class.getClassLoader(), new Class<?>[] {Recovery.Runner.class}, (_, _, _) -> Duration.ZERO);
        var node = new Recovery.Surroundings(
                homes, closing, LookUps.breakerOfOneHealthyShard(), idle, _ -> {}, Runnable::run, now::get);
        return new Recovery(new ShardId(1), node);
    }

    private static final class OneHome implements GroupCalls, Replica {
        private final MemoryTable table = new MemoryTable();
        private final Context context;
        boolean isFull;
        int refusedClosings;

        OneHome(Era era) {
            context = new Context(new ShardId(1), era.firstIndex(), Roster.UNKNOWN, HashRange.ALL);
        }

        @Override
        public ByteString propose(Recipient to, MachineId machine, ByteString command, Deadline deadline)
                throws NotApplied {
            if (isFull) {
                refusedClosings += Entries.parse(Command.parser(), command).hasClose() ? 1 : 0;
                throw new NotApplied.NoRoom("the disks are full");
            }
            return new HomeMachine().apply(command, table, context);
        }

        @Override
        public ByteString query(Recipient to, MachineId machine, ByteString query, Deadline deadline) {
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
        public Context context() {
            return context;
        }

        @Override
        public <T> T read(MachineId machine, BiFunction<TableView, Context, T> reader) {
            return reader.apply(table, context);
        }
    }
}
