package dev.driftwood.lab;

import static java.util.stream.Collectors.joining;

import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The checkout that this code was built from, which the launcher and the tests name in {@code driftwood.home}. */
public final class Checkout {
    private static final String WASM = ".wasm";

    private Checkout() {}

    public static Path root() {
        String home = System.getProperty("driftwood.home");
        if (home == null) {
            throw new LabException("the system property driftwood.home is not set; run this through ./driftwood");
        }
        return Path.of(home);
    }

    /** Shared by every cluster of this checkout, so that each function is prepared once and not at every start. */
    public static PreparedCache preparedCache() {
        return new PreparedCache(root().resolve("build/prepared"));
    }

    /** A shipped function on this engine, for running without a cluster. It is compiled once for the checkout. */
    public static LoadedFunction loadShipped(String name, Engine engine) {
        LoadedCode code = loadCode(Objects.requireNonNull(shippedFunctions().get(name)), engine);
        try {
            return code.withImage(code.ownImage());
        } catch (InvalidModuleException e) {
            throw new LabException("cannot load " + name + ": " + e.getMessage(), e);
        }
    }

    /** Any module on this engine. Its code is compiled once for the checkout. */
    public static LoadedCode loadCode(Path module, Engine engine) {
        try {
            PreparedCache cache = preparedCache();
            var prepared = PreparedModule.parseFrom(cache.prepare(Files.readAllBytes(module)));
            var compiled = prepared.toBuilder().putCompiled(engine.name(), cache.compile(engine, prepared));
            return new FunctionRuntime(engine, WrittenPages.best())
                    .loadCode(MappedBytes.of(compiled.build().toByteArray()));
        } catch (InvalidModuleException | IOException e) {
            throw new LabException("cannot prepare " + module + ": " + e.getMessage(), e);
        }
    }

    /** A JVM like this one, with the same classes. */
    public static ExternalCommand java(List<String> options, String main, String... arguments) {
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(joining(File.pathSeparator));
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + root().resolve("jvm.options"));
        command.add("-Ddriftwood.home=" + root());
        command.add("-D" + PreparedCache.PROPERTY + "=" + preparedCache().folder());
        command.addAll(options);
        command.addAll(List.of("-cp", classPath, main));
        command.addAll(List.of(arguments));
        return new ExternalCommand(command);
    }

    /** The module of each shipped function that has been built, by the function's name. */
    public static SortedMap<String, Path> shippedFunctions() {
        var modules = new TreeMap<String, Path>();
        Path folder = root().resolve("build/functions");
        try (var files = Files.newDirectoryStream(folder, "*" + WASM)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                modules.put(name.substring(0, name.length() - WASM.length()), file);
            }
        } catch (IOException e) {
            throw new LabException("no functions are built in " + folder + "; ./driftwood up builds them", e);
        }
        return modules;
    }
}
