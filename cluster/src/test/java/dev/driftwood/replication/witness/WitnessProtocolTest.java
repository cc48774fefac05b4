package dev.driftwood.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Members;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.wire.Witnessed;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that the seeded simulator finds too rarely to guard, played to one node whose peers are scripted. */
class WitnessProtocolTest {
    private static final Duration SYNC = Duration.ofMillis(10);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(1500);
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    private final ScriptedNode node = new ScriptedNode();
    private final WitnessProtocol protocol = new WitnessProtocol(node);

    @Test
    void aPromiseCountsOnlyOnceAWriteQuorumHasSyncedIt() {
        List<NodeId> witnesses = startAndChooseWitnesses();
        node.isReachable = witnesses.subList(0, 2)::contains;

        long round = protocol.promise(acknowledged(7));
        node.runFor(A_WHILE);
        assertThat(protocol.isConfirmed(round)).isFalse();

        node.isReachable = witnesses.subList(0, 3)::contains;
        node.runFor(A_WHILE);
        assertThat(protocol.isConfirmed(round)).isTrue();
        assertThat(protocol.isConfirmed(protocol.promise(acknowledged(7)))).isTrue();
        assertThat(protocol.isConfirmed(protocol.promise(acknowledged(8)))).isFalse();
    }

    @Test
    void whatIsToldLaterStillNeedsARoundOnceItIsCountedOn() {
        startAndChooseWitnesses();
        protocol.tellLater(acknowledged(7));

        long round = protocol.promise(acknowledged(7));

        assertThat(protocol.isConfirmed(round)).isFalse();
        node.runFor(A_WHILE);
        assertThat(protocol.isConfirmed(round)).isTrue();
    }

    @Test
    void promisesThatMayWaitShareOneRoundAfterTheirGap() {
        startAndChooseWitnesses();
        Duration gap = Duration.ofMillis(50);
        var _ = protocol.promise(acknowledged(7));
        node.runFor(gap.dividedBy(5));

        long round = protocol.promise(acknowledged(8), gap);
        node.runFor(gap.dividedBy(2));

        assertThat(protocol.isConfirmed(round)).isFalse();
        assertThat(protocol.promise(acknowledged(9), gap)).isEqualTo(round);
        node.runFor(gap);
        assertThat(protocol.isConfirmed(round)).isTrue();
    }

    @Test
    void aPromiseThatMayNotWaitTakesTheOthersAlong() {
        startAndChooseWitnesses();
        long round = protocol.promise(acknowledged(7), Duration.ofHours(1));

        var _ = protocol.promise(acknowledged(8));
        node.runFor(Duration.ofMillis(10));

        assertThat(protocol.isConfirmed(round)).isTrue();
    }

    @Test
    void aProcessNeedsNoMoreWitnessesThanARunningOneUnlessItsMachineHasRebooted() {
        List<NodeId> witnesses = startAndChooseWitnesses();
        node.isReachable = witnesses.subList(0, 3)::contains;

        WitnessProtocol restarted = restart(List.of());
        node.runFor(A_WHILE);
        assertThat(restarted.isCleared()).isTrue();

        WitnessProtocol rebooted = reboot(List.of());
        node.runFor(A_WHILE);
        assertThat(rebooted.isCleared()).isFalse();

        WitnessProtocol again = restart(List.of());
        node.runFor(A_WHILE);
        assertThat(again.isCleared()).as("a second restart is no way round").isFalse();
    }

    /** The scripted witnesses remember nothing, so only the machine can know. */
    @Test
    void aMachineKnowsThatItsDiskLacksOneEntryHoweverOftenItRestarts() {
        startAndChooseWitnesses();
        protocol.promise(acknowledged(7));
        node.runFor(SYNC);

        for (int start = 0; start < 2; start++) {
            WitnessProtocol restarted = restart(List.of(acknowledged(6)));
            node.runFor(A_WHILE);
            assertThat(restarted.isCleared()).isFalse();
            assertThat(restarted.waitingFor()).isPresent();
        }
        WitnessProtocol honest = restart(List.of(acknowledged(7)));
        node.runFor(A_WHILE);
        assertThat(honest.isCleared()).isTrue();
    }

    @Test
    void anHonestDiskIsClearedAtWhateverInstantItsProcessDied() {
        node.map = Members.founded(3, 3);
        WitnessProtocol running = protocol;
        running.startWithNewDisk();
        node.runFor(A_WHILE);
        for (int millis = 0; millis < 1300; millis += 3) {
            running.promise(acknowledged(millis));
            node.runFor(Duration.ofMillis(millis));
            running = restart(List.of(acknowledged(millis)));
            node.runFor(SYNC.multipliedBy(3));
            assertThat(running.isCleared()).isTrue();
        }
    }

