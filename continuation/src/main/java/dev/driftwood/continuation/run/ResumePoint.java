package dev.driftwood.continuation.run;

/** Where a paused run takes up again. */
sealed interface ResumePoint {
    /** In a host call, which is to be repeated. */
    @SuppressWarnings("ArrayRecordComponent")
    record InCall(int importIndex, long[] arguments) implements ResumePoint {}

    /** The host call is done, and the guest gets this result as soon as its views are back. */
    record WithResult(long result) implements ResumePoint {}

    /** The program has ended, and the files that it has not saved are being saved. */
    record Exiting() implements ResumePoint {}
}
