package dev.driftwood.invocation;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;

/** A continuation that is nothing but the memory that it has reserved. It can be spilled, but never resumed. */
public record Reserving(RunSupervisor supervisor, long residentBytes) implements Continuation {
    public static final LoadedFunction NEVER_RESTORED = new LoadedFunction() {
        @Override
        public Step start(RunInputs inputs, Limits limits, RunSupervisor supervisor) {
            throw noCode();
        }

        @Override
        public Step restore(ContinuationBytes encoded, RunSupervisor supervisor) {
            encoded.pieceAt(0);
            throw noCode();
        }

        @Override
        public Step restoreForAnother(MemorySegment encoded, RunInputs inputs, RunSupervisor supervisor) {
            throw noCode();
        }
    };

    public Reserving {
        if (!supervisor.tryReserve(residentBytes)) {
            throw new AssertionError("the budget has no room for " + residentBytes);
        }
    }

    @Override
    public Step resume(EffectAnswer answer) {
        throw noCode();
    }

    @Override
    public long estimatedBytes() {
        return encodedBytes();
    }

    @Override
    public int encodedBytes() {
        return 1;
    }

    @Override
    public void encodeTo(MemorySegment target) {}

    @Override
    public ResourceUsage usage() {
        return new ResourceUsage(Duration.ZERO, 0, 0, List.of());
    }

    @Override
    public void close() {
        supervisor.release(residentBytes);
    }

    private static AssertionError noCode() {
        return new AssertionError("it has no code");
    }
}
