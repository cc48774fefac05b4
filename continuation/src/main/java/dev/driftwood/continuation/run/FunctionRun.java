package dev.driftwood.continuation.run;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.host.HostCallInterruption.Exit;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostCallInterruption.Return;
import dev.driftwood.continuation.host.HostCallInterruption.Suspension;
import dev.driftwood.continuation.host.HostFunction;
import dev.driftwood.continuation.host.HostState;
import dev.driftwood.continuation.memory.AddressRange;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.memory.ThreadStack;
import dev.driftwood.continuation.run.ResumePoint.Exiting;
import dev.driftwood.continuation.run.ResumePoint.InCall;
import dev.driftwood.continuation.run.ResumePoint.WithResult;
import dev.driftwood.continuation.wire.OwnedValues;
import dev.driftwood.continuation.wire.ViewReference;
import dev.driftwood.wasm.MemoryRefused;
import dev.driftwood.wasm.engine.Trap;
import dev.driftwood.wasm.engine.jvm.ThreadStackDepth;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a function, for as long as it stays in this process.
 *
 * <p>A host call that lacks its answer is suspended, and the guest's stack is unwound. That is all of pausing: the
 * memory stays where it is. Resuming repeats the call, now with the answer, winds the stack up again and hands the
 * guest the call's result. A run that has moved takes exactly the same path, so it cannot behave differently.
 */
final class FunctionRun {
    final LoadedProgram program;
    final Sandbox sandbox;
    final HostState environment;
    final MemoryReservation reservation;
    private final RunSupervisor supervisor;

    Limits limits;
    ResumePoint waiting = new Exiting();
    ByteString stack = ByteString.EMPTY;
    long cpuNanos;
    long excusedNanos;
    private @Nullable Effect unwindingFor;
    private long reservedFrameBytes;
    private long reservedSavedStackBytes;
    private long reservedThreadStackBytes;

    FunctionRun(
            LoadedProgram program,
            long memoryBytes,
            OwnedValues owned,
            List<ViewReference> views,
            Limits limits,
            MemoryReservation reservation) {
        this.program = program;
        this.limits = limits;
        this.supervisor = reservation.supervisor();
        this.reservation = reservation;
        Sandbox taken = null;
        try {
            reservation.take(memoryBytes);
            sandbox = taken = program.takeSandbox(reservation);
            reservation.takeOnHeap(sandbox.heapBytes());
            sandbox.lendTo(this);
            sandbox.growTo(memoryBytes);
            environment = new HostState(owned, views, program.image.resources, limits, sandbox.slot, reservation);
        } catch (RuntimeException | Error e) {
            release(taken);
            throw e;
        }
    }

    Step start() {
        return supervised(() -> {
            requireCpuLeft();
            return runGuest();
        });
    }

    Step resume(Effect asked, EffectAnswer answer) {
        if (answer instanceof EffectAnswer.Task task) {
            limits = limits.withCpu(task.cpuLimit());
            cpuNanos = 0;
            excusedNanos = 0;
        } else if (answer instanceof EffectAnswer.Joined joined) {
            charge(joined.cpu().toNanos());
        } else if (answer instanceof EffectAnswer.Resumed) {
            cpuNanos = 0;
            excusedNanos = 0;
        }
        environment.deliver(asked, answer);
        return carryOn();
    }

    /** Repeats whatever the run is waiting in, and goes on from there. */
    Step carryOn() {
        return supervised(() -> {
            if (waiting instanceof InCall(var importIndex, var arguments)) {
                waiting = new WithResult(program.imports.get(importIndex).call(environment, arguments));
            }
            if (waiting instanceof Exiting) {
                return finish(environment.finish());
            }
            environment.refetchViews();
            requireCpuLeft();
            sandbox.beginRewinding(stack);
            stack = ByteString.EMPTY;
            return runGuest();
        });
    }

    /** After a move: with no answer at hand, taking up again only asks for the same effect once more. */
    Step.Yielded askAgain() {
        try {
            switch (waiting) {
                case InCall(var importIndex, var arguments) ->
                    program.imports.get(importIndex).call(environment, arguments);
                case WithResult _ -> environment.refetchViews();
                case Exiting _ -> environment.finish();
            }
        } catch (Suspension suspension) {
            return pause(suspension.effect());
        } catch (Failure failure) {
            throw new IllegalArgumentException("its pending call fails: " + failure.getMessage(), failure);
        }
        throw new IllegalArgumentException("it is waiting for nothing");
    }

    ResourceUsage usage() {
        return environment.usage(Duration.ofNanos(cpuNanos));
    }

    void close() {
        release(sandbox);
    }

    /** The guest calls an import. */
    long call(int importIndex, long[] arguments) {
        HostFunction function = program.imports.get(importIndex);
        if (function.mayYield() && !sandbox.hasRoomToUnwind()) {
            throw new Failure(Failed.TRAP, "its calls nested too deeply to be saved");
        }
        try {
            return function.call(environment, arguments);
        } catch (Suspension suspension) {
            assert function.mayYield() : "the callers of this import cannot pause";
            waiting = new InCall(importIndex, arguments);
            unwindingFor = suspension.effect();
            sandbox.beginUnwinding();
            return 0;
        }
    }

    long resultOfPausedCall() {
        return ((WithResult) waiting).result();
    }

