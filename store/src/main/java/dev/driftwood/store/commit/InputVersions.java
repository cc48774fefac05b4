package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.MadeFrom;
import dev.driftwood.store.wire.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps an output from going back in time. A version remembers the inputs that it was made from, and a shard holds back a write
 * that would replace it with one made from earlier inputs.
 *
 * <p><b>Why no output freezes.</b> The numbers only raise a suspicion. The writer then looks its inputs up again. If they are still
 * current, the version that it replaces was not made from any later state, whatever a revival or a restore has done to the numbers.
 */
final class InputVersions {
    /** A version with more than these lists none, and every write over it is suspect. */
    private static final int MAX_LISTED = 256;

    private final Map<ObjectName, KeyStamp> stamps;
    private final MadeFrom wire;
    private final StagedRowResolver rows;
    private final ShardPort shards;

    InputVersions(ChangeSet set, StagedRowResolver rows, ShardPort shards) {
        this.rows = rows;
        this.shards = shards;
        this.stamps = new LinkedHashMap<>(set.inputs());
        this.wire = encode(stamps);
    }

    private static MadeFrom encode(Map<ObjectName, KeyStamp> stamps) {
        MadeFrom.Builder wire = MadeFrom.newBuilder();
        if (stamps.size() > MAX_LISTED) {
            return wire.setIsUnlisted(true).build();
        }
        stamps.forEach((name, stamp) -> wire.addKeyHashes(name.hash().value()).addVersions(stamp.version()));
        return wire.build();
    }

    /** An append replaces nothing. */
    void noteIn(Write.Builder write) {
        if (!stamps.isEmpty() && (write.hasPut() || write.hasDelete())) {
            write.setMadeFrom(wire);
        }
    }

    Optional<ObjectName> findChanged(Deadline deadline) {
        return shards
                .inParallel(
                        List.copyOf(stamps.entrySet()),
                        input -> Optional.of(input.getKey())
                                .filter(name ->
                                        !KeyStamp.of(rows.look(name, deadline)).readsAs(input.getValue())))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }
}