    @Test
    void aWitnessWhoseMachineKnowsThatItWasRestoredAnswersForNobody() {
        startAndChooseWitnesses();
        NodeId subject = aPeerOtherThan(List.of());
        var testimony = Testimony.newBuilder().setSubject(subject.toString());
        assertThat(isRefused(testimony.setCounter(1))).isFalse();
        byte[] copy = node.files.get("witnessed/" + subject);
        assertThat(isRefused(testimony.addReplicas(acknowledged(7)))).isFalse();

        assertThat(recall(restart(List.of()), subject, 0)).isPresent();
        node.files.put("witnessed/" + subject, copy);
        assertThat(recall(restart(List.of()), subject, 0)).isEmpty();
    }

    @Test
    void aWitnessThatHasAnsweredACopyOnAnotherMachineRefusesTheFirstMachine() {
        NodeId subject = aPeerOtherThan(List.of());
        var first = Testimony.newBuilder().setSubject(subject.toString()).setGeneration(1);
        assertThat(isRefused(first.setCounter(1))).isFalse();

        assertThat(recall(protocol, subject, 2)).isPresent();

        assertThat(isRefused(first.setCounter(2))).isTrue();
    }

    @Test
    void aWitnessKeepsTheStrongestPromiseThatItHasHeard() {
        NodeId subject = aPeerOtherThan(List.of());
        var testimony = Testimony.newBuilder().setSubject(subject.toString()).addReplicas(acknowledged(7));
        assertThat(isRefused(testimony.setProcess(1).setCounter(1))).isFalse();
        testimony.setReplicas(0, PromiseVerifier.none(1).toBuilder().setTerm(1));
        assertThat(isRefused(testimony.setProcess(2).setStartedFrom(1).setCounter(2)))
                .isFalse();

        assertThat(recall(protocol, subject, 0).orElseThrow().getPromisedList())
                .anyMatch(promise -> PromiseVerifier.isBroken(promise, acknowledged(6)));
    }

    @Test
    void aReplicaThatLacksAnEntryOfAnEarlierTermSupportsNobodyWhoLacksItToo() {
        startAndChooseWitnesses();
        protocol.promise(acknowledged(7));
        node.runFor(SYNC);
        Progress inALaterTerm =
                PromiseVerifier.none(1).toBuilder().setTerm(2).setLastIndex(7).build();
        WitnessProtocol first = restart(List.of(inALaterTerm));
        first.promise(inALaterTerm);
        node.runFor(A_WHILE);

        WitnessProtocol second =
                restart(List.of(inALaterTerm.toBuilder().setLastIndex(6).build()));
        node.runFor(A_WHILE);

        assertThat(second.isCleared()).isTrue();
        assertThat(second.maySupport(GroupId.of(1), new LogPosition(1, 6))).isFalse();
        assertThat(second.maySupport(GroupId.of(1), new LogPosition(1, 7))).isTrue();
    }

    @Test
    void aReplicaThatItsPeersClearKeepsOutOfTheirTermsAndSupportsNoShorterLog() {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        GroupId group = GroupId.of(1);
        Progress own = acknowledged(5).toBuilder()
                .addAllVoters(Stream.of(0, 1, 2).map(i -> nodeId(i).toString()).toList())
                .build();
        Progress peer =
                own.toBuilder().setTerm(3).setLastTerm(2).setLastIndex(9).build();
        node.peersReplica = peer.toBuilder().addVoters(nodeId(3).toString()).build();
        long counter = protocol.counter();

        node.isReachable = Set.of(nodeId(1), nodeId(2))::contains;
        WitnessProtocol rebooted = reboot(List.of(own));
        node.runFor(A_WHILE);
        assertThat(rebooted.isCleared(group))
                .as("a voter that joined meanwhile is silent")
                .isFalse();

        node.isReachable = Set.of(nodeId(1), nodeId(2), nodeId(3))::contains;
        node.runFor(A_WHILE.multipliedBy(2));
        assertThat(rebooted.isCleared(group)).isTrue();
        assertThat(rebooted.isVouchedFor()).isTrue();
        assertThat(rebooted.lastDoubtfulTerm(group)).isEqualTo(3);
        assertThat(rebooted.maySupport(group, new LogPosition(2, 8))).isFalse();
        assertThat(rebooted.maySupport(group, new LogPosition(2, 9))).isTrue();
        assertThat(rebooted.isCleared(GroupId.of(2))).isFalse();
        assertThat(rebooted.counter())
                .as("the absent must still be able to judge it")
                .isEqualTo(counter);
        assertThat(restart(List.of(own)).isCleared(group)).isFalse();
    }

    /** The disk may be a copy, and its original may be confirming reads with the silent peer, or alone. */
    @ParameterizedTest
    @CsvSource({"3,1,true", "1,-1,true", "3,-1,false"})
    void aRebootWaitsForTheLeaseOfAnotherCopyOnlyIfThatCouldHaveAMajority(int voters, int silent, boolean waits) {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        Progress.Builder own = acknowledged(5).toBuilder();
        IntStream.range(0, voters).forEach(voter -> own.addVoters(nodeId(voter).toString()));
        node.isReachable = peer -> silent < 0 || !peer.equals(nodeId(silent));

        WitnessProtocol rebooted = reboot(List.of(own.build()));
        runWhile(() -> node.generationShown == 0);
        node.runFor(WitnessProtocol.LEASE);
        assertThat(rebooted.isCleared(GroupId.of(1))).isEqualTo(!waits);

        node.isReachable = _ -> false;
        node.runFor(A_WHILE);
        assertThat(rebooted.isCleared())
                .as("the answers that it had still count")
                .isTrue();
    }

