package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Lags;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.BatchedHeartbeats;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Reply;
import dev.driftwood.replication.wire.Request;
import dev.driftwood.replication.witness.WitnessProtocol;
import dev.driftwood.replication.witness.Witnesses;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disks only seem slow to their own nodes, so none of this needs root. */
class SlowDisksTest {
    private static final Duration SLOW_SYNC = Duration.ofSeconds(1);
    private static final Duration SLOW_VOTE = Duration.ofMillis(1500);
    private static final Duration OVER_HALF_A_LEASE = Duration.ofMillis(2700);
    private static final Duration NEARLY_A_LEASE = Duration.ofMillis(3200);
    private static final Duration LONGER_THAN_A_CALL = Duration.ofSeconds(4);

    private static final Rpc<Request, Reply> PROPOSE =
            Rpc.of("group.propose", TrafficClass.CONTROL, Request.parser(), Reply.parser());

    @TempDir
    Path folder;

    private final AtomicBoolean isOver = new AtomicBoolean();

    @AfterEach
    void endTheFault() {
        isOver.set(true);
    }

    @Test
    void aNodeHandsOverItsLeadWhileItsDiskIsSlowAndTakesItBackAfterwards() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node slow = cluster.node(0);

            slowDown(slow);

            cluster.runUntil(() -> cluster.node(1).leads() || cluster.node(2).leads());
            slow.save("meanwhile");
            endTheFault();
            cluster.settle();
        }
    }

    /** Its syncs are quick and it has all the CPU that it asks for, so only its peers' times show it up. */
    @Test
    void soDoesOneThatIsSlowToHaveItsWritesConfirmed() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node slow = cluster.node(0);

            cluster.runUntil(() -> {
                slow.transport().ownConfirmations().addRound(Duration.ofMinutes(1));
                return slow.transport().isSlow(slow.transport().self())
                        && (cluster.node(1).leads() || cluster.node(2).leads());
            });

            slow.save("meanwhile");
        }
    }

    @Test
    void aLeaderThatIsAboutToStopHandsOverEvenToASlowDisk() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            List<Node> others = List.of(cluster.node(1), cluster.node(2));
            cluster.settle();
            others.forEach(this::slowDown);
            cluster.runUntil(() ->
                    others.stream().allMatch(node -> node.transport().ownDisk().isSlow()));

            cluster.node(0).groups().resign(Deadline.after(Duration.ZERO));

            cluster.runUntil(() -> others.stream().anyMatch(Node::leads));
        }
    }

    @Test
    void aSlowLeaderThatCannotHandOverIsReplaced() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node slow = cluster.node(0);
            for (Node follower : List.of(cluster.node(1), cluster.node(2))) {
                follower.tap(LocalReplica.STATUS, (request, caller, node) -> {
                    if (caller.node().equals(slow.id())) {
                        throw new CallFailed.Refused("it finds no successor");
                    }
                    return node.handle(request, caller);
                });
            }

            slowDown(slow);

            cluster.runUntil(() -> {
                cluster.node(1).save("so that they hear from it");
                cluster.node(2).save("so that they hear from it");
                return cluster.node(1).leads() || cluster.node(2).leads();
            });
        }
    }

    /** No node knows that a disk is slow, so only heartbeats can keep the lead where it is. */
    @Test
    void aGroupKeepsItsLeaderAndItsPaceWhileEveryAppendTakesSeveralElectionTimeouts() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            leader.save("first");
            long term = leader.replica().orElseThrow().term();
            var isHeld = new AtomicBoolean(true);
            for (Node follower : List.of(cluster.node(1), cluster.node(2))) {
                // On a slow machine the lead would be moved on purpose, and that begins with this question.
                refuse(
                        follower,
                        LocalReplica.STATUS,
                        List.of(
                                leader.id(),
                                cluster.node(1).id(),
                                cluster.node(2).id()));
                follower.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                    Envelope reply = node.handle(request, caller);
                    pauseUntil(() -> !isHeld.get() || request.getKind() != Envelope.Kind.APPEND);
                    return reply;
                });
            }

            assertThatThrownBy(() -> leader.append("waits", Duration.ofSeconds(1)))
                    .isInstanceOf(GroupFailure.class);
            Deadline.after(LONGER_THAN_A_CALL).pause(LONGER_THAN_A_CALL);
            boolean hasLed = leader.leads();
            isHeld.set(false);

            boolean keptItsLead = hasLed && leader.replica().orElseThrow().term() == term;

            assertThat(keptItsLead).as("it kept its lead").isTrue();
            cluster.runUntil(() -> electionTimeoutMillis(leader) < 2000);
        }
    }

    /** Its own disk, its follower's and its witness's all take longer than a call for an append lasts. */
    @Test
    void twoDisksWhoseRoundsTakeSecondsElectALeaderAndCommit() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("first");
            Runnable sync = () -> Deadline.after(OVER_HALF_A_LEASE).await(isOver::get);
            for (Node slow : List.of(cluster.node(1), cluster.node(2))) {
                SlowSyncs.beforeEveryRecord(slow.groups().witnesses(), sync);
            }
            cluster.runUntil(
                    () -> knowsOf(cluster.node(1), cluster.node(2)) && knowsOf(cluster.node(2), cluster.node(1)));

            cluster.node(0).stop();

            cluster.node(1).save("second");
            assertThat(cluster.node(2).items()).startsWith("first", "second");
            endTheFault();
        }
    }

    @Test
    void aSlowFollowerReplacesALeaderWhoseDiskHasStalled() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            slowDown(cluster.node(1));
            slowDown(cluster.node(2));
            cluster.runUntil(
                    () -> knowsOf(leader, cluster.node(1)) && knowsOf(leader, cluster.node(2)) && leader.leads());

            SlowSyncs.beforeLedger(
                    leader.groups().witnesses(),
                    () -> Deadline.after(TestCluster.PATIENCE).await(isOver::get));

            cluster.runUntil(() -> cluster.node(1).leads() || cluster.node(2).leads());
            assertThat(leader.groups().witnesses().isVouchedFor())
                    .as("its lease has yet to end")
                    .isTrue();
            endTheFault();
        }
    }

    @Test
    void aSlowFollowerThatHasFallenBehindIsSentOnlyWhatItsDiskTakes() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node slow = cluster.node(1);
            slowDown(slow);
            cluster.runUntil(() -> knowsOf(leader, slow) && leader.leads());
            var entriesInEach = new CopyOnWriteArrayList<Integer>();
            var isHeld = new AtomicBoolean(true);
            slow.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                int entries = request.getKind() != Envelope.Kind.APPEND
                        ? 0
                        : AppendEntriesRequestProto.parseFrom(request.getBody().toByteArray())
                                .getEntriesCount();
                if (entries > 0) {
                    entriesInEach.add(entries);
                    pauseUntil(() -> !isHeld.get());
                    Thread.sleep(SLOW_SYNC);
                }
                return node.handle(request, caller);
            });

            for (int i = 0; i < 8; i++) {
                leader.save("x".repeat(20 << 10));
            }
            isHeld.set(false);

            cluster.runUntil(
                    () -> entriesInEach.size() >= 3 || slow.localItems().size() >= 8);
            assertThat(entriesInEach.subList(1, entriesInEach.size())).containsOnly(1);
        }
    }

    @Test
    void aFollowerThatIsBehindYieldsItsDiskOnlyWhileItsGroupCanDoWithoutIt() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            var isCatchUp = new AtomicBoolean();
            cluster.node(1).tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                if (request.getKind() == Envelope.Kind.APPEND
                        && request.getBody().toStringUtf8().contains("missed")) {
                    isCatchUp.set(request.getIsCatchUp());
                    throw new CallFailed.Refused("it stays behind");
                }
                return node.handle(request, caller);
            });
            cluster.node(0).save("missed");
            cluster.runUntil(isCatchUp::get);

            cluster.node(cluster.node(2).leads() ? 0 : 2).stop();

            cluster.runUntil(() -> !isCatchUp.get());
        }
    }

    @Test
    void aSoundLeaderKeepsItsLeadWhileSlowFollowersTakeLongerThanItsCallsLast() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            List<Node> followers = List.of(cluster.node(1), cluster.node(2));
            followers.forEach(this::slowDown);
            cluster.runUntil(
                    () -> followers.stream().allMatch(follower -> knowsOf(leader, follower)) && leader.leads());

            long term = leader.replica().orElseThrow().term();
            for (Node follower : followers) {
                follower.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                    Envelope reply = node.handle(request, caller);
                    if (request.getKind() == Envelope.Kind.APPEND && !isOver.get()) {
                        Deadline.after(LONGER_THAN_A_CALL).pause(LONGER_THAN_A_CALL);
                    }
                    return reply;
                });
            }

            assertThatThrownBy(() -> leader.append("waits", Duration.ofSeconds(9)))
                    .isInstanceOf(GroupFailure.class);

            boolean keptItsLead =
                    leader.leads() && leader.replica().orElseThrow().term() == term;
            assertThat(keptItsLead || leader.transport().ownDisk().hasBeenSlow())
                    .as("it kept its lead, unless the real disk has been slow")
                    .isTrue();
        }
    }

    /** Its leader may rest for as long as a slow disk alone is allowed. */
    @Test
    void aSlowDiskDoesNotShortenThePatienceOfAStarvedFollower() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node follower = cluster.node(1);
            slowDown(follower);
            cluster.runUntil(() -> follower.transport().ownDisk().isSlow());
            RaftServer.Division server = Gates.serverOf(follower.replica().orElseThrow());
            var isPatient = new AtomicBoolean();
            follower.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                Envelope reply = node.handle(request, caller);
                RoleInfoProto role = server.getInfo().getRoleInfoProto();
                long untilTimerStarts = -role.getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
                isPatient.compareAndSet(false, untilTimerStarts > 5000);
                return reply;
            });

            cluster.runUntil(() -> {
                Lags.starve(follower.transport());
                cluster.node(0).save("so that it hears from its leader");
                return isPatient.get();
            });
        }
    }

    @Test
    void theOnlySoundDiskTakesTheLeadAlthoughTheVotesTakeSeconds() throws Exception {
        electTheOnlySoundDisk(_ -> SLOW_VOTE);
    }

    @Test
    void evenIfEachVoteThatMustBeSyncedTakesSixSeconds() throws Exception {
        electTheOnlySoundDisk(vote -> vote.getPreVote() ? Duration.ZERO : Duration.ofSeconds(6));
    }

    private void electTheOnlySoundDisk(Function<RequestVoteRequestProto, Duration> timeForVote) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node first = cluster.node(0);
            Node slow = cluster.node(1);
            Node sound = cluster.node(2);
            first.save("first");
            cluster.runUntil(() -> !sound.localItems().isEmpty());
            slowDown(slow);
            cluster.runUntil(() -> slow.transport().ownDisk().isSlow());
            slow.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                Envelope reply = node.handle(request, caller);
                if (request.getKind() == Envelope.Kind.VOTE) {
                    Duration time = timeForVote.apply(
                            RequestVoteRequestProto.parseFrom(request.getBody().toByteArray()));
                    Deadline.after(time).pause(time);
                }
                return reply;
            });
            sound.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                if (caller.node().equals(slow.id()) && request.getKind() == Envelope.Kind.VOTE) {
                    throw new CallFailed.Refused("only the sound disk may win");
                }
                return node.handle(request, caller);
            });

            first.stop();

            cluster.runUntil(sound::leads);
        }
    }

    /** The old leader answers, so the candidate takes it for a quick voter. Saving each vote takes as long as a lease lasts. */
    @Test
    void aSlowDiskThatHasTheLongestLogIsElected() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node first = cluster.node(0);
            Node slow = cluster.node(1);
            Node sound = cluster.node(2);
            long term = first.replica().orElseThrow().term();
            refuseLogsAndVotes(sound, first);
            refuseLogsAndVotes(first, sound);
            first.save("the sound disk lacks this");
            Witnesses witnesses = slow.groups().witnesses();
            SlowSyncs.beforeLedger(
                    witnesses, () -> Deadline.after(OVER_HALF_A_LEASE).pause(OVER_HALF_A_LEASE));
            cluster.runUntil(() -> slow.transport().ownDisk().isSlow());
            SlowSyncs.afterVote(
                    slow.replica().orElseThrow(),
                    () -> Deadline.after(WitnessProtocol.LEASE).pause(WitnessProtocol.LEASE));

            refuseLogsAndVotes(slow, first);
            refuseLogsAndVotes(first, slow, sound);

            cluster.runUntil(() -> sound.leads()
                    || Gates.progress(sound.replica().orElseThrow()).getLastTerm() > term);
        }
    }

    /** The slow disk must be elected to pass its entries on. Outcomes are due in 30 s, and can need three commits. */
    @Test
    @ExpectedToFail(
            issue = "Two slow disks under heavy writes can delay outcomes past 30 s",
            with = "a write within 10 s")
    void aShardWhoseSlowDiskHasTheLongestLogServesSoonAfterItsLeaderStalls() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node first = cluster.node(0);
            Node slow = cluster.node(1);
            Node sound = cluster.node(2);
            refuseLogsAndVotes(sound, first);
            refuseLogsAndVotes(first, sound);
            first.save("the sound disk lacks this");
            Runnable sync = () -> Deadline.after(NEARLY_A_LEASE).pause(NEARLY_A_LEASE);
            SlowSyncs.beforeLedger(slow.groups().witnesses(), sync);
            SlowSyncs.afterVote(slow.replica().orElseThrow(), sync);
            cluster.runUntil(() -> slow.transport().ownDisk().isSlow());

            refuseLogsAndVotes(slow, first);
            refuseLogsAndVotes(first, slow, sound);

            assertThat(catchThrowable(() -> sound.append("next", Duration.ofSeconds(10))))
                    .as("the failure of a write within 10 s")
                    .isNull();
        }
    }

    /** A node stands and votes only while it has a lease, and each round is older than a lease by the time that it is confirmed. */
    @Test
    void aDiskWhoseSyncsOutlastALeaseStillTakesPartInElections() throws Exception {
        Duration sync = WitnessProtocol.LEASE.plusMillis(200);
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Witnesses witnesses = cluster.node(1).groups().witnesses();
            var syncs = new AtomicInteger();
            SlowSyncs.beforeLedger(witnesses, () -> {
                Deadline.after(sync).pause(sync);
                syncs.incrementAndGet();
            });
            cluster.runUntil(() -> syncs.get() > 0);

            cluster.runUntil(() -> witnesses.isVouchedFor() || syncs.get() > 1);

            assertThat(witnesses.awaitVouchedFor()).as("it may stand or vote").isTrue();
        }
    }

    @Test
    void aCandidateThatLearnsLateThatItNeedsASlowDiskWaitsForItsVote() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node first = cluster.node(0);
            Node slow = cluster.node(1);
            Node sound = cluster.node(2);
            first.save("first");
            cluster.runUntil(() -> !sound.localItems().isEmpty());
            slowDown(slow);
            cluster.runUntil(() -> slow.transport().ownDisk().isSlow());
            var wasAsked = new AtomicBoolean();
            refuseLogsAndVotes(first, slow, sound);
            refuseLogsAndVotes(sound, first, slow);
            refuse(slow, BatchedHeartbeats.RPC, List.of(first.id()));
            slow.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                if (caller.node().equals(first.id())) {
                    throw new CallFailed.Refused("a test says so");
                }
                Envelope reply = node.handle(request, caller);
                if (request.getKind() == Envelope.Kind.VOTE
                        && !RequestVoteRequestProto.parseFrom(request.getBody().toByteArray())
                                .getPreVote()) {
                    wasAsked.set(true);
                    Deadline.after(SLOW_VOTE).pause(SLOW_VOTE);
                }
                return reply;
            });
            cluster.runUntil(() -> wasAsked.get() || sound.leads());

            first.stop();

            cluster.runUntil(sound::leads);
        }
    }

    @Test
    void aSoundDiskIsElectedAndServesThoughTheThirdHolderSeemsWellAndRefusesIt() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node first = cluster.node(0);
            Node slow = cluster.node(1);
            Node sound = cluster.node(2);
            first.save("first");
            cluster.runUntil(() -> !sound.localItems().isEmpty());
            slowDown(slow);
            cluster.runUntil(() -> slow.transport().ownDisk().isSlow());

            refuseLogsAndVotes(first, slow, sound);
            refuseLogsAndVotes(sound, first, slow);
            refuse(slow, BatchedHeartbeats.RPC, List.of(first.id()));
            slow.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                if (caller.node().equals(first.id())) {
                    throw new CallFailed.Refused("a test says so");
                }
                Envelope reply = node.handle(request, caller);
                if (request.getKind() != Envelope.Kind.VOTE) {
                    Deadline.after(SLOW_VOTE).pause(SLOW_VOTE);
                } else if (!RequestVoteRequestProto.parseFrom(request.getBody().toByteArray())
                        .getPreVote()) {
                    Deadline.after(LONGER_THAN_A_CALL).pause(LONGER_THAN_A_CALL);
                }
                return reply;
            });

            cluster.runUntil(() -> {
                Replica replica = sound.replica().orElseThrow();
                Progress progress = Gates.progress(replica);
                return sound.leads()
                        && progress.getLastTerm() == replica.term()
                        && progress.getCommitted() == progress.getLastIndex();
            });
        }
    }

    private static void refuseLogsAndVotes(Node recipient, Node... senders) {
        List<NodeId> refused = Stream.of(senders).map(Node::id).toList();
        refuse(recipient, RaftReplica.MESSAGE, refused);
        refuse(recipient, BatchedHeartbeats.RPC, refused);
    }

    private static <Q extends MessageLite, R extends MessageLite> void refuse(
            Node recipient, Rpc<Q, R> rpc, List<NodeId> senders) {
        recipient.tap(rpc, (request, caller, node) -> {
            if (senders.contains(caller.node())) {
                throw new CallFailed.Refused("a test says so");
            }
            return node.handle(request, caller);
        });
    }

    private static void pauseUntil(BooleanSupplier condition) {
        Deadline deadline = Deadline.after(WitnessProtocol.LEASE);
        boolean hasTime = true;
        while (hasTime && !condition.getAsBoolean()) {
            hasTime = deadline.pause(Duration.ofMillis(10));
        }
    }

    @Test
    void aCommandThatSlowDisksTakeSecondsToCommitIsConfirmedAndNotLeftInDoubt() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            slowDown(cluster.node(1));
            slowDown(cluster.node(2));
            cluster.runUntil(
                    () -> knowsOf(leader, cluster.node(1)) && knowsOf(leader, cluster.node(2)) && leader.leads());

            leader.save("first");
            var commitTime = Duration.ofSeconds(3);
            leader.tap(PROPOSE, (request, caller, node) -> {
                var reply = node.handle(request, caller);
                Deadline.after(commitTime).pause(commitTime);
                return reply;
            });

            assertThat(leader.append("slow")).isEqualTo(leader.length());
            assertThat(leader.append("slow again")).isEqualTo(leader.length());
            assertThat(leader.liveness().commandTimes().of(TestCluster.SHARD, () -> true))
                    .isGreaterThanOrEqualTo(commitTime);
        }
    }

    @Test
    void aCommandIsWaitedForAsLongAsItsLeaderIsHeardAndItsCallerHasTime() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            slowDown(cluster.node(1));
            slowDown(cluster.node(2));
            cluster.runUntil(
                    () -> knowsOf(leader, cluster.node(1)) && knowsOf(leader, cluster.node(2)) && leader.leads());
            leader.tap(PROPOSE, (request, caller, node) -> {
                var reply = node.handle(request, caller);
                pauseUntil(() -> leader.liveness()
                                .commandTimes()
                                .of(TestCluster.SHARD, () -> true)
                                .toSeconds()
                        >= 11);
                return reply;
            });

            assertThat(leader.append("slow", Duration.ofMinutes(1))).isEqualTo(leader.length());
        }
    }

    private void slowDown(Node node) {
        Thread.startVirtualThread(() -> {
            while (!isOver.get()) {
                node.transport().ownDisk().time(() -> Deadline.after(SLOW_SYNC).pause(SLOW_SYNC));
            }
        });
    }

    private static boolean knowsOf(Node observer, Node slow) {
        return observer.transport().hasSlowDisk(slow.id());
    }

    private static int electionTimeoutMillis(Node node) throws ReflectiveOperationException {
        return Gates.serverOf(node.replica().orElseThrow()).properties().maxRpcTimeoutMs();
    }
}
