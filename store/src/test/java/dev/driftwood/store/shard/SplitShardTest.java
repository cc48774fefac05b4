package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.MemoryShard.KEEP_REPLACED;
import static dev.driftwood.store.shard.MemoryShard.TICKET_LIFE;
import static dev.driftwood.store.shard.MemoryShard.appending;
import static dev.driftwood.store.shard.MemoryShard.putting;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitShardTest {
    /** More than one tick can look at. */
    private static final List<String> KEYS = IntStream.range(0, 3 * ExpiredRowCollector.MAX_ROWS_PER_TICK)
            .mapToObj(i -> "key" + i)
            .toList();

    private final MemoryShard lower = new MemoryShard();

    @Test
    void eachHalfKeepsItsOwnObjectsAndLeavesTheOthersFilesAlone() {
        KEYS.forEach(key ->
                lower.result(lower.uploaded(putting(key, key, Condition.ALWAYS).setTicket(lower.ticket()))));

        for (MemoryShard half : List.of(lower, lower.split())) {
            int own = (int) KEYS.stream().filter(half::owns).count();
            assertThat(half.view().arrivals(0, KEYS.size()))
                    .as("to fetch and to scrub")
                    .hasSize(own);
            half.age(TICKET_LIFE + 1);
            half.age(KEEP_REPLACED);
            half.sweep();

            assertThat(half.files).as("the halves share a disk").hasSize(KEYS.size());
            assertThat(KEYS).allMatch(key -> half.read(key).filter(key::equals).isPresent() == half.owns(key));
            assertThat(half.table.size())
                    .as("four rows an object, and the state")
                    .isEqualTo(4 * own + 1);
        }
    }

    /** Rewriting a table ends the sharing of its files, so by then it must not have the other half's bytes. */
    @Test
    void eachHalfDropsTheOthersBytesWithTheirNames() {
        KEYS.forEach(key -> lower.put(key, key));
        lower.age(TICKET_LIFE + 1);

        for (MemoryShard half : List.of(lower, lower.split())) {
            half.age(0);

            assertThat(half.table.size())
                    .as("two rows an object, and the state")
                    .isEqualTo(2 * KEYS.stream().filter(half::owns).count() + 1);
        }
    }

    /** A node whose map is old asks its own replica of the wrong half. */
    @Test
    void aReplacedVersionWhoseBytesWentToTheOtherHalfIsNotFound() {
        KEYS.forEach(key -> lower.put(key, "first"));
        KEYS.forEach(key -> lower.append(key, "second"));
        var _ = lower.split();

        lower.age(0);

        assertThat(KEYS).allMatch(key -> lower.read(key, 1, 0).isPresent() == lower.owns(key));
    }

    @Test
    void neitherHalfUsesAVersionAgain() {
        KEYS.forEach(key -> lower.put(key, "first"));
        KEYS.forEach(lower::delete);
        lower.age(KEEP_REPLACED);

        MemoryShard upper = lower.split();

        assertThat(KEYS)
                .map(key -> (lower.owns(key) ? lower : upper).put(key, "again"))
                .allMatch(result -> result instanceof WriteResult.Written written && written.version() > 2);
    }

    @Test
    void aWriteThatIsRepeatedAcrossTheSplitAppliesOnce() {
        List<Write.Builder> writes = IntStream.range(0, 40)
                .mapToObj(i -> i % 2 == 0
                        ? appending(KEYS.get(i), "line").setTicket(lower.ticket())
                        : appending(KEYS.get(i), "line").setNumbered(WriteCommands.numbered(new WriteId(7, i, 0), 0)))
                .toList();
        List<WriteResult> results = writes.stream().map(lower::result).toList();

        MemoryShard upper = lower.split();

        for (int i = 0; i < writes.size(); i++) {
            MemoryShard owner = lower.owns(KEYS.get(i)) ? lower : upper;
            assertThat(owner.result(writes.get(i))).isEqualTo(results.get(i));
            assertThat(owner.read(KEYS.get(i))).contains("line");
        }
    }
}