    @Test
    void aReplicaThatLacksAnEntryTellsARestartingPeerThatItHeldIt() {
        startAndChooseWitnesses();
        NodeId asker = aPeerOtherThan(List.of());
        node.remembered = List.of(acknowledged(7));
        node.isReachable = asker::equals;
        Progress shortened = acknowledged(6).toBuilder()
                .addAllVoters(List.of(node.self().toString(), asker.toString()))
                .build();

        WitnessProtocol rebooted = reboot(List.of(shortened));
        assertThat(recall(rebooted, asker, 0).orElseThrow().getOwnList())
                .as("it has yet to hear what it promised")
                .isEmpty();
        node.runFor(A_WHILE);

        assertThat(recall(rebooted, asker, 0).orElseThrow().getOwnList())
                .extracting(LogPosition::heldBy)
                .containsExactly(new LogPosition(1, 7));
    }

    @ParameterizedTest
    @CsvSource({"7,5", "5,7"})
    void aReplicaThatItsPeersClearSupportsNobodyWhoLacksWhatItOrTheyOnceHeld(int byPeer, int byItself) {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        Progress own = acknowledged(5).toBuilder()
                .setLastTerm(1)
                .addAllVoters(Stream.of(0, 1, 2).map(i -> nodeId(i).toString()).toList())
                .build();
        node.peersReplica = own.toBuilder().setHeldIndex(byPeer).build();
        node.remembered = List.of(acknowledged(byItself));
        node.isReachable = Set.of(nodeId(1), nodeId(2))::contains;

        WitnessProtocol rebooted = reboot(List.of(own));
        node.runFor(A_WHILE.multipliedBy(2));

        assertThat(rebooted.isCleared(GroupId.of(1))).isTrue();
        assertThat(rebooted.maySupport(GroupId.of(1), new LogPosition(1, 6))).isFalse();
        assertThat(rebooted.maySupport(GroupId.of(1), new LogPosition(1, 7))).isTrue();
    }

    @Test
    void aPeerThatCannotSayHowFarItHadGotDoesNotStandInForLostWitnesses() {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        Set<NodeId> gone = Set.of(nodeId(4), nodeId(5));
        node.isReachable = Predicate.not(gone::contains);
        node.arePeersUnsure = true;

        WitnessProtocol rebooted = reboot(List.of(acknowledged(5)));
        rebooted.giveUpOn(gone);
        node.runFor(A_WHILE);
        assertThat(rebooted.isCleared()).isFalse();

        node.arePeersUnsure = false;
        node.runFor(A_WHILE);
        assertThat(rebooted.isCleared()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 80})
    void aWitnessRefusesAMachineThatWasResumedHoweverManyRoundsItHasBegunSince(int writesAfterTheSnapshot) {
        var resumed = new ScriptedNode();
        var secondRun = new WitnessProtocol(resumed);
        secondRun.startWithNewDisk();
        protocol.startWithNewDisk();
        resumed.runFor(A_WHILE.plus(BETWEEN_ROUNDS));
        node.runFor(A_WHILE.plus(BETWEEN_ROUNDS));
        assertThat(resumed.lastTestimony).as("the snapshot").isEqualTo(node.lastTestimony);

        for (int index = 0; index < writesAfterTheSnapshot; index++) {
            protocol.promise(acknowledged(index));
            node.runFor(SYNC);
        }
        Testimony ofTheFirstRun = node.lastTestimony;
        resumed.isReachable = _ -> false;
        resumed.runFor(A_WHILE.multipliedBy(8));
        node.isReachable = _ -> false;
        node.runFor(A_WHILE.multipliedBy(4));
        Testimony afterAnHonestCut = node.lastTestimony;
        assertThat(resumed.lastTestimony.getRound()).isGreaterThan(ofTheFirstRun.getRound());

        assertThat(isRefused(ofTheFirstRun.toBuilder())).isFalse();
        assertThat(isRefused(resumed.lastTestimony.toBuilder())).isTrue();
        assertThat(isRefused(afterAnHonestCut.toBuilder())).isFalse();
    }

    @Test
    void aPeerThatWasOnlyDeclaredLostIsStillWaitedFor() {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        NodeId peer = aPeerOtherThan(List.of());
        Set<NodeId> away = Set.of(peer, aPeerOtherThan(List.of(peer)));
        node.isReachable = Predicate.not(away::contains);
        node.map = node.map.assumingLost(away);

        WitnessProtocol rebooted = reboot(List.of());
        node.runFor(A_WHILE);
        assertThat(rebooted.isCleared()).isFalse();

        rebooted.giveUpOn(away);
        node.runFor(A_WHILE);
        assertThat(rebooted.isCleared()).isTrue();
    }

