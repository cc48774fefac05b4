package dev.driftwood.continuation.overlay;

import static dev.driftwood.continuation.overlay.KeyOrder.BY_UTF8;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.ListedPage;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;

/** What one listing showed of the committed objects. A run may list very many, so each key is kept only as a hash. */
record ShownPage(ListedPage page) {
    static ShownPage of(Effect.List list, boolean isProbe, EffectAnswer.Listing listing) {
        var page = ListedPage.newBuilder()
                .setPrefix(list.prefix())
                .setAfter(list.after())
                .setLimit(list.limit())
                .setAsFolder(list.asFolder())
                .setIsProbe(isProbe);
        if (list.asFolder()) {
            listing.entries().stream()
                    .map(entry -> isProbe ? entry.key() : nameIn(list.prefix(), entry.key()))
                    .distinct()
                    .forEach(name -> page.addKeyHashes(hashOf(name)));
        } else {
            listing.entries()
                    .forEach(entry -> page.addKeyHashes(hashOf(entry.key())).addVersions(entry.version()));
        }
        // A folder that exists by a grant hides what is in it.
        boolean isPartial = isProbe && listing.entries().stream().anyMatch(entry -> entry.version() == 0);
        if (isPartial || listing.entries().size() == list.limit()) {
            page.setLast(listing.entries().getLast().key());
        }
        return new ShownPage(page.build());
    }

    Effect.List question() {
        return new Effect.List(page.getPrefix(), page.getAfter(), page.getLimit(), page.getAsFolder());
    }

    /** Whether it tells if there is such an object. */
    boolean covers(String key) {
        return key.startsWith(MergedListing.prefixOf(question()))
                && BY_UTF8.compare(key, page.getAfter()) > 0
                && (!page.hasLast() || (!page.getIsProbe() && BY_UTF8.compare(key, page.getLast()) <= 0))
                && !isInAShownFolder(key);
    }

    private boolean isInAShownFolder(String key) {
        String name = nameIn(page.getPrefix(), key);
        return page.getAsFolder()
                && !page.getIsProbe()
                && name.endsWith("/")
                && page.getKeyHashesList().contains(hashOf(name));
    }

    /**
     * The hash of one key for each name in a later answer. A folder exists for as long as that key does, whatever becomes of its
     * others, which the page does not cover.
     */
    LongStream witnessesIn(EffectAnswer.Listing now) {
        Map<String, String> byName = new HashMap<>();
        if (page.getAsFolder()) {
            now.entries()
                    .forEach(entry -> byName.putIfAbsent(
                            page.getIsProbe() ? entry.key() : nameIn(page.getPrefix(), entry.key()), entry.key()));
        }
        return byName.values().stream().mapToLong(ShownPage::hashOf);
    }

    /** For a key that it covers. */
    boolean agreesWith(String key, StoredKey found) {
        int at = page.getKeyHashesList().indexOf(hashOf(key));
        return at < 0
                ? !found.getExists()
                : found.getExists() && (page.getAsFolder() || page.getVersions(at) == found.getVersion());
    }

    /** @param now a later answer to its question */
    boolean isOutdatedBy(EffectAnswer now) {
        return !(now instanceof EffectAnswer.Listing listing
                && showsTheSameAs(of(question(), page.getIsProbe(), listing).page));
    }

    private boolean showsTheSameAs(ListedPage other) {
        if (question().takesAnyEntry()) {
            return page.getKeyHashesCount() == other.getKeyHashesCount();
        }
        return page.getKeyHashesList().equals(other.getKeyHashesList())
                && page.getVersionsList().equals(other.getVersionsList());
    }

    long heapBytes() {
        return page.getSerializedSize() + (long) Long.BYTES * page.getVersionsCount();
    }

    private static String nameIn(String folder, String key) {
        int slash = key.indexOf('/', folder.length());
        return slash < 0 ? key : key.substring(0, slash + 1);
    }

    static long hashOf(String key) {
        return UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
