package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.overlay.CommittedObjects;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.ReadSegment;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.ObjectMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Answers effects from the store, as it looks through the attempt's {@link Overlay}. It changes no object. */
record OverlaidEffects(Attempt attempt, Grants grants, StoreEffects store) implements EffectAnswerer {
    /** Beyond this, what a function writes is uploaded at once, so that it stays cheap to move and to keep. */
    private static final int MAX_HELD_BYTES = 1 << 20;

    @Override
    public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        Overlay overlay = attempt.overlay();
        if (!attempt.request().hasCapture() && !(effect instanceof Effect.Mutation)) {
            store.noteBucketOf(effect.key(), overlay.reads());
        }
        EffectAnswer answer = switch (effect) {
            case Effect.Open _, Effect.Stat _ -> overlay.lookUp(effect.key(), new Beneath(this, effect));
            case Effect.Read read -> read(read, buffer);
            case Effect.Refetch(var read) -> read(read, buffer);
            case Effect.List list -> overlay.list(list, new Beneath(this, effect));
            case Effect.Mutation mutation -> write(mutation);

            case Effect.Checkpoint _,
                    Effect.Fork _,
                    Effect.Look _,
                    Effect.Setting _,
                    Effect.Fetch _,
                    Effect.OpenRendition _ -> throw new IllegalArgumentException(effect + " is not about objects");
        };
        attempt.payForOverlay();
        attempt.turns().renewAll(store);
        return answer;
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return !(effect instanceof Effect.Read read && attempt.overlay().covers(read));
    }

    private EffectAnswer read(Effect.Read read, ReadBuffer buffer) throws SupersededException {
        List<EffectAnswer.Bytes> parts = new ArrayList<>();
        for (ReadSegment part : attempt.overlay().locate(read)) {
            parts.add(
                    switch (part) {
                        case ReadSegment.Stored(var stored) -> store.read(stored, attempt, buffer);
                        case ReadSegment.Uploaded uploaded -> store.read(uploaded, buffer);
                        case ReadSegment.Held(var bytes) -> EffectAnswer.Bytes.of(bytes);
                    });
        }
        return parts.stream().reduce(EffectAnswer.Bytes::followedBy).orElseThrow();
    }

    private EffectAnswer write(Effect.Mutation mutation) throws PermanentFailureException {
        refuseIfStarved(mutation.key(), mutation);
        Optional<EffectAnswer> rejected = store.rejectWrite(mutation.key()).or(() -> rejectAttributes(mutation));
        if (rejected.isPresent()) {
            return rejected.get();
        }
        Overlay overlay = attempt.overlay();
        store.noteBucketOf(mutation.key(), overlay.reads());
        EffectAnswer answer = overlay.write(mutation, new Beneath(this, mutation));
        if (overlay.heapBytes() > MAX_HELD_BYTES) {
            try {
                overlay.upload(
                        mutation.key(),
                        ObjectMachine.MAX_INLINE_EXTENT_BYTES,
                        bytes -> store.upload(mutation.key(), bytes));
            } catch (StoreException.DiskFull full) {
                throw PermanentFailureException.diskFull(full);
            }
        }
        return answer;
    }

    private static Optional<EffectAnswer> rejectAttributes(Effect.Mutation mutation) {
        return mutation instanceof Effect.Write write && !write.attributes().isEmpty()
                ? OutputMetadata.of(write.attributes())
                        .fault()
                        .map(why -> new EffectAnswer.Rejected("cannot write " + write.key() + ". " + why))
                : Optional.empty();
    }

    private void refuseIfStarved(String key, Effect effect) {
        if (attempt.mayBeRefused() && StoreEffects.nameOf(key).isPresent()) {
            store.guardFor(attempt).checkTakesNewWork(key, effect instanceof Effect.Mutation);
        }
    }

    private Optional<StoredKey> joinLine(Effect.Append append) {
        if (attempt.overlay().checksListings()
                || attempt.journey()
                        .profiles()
                        .goesOnAfterAppending(attempt.journey().code())) {
            return Optional.empty();
        }
        List<KeyCommit> others = attempt.overlay().commits(new Outcome.Succeeded("", ""));
        return attempt.turns().joinLine(append, others, store);
    }

    /** The store, for the look-ups that one effect needs. */
    private record Beneath(OverlaidEffects of, Effect effect) implements CommittedObjects {
        @Override
        public StoredKey lookUp(String key) {
            of.refuseIfStarved(key, effect);
            // A task commits nothing, and its parent may hold the key's turn.
            if (of.attempt.task().isPresent()) {
                return of.store.lookUp(key);
            }
            AttemptLocks turns = of.attempt.turns();
            Optional<StoredKey> inLine = effect instanceof Effect.Append append
                            && !append.isBlind()
                            && append.condition() instanceof Condition.Always
                            && turns.isFree()
                    ? of.joinLine(append)
                    : Optional.empty();
            return inLine.orElseGet(() -> turns.lookUp(key, effect, of.store));
        }

        @Override
        public EffectAnswer list(Effect.List list) {
            if (!list.asksOnlyForItsBucket()) {
                of.attempt.turns().beforeListing(list.prefix(), of.store);
            }
            return of.store.list(list, of.grants);
        }

        @Override
        public boolean isVisible(String key) {
            return of.grants.mayRead(key);
        }
    }
}