    @Test
    void aMachineThatResumesFromASnapshotOfItsMemoryRetiresAtTheFirstAnswerThatKnowsBetter() {
        startAndChooseWitnesses();
        node.roundsSinceTheSnapshot = 1;

        long round = protocol.promise(acknowledged(7));

        assertThatThrownBy(() -> node.runFor(A_WHILE)).hasMessageContaining("went back in time");
        assertThat(protocol.isConfirmed(round)).isFalse();
    }

    @Test
    void aCopyShutsOutNoOtherUntilItsAnswersWouldClearIt() {
        List<NodeId> witnesses = startAndChooseWitnesses();
        node.isReachable = witnesses.subList(0, 9)::contains;

        reboot(List.of());
        node.runFor(A_WHILE);
        assertThat(node.generationShown).isZero();

        node.isReachable = _ -> true;
        node.runFor(A_WHILE);
        assertThat(node.generationShown).isPositive();
    }

    @Test
    void whatPeersSaidInThePlaceOfLostWitnessesOutlastsARestart() {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        Set<NodeId> gone = Set.of(nodeId(4), nodeId(5));
        node.isReachable = Predicate.not(gone::contains);
        node.peersReplica = acknowledged(9).toBuilder()
                .setTerm(3)
                .setLastTerm(2)
                .addVoters(nodeId(1).toString())
                .build();
        reboot(List.of(acknowledged(5))).giveUpOn(gone);
        node.runFor(A_WHILE);

        WitnessProtocol restarted = restart(List.of(acknowledged(5)));
        node.runFor(A_WHILE);

        assertThat(restarted.isCleared()).isTrue();
        assertThat(restarted.lastDoubtfulTerm(GroupId.of(1))).isEqualTo(3);
        assertThat(restarted.maySupport(GroupId.of(1), new LogPosition(2, 8))).isFalse();
    }

    @Test
    void trustEndsTheWaitOfASoleSurvivorThatHasRestarted() {
        WitnessProtocol restarted = restartAsSoleSurvivor(Set.of(nodeId(1), nodeId(2)));

        restarted.trustDisk();
        node.runFor(A_WHILE.multipliedBy(4));

        assertThat(restarted.isVouchedFor()).as("the wait has ended").isTrue();
    }

    @Test
    void trustEndsTheWaitOfASoleSurvivorThatHasRebooted() {
        var _ = restartAsSoleSurvivor(Set.of(nodeId(1), nodeId(2)));
        WitnessProtocol rebooted = reboot(List.of());
        node.runFor(A_WHILE.multipliedBy(2));

        assertThat(rebooted.trustDisk()).isTrue();
        node.runFor(A_WHILE.multipliedBy(4));

        assertThat(rebooted.isVouchedFor()).isTrue();
    }

    @Test
    void afterAnOperatorsWordNoCandidateIsSupportedThatHasMissedTheVotersWhoAreGone() {
        ClusterMap first = Members.founded(3, 3);
        GroupPlacement shard = first.group(new ShardId(1)).orElseThrow();
        node.map = first.next(List.of(), List.of(shard.withVoters(shard.voters(), 9)));
        protocol.startWithNewDisk();

        protocol.giveUpOn(Set.of(nodeId(1), nodeId(2)));

        assertThat(protocol.maySupport(shard.id(), new LogPosition(1, 8))).isFalse();
        assertThat(protocol.maySupport(shard.id(), new LogPosition(1, 9))).isTrue();
    }

    @Test
    void aTrustedNodeThatSharesAGroupStillNeedsAWitness() {
        WitnessProtocol restarted = restartAsSoleSurvivor(Set.of(nodeId(1), nodeId(2)));
        node.replicas = List.of(replicaWithVoters(node.self()), replicaWithVoters(node.self(), nodeId(1)));

        restarted.trustDisk();
        node.runFor(A_WHILE.multipliedBy(4));

        assertThat(restarted.isVouchedFor()).isFalse();
    }

