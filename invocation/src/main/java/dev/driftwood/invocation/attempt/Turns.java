package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.wire.PackedTurns;
import dev.driftwood.store.commit.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * The keys at which an attempt queues with its rivals, so that N of them cost about N runs and not N squared. This only saves
 * work: whatever becomes of a turn, the commit checks the key.
 *
 * <p>A first run takes one turn at most, where it is told the numbers of a write. It has done its computing by then, so
 * rivals compute side by side. A later run takes the turns of all the keys that it has lost, just before it looks the first of
 * them up. It takes them in the order of their names, so no two attempts wait for each other.
 */
final class Turns {
    private static final int MAX_CONTESTED = 8;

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

    private StoredKey take(String key, Duration lease, boolean barsOthers, StoreEffects store) {
        if (!isHolding) {
            state.setHolder(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
            isHolding = true;
        }
        state.addHeld(key);
        long holder = state.getHolder();
        awaited = Optional.of(new Wait(key, () -> store.endTurn(key, holder)));
        try {
            return store.lookUpInTurn(key, new Turn(state.getHolder(), lease, MAX_WAIT, barsOthers));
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
        var contested = new TreeSet<>(List.of(key));
        Stream.concat(state.getHeldList().stream(), state.getContestedList().stream())
                .takeWhile(_ -> contested.size() < MAX_CONTESTED)
                .forEach(contested::add);
        state.clearContested()
                .addAllContested(contested)
                .setChecksEveryKey(
                        commits.stream().anyMatch(commit -> commit.content().isEmpty()));
    }

    void endAll(StoreEffects store) {
        state.getHeldList().forEach(key -> store.endTurn(key, state.getHolder()));
        state.clearHeld().clearHolder();
        isHolding = false;
    }
}
