package dev.driftwood.continuation.overlay;

import static dev.driftwood.continuation.overlay.KeyOrder.BY_UTF8;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.ListedPage;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** What one listing showed of the committed objects. A run may list very many, so each key is kept only as a hash. */
record ListingReadRecord(ListedPage page) {
    private static final int MAX_WITNESSES = 128;

    /** @param deleted the keys that the run's own deletes take out of the listing */
    static ListingReadRecord of(Effect.List list, boolean isProbe, List<String> deleted, EffectAnswer.Listing listing) {
        var blank = blankFor(list).setIsProbe(isProbe);
        if (list.asFolder()) {
            deleted.forEach(key -> blank.addDeletedKeyHashes(hashOf(key)));
        }
        return new ListingReadRecord(blank.build()).showing(listing);
    }

    /** It covers every key that the listing could have reached, and agrees with nothing. */
    static ListingReadRecord unknown(Effect.List list) {
        return new ListingReadRecord(
                blankFor(list).setIsUnknown(true).setIsOutdated(true).build());
    }

    static ListingReadRecord outdated(ByteString shown) {
        try {
            return new ListingReadRecord(
                    ListedPage.newBuilder().mergeFrom(shown).setIsOutdated(true).build());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("a listed page is malformed", e);
        }
    }

    private static ListedPage.Builder blankFor(Effect.List list) {
        return ListedPage.newBuilder()
                .setPrefix(list.prefix())
                .setAfter(list.after())
                .setLimit(list.limit())
                .setAsFolder(list.asFolder());
    }

    ListingReadRecord showing(EffectAnswer.Listing listing) {
        var shown = page.toBuilder().clearKeyHashes().clearVersions().clearLast();
        if (page.getAsFolder()) {
            keysOfEachName(listing).keySet().forEach(name -> shown.addKeyHashes(hashOf(name)));
        } else {
            listing.entries()
                    .forEach(entry -> shown.addKeyHashes(hashOf(entry.key())).addVersions(entry.version()));
        }
        // A folder that exists by a grant hides what is in it.
        boolean isPartial = page.getIsProbe() && listing.entries().stream().anyMatch(entry -> entry.version() == 0);
        if (isPartial || listing.entries().size() == page.getLimit()) {
            shown.setLast(listing.entries().getLast().key());
        }
        return new ListingReadRecord(shown.build());
    }

    private Map<String, List<String>> keysOfEachName(EffectAnswer.Listing listing) {
        Set<Long> deleted = Set.copyOf(page.getDeletedKeyHashesList());
        Map<String, List<String>> byName = new LinkedHashMap<>();
        for (var entry : listing.entries()) {
            boolean standsForItself = page.getIsProbe() || deleted.contains(hashOf(entry.key()));
            byName.computeIfAbsent(
                            standsForItself ? entry.key() : nameIn(page.getPrefix(), entry.key()),
                            _ -> new ArrayList<>())
                    .add(entry.key());
        }
        return byName;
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
     * For each name that it shows, the hashes of some keys in a later answer. A folder exists for as long as one of those does, whatever
     * becomes of its others, which the page does not cover.
     */
    List<long[]> witnessesIn(EffectAnswer.Listing now) {
        if (!page.getAsFolder() || page.getKeyHashesCount() == 0) {
            return List.of();
        }
        Collection<List<String>> groups = question().takesAnyEntry()
                ? List.of(now.entries().stream()
                        .map(EffectAnswer.Listing.Entry::key)
                        .toList())
                : keysOfEachName(now).values();
        return groups.stream()
                .map(keys -> keys.stream()
                        .limit(MAX_WITNESSES)
                        .mapToLong(ListingReadRecord::hashOf)
                        .toArray())
                .toList();
    }

    /** Whether it asks only if its folder exists, and the answer rests on an object rather than on a grant or a bucket. */
    boolean isProvedByOneKeyOf(EffectAnswer now) {
        return question().takesAnyEntry()
                && now instanceof EffectAnswer.Listing(var entries)
                && entries.stream().anyMatch(entry -> entry.version() != 0);
    }

    Effect.List questionForWitnesses() {
        return new Effect.List(page.getPrefix(), "", MAX_WITNESSES, true);
    }

    /** For a key that it covers. */
    boolean agreesWith(String key, StoredKey found) {
        if (page.getIsUnknown()) {
            return false;
        }
        int at = page.getKeyHashesList().indexOf(hashOf(key));
        return at < 0
                ? !found.getExists()
                : found.getExists() && (page.getAsFolder() || page.getVersions(at) == found.getVersion());
    }

    /** @param now a later answer to its question */
    boolean isOutdatedBy(EffectAnswer now) {
        return page.getIsOutdated()
                || !(now instanceof EffectAnswer.Listing listing && showsTheSameAs(showing(listing).page));
    }

    private boolean showsTheSameAs(ListedPage other) {
        if (question().takesAnyEntry()) {
            return page.getKeyHashesCount() == other.getKeyHashesCount();
        }
        // One that has filled up hides the names that now come after it.
        return (page.hasLast() || !other.hasLast())
                && page.getKeyHashesList().equals(other.getKeyHashesList())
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