    @Test
    void aTrustedSoleSurvivorNeedsWitnessesAgainOnceTheyHaveAnswered() {
        WitnessProtocol restarted = restartAsSoleSurvivor(Set.of(nodeId(1), nodeId(2)));
        restarted.trustDisk();
        node.runFor(A_WHILE);
        node.isReachable = _ -> true;
        node.runFor(A_WHILE.multipliedBy(4));
        assertThat(restarted.confirmedWitnesses()).hasSize(2);

        node.isReachable = _ -> false;
        node.runFor(A_WHILE.multipliedBy(2));

        assertThat(restarted.isVouchedFor()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namingTheOthersAgainEndsTheWaitOfASoleSurvivorThatHasRestarted(boolean wasTrusted) {
        Set<NodeId> gone = Set.of(nodeId(1), nodeId(2));
        WitnessProtocol restarted = restartAsSoleSurvivor(gone);
        if (wasTrusted) {
            restarted.trustDisk();
            node.runFor(A_WHILE);
        }

        restarted.giveUpOn(gone);
        node.runFor(A_WHILE);

        assertThat(restarted.isVouchedFor()).isTrue();
    }

    @Test
    void witnessesThatWereLongAbsentCountAsSoonAsTheyReturn() {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        node.isReachable = Set.of(nodeId(1), nodeId(2), nodeId(3))::contains;
        node.runFor(Duration.ofSeconds(40));
        assertThat(protocol.confirmedWitnesses()).hasSize(3);

        node.isReachable = Set.of(nodeId(1), nodeId(4), nodeId(5))::contains;
        node.runFor(A_WHILE.multipliedBy(2));

        assertThat(protocol.isVouchedFor()).isTrue();
    }

    /** The successor is silent when the change begins, and one round is confirmed before the cut. */
    @Test
    void aNewcomerCountsFromTheFirstRoundThatIsConfirmedAfterItJoined() {
        NodeId successor = replaceAWitness();
        node.isReachable = Predicate.not(successor::equals);
        runWhile(() -> !protocol.confirmedWitnesses().isEmpty());
        runWhile(() -> protocol.confirmedWitnesses().isEmpty());

        node.isReachable = Set.of(successor, nodeId(4))::contains;
        node.runFor(A_WHILE.multipliedBy(3));

        assertThat(protocol.isVouchedFor()).isTrue();
    }

    @Test
    @ExpectedToFail(issue = "Two storage nodes that are left alone stop serving", with = "three nodes run")
    void aNewcomerCountsThoughNoRoundHasBeenConfirmedSinceItJoined() {
        node.isReachable = Set.of(replaceAWitness(), nodeId(4))::contains;
        node.runFor(A_WHILE.multipliedBy(3));

        assertThat(protocol.isVouchedFor()).as("three nodes run").isTrue();
    }

    @Test
    void aWitnessRefusesAProcessThatStartedFromBeforeWhatItRemembersHoweverFarItHasCountedSince() {
        var testimony =
                Testimony.newBuilder().setSubject(aPeerOtherThan(List.of()).toString());

        assertThat(isRefused(testimony.setProcess(1).setStartedFrom(0).setCounter(10)))
                .isFalse();
        assertThat(isRefused(testimony.setProcess(2).setStartedFrom(9).setCounter(50)))
                .isTrue();
        assertThat(isRefused(testimony.setProcess(3).setStartedFrom(10).setCounter(11)))
                .isFalse();
        assertThat(isRefused(testimony.setCounter(12))).isFalse();
    }

    @Test
    void aRoundGoesOnlyToAWriteQuorumUntilItIsOverdue() {
        node.map = Members.founded(9, 3);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE.plus(BETWEEN_ROUNDS));
        List<NodeId> primaries = toldOfTheLastRound();
        assertThat(primaries).hasSize(2);

        node.isReachable = Predicate.not(Set.copyOf(primaries)::contains);
        long round = protocol.promise(acknowledged(7));
        node.runFor(Duration.ofMillis(110));
        assertThat(protocol.isConfirmed(round)).isTrue();
        assertThat(toldOfTheLastRound()).hasSize(6);
    }

    @Test
    void aSlowWitnessIsSeldomGivenASyncUntilARoundNeedsIt() {
        node.map = Members.founded(4, 4);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE.plus(BETWEEN_ROUNDS));
        NodeId slow = protocol.confirmedWitnesses().getFirst();
        node.slowToAnswer = Set.of(slow);
        node.runFor(A_WHILE.multipliedBy(2));

        var roundsTold = new HashSet<Long>();
        for (int second = 0; second < 60; second++) {
            node.runFor(Duration.ofSeconds(1));
            roundsTold.add(node.lastTold.get(slow));
        }
        assertThat(roundsTold).hasSizeBetween(5, 7);
        assertThat(protocol.confirmedWitnesses()).contains(slow);

        while (roundsTold.contains(node.lastTold.get(slow))) {
            node.runFor(Duration.ofSeconds(1));
        }
        node.runFor(Duration.ofSeconds(2));
        node.slowToAnswer = Set.of();
        NodeId silent = protocol.confirmedWitnesses().getLast();
        node.isReachable = Predicate.not(silent::equals);
        long round = protocol.promise(acknowledged(7));
        node.runFor(Duration.ofMillis(110));
        assertThat(protocol.isConfirmed(round)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"20,false", "40,true"})
    void aMachineThatRebootsDoesWithoutARackOnlyIfThatHasBeenDownForLong(int seconds, boolean starts) {
        node.map = Members.founded(9, 3);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        node.isReachable = Predicate.not(Set.of(nodeId(1), nodeId(4), nodeId(7))::contains);
        node.runFor(Duration.ofSeconds(seconds));

        WitnessProtocol restarted = reboot(List.of());
        node.runFor(WitnessProtocol.LEASE);
        assertThat(restarted.isVouchedFor())
                .as("another copy may still read with that rack")
                .isFalse();
        node.runFor(A_WHILE);
        assertThat(restarted.isVouchedFor()).isEqualTo(starts);

        node.isReachable = _ -> true;
        node.runFor(A_WHILE);
        assertThat(restarted.confirmedWitnesses()).hasSize(8);
    }

