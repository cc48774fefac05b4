package dev.driftwood.wasm.job;

import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs a step of a {@link ChildProcessJob} that is written in Java, in a JVM of its own whose heap a hostile module may exhaust. */
public final class ChildJvm {
    private static final long LEAST_HEAP_BYTES = 16L << 20;

    /** A step may have this much heap: the base, and so much for each byte of its input. Only a bomb needs more. */
    private static final long BASE_HEAP_BYTES = 64L << 20;

    private static final long MOST_HEAP_PER_INPUT_BYTE = 400;

    /** A collector fills whatever heap it has, so a step starts with what an excerpt needs, and a few copies of its input. */
    private static final long BATCH_HEAP_BYTES = 128L << 20;

    private static final long USUAL_HEAP_PER_INPUT_BYTE = 6;

    /** What a small JVM needs beside its heap. One with the optimising JIT needs three times as much. */
    private static final long JVM_BYTES = 64L << 20;

    /** Slow, but it prepares a small module in the 44 MiB that a node with the least memory has for that. */
    private static final List<String> SMALLEST_JVM = List.of(
            "-Xint",
            "-Xms4m",
            "-Xmn2m",
            // At a random address, the JDK's archive of classes would have to be copied.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0");

    /** For less, the optimising JIT takes more time than it saves. */
    private static final long LONG_RUNNING_INPUT_BYTES = 12L << 20;

    /** A real module takes a tenth of that time on an idle core. */
    private static final long INPUT_BYTES_PER_TIME_LIMIT = 16L << 20;

    private static final Duration BASE_CPU = Duration.ofSeconds(60);
    private static final long INPUT_BYTES_PER_CPU_SECOND = 32 << 10;

    private static final int REJECTED = 65;

    /** The JVM's status for {@code ExitOnOutOfMemoryError}. */
    private static final int OUT_OF_MEMORY = 3;

    public interface Step {
        void run() throws InvalidModuleException, IOException;
    }

    private ChildJvm() {}

    /** Calls the class's {@code main} with the job's folder and then the arguments. It must use {@link #serve}. */
    public static void run(ChildProcessJob job, long inputBytes, Runnable meanwhile, Class<?> main, String... arguments)
            throws InvalidModuleException, IOException {
        Duration limit = timeLimitFor(inputBytes);
        job.allowCpu(BASE_CPU.plusSeconds(inputBytes / INPUT_BYTES_PER_CPU_SECOND));
        long besideHeap = inputBytes < LONG_RUNNING_INPUT_BYTES ? JVM_BYTES : 3 * JVM_BYTES;
        long most =
                Math.min(BASE_HEAP_BYTES + MOST_HEAP_PER_INPUT_BYTE * inputBytes, job.memoryLimitBytes() - besideHeap);
        long heap = Math.min(most, BATCH_HEAP_BYTES + USUAL_HEAP_PER_INPUT_BYTE * inputBytes);
        int status = job.run(command(job, inputBytes, heap, main, arguments), limit, meanwhile);
        while (status == OUT_OF_MEMORY && heap < most) {
            heap = Math.min(most, 2 * heap);
            status = job.run(command(job, inputBytes, heap, main, arguments), limit, meanwhile);
        }
        switch (status) {
            case 0 -> {}
            case REJECTED -> throw new InvalidModuleException(job.complaint());
            case OUT_OF_MEMORY -> throw job.tooMuchMemory();
            default -> throw new IOException("a compiler ended with status " + status + ": " + job.complaint());
        }
    }

    /** For one step. */
    public static Duration timeLimitFor(long inputBytes) {
        return ChildProcessJob.TIME_LIMIT.multipliedBy(1 + inputBytes / INPUT_BYTES_PER_TIME_LIMIT);
    }

    /** The child's side, which tells the parent why a module is refused. */
    public static void serve(Step step) throws IOException {
        try {
            step.run();
        } catch (InvalidModuleException e) {
            System.out.println(e.getMessage());
            System.exit(REJECTED);
        }
    }

    private static ProcessBuilder command(
            ChildProcessJob job, long inputBytes, long heapBytes, Class<?> main, String... arguments) {
        var command = new ArrayList<>(List.of(
                "nice",
                "-n" + ChildProcessJob.NICENESS,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + Math.max(LEAST_HEAP_BYTES, heapBytes),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=" + (inputBytes < LONG_RUNNING_INPUT_BYTES ? 1 : 4),
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + job.file("")));
        boolean isCramped = job.memoryLimitBytes() < JVM_BYTES;
        command.addAll(isCramped ? SMALLEST_JVM : List.of("-Xms" + LEAST_HEAP_BYTES));
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                job.file("").toString()));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }
}
