package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.binary.BinaryModule;
import dev.driftwood.continuation.engine.Engine;
import dev.driftwood.continuation.engine.jvm.JvmEngine;
import dev.driftwood.continuation.job.Job;
import dev.driftwood.continuation.job.JobMemory;
import dev.driftwood.continuation.wire.ImageSegment;
import dev.driftwood.continuation.wire.PreparedModule;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.DataSegment;
import run.endive.wasm.types.MemoryLimits;
import run.endive.wasm.types.SectionId;

/**
 * Validates a module, makes it able to pause, and compiles it, in three steps that pass files to one another.
 *
 * <pre>
 * module.wasm --INSPECT--> plain.wasm --Binaryen--> pausable.wasm --COMPILE--> prepared
 * </pre>
 *
 * <p>A hostile module can make any parser ask for gigabytes. So a node runs each step in a process of its own, one at
 * a time and within its {@link JobMemory}, where running out of memory or time is only a reason to refuse the module.
 */
public final class Preparation {
    public static final int FORMAT = 2;
    public static final int MAX_MODULE_BYTES = 16 << 20;

    /** Every node that runs the function holds the result on its heap. A real program's is under five times its size. */
    private static final int MAX_PREPARED_BYTES = 6 * MAX_MODULE_BYTES;

    /** Every node that runs the function parses these on its heap. They take about eight bytes for each function. */
    private static final int MAX_DECLARATION_BYTES = 512 << 10;

    /** For all the steps and their repeats together, since other deployments may be waiting for this one's thread. */
    private static final Duration TIME_LIMIT = Job.TIME_LIMIT.multipliedBy(2);

    private static final String MODULE = "module.wasm";
    private static final String PLAIN = "plain.wasm";
    private static final String PAUSABLE = "pausable.wasm";
    private static final String PREPARED = "prepared";

    private static final long LEAST_HEAP_BYTES = 16L << 20;

    /** A step may have this much heap: the base, and so much for each byte of its input. Only a bomb needs more. */
    private static final long BASE_HEAP_BYTES = 64L << 20;

    private static final long MOST_HEAP_PER_INPUT_BYTE = 400;

    /** A collector fills whatever heap it has, so a step starts with what a batch needs, and a few copies of its input. */
    private static final long BATCH_HEAP_BYTES = 128L << 20;

    private static final long USUAL_HEAP_PER_INPUT_BYTE = 16;

    /** What a small JVM needs beside its heap. */
    private static final long JVM_BYTES = 48L << 20;

    private static final int REJECTED = 65;

    /** The JVM's status for {@code ExitOnOutOfMemoryError}. */
    private static final int OUT_OF_MEMORY = 3;

    /** The steps that are written in Java. */
    private enum Step {
        INSPECT(MODULE),
        COMPILE(PAUSABLE);

        final String input;

        Step(String input) {
            this.input = input;
        }
    }

    private interface StepRunner {
        void run(Step step, Job job) throws InvalidModuleException, IOException;
    }

    private Preparation() {}

    public static byte[] inOwnProcesses(byte[] wasm, JobMemory memory) throws InvalidModuleException, IOException {
        return inOwnProcesses(wasm, memory, TIME_LIMIT);
    }

    static byte[] inOwnProcesses(byte[] wasm, JobMemory memory, Duration limit)
            throws InvalidModuleException, IOException {
        return prepare(wasm, memory, limit, Preparation::runInChildJvm);
    }

    /** Only for modules that are trusted not to exhaust this JVM. */
    public static byte[] inThisProcess(byte[] wasm) throws InvalidModuleException, IOException {
        return prepare(wasm, JobMemory.UNBUDGETED, TIME_LIMIT, (step, job) -> run(step, job.file("")));
    }

    /** The other end of {@link #runInChildJvm}. */
    public static void main(String[] stepAndFolder) throws IOException {
        try {
            run(Step.valueOf(stepAndFolder[0]), Path.of(stepAndFolder[1]));
        } catch (InvalidModuleException e) {
            System.out.println(e.getMessage());
            System.exit(REJECTED);
        }
    }

    private static byte[] prepare(byte[] wasm, JobMemory memory, Duration limit, StepRunner steps)
            throws InvalidModuleException, IOException {
        if (wasm.length > MAX_MODULE_BYTES) {
            throw new InvalidModuleException("it is larger than " + (MAX_MODULE_BYTES >> 20) + " MiB");
        }
        try (var job = new Job(memory, limit)) {
            Files.write(job.file(MODULE), wasm);
            steps.run(Step.INSPECT, job);
            Asyncify.apply(job, job.file(PLAIN), job.file(PAUSABLE));
            steps.run(Step.COMPILE, job);
            if (Files.size(job.file(PREPARED)) > MAX_PREPARED_BYTES) {
                throw new InvalidModuleException(
                        "it grows to over " + (MAX_PREPARED_BYTES >> 20) + " MiB when compiled");
            }
            return Files.readAllBytes(job.file(PREPARED));
        }
    }

