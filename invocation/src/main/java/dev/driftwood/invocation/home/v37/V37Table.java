package dev.driftwood.invocation.home.v37;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.V37Intent;
import dev.driftwood.invocation.wire.V37Suspension;
import dev.driftwood.replication.Table;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** Adds the rows that only format V37 wrote: intents, and suspended entries. */
final class V37Table extends LedgerTable.Editor {
    private final Table table;

    V37Table(Table table) {
        super(table);
        this.table = table;
    }

    List<V37Intent> intents(Entry entry) {
        return IntStream.range(0, entry.getV37Intents())
                .mapToObj(
                        step -> table.get(intentKey(entry.getSequence(), step)).orElseThrow())
                .map(bytes -> parse(V37Intent.parser(), bytes))
                .toList();
    }

    void putIntent(long sequence, int step, V37Intent intent) {
        table.put(intentKey(sequence, step), intent.toByteString());
    }

    void suspend(Entry active, V37Suspension.Builder suspension) {
        table.delete(keyOf(active));
        Entry entry = update(active.toBuilder().setV37Suspension(suspension));
        save(withFirstActiveRaised(withSuspended(counters(), entry, 1), entry));
    }

    Entry resume(Entry.Builder suspended) {
        Entry entry = suspended.build();
        table.delete(keyOf(entry));
        Counters.Builder counters = withSuspended(counters(), entry, -1);
        save(counters.setFirstActive(Math.min(counters.getFirstActive(), entry.getSequence())));
        return update(suspended.clearV37Suspension());
    }

    @Override
    public Entry end(Entry unfinished, Ending ending, List<AppliedWrite> writes) {
        for (int step = 0; step < unfinished.getV37Intents(); step++) {
            table.delete(intentKey(unfinished.getSequence(), step));
        }
        return super.end(unfinished, ending, writes);
    }

    private static ByteString intentKey(long sequence, int step) {
        return key(V37_INTENT, sequence)
                .concat(ByteString.copyFrom(
                        ByteBuffer.allocate(Integer.BYTES).putInt(step).flip()));
    }
}
