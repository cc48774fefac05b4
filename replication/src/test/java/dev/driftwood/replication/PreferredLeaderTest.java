package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.LocalReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Among tens of thousands of shards, nearly every command is its node's first for that shard. */
class PreferredLeaderTest {
    private static final int TRIES = 5;

    @TempDir
    Path folder;

    @Test
    void aFirstCommandAfterALookUpSearchesForNoLeaderAndAWrongGuessIsMended() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Set<NodeId> searchers = ConcurrentHashMap.newKeySet();
            leader.tap(LocalReplica.WHO_LEADS, (request, caller, node) -> {
                searchers.add(caller.node());
                return node.handle(request, caller);
            });

            // What a peer has said counts only for a moment, which a busy machine may miss.
            Node stranger;
            int tries = 0;
            do {
                stranger = strangerThatHasHeardFrom(leader, cluster);
                stranger.save("first " + tries);
            } while (searchers.contains(stranger.id()) && ++tries < TRIES);
            assertThat(searchers).doesNotContain(stranger.id());

            leader.groups().resign(Deadline.after(TestCluster.PATIENCE));
            cluster.runUntil(() -> cluster.node(1).leads() || cluster.node(2).leads());
            strangerThatHasHeardFrom(leader, cluster).save("second");
            cluster.runUntil(() -> leader.localItems().contains("second"));
        }
    }

    private static Node strangerThatHasHeardFrom(Node holder, TestCluster cluster) throws IOException {
        Node stranger = cluster.startAnother();
        cluster.publish();
        cluster.runUntil(() -> stranger.transport().watch(holder.id()).hasLeader(TestCluster.SHARD.value()));
        return stranger;
    }
}
