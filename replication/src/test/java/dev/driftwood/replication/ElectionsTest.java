package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Lags;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.RaftServer;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElectionsTest {
    @TempDir
    Path folder;

    @Test
    void aLeaderTakesWritesAgainWhenItsSuccessorHasDied() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).append("saved");
            cluster.runUntil(() -> !cluster.node(1).localItems().isEmpty());
            NodeId successor = cluster.node(1).id();
            cluster.node(1).stop();

            assertThat(Gates.handOver(cluster.node(0).replica().orElseThrow(), successor))
                    .isFalse();

            assertThat(cluster.node(0).append("later", Duration.ofSeconds(20))).isEqualTo(2);
        }
    }

    @Test
    void electionsLeaveNoConfigurationsBehindInMemory() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            for (int election = 1; election <= 8; election++) {
                NodeId successor = cluster.node(election % 2).id();
                Replica old = cluster.node(1 - election % 2).replica().orElseThrow();
                long term = old.term();
                cluster.runUntil(() -> {
                    var _ = old.isLeader() && Gates.handOver(old, successor);
                    return old.term() > term || !old.isLeader();
                });
                cluster.node(2).append("item");
            }

            RaftServer.Division follower =
                    Gates.serverOf(cluster.node(2).replica().orElseThrow());
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(follower)
                            .extracting("state.configurationManager.configurations", InstanceOfAssertFactories.MAP)
                            .hasSize(1));
        }
    }

    @Test
    void aLeadStaysWhereItIsWhileItsSuccessorWouldBeSlowToBeElected() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            var isSlow = new AtomicBoolean(true);
            var offers = new AtomicInteger();
            var wasToldToStand = new AtomicBoolean();
            slowDownRehearsals(cluster.node(1), isSlow, offers);
            cluster.node(1).tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                // A busy machine can make a leader unwell, and then it rightly does not wait.
                TestCluster.Node sender =
                        cluster.node(caller.node().equals(cluster.node(0).id()) ? 0 : 2);
                wasToldToStand.compareAndSet(false, request.getKind() == Envelope.Kind.TAKE_OVER && !isUnwell(sender));
                return node.handle(request, caller);
            });

            cluster.want(cluster.node(1), cluster.node(0), cluster.node(2));
            // It may also win an ordinary election.
            cluster.runUntil(() -> offers.get() >= 3 || cluster.node(1).leads());
            assertThat(wasToldToStand).isFalse();

            isSlow.set(false);
            cluster.settle();
        }
    }

    @Test
    void butALeaderThatHasToLeaveDoesSoInTheEnd() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            slowDownRehearsals(cluster.node(1), new AtomicBoolean(true), new AtomicInteger());
            slowDownRehearsals(cluster.node(2), new AtomicBoolean(true), new AtomicInteger());

            cluster.want(cluster.node(1), cluster.node(2));

            cluster.runUntil(() -> !cluster.node(0).leads());
        }
    }

    /** Its own lag is part of the time that a rehearsal seems to take. */
    @Test
    void aStarvedLeaderHandsOverWithoutARehearsal() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            slowDownRehearsals(cluster.node(1), new AtomicBoolean(true), new AtomicInteger());
            slowDownRehearsals(cluster.node(2), new AtomicBoolean(true), new AtomicInteger());

            cluster.runUntil(() -> {
                Lags.starve(cluster.node(0).transport());
                return cluster.node(1).leads() || cluster.node(2).leads();
            });
        }
    }

    @Test
    void aLeaderThatIsOnlyBusyKeepsItsLead() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();

            await().during(Duration.ofSeconds(4)).atMost(Duration.ofSeconds(20)).until(() -> {
                Lags.swamp(cluster.node(0).transport());
                return cluster.node(0).leads();
            });
        }
    }

    private static boolean isUnwell(TestCluster.Node node) {
        return node.transport().lag().isStarved() || node.transport().isFlapping();
    }

    private static void slowDownRehearsals(TestCluster.Node voter, AtomicBoolean isSlow, AtomicInteger rehearsals) {
        voter.tap(LocalReplica.STATUS, (request, caller, node) -> {
            if (request.getRehearses() && isSlow.get()) {
                Thread.sleep(Duration.ofSeconds(1));
                rehearsals.incrementAndGet();
            }
            return node.handle(request, caller);
        });
    }

    /** The votes stand still here, as they do if a disk or a node turns slow just after the rehearsal. */
    @Test
    @ExpectedToFail(issue = "Calls can be late while a shard's lead moves", with = "confirmed within a second")
    void aWriteIsOnTimeWhileTheLeadMovesToASuccessorWhoseElectionIsSlow() throws Exception {
        var mayVote = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("saved");
            for (int i = 0; i < 3; i++) {
                cluster.node(i).tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                    if (request.getKind() == Envelope.Kind.VOTE) {
                        mayVote.get();
                    }
                    return node.handle(request, caller);
                });
            }
            try {
                cluster.want(cluster.node(1), cluster.node(0), cluster.node(2));
                cluster.runUntil(() -> !cluster.node(0).leads());

                assertThatCode(() -> cluster.node(2).append("meanwhile", Duration.ofSeconds(1)))
                        .as("it is confirmed within a second")
                        .doesNotThrowAnyException();
            } finally {
                mayVote.complete(null);
            }
        }
    }

    /** The test holds the lock as a vote or an append does while it saves a term to a slow disk. */
    @Test
    void aCandidateDoesNotRaiseItsTermWhileItsServerIsSavingAnother() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).append("saved");
            cluster.runUntil(() -> !cluster.node(1).localItems().isEmpty()
                    && !cluster.node(2).localItems().isEmpty());
            RaftServer.Division candidate =
                    Gates.serverOf(cluster.node(1).replica().orElseThrow());
            RaftServer.Division voter = Gates.serverOf(cluster.node(2).replica().orElseThrow());
            var mayVote = new CompletableFuture<Void>();
            Thread.ofPlatform().daemon().start(() -> {
                synchronized (voter) {
                    mayVote.join();
                }
            });
            cluster.node(0).groups().close();
            await().atMost(TestCluster.PATIENCE).until(candidate.getInfo()::isCandidate);
            await().during(Duration.ofMillis(500)).until(candidate.getInfo()::isCandidate);

            synchronized (candidate) {
                long term = candidate.getInfo().getCurrentTerm();
                mayVote.complete(null);
                await().during(Duration.ofSeconds(2))
                        .until(() -> candidate.getInfo().getCurrentTerm() == term);
            }

            assertThat(cluster.node(1).append("later")).isEqualTo(2);
        }
    }
}
