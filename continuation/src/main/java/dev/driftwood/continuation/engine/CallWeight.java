package dev.driftwood.continuation.engine;

import dev.driftwood.continuation.binary.DecodedFunction;
import dev.driftwood.continuation.binary.TypedInstruction;

/**
 * What a running function counts against {@link Guest#MAX_CALL_DEPTH}. It follows from the module alone, so a recursion traps at the
 * same call on every engine, whatever clang or the JIT make of its frames.
 */
public final class CallWeight {
    /** Of locals and operands. {@link Guest#STACK_BYTES} leaves about 80 bytes for each, and the JIT's first frames take 48. */
    private static final int VALUES_OF_ONE_CALL = 64;

    private CallWeight() {}

    /** Zero if it calls nothing, since only one such frame can be on the stack. */
    public static int of(DecodedFunction function) {
        if (function.instructions().stream().noneMatch(TypedInstruction::isCall)) {
            return 0;
        }
        int operands = function.instructions().stream()
                .mapToInt(instruction -> instruction.stack().height())
                .max()
                .orElse(0);
        return Math.max(1, Math.ceilDiv(function.locals().size() + operands, VALUES_OF_ONE_CALL));
    }
}