    /** Four nodes in three racks. The relay is in this node's rack, so no shard's voters can be reached without it. */
    @Test
    void aNodeThatReachesItsWitnessesOnlyThroughARelayStillChangesThem() {
        node.map = Members.founded(4, 3);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        Member relay = Members.storage(3, 3);
        assertThat(protocol.confirmedWitnesses()).hasSize(3).contains(relay.id());
        protocol.peers().add(relay.id(), 0);
        node.isReachable = relay.id()::equals;
        node.runFor(A_WHILE);

        List<GroupPlacement> emptied = node.map.groupsOn(relay.id()).stream()
                .map(group -> GroupPlacement.founded(group.id(), List.of(nodeId(0), nodeId(1), nodeId(2))))
                .toList();
        node.map = node.map.next(List.of(relay.withDraining(true)), emptied);
        node.runFor(A_WHILE);

        assertThat(protocol.isVouchedFor()).isTrue();
        assertThat(protocol.confirmedWitnesses()).hasSize(2).doesNotContain(relay.id());
    }

    @Test
    void aNodeWithASlowDiskTriesTheRelayAsSoonAsItsCallsAreOverdue() {
        NodeId relay = aPeerOtherThan(startAndChooseWitnesses());
        protocol.peers().add(relay, 0);
        node.syncTime = Duration.ofMillis(700);
        node.runFor(A_WHILE);
        node.isReachable = relay::equals;

        node.runFor(node.syncTime.plus(WitnessLink.SLOW_AFTER).minus(SYNC));
        assertThat(node.relayed).isZero();
        node.runFor(SYNC.multipliedBy(2));
        assertThat(node.relayed).isPositive();
    }

    @Test
    void aLeaseOutlastsSlowSyncsButNeitherACutNorADiskThatHasStalled() {
        startAndChooseWitnesses();
        node.syncTime = WitnessProtocol.LEASE.plusSeconds(1);
        for (int tenth = 0; tenth < 300; tenth++) {
            node.runFor(Duration.ofMillis(100));
            assertThat(protocol.isVouchedFor()).isTrue();
        }

        node.isReachable = _ -> false;
        node.runFor(WitnessProtocol.LEASE);
        assertThat(protocol.isVouchedFor()).as("it is cut off").isFalse();

        node.isReachable = _ -> true;
        node.runFor(A_WHILE.multipliedBy(3));
        assertThat(protocol.isVouchedFor()).as("the cut has healed").isTrue();
        node.syncTime = Duration.ofHours(1);
        node.runFor(A_WHILE.plus(WitnessProtocol.LONGEST_ROUND));
        assertThat(protocol.isVouchedFor()).as("its disk has stalled").isFalse();
    }

    @Test
    void aWitnessThatTakesLongerThanItsRouteWaitsStillConfirms() {
        startAndChooseWitnesses();
        node.timeToAnswer = A_WHILE;

        long round = protocol.promise(acknowledged(7));
        node.runFor(A_WHILE.plus(SYNC));

        assertThat(protocol.isConfirmed(round)).isTrue();
    }

    @Test
    void aRenewalConfirmsNoPromise() {
        startAndChooseWitnesses();
        node.answersOnlyRenewals = true;

        long round = protocol.promise(acknowledged(7));
        node.runFor(A_WHILE.multipliedBy(2));

        assertThat(protocol.isVouchedFor()).isTrue();
        assertThat(protocol.isConfirmed(round)).isFalse();
    }

    @Test
    void aWitnessJudgesARenewalWithoutASyncAndRefusesItOnceACopyHasAsked() {
        NodeId subject = aPeerOtherThan(List.of());
        var testimony = Testimony.newBuilder()
                .setSubject(subject.toString())
                .setGeneration(1)
                .setCounter(1);
        var renewal = Testify.newBuilder()
                .setTestimony(testimony)
                .setOnlyRenewsLease(true)
                .build();
        var replies = new ArrayList<Optional<Witnessed>>();

        protocol.service().testify(renewal, A_WHILE, replies::add);
        assertThat(recall(protocol, subject, 2)).isPresent();
        protocol.service().testify(renewal, A_WHILE, replies::add);

        assertThat(replies)
                .extracting(reply -> reply.orElseThrow().getIsOldCopy())
                .containsExactly(false, true);
    }

    @Test
    void aPromiseDoesNotWaitForTheLedger() {
        startAndChooseWitnesses();
        node.syncTime = Duration.ofSeconds(3);
        node.runFor(BETWEEN_ROUNDS);

        long round = protocol.promise(acknowledged(7));
        node.runFor(SYNC);

        assertThat(protocol.isConfirmed(round)).isTrue();
    }

