package dev.driftwood.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ShardsInMemory;
import dev.driftwood.store.shard.CommonPrefixRollUp;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.wire.IndexCommand;
import dev.driftwood.store.wire.IndexEntry;
import dev.driftwood.store.wire.IndexId;
import dev.driftwood.store.wire.RangeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Ranges hold about four names here, so that every level splits and empties. */
class RangeListTest {
    private static final IndexId INDEX =
            IndexId.newBuilder().setBucket("box").setGeneration(1).build();
    private static final CommonPrefixRollUp ALL = new CommonPrefixRollUp("box/", "");

    private final ShardsInMemory shards = new ShardsInMemory(4, 100);

    private static final class Crash extends RuntimeException {}

    @ParameterizedTest
    @MethodSource("seeds")
    void itIsASortedSetThoughClientsCrashAtAnyStepAndTheirStepsArriveAgainLate(int seed) throws NotApplied {
        var random = new Random(seed);
        List<RangeList> clients = List.of(client(), client(), client());
        var expected = new TreeSet<String>();
        var steps = new ArrayList<IndexCommand>();
        ShardsInMemory.Interceptor crashing = (_, _, encoded) -> {
            IndexCommand command = RowDecoder.parse(encoded, IndexCommand.parser());
            if (!changesAName(command)) {
                steps.add(command);
            }
            if (random.nextInt(12) == 0) {
                throw new Crash();
            }
        };
        for (int i = 0; i < 1500; i++) {
            boolean adds = expected.isEmpty() || random.nextInt(10) < (i / 300 % 2 == 0 ? 9 : 1);
            String name = adds ? randomName(random) : List.copyOf(expected).get(random.nextInt(expected.size()));
            shards.interceptor = crashing;
            boolean isPresent = change(clients.get(random.nextInt(3)), name, adds);
            var _ = isPresent ? expected.add(name) : expected.remove(name);
            if (!steps.isEmpty()) {
                IndexCommand late = steps.get(random.nextInt(steps.size()));
                shards.apply(new KeyHash(late.getRange().getId()), IndexMachine.ID, late.toByteString());
            }
            if (random.nextInt(8) == 0) {
                String from = randomName(random);
                assertThat(read(clients.get(random.nextInt(3)), from, 20))
                        .isEqualTo(expected.tailSet(from).stream().limit(20).toList());
            }
        }
        assertThat(read(client(), "box/", 10_000)).containsExactlyElementsOf(expected);
    }

    static IntStream seeds() {
        return IntStream.range(0, 25);
    }

    @Test
    void aNodeThatKnowsNoRangeFindsANameThroughTheDirectories() {
        var wide = new ShardsInMemory(4, 1000);
        client(wide).add(entries(IntStream.range(1000, 1040)), deadline());
        IntStream.range(1040, 5000).forEach(number -> client(wide).add(entries(IntStream.of(number)), deadline()));
        wide.calls.set(0);

        assertThat(read(client(wide), "box/4321", 1)).containsExactly("box/4321");

        assertThat(wide.calls).as("one for each level").hasValue(3);
    }

    @Test
    void rangesThatHaveBeenEmptiedAreNotWalkedThrough() {
        RangeList list = client();
        IntStream.range(1000, 1500).forEach(number -> list.add(entries(IntStream.of(number)), deadline()));
        list.remove(entries(IntStream.range(1000, 1499)), deadline());
        shards.calls.set(0);

        assertThat(read(list, "box/", 10)).containsExactly("box/1499");

        assertThat(shards.calls).hasValueLessThan(10);
    }

    @Test
    void aNameIsNotRemovedIfItHasBeenAddedWithAHigherValue() {
        RangeList list = client();
        list.add(List.of(entry("box/a", 7)), deadline());
        list.add(List.of(entry("box/a", 3)), deadline());

        list.remove(List.of(entry("box/a", 6)), deadline());
        assertThat(read(list, "box/", 10)).containsExactly("box/a");

        list.remove(List.of(entry("box/a", 7)), deadline());
        assertThat(read(list, "box/", 10)).isEmpty();
    }

    /** Returns whether the name is in the set afterwards. */
    private boolean change(RangeList client, String name, boolean adds) {
        BiConsumer<List<IndexEntry>, Deadline> change = adds ? client::add : client::remove;
        try {
            change.accept(List.of(entry(name, 0)), deadline());
            shards.interceptor = (_, _, _) -> {};
            return adds;
        } catch (Crash _) {
            shards.interceptor = (_, _, _) -> {};
            return read(client(), name, 1).contains(name);
        }
    }

    private static boolean changesAName(IndexCommand command) {
        return Stream.of(command.getAdd(), command.getRemove())
                .flatMap(entries -> entries.getEntriesList().stream())
                .anyMatch(entry -> entry.getValue() == 0);
    }

    private static String randomName(Random random) {
        return "box/" + random.nextInt(400) + (random.nextInt(4) == 0 ? "\0" : "");
    }

    private static List<String> read(RangeList list, String from, int limit) {
        return list.read(ALL, ByteString.copyFromUtf8(from), limit, deadline()).stream()
                .map(ByteString::toStringUtf8)
                .toList();
    }

    private static List<IndexEntry> entries(IntStream numbers) {
        return numbers.mapToObj(number -> entry("box/" + number, 0)).toList();
    }

    private static IndexEntry entry(String name, long value) {
        return IndexEntry.newBuilder()
                .setName(ByteString.copyFromUtf8(name))
                .setValue(value)
                .build();
    }

    private RangeList client() {
        return client(shards);
    }

    private static RangeList client(ShardsInMemory shards) {
        IntFunction<RangeAddress> firstRange = level -> RangeAddress.newBuilder()
                .setIndex(INDEX)
                .setId(RangeIds.firstOf(INDEX, 0, 0, level))
                .build();
        return new RangeList(new RangeCalls(shards), new RangeCache(), firstRange, 0);
    }

    private static Deadline deadline() {
        return Deadline.after(Duration.ofMinutes(1));
    }
}
