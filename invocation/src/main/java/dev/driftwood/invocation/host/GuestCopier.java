package dev.driftwood.invocation.host;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.ContinuationCopier;
import dev.driftwood.invocation.function.LoadedModules;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.reuse.PrefixSharing;
import dev.driftwood.wasm.InvalidModuleException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.foreign.MemorySegment;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Copies a continuation by encoding and restoring it. A copy never waits for memory, and never evicts anything. */
public record GuestCopier(LoadedModules modules, GuestMemoryPool lodgings) implements ContinuationCopier {
    @Override
    public Session open(Attempt attempt, BooleanSupplier isCancelled) {
        return new BudgetedSession(attempt, isCancelled);
    }

    private final class BudgetedSession implements Session, RunSupervisor {
        private final Attempt attempt;
        private final BooleanSupplier isCancelled;
        private final GuestMemoryLease lease;

        BudgetedSession(Attempt attempt, BooleanSupplier isCancelled) {
            this.attempt = attempt;
            this.isCancelled = isCancelled;
            lease = lodgings.newLodger(attempt.journey().beganAtNanos(), () -> 0);
        }

        @Override
        public Step copy(Continuation rest) {
            int size = rest.encodedBytes();
            if (!tryReserve(size)) {
                return Step.Abandoned.OUT_OF_BUDGET;
            }
            ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(size, size);
            try {
                LoadedFunction function =
                        modules.load(attempt.request().getCode()).function();
                MemorySegment encoded = MemorySegment.ofBuffer(buffer.nioBuffer(0, size));
                rest.encodeTo(encoded);
                return function.restore(encoded, this);
            } catch (InvalidModuleException | InvalidContinuationException e) {
                throw new IllegalStateException("a function that is running here could not be copied", e);
            } finally {
                buffer.release();
                release(size);
            }
        }

        @Override
        public Supplier<Step> starter() {
            try {
                LoadedFunction function =
                        modules.load(attempt.request().getCode()).function();
                return () ->
                        PrefixSharing.startAfresh(attempt, new PrefixSharing.Runner(function, this, Supplier::get));
            } catch (InvalidModuleException _) {
                return () -> Step.Abandoned.CANCELLED;
            }
        }

        @Override
        public boolean tryKeep(long bytes) {
            return tryReserve(HEAP_WEIGHT * bytes);
        }

        @Override
        public boolean tryReserve(long bytes) {
            return lease.tryHold(bytes);
        }

        @Override
        public void release(long bytes) {
            lease.release(bytes);
        }

        @Override
        public boolean isCancelled() {
            return isCancelled.getAsBoolean();
        }

        @Override
        public void close() {
            lease.close();
        }
    }
}
