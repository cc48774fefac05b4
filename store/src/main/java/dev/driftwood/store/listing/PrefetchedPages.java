package dev.driftwood.store.listing;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that walks have fetched for their later pages. Each is handed out once, and only to the walk that fetched it, so it was
 * read after that walk began. Thread-safe.
 */
final class PrefetchedPages {
    /** A walk that takes longer over its pages gains little from having them ready. */
    static final Duration LIFE = Duration.ofSeconds(30);

    /** The objects of a parsed entry, beside its bytes. */
    private static final int OVERHEAD_PER_ENTRY = 320;

    private final MonotonicClock clock;
    private final Map<Position, Window> windows = new ConcurrentHashMap<>();

    private record Position(long walk, Scan nextPage) {}

    /** @param pages how many were fetched together */
    record Window(List<Scanned.Entry> entries, boolean more, int pages, Budget.Lease memory, Deadline expiry) {}

    PrefetchedPages(MonotonicClock clock) {
        this.clock = clock;
    }

    Window windowOf(Scanned scanned, int pages, Budget.Lease memory) {
        memory.shrinkTo((long) scanned.getSerializedSize() + (long) scanned.getEntriesCount() * OVERHEAD_PER_ENTRY);
        return new Window(
                List.copyOf(scanned.getEntriesList()), scanned.getMore(), pages, memory, Deadline.after(clock, LIFE));
    }

    /** What the page before this one has left, which may be no entry. The caller passes it to {@link #nextPage}, or frees its memory. */
    Optional<Window> take(long walk, Scan page) {
        return Optional.ofNullable(windows.remove(new Position(walk, page)));
    }

    /** Keeps the rest of the window for the page that follows. */
    Scanned nextPage(long walk, Scan page, Window window) {
        List<Scanned.Entry> all = window.entries();
        List<Scanned.Entry> shown = all.subList(0, Math.min(page.getLimit(), all.size()));
        List<Scanned.Entry> rest = shown.size() == all.size() ? List.of() : all.subList(shown.size(), all.size());
        boolean more = window.more() || !rest.isEmpty();
        if (!more) {
            window.memory().close();
        } else {
            Scan next = page.toBuilder()
                    .setAfter(shown.getLast().getName().toStringUtf8())
                    .build();
            if (rest.isEmpty()) {
                window.memory().shrinkTo(next.getSerializedSize());
            }
            free(windows.put(
                    new Position(walk, next),
                    new Window(rest, window.more(), window.pages(), window.memory(), window.expiry())));
        }
        return Scanned.newBuilder().addAllEntries(shown).setMore(more).build();
    }

    void dropExpired() {
        windows.forEach((position, window) -> {
            if (window.expiry().hasPassed()) {
                free(windows.remove(position));
            }
        });
    }

    private static void free(@Nullable Window window) {
        if (window != null) {
            window.memory().close();
        }
    }
}