    /**
     * The guest asks for more memory. Only the module's own maximum makes that fail as WebAssembly means it to: at the
     * platform's limit a clear error is worth more than whatever the program would do with a null pointer.
     */
    boolean grow(long moreBytes) {
        long size = sandbox.slot.size() + moreBytes;
        if (size > program.maximumBytes) {
            return false;
        }
        environment.requireMemoryFor(moreBytes);
        reservation.take(moreBytes);
        sandbox.growTo(size);
        return true;
    }

    /** The reservation doubles, so that a deep recursion seldom asks. It is kept until the run ends or moves. */
    void reserveFrames(long bytes) {
        if (bytes > reservedFrameBytes) {
            long more = Math.max(bytes - reservedFrameBytes, reservedFrameBytes);
            reservation.takeOnHeap(more);
            reservedFrameBytes += more;
        }
    }

    /** For the stack of this pause, in place of the last one's. It counts whole pages, so that most pauses never ask. */
    void reserveSavedStack(int bytes) {
        long more = (bytes & -AddressRange.PAGE_BYTES) - reservedSavedStackBytes;
        if (more > 0) {
            reservation.takeOnHeap(more);
        } else {
            reservation.giveBackOnHeap(-more);
        }
        reservedSavedStackBytes += more;
    }

    /** It is kept until the guest pauses or ends. */
    void reserveThreadStack(long bytes) {
        if (bytes > reservedThreadStackBytes) {
            reservation.take(bytes - reservedThreadStackBytes);
            reservedThreadStackBytes = bytes;
        }
    }

    private void releaseThreadStack() {
        if (reservedThreadStackBytes > 0) {
            ThreadStack.release(ThreadStackDepth.now(), reservedThreadStackBytes);
            reservation.giveBack(reservedThreadStackBytes);
            reservedThreadStackBytes = 0;
        }
    }

    private Step runGuest() {
        try {
            ByteString unwound = sandbox.run();
            if (unwound != null) {
                stack = unwound;
                return pause(Objects.requireNonNull(unwindingFor));
            }
        } catch (Exit _) {
            // The same as returning from main.
        } finally {
            releaseThreadStack();
        }
        waiting = new Exiting();
        environment.endStartUp();
        return finish(environment.finish());
    }

    /** Charges the work to the run, turns every way in which it can end into a step, and cleans up unless paused. */
    private Step supervised(Supplier<Step> work) {
        Step step = null;
        try {
            step = charged(work);
        } catch (Suspension suspension) {
            step = pause(suspension.effect());
        } catch (Failure failure) {
            step = fail(failure, "");
        } catch (Return returned) {
            step = finish(returned.outcome());
        } catch (Trap trap) {
            step = ended(trap);
        } catch (MemoryRefused _) {
            step = Step.Abandoned.OUT_OF_BUDGET;
        } finally {
            if (!(step instanceof Step.Yielded)) {
                close();
            }
        }
        // Only now is the last stretch of CPU time known.
        return step instanceof Step.Finished finished ? finish(finished.outcome()) : step;
    }

    private Step charged(Supplier<Step> work) {
        if (supervisor.isCancelled()) {
            throw new Trap(Trap.Cause.STOPPED);
        }
        CpuTimeWatchdog watchdog = CpuTimeWatchdog.ofThisThread();
        watchdog.begin(sandbox, supervisor, cpuLeft().toNanos());
        try {
            return work.get();
        } finally {
            charge(watchdog.end());
        }
    }

    private void charge(long spentNanos) {
        cpuNanos += spentNanos;
        excusedNanos += spentNanos - spentNanos / slowness();
    }

    Duration cpuLeft() {
        return Duration.ofNanos(cpuNanosLeft(slowness()));
    }

    /** A fork shares out real time among its tasks. */
    private int slowness() {
        return environment.isTask() ? 1 : program.slowness();
    }

    /** A function's limit is for native code. No engine may pass the highest, for which an invocation's deadline leaves room. */
    private long cpuNanosLeft(int slowness) {
        long limit = limits.cpu().toNanos();
        return Math.min(
                (limit - cpuNanos + excusedNanos) * slowness, Math.max(limit, Limits.MAX_CPU.toNanos()) - cpuNanos);
    }

    /** Only the guest is stopped. A call that has its answer takes it. */
    private void requireCpuLeft() {
        if (cpuNanosLeft(1) <= 0) {
            throw new Trap(Trap.Cause.STOPPED);
        }
    }

    private Step ended(Trap trap) {
        if (trap.why() != Trap.Cause.STOPPED) {
            var failure = new Failure(Failed.TRAP, String.valueOf(trap.getMessage()));
            return fail(failure, program.describeStack(trap.guestStack()));
        }
        if (cpuNanosLeft(1) > 0 || supervisor.isCancelled()) {
            return Step.Abandoned.CANCELLED;
        }
        String message = "it used more than " + limits.cpu().toMillis() + " ms of CPU time";
        return fail(new Failure(Failed.CPU_LIMIT, message), "");
    }

    private Step fail(Failure failure, String guestStack) {
        return finish(environment.fail(failure, guestStack));
    }

    private Step.Yielded pause(Effect effect) {
        unwindingFor = null;
        return new Step.Yielded(effect, new PausedContinuation(this, effect));
    }

    private Step finish(Outcome outcome) {
        return new Step.Finished(outcome, usage());
    }

    private void release(@Nullable Sandbox used) {
        try {
            if (used != null) {
                used.giveBack();
            }
        } finally {
            reservation.giveBack(reservation.held());
        }
    }
}
