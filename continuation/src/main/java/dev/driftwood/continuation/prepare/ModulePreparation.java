package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.InitialState;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.job.ChildJvm;
import dev.driftwood.wasm.job.ChildProcessJob;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.job.ProgressFile;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.function.IntConsumer;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.MemoryLimits;
import run.endive.wasm.types.SectionId;

/**
 * Validates a module, makes it able to pause, and compiles it, in two steps that pass files to one another.
 *
 * <pre>
 * module.wasm --REWRITE--> pausable.wasm --COMPILE--> prepared
 * </pre>
 *
 * <p>A hostile module can make any parser ask for gigabytes. So a node runs each step in a process of its own, one at
 * a time and within its {@link JobMemory}, where running out of memory or time is only a reason to refuse the module.
 */
public final class ModulePreparation {
    public static final int FORMAT = 7;

    /** Without debug sections. clang and its linker are 71 MiB. */
    public static final int MAX_MODULE_BYTES = 80 << 20;

    /** A real program's is under three times its size. */
    private static final int MAX_PREPARED_BYTES = 4 * MAX_MODULE_BYTES;

    /** Every node that runs the function parses these on its heap. They take about eight bytes for each function. */
    private static final int MAX_DECLARATION_BYTES = 1 << 20;

    /** About its share of the time. */
    private static final int PERCENT_FOR_REWRITING = 30;

    private static final String MODULE = "module.wasm";
    private static final String PAUSABLE = "pausable.wasm";
    private static final String PREPARED = "prepared";

    private enum Step {
        REWRITE(MODULE),
        COMPILE(PAUSABLE);

        final String input;

        Step(String input) {
            this.input = input;
        }
    }

    private interface StepRunner {
        void run(Step step, ChildProcessJob job) throws InvalidModuleException, IOException;
    }

    private ModulePreparation() {}

    /**
     * @param code the {@linkplain ModuleParts#code code} of a module
     * @param progress is told about once a second what percentage of the work is done
     */
    public static MappedBytes inOwnProcesses(MappedBytes code, JobMemory memory, IntConsumer progress)
            throws InvalidModuleException, IOException {
        // For all the steps and their repeats together, since other deployments may be waiting for this one's thread.
        return inOwnProcesses(
                code, memory, progress, ChildJvm.timeLimitFor(code.size()).multipliedBy(2));
    }

    static MappedBytes inOwnProcesses(MappedBytes code, JobMemory memory, IntConsumer progress, Duration limit)
            throws InvalidModuleException, IOException {
        return prepare(code, memory, limit, (step, job) -> {
            Runnable report = () -> progress.accept(new ProgressFile(job.file("")).percent());
            ChildJvm.run(job, Files.size(job.file(step.input)), report, ModulePreparation.class, step.name());
        });
    }

    /** Only for modules that are trusted not to exhaust this JVM. */
    public static byte[] inThisProcess(byte[] wasm) throws InvalidModuleException, IOException {
        ModuleParts parts = ModuleParts.of(wasm);
        return parts.joinTo(prepare(
                parts.code(),
                JobMemory.UNBUDGETED,
                ChildProcessJob.TIME_LIMIT,
                (step, job) -> run(step, job.file(""))));
    }

    /** The other end of {@link #inOwnProcesses}. */
    public static void main(String[] folderAndStep) throws IOException {
        ChildJvm.serve(() -> run(Step.valueOf(folderAndStep[1]), Path.of(folderAndStep[0])));
    }

    private static MappedBytes prepare(MappedBytes code, JobMemory memory, Duration limit, StepRunner steps)
            throws InvalidModuleException, IOException {
        try (var job = new ChildProcessJob(memory, limit)) {
            write(job.file(MODULE), code::writeTo);
            steps.run(Step.REWRITE, job);
            steps.run(Step.COMPILE, job);
            if (Files.size(job.file(PREPARED)) > MAX_PREPARED_BYTES) {
                throw new InvalidModuleException(
                        "it grows to over " + (MAX_PREPARED_BYTES >> 20) + " MiB when compiled");
            }
            return MappedBytes.of(job.file(PREPARED));
        }
    }

    private static void run(Step step, Path folder) throws InvalidModuleException, IOException {
        try {
            var progress = new ProgressFile(folder);
            switch (step) {
                case REWRITE -> {
                    BinaryModule pausable = rewrite(read(folder.resolve(MODULE)), progress);
                    write(folder.resolve(PAUSABLE), pausable.encode()::writeTo);
                }
                case COMPILE -> compile(folder, progress);
            }
        } catch (RuntimeException | StackOverflowError e) {
            throw new InvalidModuleException("it cannot be compiled: " + e, e);
        }
    }

