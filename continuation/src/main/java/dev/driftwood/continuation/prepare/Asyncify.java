package dev.driftwood.continuation.prepare;

import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.host.Imports;
import dev.driftwood.continuation.job.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Has Binaryen rewrite a module so that its call stack can be unwound into memory and wound up again. */
final class Asyncify {
    /** For its libraries and its threads' arenas. This limit only matters if the node dies and nobody watches the job. */
    private static final long SPARE_ADDRESS_SPACE_BYTES = 2L << 30;

    private static final long MAX_OUTPUT_BYTES = 8L * Preparation.MAX_MODULE_BYTES;
    private static final int MAX_THREADS = 8;

    private static final List<String> OPTIONS = List.of(
            "--mvp-features",
            "--enable-sign-ext",
            "--enable-mutable-globals",
            "--enable-nontrapping-float-to-int",
            "--enable-bulk-memory",
            "--enable-multivalue",
            // The compiler has inlined what is worth it. More makes functions too large for the JIT.
            "--one-caller-inline-max-function-size=0",
            "--flexible-inline-max-function-size=0",
            // Indirect calls stay instrumented: a read behind a function pointer must be able to pause.
            "--pass-arg=asyncify-imports@" + String.join(",", Imports.thatMayYield()),
            // Keeps the names of functions, which it may renumber.
            "--debuginfo",
            "--asyncify",
            "-O1");

    private Asyncify() {}

    /** The input must have no custom section but names: others would switch on features, or be carried along. */
    static void apply(Job job, Path input, Path output) throws InvalidModuleException, IOException {
        var command = new ArrayList<>(List.of("prlimit", "--core=0", "--fsize=" + MAX_OUTPUT_BYTES));
        command.add("--as=" + (job.memoryLimitBytes() + SPARE_ADDRESS_SPACE_BYTES));
        command.add("--cpu=" + Job.TIME_LIMIT.toSeconds() * MAX_THREADS);
        command.addAll(List.of("wasm-opt", input.toString(), "-o", output.toString()));
        command.addAll(OPTIONS);
        var process = new ProcessBuilder(command);
        int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
        process.environment().put("BINARYEN_CORES", String.valueOf(threads));
        int status = job.run(process);
        if (status == Job.COMMAND_NOT_FOUND) {
            throw new IOException("wasm-opt is missing: install the package binaryen");
        }
        if (status != 0 && job.complaint().contains("bad_alloc")) {
            throw job.tooMuchMemory();
        }
        if (status != 0) {
            throw new InvalidModuleException("Binaryen could not make it able to pause: " + job.complaint());
        }
    }
}
