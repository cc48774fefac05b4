package dev.driftwood.continuation.overlay;

import static dev.driftwood.continuation.overlay.KeyOrder.BY_UTF8;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.EffectAnswer.Listing.Entry;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A listing of the committed objects, with a run's own writes in their places.
 *
 * @param bases what the run's writes to a key build on
 */
record MergedListing(
        Map<String, PendingKeyWrite> drafts,
        Beneath committed,
        Predicate<String> isVisible,
        Function<String, StoredKey> bases) {
    interface Beneath {
        /** @param deleted the keys of the answer that the run will not be shown */
        EffectAnswer list(Effect.List list, List<String> deleted);
    }

    EffectAnswer answer(Effect.List list) {
        String prefix = prefixOf(list);
        List<PendingKeyWrite> within = drafts.values().stream()
                .filter(draft -> draft.key().startsWith(prefix)
                        && BY_UTF8.compare(draft.key(), list.after()) > 0
                        && isVisible.test(draft.key()))
                .toList();
        List<String> deleted = within.stream()
                .filter(PendingKeyWrite::isDeleted)
                .map(PendingKeyWrite::key)
                .toList();
        EffectAnswer stored = list.takesAnyEntry() && deleted.size() < within.size()
                ? new EffectAnswer.Listing(List.of())
                : committed.list(
                        new Effect.List(list.prefix(), list.after(), list.limit() + deleted.size(), list.asFolder()),
                        deleted);
        if (!(stored instanceof EffectAnswer.Listing(var entries))) {
            return stored;
        }
        NavigableMap<String, Entry> merged = new TreeMap<>(BY_UTF8);
        entries.forEach(entry -> merged.put(entry.key(), entry));
        for (PendingKeyWrite draft : within) {
            if (draft.isDeleted()) {
                // An entry without a version is a folder that exists by a grant.
                merged.computeIfPresent(draft.key(), (_, entry) -> entry.version() == 0 ? entry : null);
            } else {
                merged.put(draft.key(), new Entry(draft.key(), 0, 0));
            }
        }
        return new EffectAnswer.Listing(merged.values().stream()
                .limit(list.limit())
                .map(entry -> numbered(entry, list))
                .toList());
    }

    /** A prefix without a slash names a bucket. The empty one is the root, which has only buckets in it. */
    static String prefixOf(Effect.List list) {
        return list.prefix().contains("/") ? list.prefix() : list.prefix() + "/";
    }

    /** Numbers cost a look-up, and make the key checked. A folder shows none, and needs only those of its own marker. */
    private Entry numbered(Entry entry, Effect.List list) {
        PendingKeyWrite draft = drafts.get(entry.key());
        if (draft == null
                || draft.isDeleted()
                || (list.asFolder() && !entry.key().equals(list.prefix()))) {
            return entry;
        }
        StoredKey base = bases.apply(entry.key());
        return new Entry(entry.key(), draft.version(base), draft.size(base));
    }
}
