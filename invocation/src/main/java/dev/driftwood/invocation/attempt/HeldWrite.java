package dev.driftwood.invocation.attempt;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;

/**
 * A blind write that the function has been told is saved, in the hope that the function now ends and one commit will do
 * for both. It is saved before anything else that the function does takes effect, or else the attempt is dropped.
 *
 * @param memory pays for its bytes, which the function's own reservation no longer covers
 */
record HeldWrite(Effect.Write write, Budget.Lease memory) implements AutoCloseable {
    /** The function cannot see the version. */
    Answer assumedAnswer() {
        return new Answer.Written(0, write.bytes().size());
    }

    @Override
    public void close() {
        memory.close();
    }
}
