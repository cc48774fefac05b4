package dev.driftwood.store.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.shard.MemoryShard;
import dev.driftwood.store.wire.Scanned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.BeforeTry;

class ScatterScanTest {
    private static final Comparator<String> UTF8_ORDER =
            Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned);

    private final List<MemoryShard> shards = new ArrayList<>();
    private final AtomicInteger scans = new AtomicInteger();
    private final AtomicInteger entriesSent = new AtomicInteger();

    @BeforeTry
    void startWithOneShard() {
        shards.clear();
        shards.add(new MemoryShard());
    }

    @Property(tries = 400)
    void pagesAddUpToEveryMatchingKeyOnceInByteOrder(
            @ForAll("keys") Set<String> keys,
            @ForAll("fragments") String prefix,
            @ForAll("fragments") String delimiter,
            @ForAll("fragments") String start,
            @ForAll @IntRange(min = 1, max = 30) int limit,
            @ForAll @IntRange(min = 1, max = 12) int shardCount,
            @ForAll @IntRange(max = 8) int splitsThatTheMapMissed) {
        splitInto(shardCount);
        List<HashRange> map = ranges();
        keys.forEach(this::put);
        splitInto(shardCount + splitsThatTheMapMissed);
        List<String> listed = new ArrayList<>();
        for (Optional<String> after = Optional.of(start); after.isPresent(); ) {
            Listing page = list(map, new Listing.Request("box", prefix, delimiter, after.get(), limit));
            List<String> entries = Stream.concat(
                            page.objects().stream().map(object -> object.name().key()), page.commonPrefixes().stream())
                    .sorted(UTF8_ORDER)
                    .toList();
            assertThat(entries).hasSizeBetween(page.next().isPresent() ? limit : Math.min(1, listed.size()), limit);
            listed.addAll(entries);
            after = page.next();
        }

        assertThat(listed)
                .isEqualTo(keys.stream()
                        .filter(key -> key.startsWith(prefix))
                        .map(key -> rolledUp(key, prefix, delimiter))
                        .filter(entry -> UTF8_ORDER.compare(entry, start) > 0)
                        .distinct()
                        .sorted(UTF8_ORDER)
                        .toList());
    }

    @Example
    void aPageCostsAboutOneSmallScanOfEachShard() {
        splitInto(128);
        IntStream.range(0, 20_000).forEach(i -> put("key" + i));

        Listing page = list(ranges(), new Listing.Request("box", "", "", "", 1000));

        assertThat(page.objects()).hasSize(1000);
        assertThat(scans).hasValueLessThan(140);
        assertThat(entriesSent).hasValueLessThan(3000);
    }

    @Example
    void andAtMostTwoEvenIfEveryShardHasEveryFolder() {
        splitInto(16);
        IntStream.range(0, 20_000).forEach(i -> put("folder" + i % 300 + "/" + i));

        Listing page = list(ranges(), new Listing.Request("box", "", "/", "", 200));

        assertThat(page.commonPrefixes()).hasSize(200);
        assertThat(scans).hasValueLessThanOrEqualTo(2 * 16);
    }

    @Provide
    Arbitrary<Set<String>> keys() {
        return text(1, 4).set().ofMaxSize(120);
    }

    @Provide
    Arbitrary<String> fragments() {
        return Arbitraries.oneOf(Arbitraries.just(""), text(1, 2));
    }

    /** The last two sort one way in UTF-16 and the other in UTF-8. */
    private static Arbitrary<String> text(int least, int most) {
        return Arbitraries.of("a", "/", "\0", "\uFF21", "\uD83D\uDE00")
                .list()
                .ofMinSize(least)
                .ofMaxSize(most)
                .map(letters -> String.join("", letters));
    }

    private static String rolledUp(String key, String prefix, String delimiter) {
        int at = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
        return at < 0 ? key : key.substring(0, at + delimiter.length());
    }

    private void splitInto(int count) {
        while (shards.size() < count) {
            MemoryShard widest = shards.removeFirst();
            shards.addAll(List.of(widest, widest.split()));
        }
    }

    private List<HashRange> ranges() {
        return shards.stream().map(MemoryShard::range).toList();
    }

    private void put(String key) {
        shardOf(KeyHash.of("box/" + key)).put(key, "");
    }

    private MemoryShard shardOf(KeyHash hash) {
        return shards.stream()
                .filter(shard -> shard.range().contains(hash))
                .findAny()
                .orElseThrow();
    }

    private Listing list(List<HashRange> map, Listing.Request request) {
        ShardScanner source = (hash, scan, _) -> {
            Scanned scanned = shardOf(hash).view().scan(scan);
            scans.incrementAndGet();
            entriesSent.addAndGet(scanned.getEntriesCount());
            return scanned;
        };

        return ScatterScan.list(source, map, request, Deadline.after(Duration.ofMinutes(1)));
    }
}
