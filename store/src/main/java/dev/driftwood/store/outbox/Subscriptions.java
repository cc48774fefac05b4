package dev.driftwood.store.outbox;

import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.Subscription;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Finds subscriptions in a copy of the catalog, and decodes them only when that copy has changed. Thread-safe. */
public final class Subscriptions {
    public static final CatalogSection<Subscription> SECTION =
            new CatalogSection<>("subscriptions", Subscription.parser());

    /** Every write is compared with all of them. */
    public static final int MAX_COUNT = 256;

    /** The revisions of two segments can be compared only by their eras. */
    private static final Comparator<Entry<Subscription>> BY_AGE = Comparator.<Entry<Subscription>>comparingInt(
                    entry -> RecoveryEpoch.of(entry.revision()).number())
            .thenComparing(Entry::modified);

    private record Decoded(CatalogSnapshot from, List<Entry<Subscription>> entries, List<Listener> listeners) {}

    private record Listener(long id, EventFilter filter) {}

    private volatile Optional<Decoded> last = Optional.empty();

    public List<Entry<Subscription>> all(CatalogSnapshot catalog) {
        return decode(catalog).entries();
    }

    public static List<Long> idsIn(CatalogSnapshot catalog) {
        return catalog.list(SECTION).stream()
                .map(entry -> entry.value().getId())
                .toList();
    }

    private Decoded decode(CatalogSnapshot catalog) {
        Decoded decoded = last.filter(known -> known.from().equals(catalog)).orElse(null);
        if (decoded == null) {
            List<Entry<Subscription>> entries = latestOfEachName(catalog.list(SECTION));
            List<Listener> listeners = entries.stream()
                    .map(Entry::value)
                    .filter(subscription -> !subscription.getIsStarting())
                    .map(subscription -> new Listener(subscription.getId(), EventFilters.of(subscription)))
                    .toList();
            decoded = new Decoded(catalog, entries, listeners);
            last = Optional.of(decoded);
        }
        return decoded;
    }

    /** A revival can lose one entry for a while, in which its name is given another slot. Only the later one then counts. */
    public static List<Entry<Subscription>> latestOfEachName(List<Entry<Subscription>> entries) {
        Map<String, Entry<Subscription>> byName = new LinkedHashMap<>();
        entries.forEach(entry -> byName.merge(entry.value().getName(), entry, BinaryOperator.maxBy(BY_AGE)));
        return List.copyOf(byName.values());
    }

    /** The ids of those that ask for this change of {@code BUCKET/KEY}. */
    public List<Long> matching(CatalogSnapshot catalog, String object, boolean isDelete) {
        return decode(catalog).listeners().stream()
                .filter(listener -> EventFilters.passes(listener.filter(), object, isDelete))
                .map(Listener::id)
                .toList();
    }
}
