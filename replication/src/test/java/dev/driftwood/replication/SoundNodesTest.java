package dev.driftwood.replication;

import static dev.driftwood.replication.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.wire.Envelope;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks that stop a node whose replica has gone wrong leave a sound one running. A false alarm ends this JVM. */
class SoundNodesTest {
    @TempDir
    Path folder;

    @Test
    void aRevivalMayKeepAnEntryThatALostLeaderHadReplaced() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node survivor = cluster.node(0);
            survivor.append("saved");
            var claimed = new AtomicLong(-1);
            for (Node other : Set.of(cluster.node(1), cluster.node(2))) {
                other.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
                    if (caller.node().equals(survivor.id())) {
                        throw new Refused("cut");
                    }
                    return real.handle(request, caller);
                });
            }
            long stale = Gates.progress(survivor.replica().orElseThrow()).getLastIndex() + 1;
            // It hears what the next leader has applied, but none of its entries.
            survivor.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
                if (request.getKind() == Envelope.Kind.APPEND && request.getApplied() >= stale) {
                    var append = AppendEntriesRequestProto.parseFrom(
                            request.getBody().toByteArray());
                    var heartbeat = append.toBuilder().clearEntries().setLeaderCommit(-1);
                    real.handle(
                            request.toBuilder()
                                    .setBody(ByteString.copyFrom(
                                            heartbeat.build().toByteArray()))
                                    .build(),
                            caller);
                    claimed.set(request.getApplied());
                }
                throw new Refused("cut");
            });
            assertThatThrownBy(() -> survivor.append("unsaved", Duration.ofSeconds(1)))
                    .isInstanceOf(GroupFailure.class);
            cluster.runUntil(() -> claimed.get() >= stale);
            cluster.node(1).stop();
            cluster.node(2).stop();

            survivor.revive("n1", "n2");

            assertThat(survivor.items()).startsWith("saved");
        }
    }

    /** The test does under the monitor what a cut tail does, with a pause before the configuration is put back. */
    @Test
    void aConfigurationThatIsAboutToBePutBackIsNotTakenForForgotten() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(1);
            cluster.node(0).append("saved");
            cluster.runUntil(() -> node.localItems().contains("saved"));
            Replica replica = node.replica().orElseThrow();
            Gates.shut(replica);
            var configuration = LogEntryProto.parseFrom(
                    Gates.applied(replica).getConfiguration().toByteArray());
            RaftServer.Division server = Gates.serverOf(replica);
            Object state = method(server, "getState").invoke(server);
            var electorates = new FutureTask<>(() -> Gates.electorates(replica));

            synchronized (server) {
                method(state, "truncate", long.class).invoke(state, 0L);
                Thread asking = Thread.ofPlatform().start(electorates);
                await().atMost(PATIENCE).until(() -> asking.getState() == Thread.State.BLOCKED);
                method(state, "setRaftConf", LogEntryProto.class).invoke(state, configuration);
            }

            assertThat(electorates.get(PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .containsExactly(replica.context().roster().voters());
        }
    }

    private static Method method(Object owner, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = owner.getClass().getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
