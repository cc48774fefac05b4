package dev.driftwood.continuation.overlay;

import static dev.driftwood.continuation.overlay.KeyOrder.BY_UTF8;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.ListedPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The versions that a run has learnt from listings. There may be very many, so each key is kept only as a hash. */
final class ListedVersions {
    private final List<ListedPage> pages = new ArrayList<>();
    private long heapBytes;

    List<ListedPage> all() {
        return List.copyOf(pages);
    }

    void add(ListedPage page) {
        pages.add(page);
        heapBytes += page.getSerializedSize() + (long) Long.BYTES * page.getVersionsCount();
    }

    void note(Effect.List list, EffectAnswer.Listing listing) {
        var page =
                ListedPage.newBuilder().setPrefix(MergedListing.prefixOf(list)).setAfter(list.after());
        listing.entries()
                .forEach(entry -> page.addKeyHashes(hashOf(entry.key())).addVersions(entry.version()));
        if (listing.entries().size() == list.limit()) {
            page.setLast(listing.entries().getLast().key());
        }
        add(page.build());
    }

    /** The version that the first page to cover the key showed, which is zero if it showed none. */
    Optional<Long> versionOf(String key) {
        return pages.stream()
                .filter(page -> key.startsWith(page.getPrefix())
                        && BY_UTF8.compare(key, page.getAfter()) > 0
                        && (!page.hasLast() || BY_UTF8.compare(key, page.getLast()) <= 0))
                .findFirst()
                .map(page -> {
                    int at = page.getKeyHashesList().indexOf(hashOf(key));
                    return at < 0 ? 0 : page.getVersions(at);
                });
    }

    long heapBytes() {
        return heapBytes;
    }

    private static long hashOf(String key) {
        return UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
