package dev.driftwood.continuation.run;

import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.wire.PausedRun;
import dev.driftwood.wasm.MemoryRefused;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The right to use a run once, at one of its effects. A stale one can reach neither the run nor its reused memory. */
final class PausedContinuation implements Continuation {
    private final FunctionRun run;
    private final Effect effect;
    private final AtomicBoolean used = new AtomicBoolean();
    private @Nullable CapturedRun capture;

    PausedContinuation(FunctionRun run, Effect effect) {
        this.run = run;
        this.effect = effect;
    }

    @Override
    public Step resume(EffectAnswer answer) {
        CpuTimeWatchdog.requireGuestThread();
        if (used.getAndSet(true)) {
            throw alreadyUsed();
        }
        if (!fits(effect, answer)) {
            run.close();
            throw new IllegalArgumentException(answer + " does not answer " + effect);
        }
        return run.resume(effect, answer);
    }

    @Override
    public long estimatedBytes() {
        return capture().estimatedBytes();
    }

    @Override
    public long roughBytes() {
        return capture().roughBytes();
    }

    @Override
    public int encodedBytes() {
        return capture().encodedBytes();
    }

    @Override
    public void encodeTo(MemorySegment target) {
        capture().encodeTo(target);
    }

    @Override
    public Step copy(RunSupervisor supervisor) {
        try {
            return capture().copy(new MemoryReservation(supervisor));
        } catch (MemoryRefused _) {
            return Step.Abandoned.OUT_OF_BUDGET;
        }
    }

    @Override
    public long residentBytes() {
        return live().reservation.held();
    }

    @Override
    public ResourceUsage usage() {
        return live().usage();
    }

    @Override
    public Optional<Duration> cpuLeft() {
        return Optional.of(live().cpuLeft());
    }

    @Override
    public void close() {
        if (!used.getAndSet(true)) {
            run.close();
        }
    }

    PausedRun value() {
        return capture().value();
    }

    MemorySegment memory() {
        return live().sandbox.slot.bytes();
    }

    private CapturedRun capture() {
        FunctionRun paused = live();
        if (capture == null) {
            capture = new CapturedRun(paused);
        }
        return capture;
    }

    private FunctionRun live() {
        if (used.get()) {
            throw alreadyUsed();
        }
        return run;
    }

    private static IllegalStateException alreadyUsed() {
        return new IllegalStateException("this continuation has been resumed or closed");
    }

    private static boolean fits(Effect effect, EffectAnswer answer) {
        return switch (answer) {
            case EffectAnswer.Rejected _ -> true;
            case EffectAnswer.Found _ -> effect instanceof Effect.Open || effect instanceof Effect.Stat;
            case EffectAnswer.Missing _ ->
                effect instanceof Effect.Open || effect instanceof Effect.Stat || effect instanceof Effect.Setting;
            case EffectAnswer.Text _ -> effect instanceof Effect.Setting;
            case EffectAnswer.Reply _ -> effect instanceof Effect.Fetch;
            case EffectAnswer.Bytes bytes ->
                (effect instanceof Effect.Refetch(var again) ? again : effect) instanceof Effect.Read read
                        && read.length() == bytes.length();
            case EffectAnswer.Listing(var entries) ->
                effect instanceof Effect.List list
                        && entries.size() <= list.limit()
                        && entries.stream().allMatch(entry -> entry.key().startsWith(list.prefix()));
            case EffectAnswer.Rendition _ -> effect instanceof Effect.OpenRendition;
            case EffectAnswer.Declined _ -> effect instanceof Effect.OpenRendition || effect instanceof Effect.Fetch;
            case EffectAnswer.Proceed _ -> effect instanceof Effect.Look;
            case EffectAnswer.Task task ->
                effect instanceof Effect.Fork(int tasks) && task.index() >= 0 && task.index() < tasks;
            case EffectAnswer.Joined(var ended) -> effect instanceof Effect.Fork(int tasks) && ended.size() <= tasks;
            case EffectAnswer.Saved _, EffectAnswer.Uncommitted _ -> effect instanceof Effect.Checkpoint;
            case EffectAnswer.Resumed resumed ->
                effect instanceof Effect.Checkpoint checkpoint
                        && (resumed.isCancelled()
                                || resumed.results().size()
                                        == checkpoint.arguments().size());
            case EffectAnswer.Written _ -> effect instanceof Effect.Mutation;
            case EffectAnswer.ConditionFailed _ ->
                effect instanceof Effect.Mutation change && !(change.condition() instanceof Condition.Always);
        };
    }
}
