package dev.driftwood.replication.map;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.FormatVersion;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MapCacheTest {
    private final ClusterMap first = Members.founded(60, 6);
    private final ClusterMap second = first.next(
            List.of(Members.storage(60, 6), Members.storage(1, 6).withDraining(true)),
            List.of(first.groups()
                    .get(5)
                    .withWanted(
                            List.of(Members.storage(60, 6).id()),
                            Members.storage(60, 6).id())),
            List.of(Members.storage(2, 6).id()));

    @TempDir
    Path disk;

    @Test
    void theMapSurvivesARestart() throws IOException {
        new MapCache(disk).offer(second);

        assertSame(new MapCache(disk).current(), second);
    }

    @Test
    void aMapThatIsDamagedOrUnreadableIsTakenFromItsSpare() throws IOException {
        new MapCache(disk).offer(second);
        Path file = disk.resolve("map");

        Files.write(file, new byte[(int) Files.size(file)]);
        assertSame(new MapCache(disk).current(), second);

        Files.delete(file);
        assertThat(new MapCache(disk).current().isFounded())
                .as("after its removal")
                .isFalse();

        Files.createDirectory(file);
        assertSame(new MapCache(disk).current(), second);
    }

    /** Opening a pipe waits for its reader. */
    @Test
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aStalledDiskDoesNotKeepNewMapsOutAndGetsTheLastOfThem() throws Exception {
        Path pipe = disk.resolve("map.draft");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        var cache = new MapCache(disk);

        cache.offer(first);
        cache.offer(second);

        assertSame(cache.current(), second);
        try (var _ = new RandomAccessFile(Files.move(pipe, disk.resolve("pipe")).toFile(), "rw")) {
            var lastWritten = FormatVersion.checksummedFile(disk.resolve("map")).spare();
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(lastWritten.read())
                            .contains(MapUpdates.whole(second).toByteArray()));
        }
        assertSame(new MapCache(disk).current(), second);
    }

    @Test
    void neitherAnOlderMapNorAnotherClustersIsAdopted() throws IOException {
        var cache = new MapCache(disk);
        cache.offer(second);

        cache.offer(first);
        cache.offer(new ClusterMap(first.cluster() + 1, 99, first.members(), first.shards(), first.groups()));

        assertSame(cache.current(), second);
    }

    @Test
    void aSplitCostsAPeerOnlyItsNewShardAndAMapThatLacksOneIsSentWhole() {
        var child = new Shard(
                new ShardId(241), first.ranges().getFirst().upperHalf().first());
        ClusterMap split = first.with(child, GroupPlacement.founded(child.id(), first.holders(new ShardId(1))))
                .at(2, first.format());
        ClusterMap revived = first.at(3, first.format());

        assertThat(MapUpdates.between(first, split).getSerializedSize()).isLessThan(200);
        assertSame(MapUpdates.apply(first, MapUpdates.between(first, split)), split);
        assertSame(MapUpdates.decode(MapUpdates.between(split, revived)), revived);
    }

    @Test
    void aPeerThatIsJustBehindIsSentOnlyTheDifference() throws IOException {
        var ahead = new MapCache(disk);
        var behind = new MapCache(Files.createDirectory(disk.resolve("peer")));
        ahead.offer(first);
        ahead.offer(second);
        behind.offer(first);

        var update = ahead.updateSince(first.epoch());
        behind.offer(update);

        assertSame(behind.current(), second);
        assertThat(update.getSerializedSize()).isLessThan(400);
    }

    @Test
    void keysSpreadEvenlyAndNeverMove() {
        ClusterMap map = Members.founded(3, 3);

        var counts = IntStream.range(0, 12_000)
                .mapToObj(i -> map.shardFor("photos/" + i))
                .collect(groupingBy(shard -> shard, counting()));

        assertThat(counts)
                .hasSize(12)
                .allSatisfy((_, count) -> assertThat(count).isBetween(850L, 1150L));
        assertThat(KeyHash.of("").value()).isEqualTo(0xe3b0c44298fc1c14L);
    }

    private static void assertSame(ClusterMap actual, ClusterMap expected) {
        assertThat(actual.epoch()).isEqualTo(expected.epoch());
        assertThat(actual.members()).isEqualTo(expected.members());
        assertThat(actual.groups()).isEqualTo(expected.groups());
        assertThat(actual.shards()).isEqualTo(expected.shards());
    }
}
