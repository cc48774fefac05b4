package dev.driftwood.invocation.notice;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FailureQuery;
import dev.driftwood.invocation.wire.FailureReport;
import dev.driftwood.invocation.wire.IndexedFailure;
import dev.driftwood.invocation.wire.Notice;
import dev.driftwood.invocation.wire.NoticeChanges;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real machines and the dispatcher, in virtual time. */
class NoticeDispatcherTest {
    private static final NoticeMachine NOTICES = new NoticeMachine();

    private final SimulatedShards shards = new SimulatedShards();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<String> taken = new ArrayList<>();
    private final List<Instant> refusedAt = new ArrayList<>();
    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private final VirtualClock timer = new VirtualClock(0);
    private Duration leadersError = Duration.ZERO;
    private String account = "";
    private boolean isDown;
    private Duration retryAfter = Duration.ZERO;
    private boolean losesCommands;

    private final GroupCalls groups = new GroupCalls() {
        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString bytes, Deadline deadline)
                throws OutcomeUnknown {
            if (losesCommands) {
                throw new OutcomeUnknown("no reply came");
            }
            for (int repeat = 0; repeat < 2; repeat++) {
                shards.of(to).apply(NOTICES, LedgerTable.parse(NoticeChanges.parser(), bytes), Empty.parser());
            }
            return ByteString.EMPTY;
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
            throw new AssertionError("the dispatcher reads its own replica");
        }
    };

    private NoticeDispatcher dispatcher = newLeader();

    @Test
    void aGatewayWhoseClockIsAheadHoldsNoNoticeBack() {
        leadersError = Duration.ofHours(-1);
        end(1, "http://app/hook");

        runFor(Duration.ofSeconds(1), Duration.ofSeconds(1));

        assertThat(taken).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {-48, 1, 48})
    void aJumpOfTheLeadersClockNeitherDelaysANoticeNorGivesItUp(int hours) {
        isDown = true;
        end(1, "http://app/hook");
        for (int error : List.of(0, hours, 0)) {
            leadersError = Duration.ofHours(error);
            refusedAt.clear();
            runFor(Duration.ofSeconds(10), Duration.ofSeconds(1));
            assertThat(refusedAt).isNotEmpty();
        }
        isDown = false;

        runFor(Duration.ofSeconds(10), Duration.ofSeconds(1));

        assertThat(taken).hasSize(1);
    }

    @Test
    void newLeadersNeitherDelayANoticeNorShortenItsDay() {
        isDown = true;
        end(1, "http://app/hook");
        runFor(Duration.ofHours(5), Duration.ofSeconds(20));

        for (int leader = 0; leader < 100; leader++) {
            dispatcher = newLeader();
            leadersError = Duration.ofHours(leader);
            refusedAt.clear();
            runFor(Duration.ofSeconds(5), Duration.ofSeconds(1));
            assertThat(refusedAt).hasSize(1);
        }

        assertThat(listed()).singleElement().matches(Notice::hasDueMillis);
    }

    @ParameterizedTest
    @CsvSource({"120, 120", "7200, 7200", "999999999, 86400"})
    void aReceiverGetsThePauseThatItAsksForUpToADay(long asked, long given) {
        isDown = true;
        retryAfter = Duration.ofSeconds(asked);
        end(1, "http://app/hook");
        runFor(Duration.ofSeconds(given - 10), Duration.ofSeconds(10));
        assertThat(refusedAt).hasSize(1);
        isDown = false;

        runFor(Duration.ofSeconds(40), Duration.ofSeconds(10));

        assertThat(taken).hasSize(1);
    }

    @Test
    void aBacklogOfNewNoticesHoldsNoRepeatBack() {
        isDown = true;
        end(100, "http://app/hook");

        runFor(Duration.ofSeconds(40), Duration.ofSeconds(1));

        assertThat(listed()).hasSizeGreaterThan(2).anyMatch(notice -> notice.getAttempts() > 1);
    }

    @Test
    void aHangingServerLeavesRoomForAnotherHoweverManyKeysPostToIt() {
        for (int key = 0; key < 300; key++) {
            account = "key" + key;
            end(1, "http://silent/" + account + "/");
        }
        IntStream.range(0, 10).forEach(_ -> dispatcher.dispatch(List.copyOf(shards.all())));
        tasks.clear();
        List<String> others = end(3, "http://other/hook");

        runFor(Duration.ofSeconds(5), Duration.ofMillis(100));

        assertThat(taken).containsAll(others);
    }

    @ParameterizedTest
    @CsvSource({"9, 100", "300, 1"})
    void serversThatHangLeaveRoomForAnotherHoweverManyTheyAre(int servers, int keys) {
        for (int server = 0; server < servers; server++) {
            for (int key = 0; key < keys; key++) {
                account = "key" + key;
                end(1, "http://silent" + server + "/" + account + "/");
            }
            IntStream.range(0, 20).forEach(_ -> dispatcher.dispatch(List.copyOf(shards.all())));
        }
        tasks.clear();
        List<String> others = end(3, "http://other/hook");

        runFor(Duration.ofSeconds(10), Duration.ofMillis(100));

        assertThat(taken).containsAll(others);
    }

    @Test
    void aServerThatBeginsToHangLeavesRoomForAnother() {
        IntStream.range(0, 100).forEach(clip -> end(5, "http://busy/clips/" + clip + "/"));
        runFor(Duration.ofSeconds(3), Duration.ofMillis(100));
        IntStream.range(100, 200).forEach(clip -> end(5, "http://busy/clips/" + clip + "/"));
        dispatcher.dispatch(List.copyOf(shards.all()));
        tasks.clear();

        List<String> others = end(3, "http://other/hook");
        runFor(Duration.ofSeconds(1), Duration.ofMillis(100));

        assertThat(taken).containsAll(others);
    }

    @Test
    void noticesOutliveTheirRecordsASplitAndAnOutageAndAreThenPostedOnce() {
        isDown = true;
        List<String> ids = end(50, "http://app/hook");
        runFor(Duration.ofMinutes(1), Duration.ofSeconds(1));
        shards.all()
                .getFirst()
                .apply(
                        SimulatedShards.HOMES,
                        Command.newBuilder()
                                .setExpire(Command.Expire.newBuilder().setPeriod(9))
                                .build(),
                        Verdict.parser());
        shards.split(shards.all().getFirst());
        assertThat(listed()).hasSize(50);

        isDown = false;
        runFor(Duration.ofSeconds(20), Duration.ofMillis(100));

        assertThat(taken).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(shards.all())
                .noneMatch(shard -> shard.read(
                        NoticeMachine.ID,
                        (table, _) ->
                                table.scanPrefix(ByteString.EMPTY).iterator().hasNext()));
    }

    @Test
    void aNoticeWhoseResultIsLostIsPostedAgain() {
        end(1, "http://app/hook");
        losesCommands = true;
        runFor(Duration.ofSeconds(2), Duration.ofSeconds(1));
        losesCommands = false;
        runFor(Duration.ofSeconds(9), Duration.ofSeconds(1));

        assertThat(taken).hasSize(2);
    }

    @Test
    void aNoticeIsGivenUpAfterADayAndStaysListedUntilSomebodyRetriesIt() throws Exception {
        isDown = true;
        end(1, "http://app/hook");
        runFor(Duration.ofHours(30), Duration.ofSeconds(20));

        assertThat(refusedAt).hasSizeBetween(30, 70);
        assertThat(Duration.between(refusedAt.getFirst(), refusedAt.getLast()))
                .isBetween(Duration.ofHours(24), Duration.ofHours(26));
        Notice notice = listed().getFirst();
        assertThat(notice.hasDueMillis()).isFalse();
        assertThat(notice.getAttempts()).isEqualTo(refusedAt.size());

        isDown = false;
        order(notice, NoticeChanges.Order.newBuilder().setRetryMillis(now.toEpochMilli()));
        runFor(Duration.ofSeconds(5), Duration.ofSeconds(1));
        assertThat(taken).hasSize(1);
        assertThat(listed()).isEmpty();
    }

    @Test
    void anOrderHoldsAlthoughPostsHaveFailedSinceTheNoticeWasListed() throws Exception {
        isDown = true;
        end(1, "http://app/hook");
        runFor(Duration.ofSeconds(5), Duration.ofSeconds(1));
        Notice seen = listed().getFirst();
        runFor(Duration.ofHours(30), Duration.ofSeconds(20));

        order(seen, NoticeChanges.Order.newBuilder().setRetryMillis(now.toEpochMilli()));
        assertThat(listed())
                .singleElement()
                .matches(Notice::hasDueMillis)
                .returns(refusedAt.size(), Notice::getAttempts);

        order(seen, NoticeChanges.Order.newBuilder());
        refusedAt.clear();
        runFor(Duration.ofSeconds(5), Duration.ofSeconds(1));
        assertThat(listed()).isEmpty();
        assertThat(refusedAt).isEmpty();
    }

    private void order(Notice notice, NoticeChanges.Order.Builder order) throws Exception {
        var command = NoticeChanges.newBuilder().addOrders(order.setPosition(notice.getPosition()));
        groups.propose(new KeyHash(0), NoticeMachine.ID, command.build().toByteString(), Deadline.after(Duration.ZERO));
    }

    @Test
    void aReceiverThatNeverAnswersHoldsOnePostAndNoOtherReceiversNotices() {
        end(1000, "http://silent/hook");
        IntStream.range(0, 5).forEach(_ -> dispatcher.dispatch(List.copyOf(shards.all())));
        assertThat(tasks).hasSize(1);
        tasks.clear();

        List<String> ids = end(300, "http://app/hook");
        runFor(Duration.ofSeconds(1), Duration.ofMillis(20));

        assertThat(taken).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void aClockThatWasAYearAheadDoesNotPutANoticeOff() {
        end(1, "http://app");
        now = now.minus(Duration.ofDays(365));
        runFor(Duration.ofSeconds(3), Duration.ofSeconds(1));

        assertThat(taken).hasSize(1);
    }

    private NoticeDispatcher newLeader() {
        return new NoticeDispatcher(
                this::receive,
                groups,
                () -> now.plus(leadersError),
                timer,
                () -> Deadline.after(Duration.ZERO),
                tasks::add);
    }

    private void receive(Notice notice, Entry record) throws IOException {
        if (isDown) {
            refusedAt.add(now);
            throw new NoticeSender.Refused("down", retryAfter);
        }
        assertThat(record.getRequest().getArguments()).isEqualTo("{}");
        taken.add(notice.getInvocation());
    }

    private List<String> end(int count, String url) {
        List<String> ids = IntStream.range(0, count).mapToObj(i -> url + i).toList();
        for (String id : ids) {
            Command.Builder command = Command.newBuilder();
            command.getAcceptBuilder()
                    .getRequestBuilder()
                    .setId(id)
                    .setAccount(account)
                    .setArguments("{}")
                    .setSeed(KeyHash.of(id).value())
                    .setTimeMillis(now.toEpochMilli())
                    .setNotify(url + "?for=" + id);
            command.getAcceptBuilder().getFirstBuilder().setEnd(Command.End.getDefaultInstance());
            shards.of(KeyHash.of(id)).apply(SimulatedShards.HOMES, command.build(), Verdict.parser());
        }
        return ids;
    }

    private void runFor(Duration time, Duration step) {
        for (Instant end = now.plus(time); now.isBefore(end); now = now.plus(step)) {
            dispatcher.dispatch(List.copyOf(shards.all()));
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            timer.sleep(step);
        }
    }

    private List<Notice> listed() {
        ByteString query = FailureIndex.QUERY.concat(
                FailureQuery.newBuilder().setLimit(1000).build().toByteString());
        return shards.all().stream()
                .flatMap(shard -> shard.query(NOTICES, query, FailureReport.parser()).getFailuresList().stream())
                .map(IndexedFailure::getNotice)
                .toList();
    }
}
