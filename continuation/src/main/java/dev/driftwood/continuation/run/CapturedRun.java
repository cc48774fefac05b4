package dev.driftwood.continuation.run;

import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.host.HostFunction;
import dev.driftwood.continuation.memory.AddressRange;
import dev.driftwood.continuation.memory.GuestMemorySlot;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.wire.ChangedRange;
import dev.driftwood.continuation.wire.HostCall;
import dev.driftwood.continuation.wire.Pages;
import dev.driftwood.continuation.wire.PausedRun;
import dev.driftwood.continuation.wire.Registers;
import dev.driftwood.continuation.wire.RunLimits;
import dev.driftwood.continuation.wire.ViewReference;
import dev.driftwood.wasm.engine.GuestImports;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A paused run as a value, worked out only as far as someone asks: its registers, its pages and its owned values. */
final class CapturedRun {
    /** Up to this much, comparing pages takes microseconds, and a reused slot makes merely counting them too coarse. */
    private static final long EXACT_ESTIMATE_BYTES = 8 << 20;

    private final FunctionRun run;
    private @Nullable List<AddressRange> scanned;
    private @Nullable PausedRun value;

    CapturedRun(FunctionRun run) {
        this.run = run;
    }

    private List<AddressRange> candidates() {
        if (scanned == null) {
            scanned = run.sandbox.slot.candidates();
        }
        return scanned;
    }

    long estimatedBytes() {
        List<AddressRange> candidates = candidates();
        long pageBytes = AddressRange.totalLength(candidates) - run.environment.mappedBytes();
        long exactBytes = EXACT_ESTIMATE_BYTES + run.sandbox.slot.inheritedBytes();
        long ownedBytes = run.environment.ownedBytes() + run.stack.size();
        if (value != null || AddressRange.totalLength(candidates) + ownedBytes <= exactBytes) {
            return encodedBytes();
        }
        if (pageBytes <= exactBytes) {
            pageBytes = AddressRange.totalLength(run.sandbox.slot.changedAmong(candidates, List.of()))
                    - run.environment.mappedBytes();
        }
        return Math.max(0, pageBytes) + ownedBytes;
    }

    long roughBytes() {
        List<AddressRange> candidates = scanned != null ? scanned : run.sandbox.slot.likelyCandidates();
        if (value != null
                || AddressRange.totalLength(candidates) > EXACT_ESTIMATE_BYTES + run.sandbox.slot.inheritedBytes()) {
            return estimatedBytes();
        }
        long pageBytes = run.sandbox.slot.changedAtAGlance(candidates) - run.environment.mappedBytes();
        return Math.max(0, pageBytes) + run.environment.ownedBytes() + run.stack.size();
    }

    int encodedBytes() {
        return EncodedContinuation.sizeOf(value());
    }

    void encodeTo(MemorySegment target) {
        EncodedContinuation.encode(value(), run.program.hash, run.sandbox.slot.bytes(), target);
    }

    PausedRun value() {
        if (value == null) {
            var paused = PausedRun.newBuilder()
                    .setRegisters(Registers.newBuilder()
                            .setStack(run.stack)
                            .addAllGlobals(boxed(run.sandbox.guest().globals())))
                    .setPages(pages())
                    .setOwned(run.environment.capture())
                    .setLimits(toWire(run.limits))
                    .setCpuNanos(run.cpuNanos)
                    .setExcusedNanos(run.excusedNanos);
            switch (run.waiting) {
                case ResumePoint.InCall(var importIndex, var arguments) ->
                    paused.setCall(
                            HostCall.newBuilder().setImportIndex(importIndex).addAllArguments(boxed(arguments)));
                case ResumePoint.WithResult(var result) -> paused.setResult(result);
                case ResumePoint.Exiting _ -> paused.setExiting(true);
            }
            value = paused.build();
        }
        return value;
    }

    private Pages pages() {
        var pages = Pages.newBuilder().setMemoryBytes(run.sandbox.slot.size());
        if (run.waiting instanceof ResumePoint.Exiting) {
            return pages.build();
        }
        List<ViewReference> views = run.environment.untouchedViews();
        List<AddressRange> referenced = views.stream()
                .map(view -> new AddressRange(
                        view.getAddress(), view.getAddress() + view.getRange().getLength()))
                .toList();
        for (AddressRange range : run.sandbox.slot.changedAmong(candidates(), referenced)) {
            pages.addChanged(ChangedRange.newBuilder().setAddress(range.start()).setLength(range.length()));
        }
        return pages.addAllViews(views).build();
    }

