package dev.driftwood.continuation.overlay;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * All that a run and its tasks have learnt of the committed objects. It only grows, and keeps the
 * oldest state of a key, on which the run depends, and the newest, which the run sees. For one thread.
 */
public final class ReadSet {
    private static final int HEAP_BYTES_OF_A_KEY = 96;

    /** In place of an id, for a name that has stood for two buckets. */
    private static final long NO_ONE_BUCKET = 0;

    private final Map<String, Long> bucketIds = new HashMap<>();
    private final Map<String, Sighting> sightings = new LinkedHashMap<>();
    private final Set<ListingReadRecord> pages = new LinkedHashSet<>();
    private boolean hasListed;
    private long heapBytes;

    public Reads pack() {
        return Reads.newBuilder()
                .addAllSightings(sightings.values())
                .addAllListed(pages.stream().map(ListingReadRecord::page).toList())
                .setHasListed(hasListed)
                .putAllBucketIds(bucketIds)
                .build();
    }

    /** Takes what another run has found as found by this one. */
    public void join(Reads more) {
        more.getSightingsList().forEach(seen -> add(seen, KeyReadMerge::joined));
        more.getListedList().forEach(page -> add(new ListingReadRecord(page)));
        hasListed |= more.getHasListed();
        more.getBucketIdsMap().forEach(this::noteBucket);
    }

    /** Whether another run has found some key in another state than this one last did. */
    public boolean disagreesWith(Reads other) {
        return other.getSightingsList().stream()
                .anyMatch(seen -> latest(seen.getKey())
                        .filter(own -> !Overlay.answerTo(own).equals(Overlay.answerTo(seen.getFirst())))
                        .isPresent());
    }

    public Map<String, Long> bucketIds() {
        return Collections.unmodifiableMap(bucketIds);
    }

    public void noteBucket(String name, long id) {
        bucketIds.merge(name, id, (known, _) -> known == id ? id : NO_ONE_BUCKET);
    }

    /** In the order of their first look-ups. */
    public List<Sighting> sightings() {
        return List.copyOf(sightings.values());
    }

    /** If so, the sightings are not all that it has learnt. */
    public boolean hasListed() {
        return hasListed;
    }

    /** Whether a listing has shown it names, or whether there are any. */
    public boolean hasPages() {
        return !pages.isEmpty();
    }

    /** Repeats its look-ups, and compares. */
    public boolean hasAKeyChanged(Function<String, StoredKey> committed) {
        return sightings.values().stream()
                .anyMatch(seen -> KeyCommit.checkOf(seen).isOutdatedBy(committed.apply(seen.getKey())));
    }

    /** Repeats its listings, and compares. */
    public boolean hasAPageChanged(Function<Effect.List, EffectAnswer> committed) {
        return pages.stream().anyMatch(page -> page.isOutdatedBy(committed.apply(page.question())));
    }

    /** Whether all its pages were true at one moment during this call. */
    public boolean doPagesHoldTogether(RepeatedListings committed) {
        return new ListingSnapshotCheck(pages, committed).hold();
    }

    public static StoredKey latestOf(Sighting sighting) {
        return sighting.hasLatest() ? sighting.getLatest() : sighting.getFirst();
    }

    Set<ListingReadRecord> pages() {
        return Collections.unmodifiableSet(pages);
    }

    Optional<Sighting> of(String key) {
        return Optional.ofNullable(sightings.get(key));
    }

    Optional<StoredKey> first(String key) {
        return of(key).map(Sighting::getFirst);
    }

    Optional<StoredKey> latest(String key) {
        return of(key).map(ReadSet::latestOf);
    }

    StoredKey lookUp(String key, CommittedObjects committed) {
        StoredKey found = committed.lookUp(key);
        add(Sighting.newBuilder().setKey(key).setFirst(found).build(), KeyReadMerge::followedBy);
        return found;
    }

    /** @param isProbe whether the function will be shown no names */
    EffectAnswer list(Effect.List list, boolean isProbe, List<String> deleted, CommittedObjects committed) {
        hasListed = true;
        EffectAnswer answer = committed.list(list);
        if (!list.asksOnlyForItsBucket() && answer instanceof EffectAnswer.Listing listing) {
            add(ListingReadRecord.of(list, isProbe, deleted, listing));
        }
        return answer;
    }

    /**
     * Makes a check of the key stand for what listings have shown of it too. They show no deletions, so the state to check comes
     * from a look-up, with which every page has to agree.
     */
    void includeListingsOf(String key, CommittedObjects committed) {
        List<ListingReadRecord> covering =
                pages.stream().filter(page -> page.covers(key)).toList();
        if (covering.isEmpty() || !committed.isVisible(key)) {
            return;
        }
        StoredKey checked = first(key).orElseGet(() -> lookUp(key, committed));
        if (!covering.stream().allMatch(page -> page.agreesWith(key, checked))) {
            noteShownOtherwise(key);
        }
    }

    /** For a key that the run has looked up, and has been shown in another state too. No check of it will pass. */
    public void noteShownOtherwise(String key) {
        sightings.computeIfPresent(
                key, (_, seen) -> seen.toBuilder().setWasListedOtherwise(true).build());
    }

    /** What a listing has shown, for whoever uses the result of the run that made it. */
    public static ByteString pageOf(Effect.List list, EffectAnswer answer) {
        return answer instanceof EffectAnswer.Listing listing
                ? ListingReadRecord.of(list, list.isProbe(), List.of(), listing)
                        .page()
                        .toByteString()
                : ByteString.EMPTY;
    }

    /**
     * For another run's listing, which this one depends on and which has changed. No check of its listings will pass.
     *
     * @param shown from {@link #pageOf}. If it is empty, no check of a key within the listing will pass either
     */
    public void noteOutdatedPage(Effect.List list, ByteString shown) {
        add(shown.isEmpty() ? ListingReadRecord.unknown(list) : ListingReadRecord.outdated(shown));
    }

    long heapBytes() {
        return heapBytes;
    }

    private void add(ListingReadRecord page) {
        heapBytes += pages.add(page) ? page.heapBytes() : 0;
    }

    private void add(Sighting more, BinaryOperator<Sighting> merger) {
        heapBytes += sightings.containsKey(more.getKey())
                ? 0
                : HEAP_BYTES_OF_A_KEY + (long) more.getKey().length();
        sightings.merge(more.getKey(), more, merger);
    }
}
