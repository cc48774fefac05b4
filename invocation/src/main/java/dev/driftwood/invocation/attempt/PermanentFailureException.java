package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.store.object.StoreException;

/** No other attempt would do better, so the invocation should fail now. */
public final class PermanentFailureException extends Exception {
    private static final String SLOW_ENGINE = "slow_engine";

    private final Fault fault;

    public PermanentFailureException(Fault fault) {
        super(fault.getMessage(), null, false, false);
        this.fault = fault;
    }

    Fault fault() {
        return fault;
    }

    static boolean ranOutOfCpu(Outcome outcome) {
        return outcome instanceof Outcome.Failed failed && failed.code().equals(Outcome.Failed.CPU_LIMIT);
    }

    public static boolean isForLackOfCpu(Fault fault) {
        return fault.getCode().equals(Outcome.Failed.CPU_LIMIT)
                || fault.getCode().equals(SLOW_ENGINE);
    }

    /** As native code the function might have finished in time, so it is not blamed. */
    static PermanentFailureException slowEngine(String fallbackReason) {
        return of(
                SLOW_ENGINE,
                "it reached its CPU limit on the JVM engine, which ran it in place of native code because "
                        + fallbackReason);
    }

    static PermanentFailureException tooLargeForNode(GuestMemoryLease.Excess excess) {
        String message =
                "it needs at least %d MiB for its heap, files and tasks, and its node has %d MiB for one call; raise the nodes' setting `memory`"
                        .formatted(Math.ceilDiv(excess.neededBytes(), 1 << 20), excess.mostBytes() >> 20);
        return new PermanentFailureException(Fault.newBuilder()
                .setCode(Outcome.Failed.MEMORY_LIMIT)
                .setMessage(message)
                .setOfFunction(true)
                .build());
    }

    static PermanentFailureException diskFull(StoreException.DiskFull full) {
        return of("disk_full", String.valueOf(full.getMessage()));
    }

    static PermanentFailureException originUnavailable(StoreException failure) {
        return of("origin_unavailable", String.valueOf(failure.getMessage()));
    }

    /** The exception's own message may quote anything that the node holds, so only the log has it. */
    static PermanentFailureException internalError(String node, Exception cause) {
        return of(
                "internal_error",
                "Driftwood met an error of its own (" + cause.getClass().getSimpleName() + "); see the log of " + node);
    }

    public static PermanentFailureException undelivered() {
        return of("rendition_undelivered", "the node that asked for the rendition did not take it");
    }

    private static PermanentFailureException of(String code, String message) {
        return new PermanentFailureException(
                Fault.newBuilder().setCode(code).setMessage(message).build());
    }
}
