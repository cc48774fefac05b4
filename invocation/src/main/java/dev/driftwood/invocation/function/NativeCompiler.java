package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.invocation.wire.CompileRequest;
import dev.driftwood.invocation.wire.CompilerStatus;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.invocation.wire.StoredCode;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's native compiler, which works for the whole cluster. It takes one module at a time from a queue, saves the
 * result in the store, and names it in the catalog. Two builds of a module behave alike, and the first to be named stays.
 * A large module takes many minutes, so when its turn comes it moves to a second queue, and the others go on.
 */
final class NativeCompiler implements AutoCloseable {
    static final Rpc<CompileRequest, CompilerStatus> RPC =
            Rpc.of("function.compile", TrafficClass.CONTROL, CompileRequest.parser(), CompilerStatus.parser());
    /** How long a request to await a module is held. */
    static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

    private static final Logger log = LoggerFactory.getLogger(NativeCompiler.class);
    private static final int MAX_QUEUED = 64;
    private static final int MAX_ERROR_CHARS = 300;
    private static final Duration FAILURE_MEMORY = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Once prepared. That is about 8 MiB of code. */
    private static final long LARGE_MODULE_BYTES = 24 << 20;

    /** Its state is guarded by the compiler. */
    private static final class Queue {
        final CompilationThreads thread;

        /** Of modules, of which the first is being compiled. */
        final List<String> hashes = new ArrayList<>();

        int percent;

        Queue(String name) {
            thread = new CompilationThreads(name, 1);
        }
    }

    private final Catalog catalog;
    private final CodeStore codeStore;
    private final Optional<String> engineName;
    private final FunctionRuntime runtime;
    private final String hindrance;
    private final Queue ordinary = new Queue("native-compiler");
    private final Queue large = new Queue("large-native-compiler");

    private final Cache<String, String> recentFailures = Caffeine.newBuilder()
            .maximumSize(MAX_QUEUED)
            .expireAfterWrite(FAILURE_MEMORY)
            .executor(Runnable::run)
            .build();

    NativeCompiler(Catalog catalog, CodeStore codeStore, EngineChoice choice, int cores, JobMemory memory) {
        this.catalog = catalog;
        this.codeStore = codeStore;
        var engine = new NativeEngine(Math.ceilDiv(cores, 2), memory);
        this.engineName = choice == EngineChoice.NATIVE ? Optional.of(engine.name()) : Optional.empty();
        this.runtime = new FunctionRuntime(engine, WrittenPages.best());
        this.hindrance = engineName.isEmpty()
                ? "it keeps to the JVM engine"
                : NativeEngine.whyItCannotCompile().orElse("");
        if (engineName.isPresent() && !hindrance.isEmpty()) {
            log.warn("This node runs native code that others compile. It compiles none, because {}", hindrance);
        }
    }

    /** Its answers also say how many modules this node runs on the JVM engine for lack of native code. */
    void serve(Transport transport, IntSupplier fallbackModules) {
        transport.serve(
                RPC,
                (request, _) -> answer(request).toBuilder()
                        .setFallbackModules(request.getHash().isEmpty() ? fallbackModules.getAsInt() : 0)
                        .build());
    }

    boolean canCompile() {
        return hindrance.isEmpty();
    }

    /** The name of the native engine that this node runs, unless it keeps to the JVM engine. */
    Optional<String> engineName() {
        return engineName;
    }

    /** Loads what this class has compiled, on any node. */
    FunctionRuntime runtime() {
        return runtime;
    }

    @Override
    public void close() {
        ordinary.thread.close();
        large.thread.close();
    }

    private CompilerStatus answer(CompileRequest request) throws CallFailed.Refused {
        String hash = request.getHash();
        String why = hindrance.isEmpty() || isInTheRelease(hash) ? "" : hindrance;
        switch (request.getAction()) {
            case START -> enqueue(hash, why);
            case AWAIT ->
                Deadline.after(LONGEST_WAIT).await(() -> statusOf(hash).getPlace() == 0);
            case ASK, UNRECOGNIZED -> {}
        }
        return statusOf(hash).toBuilder().setHindrance(why).build();
    }

