package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.BatchingPolicy;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Witnessed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Witnesses here go on renewing every lease, so only the wait for a round can hold a write back. */
class WitnessedAcknowledgementsTest {
    private static final Rpc<Testify, Witnessed> TESTIFY =
            Rpc.of("witness.testify", TrafficClass.CONSENSUS, Testify.parser(), Witnessed.parser());

    private volatile Set<String> unheard = Set.of();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noWriteIsSavedUntilTheWitnessesOfAMajorityHaveHeardOfIt(boolean leaderIsUnheard, @TempDir Path folder)
            throws Exception {
        try (var cluster = tappedCluster(folder)) {
            Node leader = cluster.node(0);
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
