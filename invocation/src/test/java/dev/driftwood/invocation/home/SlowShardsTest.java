package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.PlannedKey;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Event;
import dev.driftwood.testing.ExpectedToFail;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An invocation that has planned its one write, and whose attempts never end. Its shards are slow, and all their holders are heard. */
class SlowShardsTest extends ReviewedHome implements ShardCircuitBreaker.Shards {
    private static final ShardId WRITTEN = new ShardId(2);
    private static final ShardId CHILD = new ShardId(3);
    private static final Instant STARTED_AT = Instant.ofEpochSecond(1000);

    private final Map<ShardId, Long> leaderlessSince = new HashMap<>();
    private boolean isSilent;
    private boolean isStarting;
    private boolean isElecting;
    private boolean areHoldersGone;
    private Instant sentAt = STARTED_AT;
    private boolean isStarved;
    private Duration stepOfAnEnding = Duration.ZERO;
    private final ShardCircuitBreaker breaker = new ShardCircuitBreaker(this);
    private final Commits store = (Commits) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Commits.class}, (_, _, arguments) -> {
                now += stepOfAnEnding.toNanos();
                if (((Deadline) arguments[arguments.length - 1]).remaining().compareTo(stepOfAnEnding) < 0) {
                    throw new StoreException.OutcomeUnknown("the caller did not wait for it", null);
                }
                return Optional.empty();
            });
    private InvocationRecovery recovery = recoveryOn(breaker, store, Instant.EPOCH, STARTED_AT);

    @Test
    void aRetryFollowsTheSettlingOfALostRoundWithoutASecondWaitForSilence() throws Exception {
        var _ = accept();
        stepOfAnEnding = Duration.ofSeconds(1);

        reviewUntil(InvocationRecovery.QUIET.plusSeconds(2).plus(REVIEW_INTERVAL.multipliedBy(5)));

        assertThat(started).containsExactly("id");
    }

    @Test
    void theSilenceOfAShardWithSlowDisksEarnsNoNewTime() throws Exception {
        acceptAndBlock();

        isSilent = true;
        reviewUntil(Duration.ofSeconds(25));
        isSilent = false;
        reviewUntil(Duration.ofSeconds(27));

        assertThat(entry().hasEnding()).as("it has ended").isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rivalsAreNotBlamedForTheTimeThatAShardTook(boolean isHomeStarved) throws Exception {
        var _ = homes.propose(
                accept(FirstStep.newBuilder()), Command.newBuilder().setContestedKey("test/written"));
        hasRoom = false;
        reviewUntil(Duration.ofSeconds(1));
        isStarved = isHomeStarved;
        isElecting = !isHomeStarved;
        reviewUntil(Duration.ofSeconds(10));
        isElecting = false;
        reviewUntil(InvocationDeadline.PROMISED_ANSWER);

        assertThat(entry().getEnding().getFault().getCode()).isEqualTo("timed_out");
        assertThat(entry().getEnding().getFault().getMessage()).contains("shard");
    }

    @Test
    void oneWhoseWriteMayHaveAppliedWaitsForItsShardAndThenLogsNothing() throws Exception {
        acceptAndBlock();
        isSilent = true;
        reviewUntil(Duration.ofSeconds(30));
        long index = context().index();

        reviewUntil(Duration.ofMinutes(10));

        assertThat(entry().hasEnding()).as("it has ended").isFalse();
        assertThat(context().index()).isEqualTo(index);
    }

    @Test
    void aTriggersInvocationGetsNoMoreTimeThanAClients() throws Exception {
        Event event = Event.newBuilder().setObject("box/source").setVersion(1).build();
        Outbox.beside(table).publish(event, List.of(1L));
        Request.Builder request = Request.newBuilder()
                .setId(InvocationIds.routed("event", event.getObject()))
                .setTimeMillis(sentAt.toEpochMilli());
        request.getOriginBuilder()
                .setSubscription(1)
                .setSerial(1)
                .setObject(event.getObject())
                .setVersion(event.getVersion());
        var _ = homes.accept(request.build(), FirstStep.getDefaultInstance(), Stamp.getDefaultInstance());
        hasRoom = false;

        reviewUntil(Duration.ofSeconds(5));
        assertThat(homes.find(request.getId()).orElseThrow().hasEnding()).isFalse();
        reviewUntil(InvocationDeadline.PROMISED_ANSWER);

        assertThat(homes.find(request.getId())
                        .orElseThrow()
                        .getEnding()
                        .getFault()
                        .getCode())
                .isEqualTo("timed_out");
    }

    @Test
    void oneFromBeforeARestartComesBeforeNewCallsUntilItHasEnded() throws Exception {
        sentAt = STARTED_AT.minusSeconds(5);
        var _ = accept(FirstStep.newBuilder());
        electAfter(Duration.ofSeconds(3));

        reviewUntil(Duration.ofSeconds(4));
        assertThat(recovery.backlog()).isOne();

        reviewUntil(InvocationDeadline.PROMISED_ANSWER);
        assertThat(recovery.backlog()).isZero();
    }

    @Test
    void butNotWhileItWaitsForAShardThatIsDown() throws Exception {
        sentAt = STARTED_AT.minusSeconds(5);
        acceptAndBlock();
        isSilent = true;
        electAfter(Duration.ofSeconds(3));

        reviewUntil(Duration.ofSeconds(10));

        assertThat(entry().hasEnding()).as("it has ended").isFalse();
        assertThat(recovery.backlog()).isZero();
    }

    @Test
    void theTimeUntilARestartedNodeIsReadyCounts() throws Exception {
        restartAndElectAfter(Duration.ofSeconds(10));

        assertThat(entry().hasEnding()).as("it has ended").isTrue();
    }

    /** Five nodes that started together on four busy cores took this long from listening to their first leaders. */
    @Test
    void soDoesTheTimeThatColdNodesTakeToElectALeader() throws Exception {
        restartAndElectAfter(Duration.ofSeconds(13));

        assertThat(entry().hasEnding()).as("it has ended").isTrue();
    }

    @Test
    void evenForOneThatAppearsOnlyAsTheLogIsReplayed() throws Exception {
        sentAt = STARTED_AT.minusSeconds(5);
        electAfter(Duration.ofSeconds(13));
        acceptAndBlock();
        reviewUntil(Duration.ofSeconds(23));

        assertThat(entry().hasEnding()).as("it has ended").isTrue();
    }

    @Test
    void orWhoseGatewayHadAClockThatWasAhead() throws Exception {
        sentAt = STARTED_AT.plusSeconds(3600);
        acceptAndBlock();
        electAfter(Duration.ofSeconds(13));
        reviewUntil(InvocationDeadline.PROMISED_ANSWER);

        assertThat(entry().hasEnding()).as("it has ended").isTrue();
    }

    @Test
    void butNotForOneThatWasSentSince() throws Exception {
        electAfter(Duration.ofSeconds(13));
        acceptAndBlock();
        reviewUntil(Duration.ofSeconds(34));

        assertThat(entry().hasEnding()).as("it has ended").isFalse();
    }

    @Test
    void norForANewOneWhoseGatewayHasASlowClock() throws Exception {
        electAfter(Duration.ofSeconds(20));
        reviewUntil(Duration.ofSeconds(21));
        sentAt = STARTED_AT.minusSeconds(3600);
        acceptAndBlock();
        reviewUntil(Duration.ofSeconds(40));

        assertThat(entry().hasEnding()).as("it has ended").isFalse();
    }

    @Test
    void aHalfThatIsSplitOffAfterARestartCountsFromThatRestart() throws Exception {
        sentAt = STARTED_AT.minusSeconds(5);
        acceptAndBlock();
        electAfter(Duration.ofSeconds(11));
        splitOff();
        electAfter(Duration.ofSeconds(16));
        reviewUntil(Duration.ofSeconds(23));

        assertThat(entry().hasEnding()).as("it has ended").isTrue();
    }

    @Test
    void oneThatIsSplitOffAfterAnOutageKeepsTheTimeThatThisGave() throws Exception {
        hasRoom = false;
        acceptAndBlock();
        reviewUntil(Duration.ofSeconds(15));
        areHoldersGone = true;
        isElecting = true;
        reviewUntil(Duration.ofSeconds(100));
        areHoldersGone = false;
        isElecting = false;
        reviewUntil(Duration.ofSeconds(101));
        splitOff();
        reviewUntil(Duration.ofSeconds(113));

        assertThat(entry().hasEnding()).as("it has ended").isFalse();
    }

    @Test
    void norWhileTheOtherHoldersHaveYetToStart() throws Exception {
        sentAt = STARTED_AT.minusSeconds(5);
        areHoldersGone = true;
        electAfter(Duration.ofSeconds(13));
        areHoldersGone = false;
        acceptAndBlock();
        reviewUntil(Duration.ofSeconds(34));

        assertThat(entry().hasEnding()).as("it has ended").isFalse();
    }

    @Test
    void aSlowElectionInTheShardThatItWritesEarnsNoNewTime() throws Exception {
        sentAt = STARTED_AT.minusSeconds(5);
        electAfter(Duration.ofSeconds(2));
        acceptAndBlock();
        isSilent = true;
        reviewUntil(Duration.ofSeconds(20));
        isSilent = false;
        reviewUntil(Duration.ofSeconds(23));

        assertThat(entry().hasEnding()).as("it has ended").isTrue();
    }

    @Test
    void itEndsInTimeOnNodesThatTakeEightSecondsForACommit() throws Exception {
        isStarved = true;

        assertThatItEndsInTimeWithCommitsOf(Duration.ofSeconds(8));
    }

    @Test
    @ExpectedToFail(issue = "Starved or cold nodes can delay outcomes past 30 s", with = "the time to its outcome")
    void andOnThoseThatTakeFifteen() throws Exception {
        isStarved = true;
        assertThatItEndsInTimeWithCommitsOf(Duration.ofSeconds(15));
    }

    @Test
    @ExpectedToFail(issue = "Starved or cold nodes can delay outcomes past 30 s", with = "the time to its outcome")
    void andOnColdOnesWhoseFirstElectionTakesMostOfItsTime() throws Exception {
        sentAt = STARTED_AT.minusSeconds(5);
        acceptAndBlock();
        electAfter(Duration.ofSeconds(27));
        assertThatItNowEndsInTimeWithCommitsOf(Duration.ofSeconds(2));
    }

    @Test
    void oneWithoutARoundEndsInTimeThereToo() throws Exception {
        isStarved = true;
        var _ = accept(FirstStep.newBuilder());

        assertThatItNowEndsInTimeWithCommitsOf(Duration.ofSeconds(10));
    }

    @Test
    void andIsRunAgainIfItsNodesRecoverWithinFifteenSeconds() throws Exception {
        isStarved = true;
        var _ = accept(FirstStep.newBuilder());
        hasRoom = false;
        reviewUntil(Duration.ofSeconds(15));
        hasRoom = true;
        isStarved = false;
        reviewUntil(Duration.ofSeconds(16));

        assertThat(started).containsExactly("id");
    }

    @Test
    void orIfTheyStayStarvedAndStillCommitQuickly() throws Exception {
        isStarved = true;
        var _ = accept(FirstStep.newBuilder());
        reviewUntil(InvocationDeadline.PROMISED_ANSWER);

        assertThat(started).as("the attempts that were started").isNotEmpty();
    }

    @Test
    void itEndsInTimeOnDisksThatTakeFiveSecondsForACommit() throws Exception {
        assertThatItEndsInTimeWithCommitsOf(Duration.ofSeconds(5));
    }

    @Test
    void andOnThoseThatTakeLongerThanAnAttemptWaits() throws Exception {
        assertThatItEndsInTimeWithCommitsOf(Duration.ofSeconds(7));
    }

    @Test
    void andOnThoseThatTakeEightSeconds() throws Exception {
        assertThatItEndsInTimeWithCommitsOf(Duration.ofSeconds(8));
    }

    @Test
    @ExpectedToFail(
            issue = "Two slow disks under heavy writes can delay outcomes past 30 s",
            with = "the time to its outcome")
    void andAfterAnElectionThatSlowDisksDrewOut() throws Exception {
        acceptAndBlock();
        reviewUntil(Duration.ofSeconds(3));
        isElecting = true;
        reviewUntil(Duration.ofSeconds(23));
        isElecting = false;

        assertThatItNowEndsInTimeWithCommitsOf(Duration.ofSeconds(4));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatWasBlockedBySlowCommitsIsRunAgainOnceTheyAreQuick(boolean mayHaveWritten) throws Exception {
        blockWhileCommitsAreSlowFor(Duration.ofSeconds(6), mayHaveWritten);

        assertThat(entry().getAttempts()).isGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void evenIfThatTakesTenSeconds(boolean mayHaveWritten) throws Exception {
        blockWhileCommitsAreSlowFor(Duration.ofSeconds(10), mayHaveWritten);

        assertThat(entry().getAttempts()).as("a second attempt").isGreaterThan(1);
    }

    private void blockWhileCommitsAreSlowFor(Duration time, boolean mayHaveWritten) throws HomeUnreachable, NotApplied {
        homes.block(
                mayHaveWritten ? accept() : accept(FirstStep.newBuilder()),
                HomeClient.blockedAt(ObjectName.parse("test/written")));
        stepOfAnEnding = Duration.ofSeconds(3);
        reviewUntil(time);
        stepOfAnEnding = Duration.ZERO;
        reviewUntil(time.plusSeconds(10));
    }

    @Test
    void newWorkIsTurnedAwayFromSlowDisksOnlyOnceTheirCommitsTakeSeconds() {
        var written = new KeyHash(InvocationIds.homeOf("id").value() + 1);
        assertThat(breaker.isOpen(written)).isFalse();

        stepOfAnEnding = Duration.ofSeconds(5);

        assertThat(breaker.isOpen(written)).isTrue();
        assertThat(breaker.mayAnswer(written)).isTrue();
    }

    private void assertThatItEndsInTimeWithCommitsOf(Duration each) throws HomeUnreachable, NotApplied {
        acceptAndBlock();
        assertThatItNowEndsInTimeWithCommitsOf(each);
    }

    private void assertThatItNowEndsInTimeWithCommitsOf(Duration each) throws HomeUnreachable, NotApplied {
        stepOfAnEnding = each;
        while (!entry().hasEnding() && now < InvocationDeadline.PROMISED_ANSWER.toNanos()) {
            reviewUntil(Duration.ofNanos(now + 1));
        }

        assertThat(Duration.ofNanos(now)).as("the time to its outcome").isLessThan(InvocationDeadline.PROMISED_ANSWER);
    }

    /** It runs until the promised time is over, which began when the holders could hear each other. */
    private void restartAndElectAfter(Duration time) throws HomeUnreachable, NotApplied {
        sentAt = STARTED_AT.minusSeconds(5);
        acceptAndBlock();
        electAfter(time);
        reviewUntil(InvocationDeadline.PROMISED_ANSWER);
    }

    /** From here on the table is that of a half which the map has not heard of. */
    private void splitOff() throws NotApplied {
        long hash = InvocationIds.homeOf("id").value();
        range = new HashRange(hash, hash);
        InvocationRecovery child = recoveryOf(CHILD, breaker, store, Instant.EPOCH, STARTED_AT);
        child.inheritFrom(List.of(recovery), this);
        recovery = child;
    }

    private void electAfter(Duration time) throws NotApplied {
        isStarting = true;
        isElecting = true;
        reviewUntil(time);
        isElecting = false;
    }

    private void acceptAndBlock() throws HomeUnreachable {
        homes.block(accept(), Blocked.newBuilder().setName("test/written").build());
    }

    private InvocationNumber accept() throws HomeUnreachable {
        var direct = CommitRound.newBuilder()
                .setPhase(CommitRound.Phase.DIRECT)
                .addKeys(PlannedKey.newBuilder().setName("test/written"));
        return accept(FirstStep.newBuilder().setPlan(Command.Plan.newBuilder().setRound(direct)));
    }

    private InvocationNumber accept(FirstStep.Builder first) throws HomeUnreachable {
        Request request = Request.newBuilder()
                .setId("id")
                .setTimeMillis(sentAt.toEpochMilli())
                .build();
        return InvocationNumber.of(
                homes.accept(request, first.build(), Stamp.getDefaultInstance()).getEntry());
    }

    private Entry entry() throws HomeUnreachable {
        return homes.find("id").orElseThrow();
    }

    private void reviewUntil(Duration time) throws NotApplied {
        for (; now < time.toNanos(); now += REVIEW_INTERVAL.toNanos()) {
            for (ShardId shard : List.of(HOME, WRITTEN)) {
                leaderlessSince.putIfAbsent(shard, now);
                leaderlessSince.keySet().removeIf(this::hasLeader);
            }
            breaker.tick();
            if (isStarting) {
                recovery.reviewWhileStarting(this);
            } else {
                recovery.review(this);
            }
        }
    }

    @Override
    public ShardId shardFor(KeyHash key) {
        return key.equals(InvocationIds.homeOf("id")) ? HOME : WRITTEN;
    }

    @Override
    public List<KeyHash> keysInDoubt() {
        return List.of(KeyHash.of("test/written"));
    }

    @Override
    public boolean looksGone(ShardId shard) {
        return areHoldersGone || shard.equals(CHILD);
    }

    @Override
    public boolean needsSlowDisk(ShardId shard) {
        return shard.equals(WRITTEN) && !isStarting;
    }

    @Override
    public Duration commandTime(ShardId shard) {
        return stepOfAnEnding;
    }

    @Override
    public Duration commandTime(KeyHash key) {
        return stepOfAnEnding;
    }

    @Override
    public boolean isStarved(ShardId shard) {
        return isStarved;
    }

    @Override
    public Duration outage(ShardId shard) {
        return Duration.ofNanos(now - leaderlessSince.getOrDefault(shard, now));
    }

    @Override
    public boolean hasLeader(ShardId shard) {
        return shard.equals(HOME) ? !isElecting : !isSilent;
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied {
        Command parsed = LedgerTable.parse(Command.parser(), command);
        now += parsed.hasEnd() || parsed.hasAbort() ? stepOfAnEnding.toNanos() : 0;
        return super.propose(to, machine, command, deadline);
    }

    @Override
    public boolean isLeader() {
        return !isElecting;
    }
}
