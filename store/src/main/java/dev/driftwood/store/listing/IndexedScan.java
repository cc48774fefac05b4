package dev.driftwood.store.listing;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.index.IndexGone;
import dev.driftwood.store.index.NameIndex;
import dev.driftwood.store.shard.CommonPrefixRollUp;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Scans by reading names from an index, and asking their shards about them. Its cost follows the entries, and not the shards. */
final class IndexedScan {
    /** Bounds the memory for names beyond those of the result. */
    private static final int MAX_SPARE_NAMES = 1000;

    /** A search within one common prefix takes round trips of its own, which last as long as checking this many names together. */
    private static final int NAMES_FOR_A_SEARCH = 16;

    private final NameIndex index;
    private final ObjectExistenceCheck check;
    private final Consumer<ByteString> onDeadName;
    private final Deadline deadline;
    private int deadNamesLeft;

    /** @param mostDeadNames how many names without objects it may meet before it gives up */
    IndexedScan(
            NameIndex index,
            ObjectExistenceCheck check,
            int mostDeadNames,
            Consumer<ByteString> onDeadName,
            Deadline deadline) {
        this.index = index;
        this.check = check;
        this.deadNamesLeft = mostDeadNames;
        this.onDeadName = onDeadName;
        this.deadline = deadline;
    }

    /**
     * Returns nothing if the index is gone, or has too many names of deleted objects. It says that there is more if the index has
     * another name, without asking that name's shard.
     */
    Optional<Scanned> run(Scan request) {
        try {
            return Optional.of(scan(request)).filter(_ -> deadNamesLeft >= 0);
        } catch (IndexGone _) {
            return Optional.empty();
        }
    }

    private Scanned scan(Scan request) {
        CommonPrefixRollUp rollUp = CommonPrefixRollUp.of(request);
        Scanned.Builder result = Scanned.newBuilder().setMore(true);
        ByteString from = rollUp.firstAfter(request.getAfterBytes());
        for (int dead = 0; result.getMore() && result.getEntriesCount() < request.getLimit() && deadNamesLeft >= 0; ) {
            int wanted = request.getLimit() - result.getEntriesCount() + Math.min(MAX_SPARE_NAMES, 2 * dead);
            List<ByteString> names = index.read(rollUp, from, wanted + 1, deadline);
            List<ByteString> checked = names.subList(0, Math.min(wanted, names.size()));
            Map<ByteString, Scanned.Entry> objects = check.find(checked, request, deadline);
            int used = 0;
            while (used < checked.size() && result.getEntriesCount() < request.getLimit()) {
                ByteString name = checked.get(used++);
                Optional<Scanned.Entry> entry = entryFor(name, Optional.ofNullable(objects.get(name)), request);
                entry.ifPresent(result::addEntries);
                dead += entry.isEmpty() ? 1 : 0;
            }
            result.setMore(used < names.size());
            from = used == 0 ? from : rollUp.firstAfter(names.get(used - 1));
        }
        return result.build();
    }

    private Optional<Scanned.Entry> entryFor(ByteString name, Optional<Scanned.Entry> object, Scan request) {
        if (object.isEmpty()) {
            deadNamesLeft--;
            onDeadName.accept(name);
        }
        Optional<ByteString> common = CommonPrefixRollUp.of(request).commonPrefixOf(name);
        return common.isEmpty()
                ? object
                : common.filter(prefix -> object.isPresent() || hasAnObject(prefix, request))
                        .map(prefix ->
                                Scanned.Entry.newBuilder().setName(prefix).build());
    }

    private boolean hasAnObject(ByteString prefix, Scan like) {
        deadNamesLeft -= NAMES_FOR_A_SEARCH;
        return scan(like.toBuilder()
                                .setPrefixBytes(prefix)
                                .clearDelimiter()
                                .clearAfter()
                                .setLimit(1)
                                .build())
                        .getEntriesCount()
                > 0;
    }
}
