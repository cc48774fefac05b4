package dev.driftwood.continuation.overlay;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.wire.ListedPage;
import dev.driftwood.continuation.wire.OverlayState;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The objects as one run sees them: what is {@link CommittedObjects}, beneath its own writes. Nobody else sees those until its
 * {@link #commits} are applied, all at once or not at all. For one thread.
 *
 * <p><b>Why no update is lost.</b> Whatever the function learns of a key comes from a look-up or a listing, and that includes the outcome of a
 * condition and the numbers that a write returns. A key that has been both looked up and written is committed only if it is
 * still as it was first found. So the function's view of it was current at the moment of the commit.
 *
 * <p><b>Why locks work.</b> Once a run has made any name exclusively, all that it has looked up is checked in that way. A name that it
 * made and removed again is committed as a deletion, which raises that key's version. So of two runs that overlap under one lock
 * only one commits, even if all that they have in common is a listing.
 */
public final class Overlay {
    private final ObservedVersions sightings = new ObservedVersions();
    private final ListedVersions listed = new ListedVersions();
    private final Map<String, PendingKeyWrite> drafts = new LinkedHashMap<>();
    private final long modifiedMillis;
    private long draftBytes;

    /** @param modifiedMillis the time that the function is told for what it has written */
    public Overlay(OverlayState state, long modifiedMillis) {
        this.modifiedMillis = modifiedMillis;
        state.getSightingsList().forEach(sightings::add);
        state.getListedList().forEach(listed::add);
        state.getDraftsList().forEach(draft -> put(new PendingKeyWrite(draft)));
    }

    public OverlayState pack() {
        return packDrafts()
                .addAllSightings(sightings.all())
                .addAllListed(listed.all())
                .build();
    }

    /** For a task of a fork, which reads its parent's writes. Afterwards {@link #join} what the task has found. */
    public OverlayState branch() {
        return packDrafts()
                .addAllSightings(sightings.all().stream()
                        .filter(sighting -> drafts.containsKey(sighting.getKey()))
                        .toList())
                .build();
    }

    private OverlayState.Builder packDrafts() {
        return OverlayState.newBuilder()
                .addAllDrafts(
                        drafts.values().stream().map(PendingKeyWrite::state).toList());
    }

    public List<Sighting> sightings() {
        return List.copyOf(sightings.all());
    }

    /** Whether the run has found the key in another state than this, so that a check of it would fail. */
    public boolean hasFoundOtherThan(String key, StoredKey now) {
        return new KeyCommit(key, sightings.first(key), Optional.empty(), 0).isOutdatedBy(now);
    }

    public List<ListedPage> listedPages() {
        return listed.all();
    }

    public void joinListed(List<ListedPage> pages) {
        pages.forEach(listed::add);
    }

    /** Takes what another run has found as found by this one. */
    public void join(List<Sighting> found) {
        found.forEach(sightings::add);
    }

    /** A key that the run has not written is looked up afresh each time, so a function can wait for one to change. */
    public EffectAnswer lookUp(String key, CommittedObjects committed) {
        PendingKeyWrite draft = drafts.get(key);
        if (draft == null) {
            return answerTo(sightings.note(key, committed.lookUp(key)));
        }
        if (draft.isDeleted()) {
            return new EffectAnswer.Missing();
        }
        StoredKey base = base(key, committed);
        return new EffectAnswer.Found(draft.version(base), draft.size(base), modifiedMillis);
    }

    public static EffectAnswer answerTo(StoredKey stored) {
        return stored.getExists()
                ? new EffectAnswer.Found(stored.getVersion(), stored.getSize(), stored.getModifiedMillis())
                : new EffectAnswer.Missing();
    }

    public EffectAnswer list(Effect.List list, CommittedObjects committed) {
        EffectAnswer answer = drafts.isEmpty()
                ? committed.list(list)
                : new MergedListing(drafts, committed, key -> base(key, committed)).answer(list);
        // A folder shows only names, and as on any file system, reading one guards nothing.
        if (!list.asFolder() && answer instanceof EffectAnswer.Listing listing) {
            listed.note(list, listing);
        }
        return answer;
    }

    /** The committed object, as the run last looked it up. */
    public Optional<EffectAnswer> lastFound(String key) {
        return sightings.latest(key).map(Overlay::answerTo);
    }

    public boolean hasWritten(String key) {
        return drafts.containsKey(key);
    }

    /** Whether {@link #locate} is needed for this read. Otherwise it is of a committed version. */
    public boolean covers(Effect.Read read) {
        return drafts.containsKey(read.key())
                && sightings
                        .latest(read.key())
                        .filter(base -> read.version() >= base.getNextVersion())
                        .isPresent();
    }

    /** The parts of a read, in order. */
    public List<ReadSegment> locate(Effect.Read read) {
        return covers(read)
                ? draftOf(read.key()).locate(read, sightings.latest(read.key()).orElseThrow())
                : List.of(new ReadSegment.Stored(read));
    }

    public EffectAnswer write(Effect.Mutation mutation, CommittedObjects committed) {
        String key = mutation.key();
        if (!holds(mutation.condition(), key, committed)) {
            return new EffectAnswer.ConditionFailed();
        }
        if (!drafts.containsKey(key)) {
            listed.versionOf(key).ifPresent(version -> dependOnListed(key, version, committed));
        }
        PendingKeyWrite draft = draftOf(key).after(mutation);
        EffectAnswer answer = new EffectAnswer.Written(0, 0);
        if (!mutation.isBlind()) {
            StoredKey base = base(key, committed);
            answer = new EffectAnswer.Written(draft.version(base), draft.size(base));
        }
        put(draft);
        return answer;
    }

    /** A listing shows no deletions, so the key is looked up. If it differs, what was listed counts as found first, and the commit conflicts. */
    private void dependOnListed(String key, long version, CommittedObjects committed) {
        StoredKey found = base(key, committed);
        if (version != (found.getExists() ? found.getVersion() : 0)) {
            var _ = sightings.note(
                    key,
                    StoredKey.newBuilder()
                            .setVersion(version)
                            .setExists(version != 0)
                            .build());
        }
    }

    /** A condition that holds for what the run has seen needs no look-up, since the commit checks it. */
    private boolean holds(Condition condition, String key, CommittedObjects committed) {
        if (condition instanceof Condition.Always) {
            return true;
        }
        boolean holdsAsSeen = !drafts.containsKey(key)
                && sightings
                        .latest(key)
                        .filter(seen -> condition.holdsFor(seen.getExists() ? seen.getVersion() : 0))
                        .isPresent();
        return holdsAsSeen
                || condition.holdsFor(lookUp(key, committed) instanceof EffectAnswer.Found found ? found.version() : 0);
    }

    /** Replaces the bytes at the end of a written key by the ticket of their upload, if there are more than {@code leastBytes}. */
    public void upload(String key, int leastBytes, Function<ByteString, ByteString> upload) {
        PendingKeyWrite draft = draftOf(key);
        if (draft.tail().size() > leastBytes) {
            put(draft.withTailUploaded(upload.apply(draft.tail())));
        }
    }

    /** About what it takes in memory, and no less than it takes on the wire. */
    public long heapBytes() {
        return sightings.heapBytes() + listed.heapBytes() + draftBytes;
    }

    /**
     * What to commit for this outcome, in the order of the first writes. If none of them has a content, it is enough to look each
     * key up again: versions only rise, so if all are as expected, there was a moment at which they all were.
     */
    public List<KeyCommit> commits(Outcome outcome) {
        boolean writes =
                outcome instanceof Outcome.Succeeded && drafts.values().stream().anyMatch(draft -> !cameAndWent(draft));
        List<KeyCommit> commits = new ArrayList<>();
        if (writes) {
            drafts.values().forEach(draft -> commits.add(commitOf(draft)));
        }
        boolean hasLocked =
                drafts.values().stream().anyMatch(draft -> draft.state().getIsLock());
        // A function that fails for having met two versions of a file would not have failed by itself.
        boolean metTwo =
                outcome instanceof Outcome.Failed failed && failed.code().equals(Outcome.Failed.CONFLICT);
        sightings.all().stream()
                .filter(seen ->
                        (hasLocked || (metTwo && seen.hasLatest())) && !(writes && drafts.containsKey(seen.getKey())))
                .forEach(seen ->
                        commits.add(new KeyCommit(seen.getKey(), Optional.of(seen.getFirst()), Optional.empty(), 0)));
        return commits;
    }

    private KeyCommit commitOf(PendingKeyWrite draft) {
        boolean isWritten = !cameAndWent(draft) || draft.state().getIsLock();
        return new KeyCommit(
                draft.key(),
                sightings.first(draft.key()),
                Optional.of(draft.content()).filter(_ -> isWritten),
                sightings
                        .latest(draft.key())
                        .filter(_ -> !cameAndWent(draft))
                        .map(draft::version)
                        .orElse(0L));
    }

    private boolean cameAndWent(PendingKeyWrite draft) {
        return draft.isDeleted()
                && Stream.of(sightings.first(draft.key()), sightings.latest(draft.key()))
                        .allMatch(seen -> seen.isPresent() && !seen.get().getExists());
    }

    /** The key as the run's writes to it build on it. */
    private StoredKey base(String key, CommittedObjects committed) {
        return sightings.latest(key).orElseGet(() -> sightings.note(key, committed.lookUp(key)));
    }

    private PendingKeyWrite draftOf(String key) {
        PendingKeyWrite draft = drafts.get(key);
        return draft != null ? draft : PendingKeyWrite.of(key);
    }

    private void put(PendingKeyWrite draft) {
        PendingKeyWrite replaced = drafts.put(draft.key(), draft);
        draftBytes += draft.heapBytes() - (replaced == null ? 0 : replaced.heapBytes());
    }
}
