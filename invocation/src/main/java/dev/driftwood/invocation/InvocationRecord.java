package dev.driftwood.invocation;

import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TracedHop;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accepted invocation, as its home knows it. Once it has ended, it never changes.
 *
 * @param result what the function printed; null unless it succeeded
 * @param log what the function printed to its standard error, after its standard output if it failed
 * @param writes one for each object that it changed; empty unless it succeeded, or failed under format V37
 * @param trace the hops of the attempt that ended it
 * @param reused whether it took over an identical invocation's work up to its first write
 * @param cpuMicros what the function's own code used in the attempt that ended it
 */
public record InvocationRecord(
        String id,
        String function,
        long functionVersion,
        State state,
        @Nullable String result,
        String log,
        List<Write> writes,
        @Nullable Failure failure,
        List<Hop> trace,
        int attempts,
        boolean reused,
        long cpuMicros,
        Call call) {
    /**
     * @param arguments JSON. It is null once the invocation has succeeded, unless it has a notice
     * @param accessKey the caller's, or null for the cluster's owner
     */
    public record Call(
            @Nullable String arguments,
            Instant sent,
            @Nullable String accessKey) {
        static Call of(Request request) {
            return new Call(
                    request.getArguments().isEmpty() ? null : request.getArguments(),
                    Instant.ofEpochMilli(request.getTimeMillis()),
                    request.getAccount().isEmpty() ? null : request.getAccount());
        }
    }

    public enum State {
        PENDING,
        SUCCEEDED,
        FAILED
    }

    /** @param size of the version, if an append made it */
    public record Write(String key, long version, @Nullable Long size) {
        public Write(String key, long version) {
            this(key, version, null);
        }
    }

    public record Failure(String code, String message, boolean functionsFault) {}

    /**
     * One effect, or a run of like effects on one key that were all served in the same place.
     *
     * @param node where the function resumed
     * @param placement {@code local}, {@code ship} or {@code pull}
     * @param continuationBytes the encoded size if it was shipped, and otherwise an estimate of that
     * @param atMicros when it resumed, since the attempt began
     * @param task which task of a fork made it, counting from 1, or 0 for the function itself
     */
    public record Hop(
            String effect,
            String key,
            String node,
            String placement,
            long continuationBytes,
            long atMicros,
            int task) {}

    public static InvocationRecord of(Entry entry) {
        Ending ending = entry.getEnding();
        Fault fault = ending.getFault();
        State state = !entry.hasEnding() ? State.PENDING : ending.hasFault() ? State.FAILED : State.SUCCEEDED;
        return new InvocationRecord(
                entry.getRequest().getId(),
                entry.getRequest().getCode().getFunction(),
                entry.getRequest().getCode().getVersion(),
                state,
                state == State.SUCCEEDED ? ending.getResult() : null,
                ending.getLog(),
                entry.getWritesList().stream()
                        .map(write ->
                                new Write(write.getKey(), write.getVersion(), write.hasSize() ? write.getSize() : null))
                        .toList(),
                ending.hasFault() ? new Failure(fault.getCode(), fault.getMessage(), fault.getOfFunction()) : null,
                ending.getTraceList().stream().map(InvocationRecord::hop).toList(),
                entry.getAttempts(),
                ending.getReused(),
                ending.getCpuMicros(),
                Call.of(entry.getRequest()));
    }

    private static Hop hop(TracedHop hop) {
        return new Hop(
                hop.getEffect(),
                hop.getKey(),
                hop.getNode(),
                hop.getPlacement(),
                hop.getContinuationBytes(),
                hop.getAtMicros(),
                hop.getTask());
    }
}
