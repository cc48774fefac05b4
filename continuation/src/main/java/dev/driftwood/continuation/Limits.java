package dev.driftwood.continuation;

import java.time.Duration;

/**
 * What one run of a function may use, over all the nodes that it visits. Passing a limit fails the function.
 *
 * @param outputBytes for standard output; standard error is cut off at the same size instead
 * @param writtenBytes over all its writes and appends
 */
public record Limits(long memoryBytes, Duration cpu, int outputBytes, int writtenBytes, int effects) {
    public static final long MAX_MEMORY_BYTES = 512L << 20;
    /** Short enough that a second attempt still ends within the time that is promised for an answer. */
    public static final Duration MAX_CPU = Duration.ofSeconds(10);

    public static final int MAX_OUTPUT_BYTES = 16 << 20;
    public static final int MAX_WRITTEN_BYTES = 256 << 20;

    /** Of files in {@code /tmp}. They also count against the limit on memory. */
    public static final int MAX_SCRATCH_BYTES = 64 << 20;

    public static final Limits DEFAULT = new Limits(MAX_MEMORY_BYTES, MAX_CPU, 256 << 10, 64 << 20, 10_000);

    public Limits {
        requireWithin("memory", memoryBytes, MAX_MEMORY_BYTES);
        requireWithin("CPU milliseconds", cpu.toMillis(), MAX_CPU.toMillis());
        requireWithin("output", outputBytes, MAX_OUTPUT_BYTES);
        requireWithin("bytes written", writtenBytes, MAX_WRITTEN_BYTES);
        requireWithin("effects", effects, Integer.MAX_VALUE);
    }

    public Limits withCpu(Duration other) {
        return new Limits(memoryBytes, other, outputBytes, writtenBytes, effects);
    }

    private static void requireWithin(String name, long limit, long most) {
        if (limit < 0 || limit > most) {
            throw new IllegalArgumentException("the limit on " + name + " must be 0 to " + most + ", not " + limit);
        }
    }
}
