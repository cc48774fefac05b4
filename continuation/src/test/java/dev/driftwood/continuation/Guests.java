package dev.driftwood.continuation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.engine.jvm.split.MethodSizeLimits;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Builds the programs that the tests run, each once in a JVM. */
public final class Guests {
    public static final Path HOME = Path.of(System.getProperty("driftwood.home"));

    /** Other tests may keep the disk busy. */
    public static final NativeEngine NATIVE =
            new NativeEngine(Runtime.getRuntime().availableProcessors(), JobMemory.UNBUDGETED, Duration.ofMinutes(5));

    private static final Path SOURCES = HOME.resolve("continuation/src/test/resources/guests");
    private static final Map<String, byte[]> PREPARED = new ConcurrentHashMap<>();
    private static final Map<String, BothEngines> LOADED = new ConcurrentHashMap<>();

    static {
        // Native code is named by its module's hash and its engine's version, so it can be kept between runs.
        System.setProperty(
                PreparedCache.PROPERTY, HOME.resolve("build/prepared").toString());
    }

    private Guests() {}

    public static Path source(String name) {
        return SOURCES.resolve(name + ".c");
    }

    public static byte[] prepared(String name) {
        String compiler = HOME.resolve("functions/sdk/cc").toString();
        return PREPARED.computeIfAbsent(
                name, _ -> prepare(output(new byte[0], compiler, source(name).toString(), "-o", "-")));
    }

    public static BothEngines c(String name) {
        return LOADED.computeIfAbsent(name, _ -> load(prepared(name)));
    }

    public static BothEngines wat(String text) {
        return load(prepare(assemble(text)));
    }

    public static byte[] assemble(String text) {
        return output(
                text.getBytes(UTF_8), "wat2wasm", "--enable-all", "--no-check", "--debug-names", "-", "--output=-");
    }

    public static byte[] prepare(byte[] wasm) {
        try {
            return ModulePreparation.inThisProcess(wasm);
        } catch (InvalidModuleException | IOException e) {
            throw new AssertionError(e);
        }
    }

    /** The same module, with every function split for the JVM engine into pieces of a few instructions. */
    public static byte[] splitEverywhere(byte[] prepared) {
        try {
            var module = PreparedModule.parseFrom(prepared);
            var engine = new JvmEngine(new MethodSizeLimits(0, 400));
            return module.toBuilder()
                    .putCompiled(
                            engine.name(),
                            engine.compile(MappedBytes.of(module.getWasm().toByteArray()), _ -> {})
                                    .toByteString())
                    .build()
                    .toByteArray();
        } catch (InvalidModuleException | IOException e) {
            throw new AssertionError(e);
        }
    }

    public static BothEngines load(byte[] prepared) {
        return load(prepared, WrittenPages.best());
    }

    public static BothEngines load(byte[] prepared, WrittenPages pages) {
        try {
            LoadedCode onJvm = new FunctionRuntime(new JvmEngine(), pages).loadCode(MappedBytes.of(prepared));
            LoadedCode compiled = new FunctionRuntime(NATIVE, pages).loadCode(MappedBytes.of(prepared));
            return new BothEngines(List.of(onJvm, compiled), onJvm.ownImage());
        } catch (InvalidModuleException e) {
            throw new AssertionError(e);
        }
    }

    public static byte[] randomBytes(long seed, int length) {
        var bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    /** What the command prints, which must succeed. */
    public static byte[] output(byte[] input, String... command) {
        try {
            Path stdin = Files.write(Files.createTempFile("driftwood-test", ".in"), input);
            Path stderr = Files.createTempFile("driftwood-test", ".err");
            Process process = new ProcessBuilder(command)
                    .redirectInput(stdin.toFile())
                    .redirectError(stderr.toFile())
                    .start();
            byte[] printed = process.getInputStream().readAllBytes();
            int status = process.onExit().join().exitValue();
            String complaint = Files.readString(stderr);
            Files.delete(stdin);
            Files.delete(stderr);
            assertThat(status).as("%s: %s", command[0], complaint).isZero();
            return printed;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
