package dev.driftwood.lab.cluster;

import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.prepare.ModuleParts;
import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.PreparedCode;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Prepares and compiles shipped functions once for the checkout, on every core. A lab's node would take minutes over that,
 * and a small one would not have the memory. Each module's code has a lock of its own, so that clusters which start together compile
 * it once, and none waits for a module that it does not deploy.
 */
public final class Precompilation {
    private static final int MODULES_AT_ONCE = 2;
    private static final Duration LOCK_PATIENCE = Duration.ofHours(1);
    private static final Duration LOCK_POLL = Duration.ofMillis(50);

    private Precompilation() {}

    /** For a release: compiles the modules that follow the first argument, and copies the results to the folder that it names. */
    public static void main(String[] arguments) throws IOException, InvalidModuleException {
        List<Path> modules = Stream.of(arguments).skip(1).map(Path::of).toList();
        run(ClusterSpec.of(1, 0), modules);
        for (Path module : largestFirst(modules)) {
            String source = PreparedCache.sourceOf(
                    ModuleParts.of(Folders.readBytes(module)).code());
            List<Path> entries = PreparedCode.cache().entriesOf(source, new NativeEngine(1).name());
            if (entries.isEmpty()) {
                throw new CommandException(module + " was not compiled");
            }
            for (Path entry : entries) {
                Files.copy(entry, Path.of(arguments[0]).resolve(entry.getFileName()));
            }
        }
    }

    static synchronized void run(ClusterSpec spec, Collection<Path> modules) {
        boolean toNativeCode = !"jvm".equalsIgnoreCase(spec.settings().get("engine")) && canCompile();
        var notice = CompletableFuture.runAsync(
                () -> System.err.println("driftwood: compiling the shipped functions, once"),
                CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS));
        try {
            Parallel.map(largestFirst(modules), MODULES_AT_ONCE, module -> compileUnderLock(module, toNativeCode));
        } finally {
            notice.cancel(false);
        }
    }

    /** It polls, because the kernel mistakes two processes whose threads wait for each other's locks for a deadlock. */
    private static Path compileUnderLock(Path module, boolean toNativeCode) {
        PreparedCache cache = PreparedCode.cache();
        Path lock = Folders.create(cache.folder()).resolve(codeOf(module) + ".lock");
        Deadline deadline = Deadline.after(LOCK_PATIENCE);
        try (var file = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            while (file.tryLock() == null) {
                if (!deadline.pause(LOCK_POLL)) {
                    throw new CommandException("another process still holds " + lock);
                }
            }
            return compile(cache, module, toNativeCode);
        } catch (IOException e) {
            throw new CommandException("cannot lock " + lock + ": " + e.getMessage(), e);
        }
    }

    /** Otherwise the largest would start last, and keep only its share of the cores busy. */
    private static List<Path> largestFirst(Collection<Path> modules) {
        var codes = new HashSet<String>();
        return modules.stream()
                .filter(module -> codes.add(codeOf(module)))
                .sorted(Comparator.comparingLong(module -> -module.toFile().length()))
                .toList();
    }

    /** Some shipped functions differ only in their data. */
    private static String codeOf(Path module) {
        try {
            var code = ModuleParts.of(Folders.readBytes(module)).code();
            return HexFormat.of().formatHex(ModulePreparation.sha256(code).toByteArray());
        } catch (InvalidModuleException e) {
            throw new CommandException("cannot read " + module + ": " + e.getMessage(), e);
        }
    }

    private static boolean canCompile() {
        Optional<String> hindrance = NativeEngine.whyItCannotCompile();
        hindrance.ifPresent(
                why -> System.err.println("driftwood: functions will run on the slower JVM engine, because " + why));
        return hindrance.isEmpty();
    }

    private static Path compile(PreparedCache cache, Path module, boolean toNativeCode) {
        var engine = new NativeEngine(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), MODULES_AT_ONCE));
        try {
            byte[] prepared = cache.prepare(Folders.readBytes(module));
            if (toNativeCode) {
                cache.compile(engine, PreparedModule.parseFrom(prepared));
            }
            return module;
        } catch (InvalidModuleException | IOException e) {
            throw new CommandException("cannot compile " + module + ": " + e.getMessage(), e);
        }
    }
}
