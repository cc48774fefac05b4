package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.store.object.StoreException;

/** No other attempt would do better, so the invocation should fail now. */
final class PermanentFailureException extends Exception {
    private static final String DIVERGED = "replay_diverged";
    private static final String SLOW_ENGINE = "slow_engine";

    private final Fault fault;

    PermanentFailureException(Fault fault) {
        super(fault.getMessage(), null, false, false);
        this.fault = fault;
    }

    Fault fault() {
        return fault;
    }

    /**
     * Where a run is stopped for its CPU time differs from run to run, and so does the file that it then saves. A replay that
     * parts from its history at such a stop, be it its own or the first run's, has only met that limit.
     */
    Fault faultOf(Attempt attempt) {
        if (!fault.getCode().equals(DIVERGED)
                || !(attempt.isOutOfCpu() || attempt.history().replaysAStopForCpu())) {
            return fault;
        }
        return attempt.fallbackReason()
                .map(PermanentFailureException::slowEngine)
                .orElseGet(() -> of(Outcome.Failed.CPU_LIMIT, "one of its attempts used all of its CPU time", true))
                .fault();
    }

    static PermanentFailureException diverged() {
        return of(DIVERGED, "run again after a failure, the function did not repeat what it had done", false);
    }

    /** CPU time is the one limit that a replay can pass where the first run did not. */
    static PermanentFailureException endedEarly(Outcome outcome) {
        return outcome instanceof Outcome.Failed failed && failed.code().equals(Outcome.Failed.CPU_LIMIT)
                ? of(failed.code(), failed.message(), true)
                : diverged();
    }

    static boolean ranOutOfCpu(Outcome outcome) {
        return outcome instanceof Outcome.Failed failed && failed.code().equals(Outcome.Failed.CPU_LIMIT);
    }

    static boolean isForLackOfCpu(Fault fault) {
        return fault.getCode().equals(Outcome.Failed.CPU_LIMIT)
                || fault.getCode().equals(SLOW_ENGINE);
    }

    /** As native code the function might have finished in time, so it is not blamed. */
    static PermanentFailureException slowEngine(String fallbackReason) {
        return of(
                SLOW_ENGINE,
                "it reached its CPU limit on the JVM engine, which ran it in place of native code because "
                        + fallbackReason,
                false);
    }

    static PermanentFailureException versionGone(StoreException.VersionGone gone) {
        return of("version_gone", "the function cannot carry on, because " + gone.getMessage(), false);
    }

    static PermanentFailureException diskFull(StoreException.DiskFull full) {
        return of("disk_full", String.valueOf(full.getMessage()), false);
    }

    static PermanentFailureException undelivered() {
        return of("rendition_undelivered", "the node that asked for the rendition did not take it", false);
    }

    static PermanentFailureException historyTooLarge(int limitBytes) {
        return of(
                "history_limit",
                "the names and listings that lead up to its writes exceed " + limitBytes / 1024
                        + " KiB; split the work over several invocations",
                true);
    }

    private static PermanentFailureException of(String code, String message, boolean ofFunction) {
        return new PermanentFailureException(Fault.newBuilder()
                .setCode(code)
                .setMessage(message)
                .setOfFunction(ofFunction)
                .build());
    }
}
