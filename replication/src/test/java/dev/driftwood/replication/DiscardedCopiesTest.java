package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.DiscardedCopyCollector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscardedCopiesTest {
    @TempDir
    Path folder;

    @Test
    void oldCopiesAreDeletedOnlyOnceEveryVoterHoldsTheirGroupAndNeverThoseOfAnotherCluster() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            cluster.settle();
            Node node = cluster.node(0);
            Path member = node.folder.resolve("members/" + node.id());
            cluster.runUntil(() -> Files.exists(member.resolve("cluster")));
            cluster.node(2).stop();
            node.append("saved on two of three");

            Path damaged = aged(
                    copy(node.shardFolder().resolve("state"), node.shardFolder().resolve("damaged")));
            Path recent = copy(damaged, node.shardFolder().resolve("damaged-2"));
            Path retired = node.folder.resolve("retired");
            Path foreign = node.folder.resolve("retired-2");
            copy(damaged, retired.resolve("groups/1/state"));
            copy(damaged, foreign.resolve("groups/1/state"));
            Files.copy(member.resolve("cluster"), retired.resolve("cluster"));
            new ChecksummedFile(
                            foreign.resolve("cluster"), FormatVersion.current().number())
                    .replace(new byte[Long.BYTES]);
            Path unreadable = node.folder.resolve("retired-3");
            copy(damaged, unreadable.resolve("groups/1/state"));
            new ChecksummedFile(unreadable.resolve("cluster"), 1).replace(new byte[Long.BYTES]);
            aged(unreadable);
            aged(retired);
            aged(foreign);

            await().during(DiscardedCopyCollector.INTERVAL.multipliedBy(2))
                    .atMost(TestCluster.PATIENCE)
                    .until(() -> Files.exists(damaged) && Files.exists(retired));

            cluster.node(2).start();
            cluster.runUntil(() -> Files.notExists(damaged) && Files.notExists(retired));
            await().during(Duration.ofSeconds(1))
                    .until(() -> Files.exists(recent) && Files.exists(foreign) && Files.exists(unreadable));
            assertThat(node.items()).containsExactly("saved on two of three");
        }
    }

    @Test
    void anOldCopyIsKeptWhileTheVotersHaveDamageThatTheyDoNotKnowOf() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            var saved = new SavedItems(cluster, 3);
            String item = saved.add(1, 2000).getFirst();
            saved.dropFromLogs();
            for (Node node : saved.holders()) {
                Damage.removeParity(node);
                Damage.find(node, ".*blob", item.substring(0, 12)).flip();
            }
            Path copy = aged(Files.createDirectory(cluster.node(0).shardFolder().resolve("damaged")));

            cluster.runUntil(() ->
                    Files.notExists(copy) || cluster.node(0).groups().holding().isBehind());

            await().during(DiscardedCopyCollector.INTERVAL)
                    .atMost(TestCluster.PATIENCE)
                    .until(() -> Files.exists(copy));
        }
    }

    private static Path copy(Path from, Path to) throws IOException {
        FileTree.link(from, to);
        return to;
    }

    private static Path aged(Path copy) throws IOException {
        return Files.setLastModifiedTime(copy, FileTime.from(Instant.now().minus(Duration.ofDays(2))));
    }
}