    @Test
    void aBacklogOfTestimoniesIsConfirmedWithinTwoSyncs() {
        String subject = aPeerOtherThan(List.of()).toString();
        var replies = new ArrayList<Optional<Witnessed>>();
        for (int counter = 1; counter <= 8; counter++) {
            var testimony = Testimony.newBuilder().setSubject(subject).setCounter(counter);
            protocol.service()
                    .testify(Testify.newBuilder().setTestimony(testimony).build(), A_WHILE, replies::add);
        }
        assertThat(replies).isEmpty();

        node.runFor(SYNC.multipliedBy(2));

        assertThat(replies).hasSize(8).allMatch(Optional::isPresent);
    }

    @Test
    void aTestimonyThatArrivesByTwoRoutesCostsOneSync() {
        var testimony = Testimony.newBuilder()
                .setSubject(aPeerOtherThan(List.of()).toString())
                .setCounter(1);
        var replies = new ArrayList<Optional<Witnessed>>();
        for (int route = 0; route < 2; route++) {
            protocol.service()
                    .testify(Testify.newBuilder().setTestimony(testimony).build(), A_WHILE, replies::add);
        }

        node.runFor(SYNC);

        assertThat(replies).hasSize(2).allMatch(Optional::isPresent);
    }

    private WitnessProtocol restartAsSoleSurvivor(Set<NodeId> gone) {
        node.map = Members.founded(3, 3);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        node.isReachable = Predicate.not(gone::contains);
        protocol.giveUpOn(gone);
        node.runFor(A_WHILE);
        assertThat(protocol.isVouchedFor()).as("before the restart").isTrue();
        node.replicas = List.of(replicaWithVoters(node.self()));

        WitnessProtocol restarted = restart(List.of());
        node.runFor(A_WHILE);
        return restarted;
    }

    private static Progress replicaWithVoters(NodeId... voters) {
        return PromiseVerifier.none(1).toBuilder()
                .addAllVoters(Stream.of(voters).map(NodeId::toString).toList())
                .build();
    }

    private List<NodeId> startAndChooseWitnesses() {
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        assertThat(protocol.confirmedWitnesses()).hasSize(WitnessSelector.MOST_WITNESSES);
        return protocol.confirmedWitnesses();
    }

    private void runWhile(BooleanSupplier condition) {
        for (int millis = 0; millis < A_WHILE.toMillis() && condition.getAsBoolean(); millis++) {
            node.runFor(Duration.ofMillis(1));
        }
        assertThat(condition.getAsBoolean()).isFalse();
    }

    /** Gives the shards of one of five witnesses to a new member, and returns that. */
    private NodeId replaceAWitness() {
        node.map = Members.founded(6, 6);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        Member successor = Members.storage(6, 6);
        List<GroupPlacement> moved = node.map.groupsOn(nodeId(1)).stream()
                .map(group -> GroupPlacement.founded(
                        group.id(),
                        group.voters().stream()
                                .map(voter -> voter.equals(nodeId(1)) ? successor.id() : voter)
                                .toList()))
                .toList();
        node.map = node.map.next(List.of(successor), moved);
        return successor.id();
    }

    private static Progress acknowledged(long index) {
        return PromiseVerifier.none(1).toBuilder()
                .setTerm(1)
                .setAcknowledged(index)
                .setHeldTerm(1)
                .setHeldIndex(index)
                .setLastIndex(index)
                .build();
    }

    private Optional<Recollection> recall(WitnessProtocol witness, NodeId asker, long generation) {
        var replies = new ArrayList<Optional<Recollection>>();
        witness.service()
                .recall(
                        asker,
                        RecallRequest.newBuilder()
                                .addGroups(1)
                                .setGeneration(generation)
                                .build(),
                        replies::add);
        node.runFor(SYNC.multipliedBy(3));
        return replies.getFirst();
    }

    private WitnessProtocol reboot(List<Progress> found) {
        node.bootFile = Optional.empty();
        return restart(found);
    }

    private WitnessProtocol restart(List<Progress> found) {
        node.events.clear();
        var restarted = new WitnessProtocol(node);
        restarted.startAfterRestart(found);
        return restarted;
    }

    private boolean isRefused(Testimony.Builder testimony) {
        var replies = new ArrayList<Optional<Witnessed>>();
        protocol.service().testify(Testify.newBuilder().setTestimony(testimony).build(), A_WHILE, replies::add);
        node.runFor(SYNC.multipliedBy(2));
        return replies.getFirst().orElseThrow().getIsOldCopy();
    }

