package dev.driftwood.wasm.engine.aot;

import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.job.ChildProcessJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs clang, at a low priority and within limits, since it shares a node with its real work. */
final class ClangToolchain {

    /** Code is shared between nodes, so it is built for a level of the instruction set and never for one chip. */
    static final String PROCESSOR = processor();

    /** The file that lists the C files of a job, one on each line. */
    static final String SOURCES = "sources";

    /** Nothing depends on its version. The first of these that is installed is used. */
    private static final List<String> COMPILERS = List.of("clang-19", "clang");

    private static final String ADVICE = "install clang-19, lld-19 and libc6-dev";

    private static final String REFUSAL = "it cannot be compiled to native code: ";

    /** For each process. The job bounds their memory, so this only matters if the node dies and nobody watches. */
    private static final long ADDRESS_SPACE_BYTES = 2L << 30;

    private static final long MAX_FILE_BYTES = 1L << 30;
    /** Long, because on a busy node the tools get only the time that nothing else wants. */
    private static final Duration PATIENCE = Duration.ofHours(1);

    /**
     * A file usually takes three seconds. But the optimiser can need hours for one function with thousands of calls and
     * hundreds of loops. Those are seldom hot, and one without optimisation is better than a module without native code.
     */
    private static final String OPTIMISE_OR_NOT =
            "(ulimit -t 100; exec \"$@\"); status=$?; [ $status -gt 128 ] || exit $status; exec \"$@\" -O0";

    private static final List<String> OPTIONS = List.of(
            "-O2",
            // The guest's own compiler has done that, and more made nothing faster.
            "-fno-unroll-loops",
            // Otherwise one pass starts again after each change, and can take ten seconds over a long function.
            "-mllvm",
            "-cgpp-huge-func=0",
            // A guest's compiler has already chosen between a branch and a select, and knew more.
            "-mllvm",
            "-x86-cmov-converter=false",
            "-fPIC",
            "-fvisibility=hidden",
            "-fno-strict-aliasing",
            "-fno-strict-float-cast-overflow",
            "-fwrapv",
            "-fno-math-errno",
            // A fused multiply-add rounds once, and every engine must give the same bits.
            "-ffp-contract=off",
            // The stack is checked between frames, so one frame must fit in what is kept spare.
            "-Wno-everything",
            "-Wframe-larger-than=" + NativeGuest.MAX_FRAME_BYTES,
            "-Werror=frame-larger-than",
            "-Werror=implicit-function-declaration");

    private final ChildProcessJob job;
    private final String clang;
    private final List<String> objects = new ArrayList<>();

    ClangToolchain(ChildProcessJob job, String searchPath) throws IOException {
        this.job = job;
        this.clang = compilerIn(searchPath).orElseThrow(() -> new IOException("clang is missing: " + ADVICE));
    }

    /** What keeps this machine from compiling, and what to do about it. It finds out by building a small library. */
    static Optional<String> shortcoming(String searchPath) {
        if (compilerIn(searchPath).isEmpty()) {
            return Optional.of("clang is missing: " + ADVICE);
        }
        try (var job = new ChildProcessJob()) {
            Files.writeString(job.file("trial.c"), "#include <setjmp.h>\njmp_buf trial;\n");
            Files.write(job.file(SOURCES), List.of("trial.c"));
            var toolchain = new ClangToolchain(job, searchPath);
            toolchain.compile(1, ChildProcessJob.TIME_LIMIT, _ -> {});
            toolchain.link();
            return Optional.empty();
        } catch (IOException | InvalidModuleException e) {
            String complaint = String.valueOf(e.getMessage()).replace(REFUSAL, "");
            return Optional.of("its clang does not work (%s): %s"
                    .formatted(complaint.lines().findFirst().orElse(""), ADVICE));
        }
    }

