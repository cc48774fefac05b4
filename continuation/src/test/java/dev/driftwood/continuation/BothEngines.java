package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.continuation.run.StartUpSnapshot;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** One module on both engines, which take turns: a run that keeps moving changes engine at every effect. */
public final class BothEngines implements LoadedFunction {
    private final List<LoadedFunction> engines;
    private final AtomicInteger turn = new AtomicInteger();

    private final List<LoadedCode> codes;
    private final MappedBytes image;
    private final Map<Limits, StartUpSnapshot> startUps = new ConcurrentHashMap<>();

    BothEngines(List<LoadedCode> codes, MappedBytes image) {
        this.codes = codes;
        this.image = image;
        try {
            engines = List.of(codes.get(0).withImage(image), codes.get(1).withImage(image));
        } catch (InvalidModuleException e) {
            throw new AssertionError(e);
        }
    }

    /** What the native engine captures of the module's start-up. */
    public StartUpSnapshot startUp(Limits limits) {
        return startUps.computeIfAbsent(limits, _ -> startUpOn(1, limits, RunSupervisor.UNBOUNDED));
    }

    /** @param engine an index into {@link #each} */
    public StartUpSnapshot startUpOn(int engine, Limits limits, RunSupervisor supervisor) {
        LoadedCode code = codes.get(engine);
        return LocalRunner.onGuestThread(() -> {
            try {
                return code.captureStartUp(image, limits, supervisor);
            } catch (InvalidModuleException e) {
                throw new AssertionError(e);
            }
        });
    }

    /** The module as a cluster runs it once it has been deployed with these limits. */
    public BothEngines deployed(Limits limits) {
        return withImage(startUp(limits).image());
    }

    public ByteString image() {
        return image.toByteString();
    }

    /** Another module with the same code. */
    public BothEngines withImage(ByteString other) {
        return withImage(MappedBytes.of(other.toByteArray()));
    }

    public BothEngines withImage(MappedBytes other) {
        return new BothEngines(codes, other);
    }

    public List<LoadedFunction> each() {
        return engines;
    }

    @Override
    public Step start(RunInputs inputs, Limits limits, RunSupervisor supervisor) {
        return next().start(inputs, limits, supervisor);
    }

    @Override
    public Step restore(ContinuationBytes encoded, RunSupervisor supervisor) throws InvalidContinuationException {
        return next().restore(encoded, supervisor);
    }

    @Override
    public Step restoreForAnother(MemorySegment encoded, RunInputs inputs, RunSupervisor supervisor)
            throws InvalidContinuationException {
        return next().restoreForAnother(encoded, inputs, supervisor);
    }

    private LoadedFunction next() {
        return engines.get(turn.getAndIncrement() % engines.size());
    }
}