    private List<NodeId> toldOfTheLastRound() {
        return node.lastTold.entrySet().stream()
                .filter(each -> each.getValue().equals(Collections.max(node.lastTold.values())))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static NodeId nodeId(int number) {
        return Members.storage(number, 1).id();
    }

    private NodeId aPeerOtherThan(List<NodeId> others) {
        return node.map.groupsOn(node.self()).stream()
                .flatMap(group -> group.hosts().stream())
                .filter(peer -> !peer.equals(node.self()) && !others.contains(peer))
                .findFirst()
                .orElseThrow();
    }

    /** Every peer that it can reach confirms each testimony, and relays it if asked to. */
    private static final class ScriptedNode implements WitnessEnvironment {
        private record Event(long at, long order, Runnable task) {}

        final PriorityQueue<Event> events =
                new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
        ClusterMap map = Members.founded(60, 6);
        Predicate<NodeId> isReachable = _ -> true;
        Progress peersReplica = PromiseVerifier.none(1);
        List<Progress> replicas = List.of(PromiseVerifier.none(1));
        List<Progress> remembered = List.of();
        boolean arePeersUnsure;
        boolean answersOnlyRenewals;
        Testimony lastTestimony = Testimony.getDefaultInstance();
        Optional<byte[]> bootFile = Optional.empty();
        final Map<NodeId, Long> lastTold = new HashMap<>();
        Duration syncTime = SYNC;
        Duration timeToAnswer = Duration.ofMillis(1);
        Set<NodeId> slowToAnswer = Set.of();
        int relayed;
        long generationShown;
        int roundsSinceTheSnapshot;

        final Map<String, byte[]> files = new HashMap<>();
        private long now;
        private long order;
        private long diskBusyUntil;

        void runFor(Duration length) {
            long end = now + length.toNanos();
            while (!events.isEmpty() && events.element().at() <= end) {
                Event next = events.remove();
                now = next.at();
                next.task().run();
            }
            now = end;
        }

        @Override
        public NodeId self() {
            return Members.storage(0, 6).id();
        }

        @Override
        public ClusterMap map() {
            return map;
        }

        @Override
        public List<Progress> replicas() {
            return replicas;
        }

        @Override
        public void retire(String evidence) {
            throw new AssertionError(evidence);
        }

        @Override
        public boolean isStarved() {
            return false;
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            events.add(new Event(now + delay.toNanos(), order++, task));
        }

        @Override
        public void testify(Address to, Testify request, Duration timeout, Consumer<Optional<Witnessed>> onReply) {
            if (answersOnlyRenewals && !request.getOnlyRenewsLease()) {
                schedule(timeout, () -> onReply.accept(Optional.empty()));
                return;
            }
            lastTestimony = request.getTestimony();
            relayed += request.getPassTo().isEmpty() ? 0 : 1;
            Address witness = request.getPassTo().isEmpty() ? to : Address.parse(request.getPassTo());
            if (isReachable.test(memberAt(to))) {
                lastTold.put(memberAt(witness), request.getTestimony().getRound());
            }
            var reply = Witnessed.newBuilder()
                    .setWitness(memberAt(witness).toString())
                    .setRound(request.getTestimony().getRound() + roundsSinceTheSnapshot)
                    .setCounter(request.getTestimony().getCounter());
            answer(to, timeout, reply.build(), onReply);
        }

        @Override
        public void recall(
                Address to, RecallRequest request, Duration timeout, Consumer<Optional<Recollection>> onReply) {
            generationShown = Math.max(generationShown, request.getGeneration());
            var reply = Recollection.newBuilder()
                    .setNode(memberAt(to).toString())
                    .addOwn(peersReplica)
                    .addAllPromised(remembered)
                    .setIsUnsureOfOwn(arePeersUnsure);
            answer(to, timeout, reply.build(), onReply);
        }

        @Override
        public List<Address> seeds() {
            return List.of();
        }

        @Override
        public int randomInt() {
            return 0;
        }

        @Override
        public Optional<byte[]> readBootFile() {
            return bootFile;
        }

        @Override
        public void writeBootFile(byte[] value) {
            bootFile = Optional.of(value);
        }

        @Override
        public Optional<byte[]> read(String file) {
            return Optional.ofNullable(files.get(file));
        }

        @Override
        public void sync(String file, byte[] value, Runnable onSynced) {
            diskBusyUntil = Math.max(now, diskBusyUntil) + syncTime.toNanos();
            schedule(Duration.ofNanos(diskBusyUntil - now), () -> {
                files.put(file, value);
                onSynced.run();
            });
        }

        private <R> void answer(Address from, Duration timeout, R reply, Consumer<Optional<R>> onReply) {
            Duration time = slowToAnswer.contains(memberAt(from)) ? BETWEEN_ROUNDS : timeToAnswer;
            boolean arrives = isReachable.test(memberAt(from)) && time.compareTo(timeout) < 0;
            schedule(arrives ? time : timeout, () -> onReply.accept(arrives ? Optional.of(reply) : Optional.empty()));
        }

        private NodeId memberAt(Address address) {
            return map.members().stream()
                    .filter(member -> member.address().equals(address))
                    .map(Member::id)
                    .findFirst()
                    .orElseThrow();
        }
    }
}
