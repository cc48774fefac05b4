package dev.driftwood.continuation.local;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.ReadSegment;
import dev.driftwood.continuation.wire.OverlayState;
import java.lang.foreign.MemorySegment;

/** Answers the effects of one run from {@link LocalObjects}, which see none of its writes until it commits. For one thread. */
public final class LocalTransaction {
    private final LocalObjects objects;
    private Overlay overlay = new Overlay(OverlayState.getDefaultInstance(), 0);

    public LocalTransaction(LocalObjects objects) {
        this.objects = objects;
    }

    public EffectAnswer answer(Effect effect) {
        return switch (effect) {
            case Effect.Open _, Effect.Stat _ -> overlay.lookUp(effect.key(), objects);
            case Effect.Read read -> read(read);
            case Effect.Refetch(var read) -> read(read);
            case Effect.List list -> overlay.list(list, objects);
            case Effect.Mutation mutation -> overlay.write(mutation, objects);
            case Effect.Look _ -> new EffectAnswer.Proceed();
            case Effect.Fork _ -> throw new IllegalArgumentException("a fork is not about objects");
        };
    }

    /** Returns false, having written nothing, if the function has to be run again. */
    public boolean commit(Outcome outcome) {
        return objects.commit(overlay.commits(outcome));
    }

    /** Goes on from its packed form, as it would on another node. */
    void move() {
        overlay = new Overlay(overlay.pack(), 0);
    }

    private EffectAnswer read(Effect.Read read) {
        return overlay.locate(read).stream()
                .map(part -> new EffectAnswer.Bytes(
                        switch (part) {
                            case ReadSegment.Stored(var stored) -> objects.read(stored);
                            case ReadSegment.Held(var bytes) -> MemorySegment.ofArray(bytes.toByteArray());
                            case ReadSegment.Uploaded _ -> throw new IllegalStateException("nothing is uploaded here");
                        }))
                .reduce(EffectAnswer.Bytes::followedBy)
                .orElseThrow();
    }
}
