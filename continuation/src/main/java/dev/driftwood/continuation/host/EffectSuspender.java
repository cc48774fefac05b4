package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostCallInterruption.Suspension;
import dev.driftwood.continuation.memory.MemoryReservation;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a host call meets the world: each method returns the answer that has arrived, or else suspends the call. An answer
 * is given only to an effect that equals the one that it was made for, in its key, version, range and bytes.
 */
final class EffectSuspender {
    private record Arrival(Effect asked, EffectAnswer answer) {}

    private final Limits limits;
    private final MemoryReservation reservation;
    private @Nullable Arrival arrived;
    private int performed;
    private long writtenBytes;

    /** Even a write of no bytes makes a version. */
    private boolean hasWritten;

    private boolean isTask;

    EffectSuspender(
            Limits limits,
            MemoryReservation reservation,
            int performed,
            long writtenBytes,
            boolean hasWritten,
            boolean isTask) {
        this.hasWritten = hasWritten;
        this.isTask = isTask;
        this.limits = limits;
        this.reservation = reservation;
        this.performed = performed;
        this.writtenBytes = writtenBytes;
    }

    int performed() {
        return performed;
    }

    long writtenBytes() {
        return writtenBytes;
    }

    boolean hasWritten() {
        return hasWritten;
    }

    boolean isTask() {
        return isTask;
    }

    void becomeTask() {
        isTask = true;
        performed = 0;
    }

    void beginStep() {
        performed = 0;
        writtenBytes = 0;
        hasWritten = false;
    }

    void countTasks(int effects) {
        requireMore(effects);
        performed += effects;
    }

    /** The call that was suspended must ask for that effect first when it is repeated. */
    void deliver(Effect asked, EffectAnswer answer) {
        arrived = new Arrival(asked, answer);
    }

    void requireAnswerTaken() {
        if (arrived != null) {
            throw new IllegalStateException("a repeated call no longer asks for " + arrived.asked);
        }
    }

    EffectAnswer perform(Effect effect) {
        return unlessRejected(attempt(effect));
    }

    /** As {@link #perform}, but a rejection is returned, and does not end the function. */
    EffectAnswer attempt(Effect effect) {
        if (arrived == null) {
            requireMore(1);
            if (effect instanceof Effect.Mutation) {
                requireWritable(0);
            }
        }
        EffectAnswer answer = answerTo(effect);
        performed++;
        return answer;
    }

    EffectAnswer.Bytes read(Effect.Read read) {
        return (EffectAnswer.Bytes) perform(read);
    }

    /** Not counted, because whether it is needed depends on where the function has been. */
    EffectAnswer.Bytes refetch(Effect.Read read) {
        return (EffectAnswer.Bytes) unlessRejected(answerTo(new Effect.Refetch(read)));
    }

    /** Not counted, because whether the run pauses is no choice of the function's. */
    void pauseBefore(OwnInputQuery look) {
        unlessRejected(answerTo(new Effect.Look(look)));
    }

    /** As {@link #perform}, for an effect that holds a copy of so many bytes and writes no object. */
    EffectAnswer carry(long bytes, Supplier<Effect> effect) {
        if (arrived == null) {
            reservation.takeOnHeap(bytes);
        }
        EffectAnswer answer = perform(effect.get());
        reservation.giveBackOnHeap(bytes);
        return answer;
    }

    /** The effect is built only once it is paid for, because that copies its bytes. */
    EffectAnswer mutate(long bytes, Supplier<Effect.Mutation> mutation) {
        requireWritable(0);
        return change(bytes, bytes, mutation);
    }

    /** As {@link #mutate}, for bytes that have been written to a file already, perhaps by a task's parent. The file has paid for them. */
    EffectAnswer save(long bytes, Supplier<Effect.Mutation> mutation) {
        return change(bytes, bytes % OutputBuffer.PIECE_BYTES, mutation);
    }

    private EffectAnswer change(long bytes, long copiedBytes, Supplier<Effect.Mutation> mutation) {
        if (arrived == null) {
            requireMore(1);
            requireWithinWriteLimit(bytes);
            reservation.takeOnHeap(copiedBytes);
        }
        EffectAnswer answer = answerTo(mutation.get());
        reservation.giveBackOnHeap(copiedBytes);
        performed++;
        writtenBytes += bytes;
        hasWritten = true;
        return unlessRejected(answer);
    }

    void requireWritable(long bytes) {
        if (isTask) {
            throw new Failure(
                    Failed.REJECTED, "a task may only read; let it return its bytes, and write them afterwards");
        }
        requireWithinWriteLimit(bytes);
    }

    private void requireWithinWriteLimit(long bytes) {
        if (bytes < 0 || bytes > limits.writtenBytes() - writtenBytes) {
            throw new Failure(Failed.WRITE_LIMIT, "it writes more than " + limits.writtenBytes() + " bytes");
        }
    }

    void requireMore(long effects) {
        if (effects > limits.effects() - performed) {
            throw new Failure(Failed.EFFECT_LIMIT, "it performs more than " + limits.effects() + " effects");
        }
    }

    private EffectAnswer answerTo(Effect effect) {
        Arrival arrival = arrived;
        if (arrival == null) {
            throw new Suspension(effect);
        }
        if (!arrival.asked.equals(effect)) {
            throw new IllegalStateException("the answer to " + arrival.asked + " has come to " + effect);
        }
        arrived = null;
        return arrival.answer;
    }

    private static EffectAnswer unlessRejected(EffectAnswer answer) {
        if (answer instanceof EffectAnswer.Rejected(var why)) {
            throw new Failure(Failed.REJECTED, why);
        }
        return answer;
    }
}
