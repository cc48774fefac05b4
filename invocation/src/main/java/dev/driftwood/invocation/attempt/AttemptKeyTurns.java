package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.wire.PackedTurns;
import dev.driftwood.store.commit.AppendPlace;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.object.ObjectName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The keys at which an attempt queues with its rivals, so that N of them cost about N runs and not N squared. This only saves
 * work: whatever becomes of a turn, the commit checks the key.
 *
 * <p>A run has the turn of each key that it checks and writes before it commits, so no rival spoils what a holder has read. It takes
 * a turn as late as it can: where it is told the numbers of a write, or else at its end. So rivals compute side by side. For a last
 * append, that turn is a place in a line, which usually needs no wait at all.
 *
 * <p><b>Why no two wait for each other.</b> A run waits only for a key that sorts after all those that it holds. Any other it only
 * tries. If that is taken, or has changed, the run gives all back, and the next takes them in order before it looks one of them up.
 */
final class AttemptKeyTurns {
    private static final int MAX_TURNS = 8;
    private static final int MAX_KEYS_BESIDE_A_PLACE = 64;

    /** A place is lost by the fault of another, but writers who take none could make it lose every time. */
    private static final int MAX_PLACES_LOST = 3;

    /** A rival whose node has died holds up the queue for this long. One that has lost in its turn may need longer. */
    private static final Duration LEASE = Duration.ofSeconds(1);

    private static final Duration LONG_LEASE = Duration.ofSeconds(3);
    private static final Duration NO_WAIT = Duration.ofMillis(5);
    private static final Duration MAX_WAIT = Duration.ofSeconds(15);

    private final PackedTurns.Builder state;
    private volatile boolean isHolding;
    private volatile Optional<Wait> awaited = Optional.empty();

    private record Wait(String key, Runnable leave) {}

    AttemptKeyTurns(PackedTurns packed) {
        state = packed.toBuilder();
        isHolding = packed.getHeldCount() > 0;
    }

    PackedTurns pack() {
        return state.build();
    }

    /** How the store knows this attempt, or zero if it has no turn. */
    long holder() {
        return state.getHolder();
    }

    /** Any thread may ask. */
    boolean isHolding() {
        return isHolding;
    }

    /** Whether it has no turn, and has lost no key. */
    boolean isFree() {
        return !isHolding && state.getContestedCount() == 0;
    }

    /** The key whose turn it is waiting for. Any thread may ask. */
    Optional<String> awaited() {
        return awaited.map(Wait::key);
    }

    /** Gives up its place, if it is waiting. Any thread may call it. */
    void leaveQueue() {
        awaited.ifPresent(wait -> wait.leave().run());
    }

    StoredKey lookUp(String key, Effect effect, StoreEffects store) {
        boolean isTold = effect instanceof Effect.Mutation write && !write.isBlind();
        if (!isHolding
                && (isTold
                        || state.getChecksEveryKey()
                        || state.getContestedList().contains(key))) {
            for (String contested : state.getContestedList()) {
                Optional<StoredKey> found = take(contested, MAX_WAIT, store);
                if (found.isPresent()
                        && contested.equals(key)
                        && key.equals(state.getContestedList().getLast())) {
                    return found.get();
                }
            }
        }
        if (!isTold || !needsTurnOf(key)) {
            return store.lookUp(key);
        }
        boolean isInOrder = state.getHeldList().stream().allMatch(held -> held.compareTo(key) < 0);
        Optional<StoredKey> found = take(key, isInOrder ? MAX_WAIT : NO_WAIT, store);
        if (found.isEmpty()) {
            contest(List.of(key));
            throw new RerunException(key);
        }
        return found.get();
    }

    /** A listing of a key that it has lost is as much a read as a look-up is. */
    void beforeListing(String prefix, StoreEffects store) {
        if (!isHolding && state.getContestedList().stream().anyMatch(key -> key.startsWith(prefix))) {
            state.getContestedList().forEach(key -> take(key, MAX_WAIT, store));
        }
    }

    /** Takes the turns that its commit still lacks. Returns a key that is taken or has changed, if there is one. */
    Optional<String> takeForCommit(List<KeyCommit> commits, StoreEffects store) {
        for (KeyCommit commit : commits) {
            if (isCheckedWrite(commit)
                    && needsTurnOf(commit.key())
                    && take(commit.key(), NO_WAIT, store)
                            .filter(now -> !commit.isOutdatedBy(now))
                            .isEmpty()) {
                contestAll(commit.key(), commits);
                return Optional.of(commit.key());
            }
        }
        return Optional.empty();
    }

    private boolean needsTurnOf(String key) {
        return state.getHeldCount() < MAX_TURNS && !state.getHeldList().contains(key);
    }

