package dev.driftwood.continuation.overlay;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.OverlayState;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The objects as one run sees them: what is {@link CommittedObjects}, beneath its own writes. Nobody else sees those until its
 * {@link #commits} are applied, all at once or not at all. For one thread.
 *
 * <p><b>Why no update is lost.</b> Whatever the function learns of a key comes from a look-up or a listing, and that includes the outcome of a
 * condition and the numbers that a write returns. All of those go through its {@link ReadSet}. A key that is in there and has been written
 * is committed only if every state that the run has seen of it is the present one.
 *
 * <p><b>Why locks work.</b> Once a run has made any name exclusively, all that it has looked up is checked in that way, and its listings are
 * repeated. A name that it made and removed again is committed as a deletion, which raises that key's version. So of two runs that
 * overlap under one lock only one commits.
 */
public final class Overlay {
    private final ReadSet reads = new ReadSet();
    private final Map<String, PendingKeyWrite> drafts = new LinkedHashMap<>();
    private final long modifiedMillis;
    private long draftBytes;

    /** @param modifiedMillis the time that the function is told for what it has written */
    public Overlay(OverlayState state, long modifiedMillis) {
        this.modifiedMillis = modifiedMillis;
        reads.join(state.getReads());
        state.getDraftsList().forEach(draft -> put(new PendingKeyWrite(draft)));
    }

    public OverlayState pack() {
        return packDrafts().setReads(reads.pack()).build();
    }

    /** For a task of a fork, which reads its parent's writes. Afterwards {@linkplain ReadSet#join join} what the task has found. */
    public OverlayState branch() {
        List<Sighting> bases =
                drafts.keySet().stream().flatMap(key -> reads.of(key).stream()).toList();
        return packDrafts().setReads(Reads.newBuilder().addAllSightings(bases)).build();
    }

    private OverlayState.Builder packDrafts() {
        return OverlayState.newBuilder()
                .addAllDrafts(
                        drafts.values().stream().map(PendingKeyWrite::state).toList());
    }

    public ReadSet reads() {
        return reads;
    }

    /** Whether the run has found the key in another state than this, so that a check of it would fail. */
    public boolean hasFoundOtherThan(String key, StoredKey now) {
        return reads.of(key)
                .filter(seen -> KeyCommit.checkOf(seen).isOutdatedBy(now))
                .isPresent();
    }

    /** A key that the run has not written is looked up afresh each time, so a function can wait for one to change. */
    public EffectAnswer lookUp(String key, CommittedObjects committed) {
        PendingKeyWrite draft = drafts.get(key);
        if (draft == null) {
            return answerTo(reads.lookUp(key, committed));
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
        MergedListing.Beneath beneath = (asked, deleted) -> reads.list(asked, list.isProbe(), deleted, committed);
        return drafts.isEmpty()
                ? beneath.list(list, List.of())
                : new MergedListing(drafts, beneath, committed::isVisible, key -> base(key, committed)).answer(list);
    }

    /** The committed object, as the run last looked it up. */
    public Optional<EffectAnswer> lastFound(String key) {
        return reads.latest(key).map(Overlay::answerTo);
    }

    public boolean hasWritten(String key) {
        return drafts.containsKey(key);
    }

    public Set<String> written() {
        return Collections.unmodifiableSet(drafts.keySet());
    }

    public boolean hasDeleted(String key) {
        return draftOf(key).isDeleted();
    }

    public boolean hasWrittenWithin(Effect.List list) {
        String prefix = MergedListing.prefixOf(list);
        return !list.asksOnlyForItsBucket() && drafts.keySet().stream().anyMatch(key -> key.startsWith(prefix));
    }

    /** Whether {@link #locate} is needed for this read. Otherwise it is of a committed version. */
    public boolean covers(Effect.Read read) {
        return drafts.containsKey(read.key())
                && reads.latest(read.key())
                        .filter(base -> read.version() >= base.getNextVersion())
                        .isPresent();
    }

    /** The index of the first of these reads whose version the run has written, and that no commit of it would store. */
    public OptionalInt firstUncommitted(List<Effect.Read> versions) {
        return IntStream.range(0, versions.size())
                .filter(index -> {
                    Effect.Read read = versions.get(index);
                    PendingKeyWrite draft = draftOf(read.key());
                    return covers(read)
                            && (draft.isDeleted()
                                    || read.version()
                                            < draft.version(
                                                    reads.latest(read.key()).orElseThrow()));
                })
                .findFirst();
    }

    /** The parts of a read, in order. */
    public List<ReadSegment> locate(Effect.Read read) {
        return covers(read)
                ? draftOf(read.key()).locate(read, reads.latest(read.key()).orElseThrow())
                : List.of(new ReadSegment.Stored(read));
    }

    public EffectAnswer write(Effect.Mutation mutation, CommittedObjects committed) {
        String key = mutation.key();
        if (!holds(mutation.condition(), key, committed)) {
            return new EffectAnswer.ConditionFailed();
        }
        if (!drafts.containsKey(key)) {
            reads.includeListingsOf(key, committed);
        }
        PendingKeyWrite draft = withMetadataFor(mutation, draftOf(key).after(mutation));
        EffectAnswer answer = new EffectAnswer.Written(0, 0);
        if (!mutation.isBlind()) {
            StoredKey base = base(key, committed);
            answer = new EffectAnswer.Written(draft.version(base), draft.size(base));
        }
        put(draft);
        return answer;
    }

    private PendingKeyWrite withMetadataFor(Effect.Mutation mutation, PendingKeyWrite written) {
        if (!(mutation instanceof Effect.Write write) || write.continues().isEmpty()) {
            return written;
        }
        String source = write.continues().get();
        Content before = draftOf(source).content();
        boolean isNew = before.getStart() == Content.Start.STORED
                && reads.latest(source).filter(StoredKey::getExists).isEmpty();
        return isNew ? written : written.continuing(source, before);
    }

    /** A condition that holds for what the run has seen needs no look-up, since the commit checks it. */
    private boolean holds(Condition condition, String key, CommittedObjects committed) {
        if (condition instanceof Condition.Always) {
            return true;
        }
        boolean holdsAsSeen = !drafts.containsKey(key)
                && reads.latest(key)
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
        return reads.heapBytes() + draftBytes;
    }

    /**
     * What to commit for this outcome, in the order of the first writes. If none of them has a content, it is enough to look each
     * key up again: versions only rise, so if all are as expected, there was a moment at which they all were.
     */
    public List<KeyCommit> commits(Outcome outcome) {
        boolean hasSucceeded = outcome instanceof Outcome.Succeeded;
        boolean writes = hasSucceeded && drafts.values().stream().anyMatch(draft -> !cameAndWent(draft));
        List<KeyCommit> commits = new ArrayList<>();
        if (writes) {
            drafts.values().forEach(draft -> commits.add(commitOf(draft)));
        }
        boolean hasLocked = lock().isPresent();
        // A function that fails for having met two versions of a file would not have failed by itself.
        boolean metTwo =
                outcome instanceof Outcome.Failed failed && failed.code().equals(Outcome.Failed.CONFLICT);
        reads.sightings().stream()
                .filter(seen -> (hasSucceeded && drafts.containsKey(seen.getKey()))
                        ? !writes
                        : hasLocked || (metTwo && seen.hasLatest()))
                .forEach(seen -> commits.add(KeyCommit.checkOf(seen)));
        return commits;
    }

    /** Whether its outcome counts only if none of its listings {@linkplain ReadSet#hasAPageChanged has changed}. */
    public boolean checksListings() {
        return reads.hasPages() && lock().isPresent();
    }

    /** The first name that the run has made exclusively. */
    public Optional<String> lock() {
        return drafts.values().stream()
                .filter(draft -> draft.state().getIsLock())
                .map(PendingKeyWrite::key)
                .findFirst();
    }

    private KeyCommit commitOf(PendingKeyWrite draft) {
        boolean isWritten = !cameAndWent(draft) || draft.state().getIsLock();
        return KeyCommit.of(
                draft.key(),
                reads.of(draft.key()),
                Optional.of(draft.content()).filter(_ -> isWritten),
                reads.latest(draft.key())
                        .filter(_ -> !cameAndWent(draft))
                        .map(draft::version)
                        .orElse(0L));
    }

    /** A delete of what was missing all along is still committed, so that it holds back an output from older inputs. */
    private boolean cameAndWent(PendingKeyWrite draft) {
        return draft.isDeleted()
                && draft.state().getWasMade()
                && Stream.of(reads.first(draft.key()), reads.latest(draft.key()))
                        .allMatch(seen -> seen.isPresent() && !seen.get().getExists());
    }

    /** The key as the run's writes to it build on it. */
    private StoredKey base(String key, CommittedObjects committed) {
        return reads.latest(key).orElseGet(() -> reads.lookUp(key, committed));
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