    /** Such a module needs no tools. */
    private boolean isInTheRelease(String hash) {
        Optional<PreparedCache> release = PreparedCache.ofTheRelease();
        Optional<String> source = catalog.lastKnown()
                .get(MODULES, hash)
                .map(module -> module.value().getSource());
        try {
            return release.isPresent()
                    && source.isPresent()
                    && engineName.isPresent()
                    && !release.get().entriesOf(source.get(), engineName.get()).isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized CompilerStatus statusOf(String hash) {
        Queue queue = large.hashes.contains(hash) ? large : ordinary;
        return CompilerStatus.newBuilder()
                .setEngine(engineName.orElse(""))
                .setQueueLength(queueLength())
                .setPercent(queue.percent)
                .setPlace(queue.hashes.indexOf(hash) + 1)
                .setFailure(Objects.requireNonNullElse(recentFailures.getIfPresent(hash), ""))
                .build();
    }

    private synchronized void enqueue(String hash, String why) throws CallFailed.Refused {
        if (!why.isEmpty()) {
            throw new CallFailed.Refused("it cannot compile, because " + why);
        }
        if (ordinary.hashes.contains(hash) || large.hashes.contains(hash)) {
            return;
        }
        if (queueLength() >= MAX_QUEUED) {
            throw CallFailed.Refused.busy("it has " + MAX_QUEUED + " modules to compile already");
        }
        recentFailures.invalidate(hash);
        add(ordinary, hash);
    }

    private synchronized int queueLength() {
        return ordinary.hashes.size() + large.hashes.size();
    }

    private synchronized void add(Queue queue, String hash) {
        queue.hashes.add(hash);
        if (queue.hashes.size() == 1) {
            Thread.startVirtualThread(() -> compileFrom(queue, hash));
        }
    }

    private synchronized void report(Queue queue, int percent) {
        queue.percent = percent;
    }

    private void compileFrom(Queue queue, String first) {
        for (Optional<String> next = Optional.of(first); next.isPresent(); next = dequeue(queue)) {
            try {
                build(queue, next.get(), engineName.orElseThrow());
            } catch (RuntimeException e) {
                log.warn("This node could not compile module {}, though another may: {}", next.get(), e.toString());
                recentFailures.put(next.get(), String.valueOf(e.getMessage()));
            }
        }
    }

    /** Returns the next module, if there is one. */
    private synchronized Optional<String> dequeue(Queue queue) {
        queue.percent = 0;
        queue.hashes.removeFirst();
        return queue.hashes.stream().findFirst();
    }

    private void build(Queue queue, String hash, String engine) {
        ModuleRecord module =
                FunctionCatalog.require(catalog.latest(Deadline.after(PATIENCE)).get(MODULES, hash), hash);
        if (NativeBuilds.isSettled(module, engine)) {
            return;
        }
        if (queue.equals(ordinary) && module.getPortable().getSize() >= LARGE_MODULE_BYTES) {
            add(large, hash);
            return;
        }
        UnaryOperator<ModuleRecord.Builder> result = compile(queue, hash, module, engine);
        catalog.change(
                Deadline.after(PATIENCE),
                transaction -> FunctionCatalog.edit(
                        transaction,
                        hash,
                        module.getId(),
                        latest -> latest.containsNativeBuilds(engine) ? latest : result.apply(latest)));
    }

    /** Returns the edit that records the outcome. */
    private UnaryOperator<ModuleRecord.Builder> compile(Queue queue, String hash, ModuleRecord module, String engine) {
        MappedBytes prepared = codeStore.read(module.getPortable());
        log.info("Compiling module {} to native code", hash);
        try {
            MappedBytes compiled =
                    queue.thread.call(() -> runtime.compile(prepared, percent -> report(queue, percent)));
            StoredCode built = codeStore.save(module.getId(), compiled);
            return record -> record.putNativeBuilds(engine, built).removeCompileErrors(engine);
        } catch (InvalidModuleException e) {
            String why = String.valueOf(e.getMessage());
            log.warn("Module {} will run on the JVM engine, because {}", hash, why);
            return record -> record.putCompileErrors(engine, why.substring(0, Math.min(why.length(), MAX_ERROR_CHARS)));
        }
    }
}
