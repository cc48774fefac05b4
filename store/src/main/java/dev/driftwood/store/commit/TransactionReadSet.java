package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.MadeFrom;
import java.util.Map;
import java.util.Optional;

/** What the writer of a {@link ChangeSet} has read. The defaults suit one that has only looked up each of some keys once. */
public interface TransactionReadSet {
    /** The first state that it found of each key. */
    Map<ObjectName, KeyStamp> oldest();

    /** The last version that it found, of the keys that it saw change. */
    default Map<ObjectName, Long> newest() {
        return Map.of();
    }

    /** The versions of further keys, which it found too long ago to be run again for them. */
    default Map<ObjectName, Long> fromEarlierSteps() {
        return Map.of();
    }

    /**
     * Its time, its workflow and its ranges, and whether earlier steps have read more than their keys.
     *
     * @param listsKeys whether the write names the keys that this run has found. If not, the ranges must cover them
     */
    default MadeFrom describe(boolean listsKeys) {
        return MadeFrom.getDefaultInstance();
    }

    /** Of these outputs, one that is from a later state of what an earlier step found, which no second run could mend. */
    default Optional<ObjectName> findOvertaken(Map<ObjectName, MadeFrom> outputs) {
        return Optional.empty();
    }

    /** Whether it has read more than those keys, as by a listing. */
    default boolean hasOthers() {
        return false;
    }

    /** Reads those others again. */
    default boolean haveOthersChanged() {
        return false;
    }

    /** Whether the changes may be committed only by a staged transaction, which has found the writer's listings unchanged. */
    default boolean checksListings() {
        return false;
    }

    /** Lists again, for a transaction that has all its rows. An older transaction that is about to change a listing counts as having done so. */
    default boolean haveListingsChangedFor(Transaction staged) {
        return false;
    }

    /** A version that the output had before the writer read anything, or 0. */
    default long versionBeforeReading(ObjectName output) {
        return 0;
    }

    /** Says that the conflict which follows arose because this output may be from later inputs. */
    default void noteHeldBackAt(ObjectName output) {}

    /** The ids of the buckets that the writer has met, by their names. It writes to no other bucket of such a name. */
    default Map<String, Long> bucketIds() {
        return Map.of();
    }
}
