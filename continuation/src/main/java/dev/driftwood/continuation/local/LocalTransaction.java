package dev.driftwood.continuation.local;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.ReadSegment;
import dev.driftwood.continuation.wire.OverlayState;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Answers the effects of one run from {@link LocalObjects}, which see none of its writes until it commits. For one thread. */
public final class LocalTransaction {
    private final LocalObjects objects;
    private final Map<String, MemorySegment> renditions = new HashMap<>();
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
            case Effect.Checkpoint _ -> Effect.Checkpoint.OUTSIDE_A_WORKFLOW;
            case Effect.Setting _ -> new EffectAnswer.Missing();
            case Effect.Fetch _ -> new EffectAnswer.Rejected("only a cluster can fetch; deploy it with --fetch");
            case Effect.Look _ -> new EffectAnswer.Proceed();
            case Effect.OpenRendition _ -> EffectAnswer.Declined.because("only a cluster has other functions");
            case Effect.Fork _ -> throw new IllegalArgumentException("a fork is not about objects");
        };
    }

    /** The answer to a checkpoint that cannot be made yet. */
    public Optional<EffectAnswer> obstacleTo(Effect.Checkpoint checkpoint, Continuation rest) {
        return overlay.firstUncommitted(checkpoint.open()).stream()
                .<EffectAnswer>mapToObj(index -> new EffectAnswer.Uncommitted(
                        index,
                        Optional.of(checkpoint.open().get(index))
                                .filter(_ -> checkpoint.hasRoomFor(index, rest))
                                .map(this::read)))
                .findAny();
    }

    /** Returns false, having written nothing, if the function has to be run again. */
    public boolean commit(Outcome outcome) {
        synchronized (objects) {
            return !(overlay.checksListings() && overlay.reads().hasAPageChanged(objects::list))
                    && objects.commit(overlay.commits(outcome));
        }
    }

    /** While the task runs, effects are answered from a branch of the overlay, of which only the reads are kept. */
    public <T> T inTask(Supplier<T> task) {
        Overlay parent = overlay;
        overlay = new Overlay(parent.branch(), 0);
        T ended = task.get();
        parent.reads().join(overlay.reads().pack());
        overlay = parent;
        return ended;
    }

    /** Goes on from its packed form, as it would on another node. */
    void move() {
        overlay = new Overlay(overlay.pack(), 0);
    }

    boolean hasWritten(String key) {
        return overlay.hasWritten(key);
    }

    Optional<MemorySegment> contentOf(String key) {
        if (!(overlay.lookUp(key, objects) instanceof EffectAnswer.Found(long version, long size, var _))) {
            return Optional.empty();
        }
        var content = MemorySegment.ofArray(new byte[(int) size]);
        if (size > 0) {
            read(new Effect.Read(key, version, 0, (int) size, size)).copyTo(content);
        }
        return Optional.of(content);
    }

    EffectAnswer addRendition(MemorySegment bytes, long sourceVersion) {
        String key = "?rendition " + renditions.size();
        renditions.put(key, bytes);
        return new EffectAnswer.Rendition(key, sourceVersion, bytes.byteSize());
    }

    private EffectAnswer.Bytes read(Effect.Read read) {
        MemorySegment rendition = renditions.get(read.key());
        if (rendition != null) {
            return new EffectAnswer.Bytes(rendition.asSlice(read.offset(), read.length()));
        }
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
