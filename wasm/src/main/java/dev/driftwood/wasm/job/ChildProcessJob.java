package dev.driftwood.wasm.job;

import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;

/**
 * Child processes with a private folder, a time limit and a memory limit, none of which outlives the job.
 *
 * <p>Nobody can tell from a module how much memory a compiler will need for it. So a command's processes are measured
 * while they run, and the job keeps a lease on its {@link JobMemory} that stays ahead of them. If they outgrow the
 * limit, they are killed and the module is refused. If the budget only has no more at the moment, they are killed too,
 * and the command is run again once a larger lease can be had at its start. A job holds nothing while it waits, so
 * jobs cannot deadlock. Every command must therefore be safe to run twice.
 */
public final class ChildProcessJob implements AutoCloseable {
    public static final Duration TIME_LIMIT = Duration.ofMinutes(5);

    /** Compilers share a node with its real work, and give way to it. */
    public static final int NICENESS = 5;

    private static final int MAX_COMPLAINT_BYTES = 1500;

    /** Intervals between two measurements, and between two attempts to take memory. */
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** About what a process can touch between two measurements. */
    private static final long HEADROOM_BYTES = 32 << 20;

    private final JobFolder folder = new JobFolder();
    private final JobMemory memory;

    private final List<JobMemory.Lease> leases = new ArrayList<>();
    private long leasedBytes;

    /** For how long its commands may run, and have run, in all. Runs that were killed and repeated count too. */
    private final Duration totalLimit;

    private Duration totalTime = Duration.ZERO;

    /** The CPU time that its commands have used, and how much that may become. */
    private Duration cpuTime = Duration.ZERO;

    private Duration cpuLimit = ChronoUnit.FOREVER.getDuration();

    public ChildProcessJob() throws IOException {
        this(JobMemory.UNBUDGETED);
    }

    /** Only each command has a time limit. */
    public ChildProcessJob(JobMemory memory) throws IOException {
        this(memory, ChronoUnit.FOREVER.getDuration());
    }

    public ChildProcessJob(JobMemory memory, Duration totalLimit) throws IOException {
        this.memory = memory;
        this.totalLimit = totalLimit;
    }

    public Path file(String name) {
        return folder.path().resolve(name);
    }

    public long memoryLimitBytes() {
        return memory.limitBytes();
    }

    /**
     * From now on its commands may use this much CPU time together. The time limits are long, because on a busy node they
     * mostly wait. This one can be in proportion to the module, so that a small one cannot keep a compiler busy for long.
     */
    public void allowCpu(Duration more) {
        cpuLimit = cpuTime.plus(more);
    }

    public Duration cpuTime() {
        return cpuTime;
    }

    public boolean isOutOfCpu() {
        return cpuTime.compareTo(cpuLimit) > 0;
    }

    /**
     * Returns the exit status.
     *
     * @param limit applies to running the command, and separately to waiting for its memory
     * @param meanwhile is run on this thread about once a second while the command runs
     */
    public int run(ProcessBuilder command, Duration limit, Runnable meanwhile)
            throws IOException, InvalidModuleException {
        command.redirectErrorStream(true).redirectOutput(file("log").toFile());
        try {
            long wantedBytes = 2 * HEADROOM_BYTES;
            while (true) {
                awaitLease(wantedBytes, limit);
                OptionalInt status = runWhileLeased(command, limit, meanwhile);
                if (status.isPresent()) {
                    return status.getAsInt();
                }
                wantedBytes = leasedBytes + leasedBytes / 2;
                releaseLeases();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while preparing a module");
        } finally {
            releaseLeases();
        }
    }

    /** The refusal for a module that a command ran out of memory on. */
    public InvalidModuleException tooMuchMemory() {
        return new InvalidModuleException(
                "it takes too much memory to compile: this node allows " + (memory.limitBytes() >> 20)
                        + " MiB. Make its longest functions shorter, or deploy it to a larger node");
    }

    /** The beginning of what the process printed. */
    public String complaint() throws IOException {
        try (var log = Files.newInputStream(file("log"))) {
            return new String(log.readNBytes(MAX_COMPLAINT_BYTES), StandardCharsets.UTF_8).strip();
        }
    }

    @Override
    public void close() throws IOException {
        folder.close();
    }

    /** Empty if the processes were killed because their lease could not grow. */
    private OptionalInt runWhileLeased(ProcessBuilder command, Duration limit, Runnable meanwhile)
            throws IOException, InvalidModuleException, InterruptedException {
        Duration cpuBefore = cpuTime;
        try (var processes = new ProcessTree(command)) {
            for (long samples = limit.dividedBy(SAMPLE_INTERVAL); samples > 0; samples--) {
                totalTime = totalTime.plus(SAMPLE_INTERVAL);
                if (totalTime.compareTo(totalLimit) > 0) {
                    throw tooSlow(totalLimit);
                }
                if (processes.root().waitFor(SAMPLE_INTERVAL)) {
                    return OptionalInt.of(processes.root().exitValue());
                }
                if (samples % Duration.ofSeconds(1).dividedBy(SAMPLE_INTERVAL) == 0) {
                    meanwhile.run();
                    cpuTime = Collections.max(List.of(cpuTime, cpuBefore.plus(processes.cpuTime())));
                    if (isOutOfCpu()) {
                        throw new InvalidModuleException(
                                "it takes more CPU time to compile than a module of its size may");
                    }
                }
                long usedBytes = processes.memoryBytes();
                if (usedBytes > memory.limitBytes()) {
                    throw tooMuchMemory();
                }
                if (!tryExtendLease(usedBytes + HEADROOM_BYTES)) {
                    return OptionalInt.empty();
                }
            }
            throw tooSlow(limit);
        }
    }

    private static InvalidModuleException tooSlow(Duration limit) {
        return new InvalidModuleException("it takes over " + limit.toMinutes() + " minutes to prepare");
    }

    private void awaitLease(long bytes, Duration patience) throws InterruptedException, JobMemory.Unavailable {
        for (long retries = patience.dividedBy(RETRY_INTERVAL); !tryExtendLease(bytes); retries--) {
            if (retries == 0) {
                throw new JobMemory.Unavailable(bytes);
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private boolean tryExtendLease(long totalBytes) {
        long missing = Math.min(totalBytes, memory.limitBytes()) - leasedBytes;
        if (missing <= 0) {
            return true;
        }
        var lease = memory.tryTake(missing);
        if (lease.isPresent()) {
            leases.add(lease.get());
            leasedBytes += missing;
        }
        return lease.isPresent();
    }

    private void releaseLeases() {
        leases.forEach(JobMemory.Lease::close);
        leases.clear();
        leasedBytes = 0;
    }
}
