package dev.driftwood.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.BatchingPolicy;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Witnessed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Witnesses here go on renewing every lease, so only the wait for a round can hold a write back. */
class WitnessedAcknowledgementsTest {
    private static final Rpc<Testify, Witnessed> TESTIFY =
            Rpc.of("witness.testify", TrafficClass.CONSENSUS, Testify.parser(), Witnessed.parser());

    private static final Duration TIME_FOR_AN_ELECTION = Duration.ofSeconds(6);

    private volatile Set<String> unheard = Set.of();
    private volatile Set<NodeId> cutOff = Set.of();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noWriteThatAHolderLacksIsSavedUntilTheWitnessesOfAMajorityHaveHeardOfIt(
            boolean leaderIsUnheard, @TempDir Path folder) throws Exception {
        try (var cluster = tappedCluster(folder)) {
            Node leader = cluster.node(0);
            cluster.node(2).tap(RaftReplica.MESSAGE, (message, caller, real) -> {
                if (message.getBody().toString(ISO_8859_1).contains("unwitnessed")) {
                    throw new Refused("a test says so");
                }
                return real.handle(message, caller);
            });
            unheard = leaderIsUnheard
                    ? Set.of(leader.id().toString())
                    : Set.of(
                            cluster.node(1).id().toString(),
                            cluster.node(2).id().toString());

            assertThatThrownBy(() -> leader.append("unwitnessed", Duration.ofSeconds(2)))
                    .isInstanceOf(GroupFailure.class);
            assertThat(leader.localItems()).containsOnly("first");
        }
    }

    @Test
    void aFollowerTakesCommittedEntriesWithoutARoundOfItsOwn(@TempDir Path folder) throws Exception {
        try (var cluster = tappedCluster(folder)) {
            Node leader = cluster.node(0);
            var taken = new AtomicBoolean();
            for (Node late : List.of(cluster.node(1), cluster.node(2))) {
                late.tap(RaftReplica.MESSAGE, (message, caller, real) -> {
                    if (message.getHoldersCount() > 0 && late == cluster.node(2)) {
                        throw new Refused("a test keeps the group to rounds");
                    }
                    if (message.getKind() != Envelope.Kind.APPEND) {
                        return real.handle(message, caller);
                    }
                    var append = AppendEntriesRequestProto.parseFrom(
                            message.getBody().toByteArray());
                    boolean isCommitted = append.getEntriesCount() > 0
                            && append.getEntriesList().getLast().getIndex() <= append.getLeaderCommit();
                    if (!isCommitted) {
                        return real.handle(message, caller);
                    }
                    unheard = Set.of(late.id().toString());
                    Envelope reply = real.handle(message, caller);
                    unheard = Set.of();
                    taken.set(true);
                    return reply;
                });
            }

            cluster.runUntil(() -> {
                leader.save("more");
                return taken.get();
            });
        }
    }

    @Test
    void aWriteThatAllHoldersHaveSyncedNeedsNoRound(@TempDir Path folder) throws Exception {
        try (var cluster = tappedCluster(folder)) {
            String saved = saveWithoutARound(cluster, "second");

            assertThat(cluster.node(1).items()).contains("first", saved);
        }
    }

    @Test
    void twoHoldersThatLostSuchAWriteInAPowerCutElectNobodyOnceTheThirdHasAnswered(@TempDir Path folder)
            throws Exception {
        try (var cluster = tappedCluster(folder)) {
            List<Node> forgetful = List.of(cluster.node(1), cluster.node(2));
            String last = saveWithoutARound(cluster, "second");
            cluster.cutPower();
            for (Node node : forgetful) {
                Damage.Place entry = Damage.find(node, "log_.*", last);
                Files.write(entry.file(), Arrays.copyOf(Files.readAllBytes(entry.file()), entry.offset()));
            }

            startWithoutReplication(cluster);

            assertThatThrownBy(() -> cluster.node(1).query(ByteString.EMPTY, TIME_FOR_AN_ELECTION))
                    .isInstanceOf(NotApplied.class);
            cutOff = Set.of();
            assertThat(cluster.node(1).items()).contains("first", last);
        }
    }

