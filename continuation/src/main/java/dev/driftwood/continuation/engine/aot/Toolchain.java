package dev.driftwood.continuation.engine.aot;

import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.job.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs wasm2c and clang, at a low priority and within limits, since they share a node with its real work. */
final class Toolchain {

    /** Code is shared between nodes, so it is built for a level of the instruction set and never for one chip. */
    static final String PROCESSOR = processor();

    /** {@link FunctionBody} edits what it prints, and the sandbox depends on getting that right. */
    private static final String WASM2C_VERSION = "1.0.32";

    private static final String CLANG = "clang-19";
    private static final String CHECK = """
            lacks() { echo "$1"; exit 1; }
            hash wasm2c 2>&- || lacks "wasm2c is missing: install wabt $1"
            found=$(wasm2c --version)
            [ "$found" = "$1" ] || lacks "wasm2c is version $found, and only the output of $1 is known to be safe: install wabt $1"
            hash "$2" 2>&- || lacks "$2 is missing: install it"
            hash ld.lld-19 2>&- || lacks "ld.lld-19 is missing: install lld-19"
            [ -e /usr/include/setjmp.h ] || lacks "C's headers are missing: install libc6-dev"
            """;

    /** For each process. The job bounds their memory, so this only matters if the node dies and nobody watches. */
    private static final long ADDRESS_SPACE_BYTES = 2L << 30;

    private static final long MAX_FILE_BYTES = 1L << 30;
    /** Long, because on a busy node the tools get only the time that nothing else wants. */
    private static final Duration PATIENCE = Duration.ofHours(1);

    private static final List<String> OPTIONS = List.of(
            "-O2",
            // The guest's own compiler has done that, and more made nothing faster.
            "-fno-unroll-loops",
            // Otherwise one pass starts again after each change, and can take ten seconds over a long function.
            "-mllvm",
            "-cgpp-huge-func=0",
            "-fPIC",
            "-fvisibility=hidden",
            "-fbracket-depth=100000",
            "-fno-strict-aliasing",
            "-fno-math-errno",
            // A fused multiply-add rounds once, and every engine must give the same bits.
            "-ffp-contract=off",
            // The stack is checked between frames, so one frame must fit in what is kept spare.
            "-Wno-everything",
            "-Wframe-larger-than=" + NativeGuest.MAX_FRAME_BYTES,
            "-Werror=frame-larger-than",
            "-Werror=implicit-function-declaration");

    private Toolchain() {}

    /** What keeps this machine from compiling, and what to do about it. */
    static Optional<String> shortcoming(String searchPath) {
        try (var job = new Job()) {
            var check = new ProcessBuilder("bash", "-c", CHECK, "check", WASM2C_VERSION, CLANG);
            check.environment().put("PATH", searchPath);
            return job.run(check) == 0 ? Optional.empty() : Optional.of(job.complaint());
        } catch (IOException | InvalidModuleException e) {
            return Optional.of("its tools cannot be looked for: " + e.getMessage());
        }
    }

    /** Returns the C file. Its header is beside it. */
    static Path translate(Job job, byte[] wasm) throws IOException, InvalidModuleException {
        Files.write(job.file("guest.wasm"), wasm);
        run(job, List.of("wasm2c", "guest.wasm", "--module-name=guest", "--no-debug-names", "-o", "guest.c"));
        return job.file("guest.c");
    }

    static Path build(Job job, List<Path> parts, int compilers) throws IOException, InvalidModuleException {
        List<String> sources =
                parts.stream().map(part -> part.getFileName().toString()).toList();
        Files.write(job.file("sources"), sources);
        var compile = new ArrayList<>(List.of("xargs", "--arg-file=sources", "-n1", "-P" + compilers, CLANG, "-c"));
        compile.addAll(OPTIONS);
        if (PROCESSOR.startsWith("x86-64")) {
            compile.add("-march=" + PROCESSOR);
        }
        run(job, compile);

        var link = new ArrayList<>(List.of(CLANG, "-shared", "-fuse-ld=lld-19", "-s", "-lm", "-o", "guest.so"));
        link.add("-Wl,--no-undefined,-z,noexecstack,--threads=1");
        sources.forEach(source -> link.add(source.replace(".c", ".o")));
        run(job, link);
        return job.file("guest.so");
    }

    private static void run(Job job, List<String> tool) throws IOException, InvalidModuleException {
        var command = new ArrayList<>(List.of("nice", "-n5", "prlimit", "--core=0", "--as=" + ADDRESS_SPACE_BYTES));
        command.add("--fsize=" + MAX_FILE_BYTES);
        command.add("--cpu=" + Job.TIME_LIMIT.toSeconds());
        command.addAll(tool);
        var process = new ProcessBuilder(command).directory(job.file("").toFile());
        process.environment().put("TMPDIR", job.file("").toString());
        if (job.run(process, PATIENCE) != 0) {
            throw new InvalidModuleException("it cannot be compiled to native code: " + job.complaint());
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
