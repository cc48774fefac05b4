package dev.driftwood.wasm.engine.jvm.split;

/**
 * When to split. Tests use small thresholds, so that small programs are cut in many places.
 *
 * @param bodyBytes a function with this much WebAssembly is split without first trying whether it fits in a method
 * @param sequenceCost the most JVM bytecode, by estimate, that is left in one sequence of instructions
 */
public record MethodSizeLimits(int bodyBytes, int sequenceCost) {
    /** An {@code if} has two sequences, and must still fit in a method. */
    public static final MethodSizeLimits DEFAULT = new MethodSizeLimits(32 << 10, 24_000);
}
