package dev.driftwood.invocation;

import dev.driftwood.invocation.wire.Entry;

/** What a client may conclude from one send. */
public sealed interface InvocationReply {
    /** The invocation is accepted, by this send or an earlier one. If its record is still pending, it will end. */
    record Accepted(Entry entry) implements InvocationReply {
        public InvocationRecord record() {
            return InvocationRecord.of(entry);
        }
    }

    /** This send was not accepted and will never run. That says nothing about other sends of the same id. */
    record Refused(Reason reason, String message) implements InvocationReply {}

    /** Acceptance was proposed but not confirmed. The client should send the same request again. */
    record Unknown(String message) implements InvocationReply {}

    enum Reason {
        UNKNOWN_FUNCTION,
        /** The id already names a different request. */
        CONFLICT,
        OVERLOADED,
        UNAVAILABLE
    }
}