    /**
     * Compiles the files in {@link #SOURCES}, and deletes them. The progress is the fraction that are done.
     *
     * @param cpu for optimising them all. What is left then gets as much again, without optimisation
     */
    void compile(int compilers, Duration cpu, DoubleConsumer progress) throws IOException, InvalidModuleException {
        List<String> sources = Files.readAllLines(job.file(SOURCES));
        Runnable report = () -> progress.accept(1 - (double) uncompiled(sources).size() / sources.size());
        try {
            run(compilation(compilers, List.of()), cpu, report);
        } catch (InvalidModuleException e) {
            if (!job.isOutOfCpu()) {
                throw e;
            }
            Files.write(job.file(SOURCES), uncompiled(sources));
            run(compilation(compilers, List.of("-O0")), cpu, report);
        }
        for (String source : sources) {
            objects.add(objectOf(source));
            Files.delete(job.file(source));
        }
    }

    private List<String> compilation(int compilers, List<String> moreOptions) {
        var command = new ArrayList<>(List.of("xargs", "--arg-file=" + SOURCES, "-r", "-n1", "-P" + compilers));
        command.addAll(List.of("sh", "-c", OPTIMISE_OR_NOT, "compile", clang, "-c"));
        command.addAll(OPTIONS);
        command.addAll(moreOptions);
        if (PROCESSOR.startsWith("x86-64")) {
            command.add("-march=" + PROCESSOR);
        }
        return command;
    }

    /** clang gives an object its name only once it is whole. */
    private List<String> uncompiled(List<String> sources) {
        return sources.stream()
                .filter(source -> !Files.exists(job.file(objectOf(source))))
                .toList();
    }

    private static String objectOf(String source) {
        return source.replace(".c", ".o");
    }

    /** Returns the library that is made of all that has been compiled. */
    Path link() throws IOException, InvalidModuleException {
        var link = new ArrayList<>(List.of(clang, "-shared", "-fuse-ld=lld", "-s", "-lm", "-o", "guest.so"));
        link.add("-Wl,--no-undefined,-z,noexecstack,--threads=1");
        link.addAll(objects);
        run(link, ChildProcessJob.TIME_LIMIT, () -> {});
        return job.file("guest.so");
    }

    private static Optional<String> compilerIn(String searchPath) {
        return COMPILERS.stream()
                .flatMap(name -> Stream.of(searchPath.split(":")).map(folder -> Path.of(folder, name)))
                .filter(Files::isExecutable)
                .map(file -> file.toAbsolutePath().toString())
                .findFirst();
    }

    private void run(List<String> tool, Duration cpu, Runnable meanwhile) throws IOException, InvalidModuleException {
        job.allowCpu(cpu);
        var command = new ArrayList<>(
                List.of("nice", "-n" + ChildProcessJob.NICENESS, "prlimit", "--core=0", "--as=" + ADDRESS_SPACE_BYTES));
        command.add("--fsize=" + MAX_FILE_BYTES);
        command.add("--cpu=" + ChildProcessJob.TIME_LIMIT.toSeconds());
        command.addAll(tool);
        var process = new ProcessBuilder(command).directory(job.file("").toFile());
        process.environment().put("TMPDIR", job.file("").toString());
        if (job.run(process, PATIENCE, meanwhile) != 0) {
            throw new InvalidModuleException(REFUSAL + job.complaint());
        }
    }

    private static String processor() {
        String architecture = System.getProperty("os.arch");
        if (!architecture.equals("amd64")) {
            return architecture;
        }
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            Set<String> flags = lines.filter(line -> line.startsWith("flags"))
                    .limit(1)
                    .flatMap(line -> Stream.of(line.split("\\s+")))
                    .collect(Collectors.toSet());
            return flags.containsAll(Set.of("avx2", "bmi1", "bmi2", "fma", "f16c", "abm", "movbe"))
                    ? "x86-64-v3"
                    : "x86-64";
        } catch (IOException _) {
            return "x86-64";
        }
    }
}
