package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.PackedTurns;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyLock.Activity;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.object.ObjectName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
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
 * <p>It never queues while it holds a turn. Unless it is next for a further key, it gives all back, waits for that key, and takes
 * the others again. If one has changed meanwhile, it is run again, and takes them all before it looks one of them up. Queues serve
 * the oldest invocation first, so that loses it no place.
 */
final class AttemptLocks {
    private static final int MAX_TURNS = 8;
    private static final int MAX_KEYS_BESIDE_A_PLACE = 64;

    /** A place is lost by the fault of another, but writers who take none could make it lose every time. */
    private static final int MAX_PLACES_LOST = 3;

    /** So many requests for one turn take about five seconds. Home is then told, in case the invocation's time runs out. */
    private static final int REQUESTS_IN_A_LONG_WAIT = 20;

    private final Attempt attempt;
    private final PackedTurns.Builder state;
    /** The key of its commit's one blind append, whose turn it shares with others. A run that has one no longer moves. */
    private Optional<String> shared = Optional.empty();

    private volatile boolean isHolding;
    private volatile boolean isAsking;
    private volatile Runnable extension = () -> {};

    AttemptLocks(Attempt attempt, PackedTurns packed) {
        this.attempt = attempt;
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

    /** Whether it has asked for turns, and has yet to get them all with its keys unchanged. Any thread may ask. */
    boolean isAsking() {
        return isAsking;
    }

    StoredKey lookUp(String key, Effect effect, StoreEffects store) {
        boolean isTold = effect instanceof Effect.Mutation write && !write.isBlind();
        List<String> wanted = new ArrayList<>();
        if (isTold || state.getChecksEveryKey() || state.getContestedList().contains(key)) {
            wanted.addAll(state.getContestedList());
        }
        if (isTold) {
            wanted.add(key);
        }
        if (!wanted.isEmpty()) {
            store.guardFor(attempt)
                    .checkMayHold(Stream.concat(state.getHeldList().stream(), wanted.stream())
                            .toList());
        }
        StoredKey inTurn = takeAll(wanted, store).get(key);
        return inTurn != null ? inTurn : store.lookUp(key);
    }

    /** A listing of a key that it has lost is as much a read as a look-up is. */
    void beforeListing(String prefix, StoreEffects store) {
        if (state.getContestedList().stream().anyMatch(key -> key.startsWith(prefix))) {
            var _ = takeAll(state.getContestedList(), store);
        }
    }

    /**
     * Takes the turns that its commit still lacks. Transactions that replace the same keys without reading them would abort one another,
     * so those queue too. One blind append beside other keys shares its turn, since it must not wait for that once it holds the others.
     *
     * @param commits those that are likeliest to have rivals first, since it takes only a few turns
     */
    void takeForCommit(List<KeyCommit> commits, StoreEffects store) {
        renewAll(store);
        // Outputs that are only replaced seldom have rivals, and a lone blind append holds nothing.
        if (commits.stream()
                        .anyMatch(commit -> commits.size() > 1 ? !isBlindReplacement(commit) : isCheckedWrite(commit))
                && commits.stream().anyMatch(commit -> commit.content().isPresent())) {
            store.guardFor(attempt)
                    .checkMayHold(commits.stream().map(KeyCommit::key).toList());
        }
        List<String> appends = commits.stream()
                .filter(AttemptLocks::isBlindAppend)
                .map(KeyCommit::key)
                .toList();
        boolean stagesAppends = appends.size() > 1;
        shared = appends.stream()
                .filter(key -> !stagesAppends
                        && commits.size() > 1
                        && !state.getIsInLine()
                        && !state.getHeldList().contains(key))
                .findFirst();
        Stream<String> blind = commits.stream()
                .filter(commit -> commits.size() > 1 && !state.getIsInLine())
                .filter(commit -> isBlindReplacement(commit) || (stagesAppends && isBlindAppend(commit)))
                .map(KeyCommit::key);
        Stream<String> checked =
                commits.stream().filter(AttemptLocks::isCheckedWrite).map(KeyCommit::key);
        try {
            var _ = takeAll(Stream.concat(checked, blind).toList(), store);
        } catch (RerunException lost) {
            contestAll(lost.key(), commits);
            throw lost;
        }
        SlowShardGuard guard = store.guardFor(attempt);
        // A commit that waits for a shard that is down would keep healthy keys for all of its patience.
        keepReporting(
                () -> guard.mayAllAnswer(commits.stream().map(KeyCommit::key)) ? Activity.COMMITTING : Activity.ALIVE,
                store);
    }

    private void keepReporting(Supplier<Activity> activity, StoreEffects store) {
        PackedTurns held = pack();
        extension = () -> held.getHeldList().forEach(key -> store.renewTurn(key, held.getHolder(), activity.get()));
    }

    /** Keeps its turns while its own thread waits or computes. Any thread may call it. */
    void extend() {
        extension.run();
    }

    /** Returns the state of each key whose turn it has had to ask for. */
    private Map<String, StoredKey> takeAll(List<String> keys, StoreEffects store) {
        if (keys.isEmpty() && shared.isEmpty()) {
            return Map.of();
        }
        Stream<String> own = Stream.concat(state.getHeldList().stream(), keys.stream())
                .distinct()
                .limit(MAX_TURNS);
        List<String> all = Stream.concat(own, shared.stream()).toList();
        SequencedSet<String> toAsk = new LinkedHashSet<>(all);
        state.getHeldList().forEach(toAsk::remove);
        Map<String, StoredKey> found = new HashMap<>();
        int requests = 0;
        while (!toAsk.isEmpty()) {
            String key = toAsk.removeFirst();
            isAsking = true;
            switch (store.lookUpInTurn(key, turnAt(key))) {
                case LockAnswer.Granted(var now) -> {
                    hold(key);
                    keepReporting(() -> Activity.ALIVE, store);
                    if (!isShared(key) && attempt.overlay().hasFoundOtherThan(key, now)) {
                        throw rerun(key, all);
                    }
                    found.put(key, now);
                }
                case LockAnswer.Queued(var isNext) -> {
                    store.guardFor(attempt).checkMayQueue(key);
                    if (attempt.isCancelled() || state.getIsInLine()) {
                        throw rerun(key, all);
                    }
                    noteQueued(key, ++requests);
                    toAsk.addFirst(key);
                    if (isNext && !state.getHeldList().contains(key)) {
                        // Asking for them again renews their leases.
                        state.getHeldList().forEach(toAsk::addFirst);
                    } else {
                        toAsk.addAll(all);
                        giveAllBack(store);
                    }
                }
            }
        }
        isAsking = false;
        return found;
    }

    /** Each set of turns has a holder of its own, since the word that the last set has ended may arrive late. */
    private KeyLock turnAt(String key) {
        if (!isHolding) {
            state.setHolder(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
        }
        boolean holdsOthers = state.getHeldList().stream().anyMatch(held -> !held.equals(key));
        return new KeyLock(state.getHolder(), rank(), holdsOthers, hasLost(), isShared(key));
    }

    private boolean isShared(String key) {
        return shared.filter(key::equals).isPresent();
    }

    /** An accepted call that has lost a run can no longer be refused, and may lack the time to lose another. */
    private boolean hasLost() {
        return state.getHasLost() || attempt.isRetry();
    }

    private long rank() {
        return KeyLock.rankOf(
                InvocationNumber.rankMillisOf(attempt.request()),
                attempt.request().getSeed());
    }

    private void hold(String key) {
        isHolding = true;
        if (!state.getHeldList().contains(key)) {
            state.addHeld(key);
        }
    }

    private RerunException rerun(String lost, List<String> wanted) {
        contest(Stream.concat(Stream.of(lost), wanted.stream()).toList());
        return new RerunException(lost);
    }

    private static boolean isBlindReplacement(KeyCommit commit) {
        return commit.expected().isEmpty()
                && commit.content()
                        .filter(content -> content.getStart() != Content.Start.STORED)
                        .isPresent();
    }

    private static boolean isBlindAppend(KeyCommit commit) {
        return commit.expected().isEmpty() && commit.content().isPresent() && !isBlindReplacement(commit);
    }

    private static boolean isCheckedWrite(KeyCommit commit) {
        return commit.expected().isPresent() && commit.content().isPresent();
    }

    /**
     * Returns the key as the append will find it, unless it gets no place.
     *
     * @param others what else its commit will have
     */
    Optional<StoredKey> joinLine(Effect.Append append, List<KeyCommit> others, StoreEffects store) {
        // The seed is random, and the same for all attempts of one send, so a hedge shares its call's place.
        var turn = new KeyLock(attempt.request().getSeed() | 1, rank(), false, false);
        List<ObjectName> beside = others.stream()
                .flatMap(other -> StoreEffects.nameOf(other.key()).stream())
                .toList();
        if (beside.size() > MAX_KEYS_BESIDE_A_PLACE) {
            return Optional.empty();
        }
        SlowShardGuard guard = store.guardFor(attempt);
        guard.checkMayHold(
                Stream.concat(Stream.of(append.key()), others.stream().map(KeyCommit::key))
                        .toList());
        isAsking = true;
        for (int requests = 1; !attempt.isCancelled(); requests++) {
            if (store.joinAppends(append.key(), turn, append.bytes().size(), beside)
                    instanceof LockAnswer.Granted(var place)) {
                return Optional.of(holdPlace(append.key(), turn.holder(), place));
            }
            guard.checkMayQueue(append.key());
            noteQueued(append.key(), requests);
        }
        throw new RerunException(append.key());
    }

    private void noteQueued(String key, int requests) {
        if (requests % REQUESTS_IN_A_LONG_WAIT == 0) {
            attempt.noteLongWaitFor(key);
        }
    }

    private StoredKey holdPlace(String key, long holder, AppendPosition place) {
        isAsking = false;
        hold(key);
        state.setHolder(holder).setIsInLine(true);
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
            state.setHasLost(state.getHasLost() || state.getHeldList().contains(key));
            contestAll(key, commits);
        }
    }

    private void contestAll(String lost, List<KeyCommit> commits) {
        contest(Stream.concat(
                        Stream.of(lost),
                        commits.stream().filter(AttemptLocks::isCheckedWrite).map(KeyCommit::key))
                .toList());
        state.setChecksEveryKey(commits.stream()
                .anyMatch(commit ->
                        commit.content().isEmpty() && commit.expected().isPresent()));
    }

    /** Its next run queues for these keys, and as far as there is room, for those that it holds or has queued for. */
    private void contest(List<String> keys) {
        List<String> contested = Stream.of(keys, state.getHeldList(), state.getContestedList())
                .flatMap(List::stream)
                .filter(key -> !isShared(key))
                .distinct()
                .limit(MAX_TURNS)
                .toList();
        state.clearContested().addAllContested(contested);
    }

    /** Call it whenever the run has made progress. One that is stuck, as at a silent shard, soon loses its turns. */
    void renewAll(StoreEffects store) {
        if (!isHolding) {
            return;
        }
        keepReporting(() -> Activity.ALIVE, store);
        if (!state.getIsInLine()) {
            state.getHeldList().forEach(key -> store.renewTurn(key, state.getHolder(), Activity.PROGRESSING));
        }
    }

    /** Call it when the run is over. */
    void endAll(StoreEffects store) {
        giveAllBack(store);
        shared = Optional.empty();
    }

    private void giveAllBack(StoreEffects store) {
        extension = () -> {};
        state.getHeldList().forEach(key -> store.endTurn(key, state.getHolder()));
        state.clearHeld().clearHolder().clearIsInLine().clearPredictedSize();
        isHolding = false;
    }
}
