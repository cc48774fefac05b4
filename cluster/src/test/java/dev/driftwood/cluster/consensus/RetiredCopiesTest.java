package dev.driftwood.cluster.consensus;

import static dev.driftwood.cluster.consensus.TestCluster.PATIENCE;
import static dev.driftwood.cluster.consensus.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.FileTree;
import dev.driftwood.cluster.consensus.TestCluster.Node;
import dev.driftwood.cluster.consensus.ratis.Raft;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.cluster.transport.CallFailed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All three holders of the shard retire, as they do when each is restored from a backup. */
class RetiredCopiesTest {
    private static final ShardId CHILD = new ShardId(2);
    private static final String CHILDS_KEY = Stream.iterate("key", key -> key + "s")
            .filter(key -> HashRange.ALL.upperHalf().contains(KeyHash.of(key)))
            .findFirst()
            .orElseThrow();

    @TempDir
    Path folder;

    private TestCluster cluster;
    private Node a;
    private Node b;
    private Node c;

    @BeforeEach
    void start() throws IOException, GroupFailure {
        cluster = new TestCluster(folder, 3);
        a = cluster.node(0);
        b = cluster.node(1);
        c = cluster.node(2);
        cluster.settle();
        raiseChildsKey(a);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theShardCarriesOnFromTheNewestCopyAndOnlyOnce() throws Exception {
        a.save("first");
        c.stop();
        a.save("second");
        cluster.retire(a, b, c);

        assertThat(revive()).containsExactly(SHARD);

        Node heir = holderOf(SHARD);
        heir.save("later");
        assertThat(revive()).as("asked again, before the map has heard").isEmpty();
        heir.stop();
        assertThatThrownBy(() -> c.groups().revive(Set.of("n0", "n1", "n2"), Deadline.after(PATIENCE)))
                .as("asked again while that node is down")
                .isInstanceOf(NotApplied.class);
        heir.start();
        cluster.want(a, b, c);
        cluster.settle();
        assertThat(c.items()).containsOnly("first", "second", "later");
    }

    @Test
    void aShardThatWasFrozenForASplitKeepsTheKeysOfAChildThatNobodyHadSeeded() throws Exception {
        for (Node node : List.of(a, b, c)) {
            node.tap(Raft.MESSAGE, (request, caller, real) -> {
                if (request.getProgress().getGroup() == CHILD.value()) {
                    throw new CallFailed.Refused("cut off");
                }
                return real.handle(request, caller);
            });
        }
        a.groups().split(SHARD, Deadline.after(PATIENCE));
        cluster.close();
        for (Node node : List.of(a, b, c)) {
            FileTree.delete(node.shardFolder().resolveSibling(Integer.toString(CHILD.value())));
        }
        cluster.retire(a, b, c);

        var revival = new FutureTask<>(this::revive);
        Thread.startVirtualThread(revival);
        cluster.runUntil(() -> !splits().isEmpty());
        cluster.hearOf(splits().getFirst());

        assertThat(revival.get()).containsExactly(SHARD, CHILD);
        assertThat(raiseChildsKey(holderOf(CHILD))).isEqualTo("2");
    }

    @Test
    void copiesFromBeforeASplitStillHaveTheChildsKeys() throws Exception {
        cluster.runUntil(() -> c.replica()
                .orElseThrow()
                .context()
                .equals(a.replica().orElseThrow().context()));
        c.stop();
        a.groups().split(SHARD, Deadline.after(PATIENCE));
        cluster.runUntil(() -> !splits().isEmpty());
        cluster.hearOf(splits().getFirst());
        cluster.retire(a, b, c);
        FileTree.delete(a.folder.resolve("retired"));
        FileTree.delete(b.folder.resolve("retired"));

        assertThat(revive()).containsExactly(SHARD, CHILD);

        assertThat(raiseChildsKey(c)).isEqualTo("2");
    }

    private List<GroupId> revive() throws NotApplied {
        return c.groups().revive(Set.of("n0", "n1", "n2"), Deadline.after(PATIENCE));
    }

    private List<Split> splits() {
        return Stream.of(a, b, c)
                .flatMap(node -> node.replica().stream())
                .flatMap(replica -> replica.splits().stream())
                .toList();
    }

    private Node holderOf(ShardId shard) {
        return Stream.of(a, b, c)
                .filter(node -> node.replica(shard).isPresent())
                .findAny()
                .orElseThrow();
    }

    private static String raiseChildsKey(Node through) throws GroupFailure {
        ByteString key = ByteString.copyFromUtf8(CHILDS_KEY);
        return through.groups()
                .propose(KeyHash.of(CHILDS_KEY), Tallies.ID, key, Deadline.after(PATIENCE))
                .toStringUtf8();
    }
}
