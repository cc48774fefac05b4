package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.OutputProvenance;
import dev.driftwood.store.wire.Applied;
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
 * Nor was a version that the writer found before it read anything, so inputs that never rest cost only a second run.
 */
final class StaleOutputGuard {
    private final TransactionReadSet inputs;
    private final Map<ObjectName, KeyStamp> stamps;
    private final Map<ObjectName, Long> earlier;
    private final boolean hasEarlierSteps;
    private final MadeFrom wire;
    private final StagedRowResolver rows;
    private final ShardPort shards;

    StaleOutputGuard(ChangeSet set, StagedRowResolver rows, ShardPort shards) {
        this.rows = rows;
        this.shards = shards;
        this.inputs = set.inputs();
        this.stamps = inputs.oldest();
        this.earlier = inputs.fromEarlierSteps();
        boolean listsKeys = !inputs.hasOthers() && stamps.size() + earlier.size() <= OutputProvenance.MAX_LISTED;
        MadeFrom described = inputs.describe(listsKeys);
        this.hasEarlierSteps = !earlier.isEmpty() || described.getIsUnlisted();
        MadeFrom.Builder keys = listsKeys
                ? encode(stamps, inputs.newest())
                : encode(Map.of(), Map.of()).setIsUnlisted(true);
        this.wire = keys.mergeFrom(described).build();
    }

    /** A write is judged by the oldest state that it may be made from, and remembered by the newest. */
    private MadeFrom.Builder encode(Map<ObjectName, KeyStamp> listed, Map<ObjectName, Long> newest) {
        Map<ObjectName, Long> oldest = new LinkedHashMap<>(earlier);
        listed.forEach((name, stamp) -> oldest.put(name, stamp.version()));
        MadeFrom.Builder wire = MadeFrom.newBuilder();
        oldest.forEach((name, version) -> wire.addKeyHashes(name.hash().value()).addVersions(version));
        if (!newest.isEmpty()) {
            oldest.forEach((name, version) -> wire.addNewestVersions(newest.getOrDefault(name, version)));
        }
        return wire;
    }

    TransactionReadSet asRead() {
        return inputs;
    }

    /** An append replaces nothing, and the system's own objects have no rival writers. */
    void noteIn(ObjectName output, Write.Builder write) {
        if ((wire.getIsUnlisted() || wire.getKeyHashesCount() > 0)
                && !output.bucket().equals(ObjectName.SYSTEM_BUCKET)
                && (write.hasPut() || write.hasDelete())) {
            // What an earlier step found is older than any look at the output, so the shard has to compare it.
            write.setMadeFrom(
                    wire.toBuilder().setClearedThrough(hasEarlierSteps ? 0 : inputs.versionBeforeReading(output)));
        }
    }

    boolean wasFoundBeforeReading(ObjectName output, Applied refusal) {
        return refusal.getMayBeOlderThan() <= inputs.versionBeforeReading(output);
    }

    /** Returns an input that has changed, or the output if that input has no name. */
    Optional<ObjectName> findChangedFor(ObjectName output, Deadline deadline) {
        // Such a transaction commits only if all its inputs are current. To read them here would be to wait for its own
        // rows.
        if (inputs.checksListings()) {
            return Optional.empty();
        }
        Optional<ObjectName> changed =
                findChanged(deadline).or(() -> Optional.of(output).filter(_ -> inputs.haveOthersChanged()));
        changed.ifPresent(_ -> inputs.noteHeldBackAt(output));
        return changed;
    }

    private Optional<ObjectName> findChanged(Deadline deadline) {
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