    /**
     * The way back. A forged value that passes these checks can make the function misbehave, but only as its author
     * could have: inside its own memory and within its limits.
     *
     * @throws IllegalArgumentException if no run of this module could have been in that state
     */
    static Step.Yielded restore(LoadedProgram program, EncodedContinuation encoded, MemoryReservation reservation) {
        PausedRun paused = encoded.run();
        Limits limits = fromWire(paused.getLimits());
        long size = paused.getPages().getMemoryBytes();
        require(
                size >= program.initialBytes && size % GuestImports.WASM_PAGE_BYTES == 0,
                "its memory's size is impossible");
        require(size <= Math.min(limits.memoryBytes(), program.maximumBytes), "its memory is larger than its limit");
        require(paused.getRegisters().getStack().size() <= Sandbox.MAX_STACK_BYTES, "its call stack is too deep");
        require(paused.getCpuNanos() >= 0, "its CPU time is negative");

        return rebuild(program, paused, reservation, slot -> copyPages(encoded, slot.bytes()));
    }

    Step.Yielded copy(MemoryReservation reservation) {
        return rebuild(run.program, value(), reservation, run.sandbox.slot::shareWith);
    }

    private static Step.Yielded rebuild(
            LoadedProgram program, PausedRun paused, MemoryReservation reservation, Consumer<GuestMemorySlot> fill) {
        var run = new FunctionRun(
                program,
                paused.getPages().getMemoryBytes(),
                paused.getOwned(),
                paused.getPages().getViewsList(),
                fromWire(paused.getLimits()),
                reservation);
        try {
            run.reserveSavedStack(paused.getRegisters().getStack().size());
            loadRegisters(run, paused);
            fill.accept(run.sandbox.slot);
            return run.askAgain();
        } catch (RuntimeException | Error e) {
            run.close();
            throw e;
        }
    }

    /** Puts a new run at the point where the paused one stopped. Its memory is for the caller to fill. */
    static void loadRegisters(FunctionRun run, PausedRun paused) {
        require(paused.getRegisters().getGlobalsCount() == run.sandbox.globalCount(), "it has the wrong globals");
        run.sandbox.guest().setGlobals(unboxed(paused.getRegisters().getGlobalsList()));
        run.stack = paused.getRegisters().getStack();
        run.cpuNanos = paused.getCpuNanos();
        run.excusedNanos = Math.clamp(paused.getExcusedNanos(), 0, run.cpuNanos);
        run.waiting = waitingOf(run.program, paused);
    }

    private static void copyPages(EncodedContinuation encoded, MemorySegment memory) {
        Pages pages = encoded.run().getPages();
        ContinuationBytes contents = encoded.frame();
        long at = encoded.pagesAt();
        long previousEnd = 0;
        for (ChangedRange range : pages.getChangedList()) {
            require(range.getAddress() >= previousEnd && range.getLength() > 0, "its pages are out of order");
            require(range.getLength() <= pages.getMemoryBytes() - range.getAddress(), "a page lies outside its memory");
            require(range.getLength() <= contents.size() - at, "some of its pages are missing");
            contents.copy(at, memory.asSlice(range.getAddress(), range.getLength()));
            at += range.getLength();
            previousEnd = range.getAddress() + range.getLength();
        }
        require(at == contents.size(), "it has more bytes than pages");
    }

    private static ResumePoint waitingOf(LoadedProgram program, PausedRun paused) {
        if (!paused.hasCall()) {
            return paused.hasResult() ? new ResumePoint.WithResult(paused.getResult()) : new ResumePoint.Exiting();
        }
        HostCall call = paused.getCall();
        require(call.getImportIndex() >= 0 && call.getImportIndex() < program.imports.size(), "it is in no import");
        HostFunction function = program.imports.get(call.getImportIndex());
        require(function.mayYield() && function.parameterCount() == call.getArgumentsCount(), "its call cannot pause");
        return new ResumePoint.InCall(call.getImportIndex(), unboxed(call.getArgumentsList()));
    }

    private static RunLimits toWire(Limits limits) {
        return RunLimits.newBuilder()
                .setMemoryBytes(limits.memoryBytes())
                .setCpuNanos(limits.cpu().toNanos())
                .setOutputBytes(limits.outputBytes())
                .setWrittenBytes(limits.writtenBytes())
                .setEffects(limits.effects())
                .build();
    }

    private static Limits fromWire(RunLimits limits) {
        return new Limits(
                limits.getMemoryBytes(),
                Duration.ofNanos(limits.getCpuNanos()),
                limits.getOutputBytes(),
                limits.getWrittenBytes(),
                limits.getEffects());
    }

    private static List<Long> boxed(long[] values) {
        return Arrays.stream(values).boxed().toList();
    }

    private static long[] unboxed(List<Long> values) {
        return values.stream().mapToLong(Long::longValue).toArray();
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