    private static BinaryModule read(Path file) throws InvalidModuleException, IOException {
        return ModuleInspection.sectionsOf(MappedBytes.of(file).toByteString());
    }

    private static void write(Path file, MappedBytes.Content content) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            content.writeTo(out);
        }
    }

    private static BinaryModule rewrite(BinaryModule original, ProgressFile progress) throws InvalidModuleException {
        BinaryModule module = original.without(SectionId.CUSTOM);
        FeatureScan features;
        InitialState initial;
        try {
            features = FeatureScan.requireSupported(module);
            ModuleInspection.checkDeclarations(module);
            initial = ModuleInspection.validate(module);
        } catch (RuntimeException e) {
            throw ModuleInspection.notValid(e);
        }
        progress.advanceTo(PERCENT_FOR_REWRITING / 2);
        if (features.usesBlockParameters()) {
            module = BlockParameterLowering.apply(module);
        }
        if (features.usesReferencesOrSegments()
                || !ModuleDeclarations.of(module).hasPlainState()) {
            module = StateLowering.apply(module, initial);
        }
        module = module.without(SectionId.DATA, SectionId.DATA_COUNT);
        if (features.usesExceptions()) {
            module = ExceptionLowering.apply(EntryPoint.isolate(module, true));
        }
        return UnwindTransform.apply(
                LocalCoalescing.apply(DeterminismRewrite.apply(EntryPoint.isolate(module, false))));
    }

    /** Each engine validates the module anew, so the sandbox does not depend on its rewriting. */
    private static void compile(Path folder, ProgressFile progress) throws InvalidModuleException, IOException {
        progress.advanceTo(PERCENT_FOR_REWRITING);
        MappedBytes wasm = MappedBytes.of(folder.resolve(PAUSABLE));
        PreparedModule.Builder description = describe(folder).setHash(sha256(wasm));
        Engine engine = new JvmEngine();
        MappedBytes compiled = engine.compile(
                wasm,
                percent -> progress.advanceTo(PERCENT_FOR_REWRITING + percent * (100 - PERCENT_FOR_REWRITING) / 100));
        write(folder.resolve(PREPARED), out -> {
            description.build().writeTo(out);
            InPlaceProtobufFields.append(out, PreparedModule.WASM_FIELD_NUMBER, wasm);
            InPlaceProtobufFields.appendMapEntry(out, PreparedModule.COMPILED_FIELD_NUMBER, engine.name(), compiled);
        });
    }

    private static PreparedModule.Builder describe(Path folder) throws InvalidModuleException, IOException {
        BinaryModule pausable = read(folder.resolve(PAUSABLE));
        if (pausable.skeleton().bytes().length > MAX_DECLARATION_BYTES) {
            throw new InvalidModuleException("it declares too much: its types, imports, functions and table take over "
                    + (MAX_DECLARATION_BYTES >> 10) + " KiB");
        }
        WasmModule declarations = ModuleInspection.checkDeclarations(pausable);
        MemoryLimits memory =
                declarations.memorySection().orElseThrow().getMemory(0).limits();
        return PreparedModule.newBuilder()
                .setFormat(FORMAT)
                .setInitialPages(memory.initialPages())
                .setMaximumPages(memory.maximumPages())
                .addAllFunctionNames(
                        FunctionNames.of(read(folder.resolve(MODULE)), ModuleInspection.functionCount(declarations)))
                .addAllImports(declarations.importSection().stream()
                        .map(ModuleInspection::nameOf)
                        .toList());
    }

    public static ByteString sha256(MappedBytes bytes) {
        return sha256(ByteString.EMPTY, bytes);
    }

    /** Of the two, one after the other. */
    public static ByteString sha256(ByteString start, MappedBytes bytes) {
        MessageDigest digest = newSha256();
        digest.update(start.toByteArray());
        try {
            bytes.writeTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        } catch (IOException e) {
            throw new AssertionError("a digest takes any bytes", e);
        }
        return ByteString.copyFrom(digest.digest());
    }

    public static ByteString sha256(ByteString bytes) {
        MessageDigest digest = newSha256();
        bytes.asReadOnlyByteBufferList().forEach(digest::update);
        return ByteString.copyFrom(digest.digest());
    }

    static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
