package dev.driftwood.lab.bench.capture;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.tooling.CommandException;
import java.lang.foreign.MemorySegment;
import java.time.Instant;

/** One paused run of {@code probe.c}. When it finishes, its live state and its count of pauses are checked. */
final class Probe {
    private static final Limits LIMITS = new Limits(Limits.MAX_MEMORY_BYTES, Limits.MAX_CPU, 100, 0, Integer.MAX_VALUE);

    private final LoadedFunction function;
    private Continuation rest;
    private long pauses = 1;

    Probe(LoadedFunction function, int liveKib) {
        this.function = function;
        var inputs = new RunInputs("{\"live_state_kib\": " + liveKib + "}", 0, Instant.EPOCH);
        this.rest = paused(function.start(inputs, LIMITS, RunSupervisor.UNBOUNDED));
    }

    int encodedBytes() {
        return rest.encodedBytes();
    }

    void resumeAndPause() {
        rest = paused(rest.resume(new EffectAnswer.Missing()));
        pauses++;
    }

    /** Encodes it, restores it in another instance, and cleans the one that it left. */
    void moveThrough(MemorySegment buffer) {
        try (Continuation here = rest) {
            here.encodeTo(buffer);
            rest = paused(function.restore(buffer.asSlice(0, here.encodedBytes()), RunSupervisor.UNBOUNDED));
        } catch (InvalidContinuationException e) {
            throw new CommandException("a continuation was rejected: " + e.getMessage(), e);
        }
    }

    void finish() {
        Step last = rest.resume(new EffectAnswer.Found(1, 0));
        if (!(last instanceof Step.Finished end
                && end.outcome().equals(new Outcome.Succeeded(Long.toString(pauses), "")))) {
            throw new CommandException("wrong answer after " + pauses + " pauses: " + last);
        }
    }

    private static Continuation paused(Step step) {
        if (step instanceof Step.Yielded yielded) {
            return yielded.rest();
        }
        throw new CommandException("the probe ended instead of pausing: " + step);
    }
}
