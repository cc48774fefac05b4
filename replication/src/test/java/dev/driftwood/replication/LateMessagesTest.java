package dev.driftwood.replication;

import static dev.driftwood.replication.TestCluster.PATIENCE;
import static dev.driftwood.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.PriorIncarnation;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.SnapshotPage;
import dev.driftwood.replication.wire.SnapshotReceipt;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica's voters and its promises are those of its log, whatever order its messages come in, and however often. */
class LateMessagesTest {
    private TestCluster cluster;
    private Node a;
    private Node b;
    private Node leaving;
    private Node newcomer;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 4);
        a = cluster.node(0);
        b = cluster.node(1);
        leaving = cluster.node(2);
        newcomer = cluster.node(3);
        cluster.spreadShardsOverFourNodes();
        cluster.settle();
        a.append("first");
        cluster.runUntil(
                () -> b.localItems().contains("first") && leaving.localItems().contains("first"));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aDeposedLeaderWhoseTailIsCutKeepsTheMoveThatItMissed() {
        var cut = new AtomicBoolean(true);
        for (Node node : List.of(a, b, leaving, newcomer)) {
            node.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
                if (cut.get()
                        && isOfTheShard(request)
                        && (node.equals(a) || caller.node().equals(a.id()))) {
                    throw new Refused("cut");
                }
                return real.handle(request, caller);
            });
        }
        assertThatThrownBy(() -> a.append("unsaved", Duration.ofSeconds(1))).isInstanceOf(OutcomeUnknown.class);
        cluster.want(newcomer, b, a);
        cluster.settle();

        cut.set(false);
        cluster.runUntil(() -> rosterOf(a).equals(rosterOf(newcomer)));

        assertThat(Gates.electorates(replicaOf(a))).containsExactly(Set.of(a.id(), b.id(), newcomer.id()));
    }

    @Test
    void aLateCopyOfAnAppendTakesBackNeitherAMoveNorAnAcknowledgement() throws Exception {
        var late = new CompletableFuture<Callable<Envelope>>();
        b.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
            if (!isOfTheShard(request) || request.getKind() != Envelope.Kind.APPEND) {
                return real.handle(request, caller);
            }
            // A busy leader is slow to tell of commits, and only what is known to be committed is safe from a copy.
            var append = AppendEntriesRequestProto.parseFrom(request.getBody().toByteArray());
            var untold = request.toBuilder()
                    .setBody(ByteString.copyFrom(
                            append.toBuilder().setLeaderCommit(-1).build().toByteArray()))
                    .build();
            if (append.getEntriesCount() > 0) {
                late.complete(() -> real.handle(untold, caller));
            }
            return real.handle(untold, caller);
        });
        a.append("second");
        cluster.want(a, b, newcomer);
        cluster.settle();
        long end = Gates.progress(replicaOf(a)).getLastIndex();
        cluster.runUntil(() -> Gates.progress(replicaOf(b)).getAcknowledged() == end);

        late.get(PATIENCE.toSeconds(), TimeUnit.SECONDS).call();

        assertThat(List.of(
                        Gates.electorates(replicaOf(b)),
                        Gates.progress(replicaOf(b)).getAcknowledged()))
                .containsExactly(List.of(Set.of(a.id(), b.id(), newcomer.id())), end);
    }

    @Test
    void aSnapshotFromBeforeAReplicaWasDiscardedCannotSayWhatItHadPromised() throws Exception {
        var pages = new CopyOnWriteArrayList<SnapshotPage>();
        restartEmptied(b, (page, caller, real) -> {
            if (page.getLast()) {
                pages.add(page);
            }
            return real.handle(page, caller);
        });
        cluster.runUntil(() -> b.localItems().contains("first"));
        a.append("promised afterwards");
        cluster.runUntil(() -> b.localItems().size() == 2);

        var answer = new CompletableFuture<Object>();
        restartEmptied(b, (page, caller, real) -> {
            if (page.getNumber() > 0 && !answer.isDone()) {
                try {
                    answer.complete(real.handle(pages.getFirst(), caller));
                } catch (Refused e) {
                    answer.complete(e.getMessage());
                }
            }
            return real.handle(page, caller);
        });

        assertThat(answer.get(PATIENCE.toSeconds(), TimeUnit.SECONDS))
                .asString()
                .contains("before this replica was opened");
        cluster.runUntil(() -> b.localItems().size() == 2);
    }

    private void restartEmptied(Node node, Tap<SnapshotPage, SnapshotReceipt> tap) throws IOException {
        node.stop();
        Gates.discard(SHARD, node.shardFolder(), PriorIncarnation.UNKNOWN_END);
        node.start(transport -> Tap.install(transport, RaftReplica.SNAPSHOT, tap));
        cluster.publish();
    }

    private static boolean isOfTheShard(Envelope request) {
        return request.getProgress().getGroup() == SHARD.value();
    }

    private static Replica replicaOf(Node node) {
        return node.replica().orElseThrow();
    }

    private static CommittedMembers rosterOf(Node node) {
        return node.replica().map(replica -> replica.context().roster()).orElse(CommittedMembers.UNKNOWN);
    }
}
