package dev.driftwood.continuation;

import com.google.protobuf.ByteString;

/** How a function ended. Its output is decoded as UTF-8. */
public sealed interface Outcome {
    String stderr();

    record Succeeded(String stdout, String stderr) implements Outcome {}

    /**
     * How one task of a {@linkplain Effect.Fork fork} succeeds.
     *
     * @param stdout is not decoded, since another task may print the rest of its last character
     */
    record Returned(ByteString result, ByteString stdout, String stderr) implements Outcome {}

    /**
     * The function's own fault: running it again with the same answers would fail again.
     *
     * @param code one of the constants here, or a word that the function chose
     * @param stderr begins with its standard output
     */
    record Failed(String code, String message, String stderr) implements Outcome {
        /** It exited with a status other than zero. */
        public static final String EXIT = "exit";
        /** It did what WebAssembly forbids, or passed the host a bad pointer. */
        public static final String TRAP = "trap";
        /** One of its effects was answered with {@link EffectAnswer.Rejected}. */
        public static final String REJECTED = "rejected";

        /** An object changed between its reading and its saving. A new call may succeed. */
        public static final String CONFLICT = "conflict";

        public static final String BAD_ARGUMENTS = "bad_arguments";
        public static final String CPU_LIMIT = "cpu_limit";
        public static final String MEMORY_LIMIT = "memory_limit";
        public static final String OUTPUT_LIMIT = "output_limit";
        public static final String WRITE_LIMIT = "write_limit";
        public static final String EFFECT_LIMIT = "effect_limit";
        public static final String WORKFLOW_LIMIT = "workflow_limit";
    }
}
