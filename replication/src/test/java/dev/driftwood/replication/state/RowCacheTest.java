package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    private static final int MACHINE = 1;
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final RowRing ring = new RowRing(16 << 10);
    private final RowCache cache = new RowCache(ring);
    private final MemoryTable table = new MemoryTable();
    private ApplyContext state = commit(KEY, "first");

    @Test
    void aRowIsAnsweredFromMemoryUntilItIsWritten() {
        assertThat(cached(KEY)).isEmpty();
        var _ = cache.filling(table, MACHINE, state).get(KEY);

        state = commit(ByteString.copyFromUtf8("other"), "any");
        assertThat(cached(KEY)).contains(table.get(KEY));

        state = commit(KEY, "second");
        assertThat(cached(KEY)).isEmpty();
    }

    @Test
    void aRowThatWasReadBeforeACommitIsNotKeptAfterIt() {
        TableView snapshot = cache.filling(new MemoryTable(), MACHINE, state);
        state = commit(KEY, "second");

        var _ = snapshot.get(KEY);

        assertThat(cached(KEY)).isEmpty();
    }

    @Test
    void aQueryNeverSeesRowsOfTwoStates() {
        var _ = cache.filling(table, MACHINE, state).get(KEY);

        var seen = cache.read(MACHINE, (view, _) -> {
            Optional<ByteString> before = view.get(KEY);
            var _ = cache.filling(table, MACHINE, commit(KEY, "second")).get(KEY);
            return List.of(before, view.get(KEY));
        });

        assertThat(seen).isEmpty();
    }

    @Test
    void databasesShareNoRows() {
        var _ = cache.filling(table, MACHINE, state).get(KEY);
        var other = new RowCache(ring);
        other.standAt(state);

        assertThat(other.read(MACHINE, (view, _) -> view.get(KEY))).isEmpty();
    }

    @Test
    void whateverIsCachedIsRightHoweverOftenTheRingWraps() {
        var random = new Random(1);
        int hits = 0;
        for (int step = 0; step < 200_000; step++) {
            ByteString key = ByteString.copyFromUtf8("k" + random.nextInt(120));
            switch (random.nextInt(4)) {
                case 0 -> state = commit(key, Integer.toString(step).repeat(random.nextInt(200)));
                case 1 ->
                    assertThat(cache.filling(table, MACHINE, state).get(key)).isEqualTo(table.get(key));
                default -> {
                    hits += cached(key).isPresent() ? 1 : 0;
                    cached(key).ifPresent(row -> assertThat(row).isEqualTo(table.get(key)));
                }
            }
        }

        assertThat(hits).isGreaterThan(10_000);
    }

    private Optional<Optional<ByteString>> cached(ByteString key) {
        return cache.read(MACHINE, (view, _) -> view.get(key));
    }

    private ApplyContext commit(ByteString key, String value) {
        cache.invalidate(List.of(RocksTable.storedKey(MACHINE, key)));
        table.put(key, ByteString.copyFromUtf8(value));
        var next = new ApplyContext(GroupId.of(1), 0, CommittedMembers.UNKNOWN, HashRange.ALL);
        cache.standAt(next);
        return next;
    }
}
