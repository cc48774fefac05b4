package dev.driftwood.invocation.function;

import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.invocation.function.DeploymentStage.Stage;
import dev.driftwood.invocation.function.ModuleRegistry.AwaitedPart;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Prepares and saves the code of this node's deployments, on threads of its own so that it never holds up an invocation.
 * Large code takes minutes, so it has a queue of its own, and the others never wait behind it.
 */
final class CodePreparer implements AutoCloseable {
    private static final int LARGE_CODE_BYTES = 8 << 20;
    private static final int NOT_BEGUN = -1;

    /** @param places bound the disk that the waiting code takes */
    private record Queue(CompilationThreads threads, Semaphore places) {}

    private final Queue ordinary = new Queue(new CompilationThreads("module-preparer", 2), new Semaphore(64));
    private final Queue large = new Queue(new CompilationThreads("large-module-preparer", 1), new Semaphore(4));
    private final FunctionRuntime runtime = new FunctionRuntime();
    private final ModuleRegistry registry;
    private final JobMemory memory;

    CodePreparer(ModuleRegistry registry, JobMemory memory) {
        this.registry = registry;
        this.memory = memory;
    }

    /** Code that the cluster has is not prepared again, whether for a resent deployment or for one with other data. */
    AwaitedPart await(MappedBytes code, long version, Consumer<DeploymentStage> progress)
            throws InvalidModuleException {
        String source = PreparedCache.sourceOf(code);
        Optional<AwaitedPart> known = registry.awaitSavedCode(source, version);
        if (known.isPresent()) {
            return known.get();
        }
        Queue queue = code.size() < LARGE_CODE_BYTES ? ordinary : large;
        if (!queue.places.tryAcquire()) {
            throw new StoreException.Unavailable("this node has too many modules to prepare already", null);
        }
        try {
            var percent = new AtomicInteger(NOT_BEGUN);
            return queue.threads.call(
                    () -> {
                        percent.set(0);
                        // An earlier send of the same deployment may have been ahead in the queue.
                        Optional<AwaitedPart> saved = registry.awaitSavedCode(source, version);
                        return saved.isPresent()
                                ? saved.get()
                                : registry.saveCode(prepare(code, percent::set), source, version);
                    },
                    () -> progress.accept(describe(percent.get())));
        } finally {
            queue.places.release();
        }
    }

    @Override
    public void close() {
        ordinary.threads.close();
        large.threads.close();
    }

    private static DeploymentStage describe(int percent) {
        return new DeploymentStage(
                Stage.PREPARING,
                percent == NOT_BEGUN
                        ? "Waiting for its turn to be prepared"
                        : "Checking and preparing the module" + DeploymentStage.suffixFor(percent));
    }

    private MappedBytes prepare(MappedBytes code, IntConsumer progress) throws InvalidModuleException {
        MappedBytes prepared;
        try {
            prepared = runtime.prepareCode(code, memory, progress);
        } catch (UncheckedIOException e) {
            throw e.getCause() instanceof JobMemory.Unavailable busy
                    ? new StoreException.Unavailable(String.valueOf(busy.getMessage()), busy)
                    : e;
        }
        // Code that does not load is refused now, and not when it is first called.
        var _ = runtime.loadCode(prepared);
        return prepared;
    }
}
