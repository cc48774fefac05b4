package dev.driftwood.invocation;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;

/** A continuation that is nothing but a size and a CPU time. Whoever encodes it fails the test. */
public record Heap(long estimatedBytes, Duration cpu) implements Continuation {
    public Step.Yielded at(Effect effect) {
        return new Step.Yielded(effect, this);
    }

    @Override
    public ResourceUsage usage() {
        return new ResourceUsage(cpu, 0, 0, List.of());
    }

    @Override
    public long residentBytes() {
        return estimatedBytes;
    }

    @Override
    public Step resume(EffectAnswer answer) {
        throw new AssertionError("it has no code");
    }

    @Override
    public int encodedBytes() {
        throw new AssertionError("a decision must not need the heap to be encoded");
    }

    @Override
    public void encodeTo(MemorySegment target) {
        throw new AssertionError("a decision must not need the heap to be encoded");
    }

    @Override
    public void close() {}
}