    @Test
    void aShardThatWaitsForAHolderWithAnUnsavedEntryCanBeRevivedWithoutIt(@TempDir Path folder) throws Exception {
        try (var cluster = tappedCluster(folder)) {
            Node leader = cluster.node(0);
            cluster.node(1).stop();
            cluster.node(2).stop();
            assertThatThrownBy(() -> leader.append("unsaved", Duration.ofMillis(500)))
                    .isInstanceOf(GroupFailure.class);
            cluster.cutPower();
            startWithoutReplication(cluster);
            leader.stop();

            cluster.node(1).revive(leader.id().name());

            assertThat(cluster.node(1).items()).containsOnly("first");
        }
    }

    /** The follower shows what it would if the leader's machine had been resumed from a snapshot that lacks its last entry. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderRetiresIfAFollowerHasAnEntryThatItHasForgotten(boolean hasMadeAnother, @TempDir Path folder)
            throws Exception {
        try (var cluster = tappedCluster(folder)) {
            Node leader = cluster.node(0);
            cluster.node(1).tap(RaftReplica.MESSAGE, (message, caller, real) -> {
                String body = message.getBody().toString(ISO_8859_1);
                if (!body.contains("the one")) {
                    return real.handle(message, caller);
                }
                if (hasMadeAnother) {
                    ByteString earlier = ByteString.copyFrom(body.replace("the one", "another"), ISO_8859_1);
                    real.handle(message.toBuilder().setBody(earlier).build(), caller);
                    return real.handle(message, caller);
                }
                Envelope.Builder reply = real.handle(message, caller).toBuilder();
                reply.getProgressBuilder().setLastIndex(reply.getProgress().getLastIndex() + 1);
                return reply.build();
            });
            cluster.node(2).stop();

            assertThatThrownBy(() -> leader.append("the one", Duration.ofSeconds(2)))
                    .isInstanceOf(GroupFailure.class);

            cluster.runUntil(leader::hasRetired);
        }
    }

    /** A holder that is late on a busy machine makes a write need rounds, so it may take several. Returns the one that was saved. */
    private String saveWithoutARound(TestCluster cluster, String prefix) {
        var tries = new AtomicInteger();
        cluster.runUntil(() -> {
            unheard =
                    Stream.of(0, 1, 2).map(i -> cluster.node(i).id().toString()).collect(Collectors.toSet());
            try {
                return cluster.node(0).append(prefix + "-" + tries.incrementAndGet() + ".", Duration.ofMillis(500)) > 0;
            } catch (GroupFailure _) {
                unheard = Set.of();
                cluster.node(0).save("first");
                return false;
            }
        });
        return prefix + "-" + tries.get() + ".";
    }

    /** Starts all three, and waits until they are cleared. The first answers as a witness, and is cut off as a replica. */
    private void startWithoutReplication(TestCluster cluster) throws IOException {
        cutOff = Set.of(cluster.node(0).id());
        for (int i = 0; i < 3; i++) {
            Node node = cluster.node(i);
            node.start(transport -> Tap.install(transport, RaftReplica.MESSAGE, (message, caller, real) -> {
                if (cutOff.contains(caller.node()) || cutOff.contains(node.id())) {
                    throw new Refused("a test says so");
                }
                return real.handle(message, caller);
            }));
        }
        cluster.runUntil(() -> Stream.of(0, 1, 2)
                .allMatch(i -> cluster.node(i).groups().witnesses().isCleared()));
    }

    private TestCluster tappedCluster(Path folder) throws IOException {
        // A busy leader would tell its followers of commits late.
        var cluster = new TestCluster(folder, 3, new BatchingPolicy(() -> Duration.ZERO));
        cluster.settle();
        cluster.node(0).save("first");
        for (int i = 0; i < 3; i++) {
            cluster.node(i).tap(TESTIFY, (request, caller, real) -> {
                if (!request.getOnlyRenewsLease()
                        && unheard.contains(request.getTestimony().getSubject())) {
                    throw new Refused("a test says so");
                }
                return real.handle(request, caller);
            });
        }
        return cluster;
    }
}
