package dev.driftwood.continuation.run;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.host.HostFunction;
import dev.driftwood.continuation.host.HostState;
import dev.driftwood.continuation.host.Imports;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.continuation.wire.OwnedValues;
import dev.driftwood.continuation.wire.PausedRun;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.MemoryRefused;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.engine.StalledDiskException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A loaded module, which is code and an image: what all its runs share. */
final class LoadedProgram implements LoadedFunction {
    private static final int MAX_FRAMES_SHOWN = 32;
    private static final RunInputs NO_INPUTS = new RunInputs("", 0, Instant.EPOCH);

    /** Of the code and the image together. A continuation makes sense only with both. */
    final ByteString hash;

    final StoredImage image;
    final List<HostFunction> imports = new ArrayList<>();
    final long initialBytes;
    final long maximumBytes;

    private final LoadedCode code;
    final Footprint footprint;
    private final RunSupervisor keeper;

    /** What its runs share. Null while the keeper has no room for that, and once the function is unloaded. */
    private volatile @Nullable SandboxPool shared;

    private boolean isUnloaded;

    /** Of its loaded code and its laid-out image. */
    record Footprint(long heapBytes, long offHeapBytes) {}

    LoadedProgram(LoadedCode code, StoredImage image, Footprint footprint, RunSupervisor keeper)
            throws InvalidModuleException {
        PreparedModule module = code.prepared.module();
        hash = ModulePreparation.sha256(module.getHash(), image.bytes);
        this.code = code;
        this.image = image;
        this.footprint = footprint;
        this.keeper = keeper;
        for (String name : module.getImportsList()) {
            imports.add(Imports.find(name)
                    .orElseThrow(
                            () -> new InvalidModuleException("it imports " + name + ", which this release lacks")));
        }
        initialBytes = image.hasStartUp()
                ? image.startUp().getPages().getMemoryBytes()
                : (long) module.getInitialPages() * GuestImports.WASM_PAGE_BYTES;
        maximumBytes = (long) module.getMaximumPages() * GuestImports.WASM_PAGE_BYTES;
        tryToShare();
    }

    @Override
    public long footprintBytes() {
        return footprint.heapBytes + footprint.offHeapBytes;
    }

    @Override
    public synchronized void unload() {
        isUnloaded = true;
        SandboxPool pool = shared;
        if (pool != null) {
            shared = null;
            pool.close();
        }
    }

    /** Throws {@link MemoryRefused} if the run must load the function for itself, and has no room for that. */
    Sandbox takeSandbox(MemoryReservation run) {
        try {
            SandboxPool pool = shared;
            pool = pool == null ? tryToShare() : pool;
            Sandbox sandbox = pool == null ? null : pool.take();
            return sandbox == null ? loadFor(run) : sandbox;
        } catch (InvalidModuleException | StalledDiskException _) {
            // It has loaded before, so the module is not at fault.
            throw new MemoryRefused();
        }
    }

    private synchronized @Nullable SandboxPool tryToShare() throws InvalidModuleException {
        long bytes = footprintBytes();
        if (shared == null && !isUnloaded && keeper.tryReserve(bytes)) {
            try {
                shared = code.newPool(image, () -> keeper.release(bytes));
            } finally {
                if (shared == null) {
                    keeper.release(bytes);
                }
            }
        }
        return shared;
    }

    /** The code and the image go with the sandbox. */
    private Sandbox loadFor(MemoryReservation run) throws InvalidModuleException {
        run.takeOnHeap(footprint.heapBytes);
        run.take(footprint.offHeapBytes);
        SandboxPool own = code.newPool(image, () -> {});
        try {
            return Objects.requireNonNull(own.take());
        } finally {
            own.close();
        }
    }

