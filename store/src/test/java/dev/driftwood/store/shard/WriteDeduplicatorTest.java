package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.MemoryTable;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteDeduplicatorTest {
    private static final WriteId ID = new WriteId(7, 5, 0);

    private final MemoryTable table = new MemoryTable();
    private final List<WriteId> runs = new ArrayList<>();

    @Test
    void aRepeatGetsTheFirstResultAndDoesNotRun() {
        WriteResult first = write(ID, 0);

        assertThat(write(ID, 5)).isEqualTo(first);
        assertThat(WriteDeduplicator.settle(table, ID, 0)).isEqualTo(first);
        assertThat(runs).containsExactly(ID);
    }

    @Test
    void idsThatDifferInAnyPartAreDifferentWrites() {
        List<WriteId> ids = List.of(ID, new WriteId(-7, 5, 0), new WriteId(7, 6, 0), new WriteId(7, 5, 1));
        ids.forEach(id -> write(id, 0));

        assertThat(runs).isEqualTo(ids);
    }

    @Test
    void aSettledWriteNeverRuns() {
        assertThat(WriteDeduplicator.settle(table, ID, 0)).isEqualTo(new WriteResult.Barred());

        assertThat(write(ID, 0)).isEqualTo(new WriteResult.Barred());
        assertThat(runs).isEmpty();
    }

    @Test
    void aWriteBelowTheHighestMarkIsRefusedWhateverMarkItCarries() {
        write(ID, 0);
        write(new WriteId(7, 9, 0), 6);

        assertThat(write(ID, 0)).isEqualTo(new WriteResult.Forgotten());
        assertThat(write(new WriteId(7, 4, 0), 0)).isEqualTo(new WriteResult.Forgotten());
        assertThat(runs).hasSize(2);
    }

    @Test
    void aMarkForgetsOnlyItsOwnWritersWritesBelowIt() {
        WriteId other = new WriteId(8, 0, 0);
        WriteResult othersResult = write(other, 0);
        for (int sequence = 0; sequence < 100; sequence++) {
            write(new WriteId(7, sequence, 0), sequence);
        }

        assertThat(table.size()).as("a mark and two results").isEqualTo(3);
        assertThat(write(other, 0)).isEqualTo(othersResult);
    }

    @Test
    void aMarkWithMuchToForgetRisesInStepsAndNoWriteRunsTwiceMeanwhile() {
        List<WriteId> ids = IntStream.range(0, 30)
                .mapToObj(i -> new WriteId(7, i / 3, i % 3))
                .toList();
        ids.forEach(id -> write(id, 0));
        table.fillEveryEntry();

        write(ids.getLast(), 10);
        assertThat(table.size())
                .as("a mark and the results of nine invocations")
                .isEqualTo(28);
        for (int round = 0; round < 9; round++) {
            ids.forEach(id -> write(id, 0));
            write(ids.getLast(), 10);
        }

        assertThat(runs).isEqualTo(ids);
        assertThat(table.size()).isOne();
    }

    private WriteResult write(WriteId id, long mark) {
        return WriteDeduplicator.apply(table, id, mark, () -> {
            runs.add(id);
            return new WriteResult.Written(runs.size(), 0, "");
        });
    }
}
