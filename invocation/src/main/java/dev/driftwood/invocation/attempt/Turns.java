package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.wire.PackedTurns;
import dev.driftwood.store.commit.AppendPlace;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.Turn;
import dev.driftwood.store.object.ObjectName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The keys at which an attempt queues with its rivals, so that N of them cost about N runs and not N squared. This only saves
 * work: whatever becomes of a turn, the commit checks the key.
 *
 * <p>A first run takes one turn at most, where it is told the numbers of a write. It has done its computing by then, so
 * rivals compute side by side. For an append that turn is a place in a line, which usually needs no wait at all.
 * A later run takes the turns of all the keys that it has lost, just before it looks the first of them up. It takes them in the
 * order of their names, so no two attempts wait for each other.
 */
final class Turns {
    private static final int MAX_CONTESTED = 8;
    private static final int MAX_KEYS_BESIDE_A_PLACE = 64;

    /** A place is lost by the fault of another, but writers who take none could make it lose every time. */
    private static final int MAX_PLACES_LOST = 3;

    /** A rival whose node has died holds up the queue for this long. A later run has shown that it may need longer. */
    private static final Duration FIRST_LEASE = Duration.ofSeconds(1);

    private static final Duration LATER_LEASE = Duration.ofSeconds(3);
    private static final Duration MAX_WAIT = Duration.ofSeconds(15);

    private final PackedTurns.Builder state;
    private volatile boolean isHolding;
    private volatile Optional<Wait> awaited = Optional.empty();

    private record Wait(String key, Runnable leave) {}

    Turns(PackedTurns packed) {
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
        if (isHolding) {
            return store.lookUp(key);
        }
        if (state.getContestedCount() == 0) {

            return effect instanceof Effect.Mutation write && !write.isBlind()
                    ? take(key, FIRST_LEASE, false, store)
                    : store.lookUp(key);
        }
        if (state.getChecksEveryKey() || state.getContestedList().contains(key)) {
            for (String contested : state.getContestedList()) {
                var _ = take(contested, LATER_LEASE, true, store);
            }
        }
        return store.lookUp(key);
    }

    /**
     * Returns the key as the append will find it, unless it gets no place.
     *
     * @param others what else its commit will have
     * @param send is random, and the same for all attempts of one send
     */
    Optional<StoredKey> joinLine(Effect.Append append, List<KeyCommit> others, long send, StoreEffects store) {
        var turn = new Turn(send | 1, FIRST_LEASE, MAX_WAIT, false);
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
                .setNextVersion(place.nextVersion())
                .build();
    }

    Optional<ChangeSet.InLine> inLine() {
        OptionalLong size = state.hasPredictedSize() ? OptionalLong.of(state.getPredictedSize()) : OptionalLong.empty();
        return state.getIsInLine()
                ? Optional.of(new ChangeSet.InLine(ObjectName.parse(state.getHeld(0)), size))
                : Optional.empty();
    }

    /** For a run that cannot go on with numbers that may never be true. */
    void requireNoPrediction() {
        if (state.hasPredictedSize()) {
            throw new MispredictedException(state.getHeld(0));
        }
    }

    /** For a run that has failed. No commit will check its numbers, so its next run needs a turn of its own. */
    void requireNoPredictionAtTheEnd() {
        if (state.hasPredictedSize()) {
            contest(state.getHeld(0), false);
        }
        requireNoPrediction();
    }

    private StoredKey take(String key, Duration lease, boolean barsOthers, StoreEffects store) {
        if (!isHolding) {
            state.setHolder(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
            isHolding = true;
        }
        state.addHeld(key);
        var turn = new Turn(state.getHolder(), lease, MAX_WAIT, barsOthers);
        return awaiting(key, turn, store, () -> store.lookUpInTurn(key, turn));
    }

    private <T> T awaiting(String key, Turn turn, StoreEffects store, Supplier<T> call) {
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
            contest(key, commits.stream().anyMatch(commit -> commit.content().isEmpty()));
        }
    }

    private void contest(String key, boolean checksEveryKey) {
        var contested = new TreeSet<>(List.of(key));
        Stream.concat(state.getHeldList().stream(), state.getContestedList().stream())
                .takeWhile(_ -> contested.size() < MAX_CONTESTED)
                .forEach(contested::add);
        state.clearContested().addAllContested(contested).setChecksEveryKey(checksEveryKey);
    }

    void endAll(StoreEffects store) {
        state.getHeldList().forEach(key -> store.endTurn(key, state.getHolder()));
        state.clearHeld().clearHolder().clearIsInLine().clearPredictedSize();
        isHolding = false;
    }
}