    private static void runInChildJvm(Step step, Job job) throws InvalidModuleException, IOException {
        long inputBytes = Files.size(job.file(step.input));
        long most =
                Math.min(BASE_HEAP_BYTES + MOST_HEAP_PER_INPUT_BYTE * inputBytes, job.memoryLimitBytes() - JVM_BYTES);
        long heap = Math.min(most, BATCH_HEAP_BYTES + USUAL_HEAP_PER_INPUT_BYTE * inputBytes);
        int status = job.run(childJvm(step, job, heap));
        while (status == OUT_OF_MEMORY && heap < most) {
            heap = Math.min(most, 2 * heap);
            status = job.run(childJvm(step, job, heap));
        }
        switch (status) {
            case 0 -> {}
            case REJECTED -> throw new InvalidModuleException(job.complaint());
            case OUT_OF_MEMORY -> throw job.tooMuchMemory();
            default -> throw new IOException("preparing ended with status " + status + ": " + job.complaint());
        }
    }

    private static ProcessBuilder childJvm(Step step, Job job, long heapBytes) {
        return new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + Math.max(LEAST_HEAP_BYTES, heapBytes),
                "-Xms" + LEAST_HEAP_BYTES,
                "-Xss16m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Preparation.class.getName(),
                step.name(),
                job.file("").toString());
    }

    private static void run(Step step, Path folder) throws InvalidModuleException, IOException {
        try {
            BinaryModule original = Inspection.sectionsOf(Files.readAllBytes(folder.resolve(MODULE)));
            switch (step) {
                case INSPECT -> {
                    WasmModule declarations = Inspection.check(original);
                    BinaryModule plain = FunctionNames.withAliases(
                            EntryPoint.isolate(original, declarations), Inspection.functionCount(declarations));
                    Files.write(folder.resolve(PLAIN), plain.bytes());
                }
                case COMPILE -> {
                    var pausable = BinaryModule.of(Files.readAllBytes(folder.resolve(PAUSABLE)));
                    try (OutputStream prepared = Files.newOutputStream(folder.resolve(PREPARED))) {
                        compile(original, pausable).writeTo(prepared);
                    }
                }
            }
        } catch (RuntimeException | StackOverflowError e) {
            throw new InvalidModuleException("it cannot be compiled: " + e, e);
        }
    }

    /** The engines rely on the module being inspected anew, so that the sandbox does not depend on Binaryen. */
    private static PreparedModule compile(BinaryModule original, BinaryModule pausable) throws InvalidModuleException {
        if (pausable.skeleton().bytes().length > MAX_DECLARATION_BYTES) {
            throw new InvalidModuleException("it declares too much: its types, imports, functions and table take over "
                    + (MAX_DECLARATION_BYTES >> 10) + " KiB");
        }
        WasmModule declarations = Inspection.check(pausable);
        if (declarations.startSection().isPresent()) {
            throw new InvalidModuleException("its start section could not be moved into _start");
        }
        byte[] wasm = pausable.without(SectionId.CUSTOM).bytes();
        MemoryLimits memory =
                declarations.memorySection().orElseThrow().getMemory(0).limits();
        var prepared = PreparedModule.newBuilder()
                .setFormat(FORMAT)
                .setHash(sha256(wasm))
                .setWasm(UnsafeByteOperations.unsafeWrap(wasm))
                .setInitialPages(memory.initialPages())
                .setMaximumPages(memory.maximumPages())
                .addAllFunctionNames(FunctionNames.restored(original, pausable, Inspection.functionCount(declarations)))
                .addAllImports(declarations.importSection().stream()
                        .map(Inspection::nameOf)
                        .toList());
        for (DataSegment segment : declarations.dataSection().dataSegments()) {
            prepared.addImage(ImageSegment.newBuilder()
                    .setAddress(Inspection.addressOf(segment))
                    .setData(UnsafeByteOperations.unsafeWrap(segment.data())));
        }
        Engine engine = new JvmEngine();
        return prepared.putCompiled(engine.name(), engine.compile(wasm)).build();
    }

    static ByteString sha256(byte[] bytes) {
        try {
            return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
