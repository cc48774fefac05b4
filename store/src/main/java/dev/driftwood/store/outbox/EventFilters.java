package dev.driftwood.store.outbox;

import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.Subscription;
import io.netty.util.AsciiString;
import java.util.List;

/** What an {@link EventFilter} lets through. */
public final class EventFilters {
    private EventFilters() {}

    public static EventFilter of(Subscription subscription) {
        return EventFilter.newBuilder()
                .setPrefix(subscription.getPrefix())
                .addAllSuffixes(subscription.getSuffixesList())
                .setSkipsWrites(subscription.getSkipsWrites())
                .setTakesDeletes(subscription.getTakesDeletes())
                .build();
    }

    public static boolean passes(EventFilter filter, String object, boolean isDelete) {
        return (isDelete ? filter.getTakesDeletes() : !filter.getSkipsWrites()) && coversName(filter, object);
    }

    static boolean coversName(EventFilter filter, String object) {
        return object.startsWith(filter.getPrefix()) && coversEnding(filter, object);
    }

    /** Whether every change that passes the narrower one passes the wider one too. */
    public static boolean includes(EventFilter wider, EventFilter narrower) {
        return includesNames(wider, narrower)
                && (narrower.getSkipsWrites() || !wider.getSkipsWrites())
                && (wider.getTakesDeletes() || !narrower.getTakesDeletes());
    }

    /** The same for the names alone, whatever is done to them. */
    public static boolean includesNames(EventFilter wider, EventFilter narrower) {
        List<String> endings = narrower.getSuffixesCount() == 0 ? List.of("") : narrower.getSuffixesList();
        return narrower.getPrefix().startsWith(wider.getPrefix())
                && endings.stream().allMatch(ending -> coversEnding(wider, ending));
    }

    private static boolean coversEnding(EventFilter filter, String name) {
        return filter.getSuffixesCount() == 0
                || filter.getSuffixesList().stream().anyMatch(suffix -> endsWith(name, suffix));
    }

    /** Only ASCII is folded, because replicas must agree whichever release of Unicode their JVMs have. */
    private static boolean endsWith(String name, String suffix) {
        return AsciiString.regionMatchesAscii(name, true, name.length() - suffix.length(), suffix, 0, suffix.length());
    }
}