    /** One line for each function, innermost first. */
    String describeStack(List<Integer> functions) {
        var lines = new StringBuilder();
        List<Integer> shown = functions.subList(0, Math.min(functions.size(), MAX_FRAMES_SHOWN));
        var names = new HashMap<Integer, String>();
        Iterator<MappedBytes> all = code.prepared.functionNames().iterator();
        for (int function = 0; all.hasNext(); function++) {
            MappedBytes name = all.next();
            if (shown.contains(function)) {
                names.put(function, name.toByteString().toStringUtf8());
            }
        }
        for (int function : shown) {
            String name = names.getOrDefault(function, "");
            lines.append("    at ")
                    .append(name.isEmpty() ? "function " + function : name)
                    .append('\n');
        }
        return functions.size() > MAX_FRAMES_SHOWN ? lines + "    ...\n" : lines.toString();
    }

    @Override
    public Step start(RunInputs inputs, Limits limits, RunSupervisor supervisor) {
        if (!image.hasStartUp()) {
            return begin(HostState.atStart(inputs), limits, supervisor, FunctionRun::start);
        }
        var parsing = new MemoryReservation(supervisor);
        try {
            parsing.takeOnHeap(image.bytesToParse());
            PausedRun startUp = image.startUp();
            return begin(HostState.afterStartUp(startUp.getOwned(), inputs), limits, supervisor, run -> {
                CapturedRun.loadRegisters(run, startUp);
                return run.carryOn();
            });
        } catch (MemoryRefused _) {
            return Step.Abandoned.OUT_OF_BUDGET;
        } finally {
            parsing.giveBack(parsing.held());
        }
    }

    /** Yields at the end of the start-up, unless that fails. */
    Step runStartUp(Limits limits, RunSupervisor supervisor) {
        if (image.hasStartUp()) {
            throw new IllegalStateException("the start-up has been captured already");
        }
        return begin(HostState.atStart(NO_INPUTS), limits, supervisor, run -> {
            run.environment.beginStartUp();
            return run.start();
        });
    }

    private Step begin(
            OwnedValues owned, Limits limits, RunSupervisor supervisor, Function<FunctionRun, Step> firstStep) {
        CpuTimeWatchdog.requireGuestThread();
        if (initialBytes > limits.memoryBytes()) {
            var failed = new Failed(Failed.MEMORY_LIMIT, HostState.beyondMemory(limits.memoryBytes()), "");
            return new Step.Finished(failed, new ResourceUsage(Duration.ZERO, 0, 0, List.of()));
        }
        try {
            return firstStep.apply(
                    new FunctionRun(this, initialBytes, owned, List.of(), limits, new MemoryReservation(supervisor)));
        } catch (MemoryRefused _) {
            return Step.Abandoned.OUT_OF_BUDGET;
        }
    }

    @Override
    public Step restore(ContinuationBytes encoded, RunSupervisor supervisor) throws InvalidContinuationException {
        return restore(encoded, null, supervisor);
    }

    @Override
    public Step restoreForAnother(MemorySegment encoded, RunInputs inputs, RunSupervisor supervisor)
            throws InvalidContinuationException {
        return restore(ContinuationBytes.of(encoded), inputs, supervisor);
    }

    private Step restore(ContinuationBytes encoded, @Nullable RunInputs others, RunSupervisor supervisor)
            throws InvalidContinuationException {
        var reservation = new MemoryReservation(supervisor);
        try {
            EncodedContinuation decoded = EncodedContinuation.decode(encoded, hash, reservation::prepayOnHeap);
            return CapturedRun.restore(this, others == null ? decoded : withInputs(decoded, others), reservation);
        } catch (MemoryRefused _) {
            return Step.Abandoned.OUT_OF_BUDGET;
        } catch (IllegalArgumentException e) {
            throw new InvalidContinuationException("its checksum is right, but " + e.getMessage(), e);
        } finally {
            reservation.settle();
        }
    }

    private static EncodedContinuation withInputs(EncodedContinuation decoded, RunInputs inputs)
            throws InvalidContinuationException {
        var run = decoded.run().toBuilder();
        var owned = run.getOwnedBuilder();
        if (owned.getLooksList().contains(OwnInputQuery.ENTROPY.toString())) {
            throw new InvalidContinuationException("it has looked at its time or its randomness");
        }
        HostState.setInputs(owned, inputs);
        return new EncodedContinuation(run.build(), decoded.frame(), decoded.pagesAt());
    }

    int slowness() {
        return code.slowness();
    }
}