    private static boolean isCheckedWrite(KeyCommit commit) {
        return commit.expected().isPresent() && commit.content().isPresent();
    }

    /**
     * Returns the key as the append will find it, unless it gets no place.
     *
     * @param others what else its commit will have
     * @param send is random, and the same for all attempts of one send
     */
    Optional<StoredKey> joinLine(Effect.Append append, List<KeyCommit> others, long send, StoreEffects store) {
        var turn = new KeyTurn(send | 1, LEASE, MAX_WAIT, false);
        List<ObjectName> beside = others.stream()
                .flatMap(other -> StoreEffects.nameOf(other.key()).stream())
                .toList();
        return beside.size() > MAX_KEYS_BESIDE_A_PLACE
                ? Optional.empty()
                : awaiting(
                                append.key(),
                                turn,
                                store,
                                () -> store.joinAppends(
                                        append.key(), turn, append.bytes().size(), beside))
                        .map(place -> hold(append.key(), turn.holder(), place));
    }

    private StoredKey hold(String key, long holder, AppendPlace place) {
        isHolding = true;
        state.setHolder(holder).addHeld(key).setIsInLine(true);
        if (place.isPredicted()) {
            state.setPredictedSize(place.size());
        }
        return StoredKey.newBuilder()
                .setVersion(place.stamp().version())
                .setExists(place.stamp().exists())
                .setSize(place.size())
                .setNextVersion(place.stamp().nextVersion())
                .build();
    }

    Optional<ChangeSet.InLine> inLine() {
        OptionalLong size = state.hasPredictedSize() ? OptionalLong.of(state.getPredictedSize()) : OptionalLong.empty();
        return state.getIsInLine()
                ? Optional.of(new ChangeSet.InLine(ObjectName.parse(state.getHeld(0)), size))
                : Optional.empty();
    }

    /** For a run that cannot go on with numbers that may never be true. */
    private void requireNoPrediction() {
        if (state.hasPredictedSize()) {
            throw new RerunException(state.getHeld(0));
        }
    }

    /** For a run that goes on after its append. Its place then serves as a plain turn, and its commit takes the ordinary way. */
    void leaveLine() {
        requireNoPrediction();
        state.clearIsInLine();
    }

    /** For a run that has failed. No commit will check its numbers, so its next run needs a turn of its own. */
    void requireNoPredictionAtTheEnd() {
        if (state.hasPredictedSize()) {
            contest(List.of());
        }
        requireNoPrediction();
    }

    private Optional<StoredKey> take(String key, Duration maxWait, StoreEffects store) {
        if (!isHolding) {
            state.setHolder(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
            isHolding = true;
        }
        state.addHeld(key);
        var turn = new KeyTurn(
                state.getHolder(), state.getBarsOthers() ? LONG_LEASE : LEASE, maxWait, state.getBarsOthers());
        return awaiting(key, turn, store, () -> store.lookUpInTurn(key, turn));
    }

    private <T> T awaiting(String key, KeyTurn turn, StoreEffects store, Supplier<T> call) {
        awaited = Optional.of(new Wait(key, () -> store.endTurn(key, turn.holder())));
        try {
            return call.get();
        } finally {
            awaited = Optional.empty();
        }
    }

    /** Its next run will queue for this key, unless the key is an input that it only has to read again. */
    void noteLost(String key, List<KeyCommit> commits) {
        if (commits.stream()
                .noneMatch(
                        commit -> commit.key().equals(key) && commit.expected().isPresent())) {
            return;
        }
        if (state.getIsInLine() && state.getHeld(0).equals(key) && state.getPlacesLost() < MAX_PLACES_LOST) {
            state.setPlacesLost(state.getPlacesLost() + 1);
        } else {
            state.setBarsOthers(state.getBarsOthers() || state.getHeldList().contains(key));
            contestAll(key, commits);
        }
    }

    private void contestAll(String lost, List<KeyCommit> commits) {
        contest(Stream.concat(
                        Stream.of(lost),
                        commits.stream().filter(AttemptKeyTurns::isCheckedWrite).map(KeyCommit::key))
                .toList());
        state.setChecksEveryKey(
                commits.stream().anyMatch(commit -> commit.content().isEmpty()));
    }

    /** Its next run queues for these keys, and as far as there is room, for those that it holds or has queued for. */
    private void contest(List<String> keys) {
        List<String> contested = Stream.of(keys, state.getHeldList(), state.getContestedList())
                .flatMap(List::stream)
                .distinct()
                .limit(MAX_TURNS)
                .sorted()
                .toList();
        state.clearContested().addAllContested(contested);
    }

    void endAll(StoreEffects store) {
        state.getHeldList().forEach(key -> store.endTurn(key, state.getHolder()));
        state.clearHeld().clearHolder().clearIsInLine().clearPredictedSize();
        isHolding = false;
    }
}
