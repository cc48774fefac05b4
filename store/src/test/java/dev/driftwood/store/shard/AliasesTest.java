package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import org.junit.jupiter.api.Test;

/** What remembering ids at the written shard costs, and where it is wrong. */
class AliasesTest {
    private static final int CALLS = 10_000;

    private final MemoryShard shard = new MemoryShard();

    @Test
    void eachCallLeavesTwoRowsForADay() {
        for (int call = 0; call < CALLS; call++) {
            append(new WriteId(1, call, 0, call + 1, 0));
        }
        long bytes = 0;
        int rows = 0;
        for (var row : shard.table.scan(ByteString.copyFromUtf8("i"), ByteString.copyFromUtf8("k"))) {
            bytes += row.key().size() + row.value().size();
            rows++;
        }
        assertThat(rows).isEqualTo(2 * CALLS);
        assertThat(bytes).isEqualTo(34L * CALLS);
    }

    /** As a trigger's id is, whose serial a revival gives out again. */
    @Test
    void anIdThatIsRightlyUsedAgainAfterARevivalIsRefused() {
        append(new WriteId(1, 0, 0, 7, 0));

        assertThat(append(new WriteId(2, 0, 0, 7, 1))).isInstanceOf(WriteResult.Rejected.class);
    }

    /** Its record is kept from its end, which an outage can put off. The row's day runs from its first write. */
    @Test
    void aResendWritesAgainOnceTheRowHasAgedOut() {
        append(new WriteId(1, 0, 0, 7, 0));
        shard.age(Ageing.ALIAS_LIFE.toMillis() + 1);

        assertThat(append(new WriteId(2, 0, 0, 7, 1))).isInstanceOf(WriteResult.Written.class);
    }

    private WriteResult append(WriteId id) {
        return shard.result(MemoryShard.appending("log", "x").setNumbered(Commands.numbered(id, id.sequence())));
    }
}
