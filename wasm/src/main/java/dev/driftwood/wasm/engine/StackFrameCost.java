package dev.driftwood.wasm.engine;

import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.TypedInstruction;

/**
 * What a running function counts against {@link Guest#MAX_STACK_VALUES}. It follows from the module alone, so a recursion traps at the
 * same call on every engine, whatever clang or the JIT make of its frames.
 */
public final class StackFrameCost {
    private StackFrameCost() {}

    /** Its locals and operands, twice if any is a vector. Zero if it calls nothing, since only one such frame can be on the stack. */
    public static int of(DecodedFunction function) {
        if (function.instructions().stream().noneMatch(TypedInstruction::isCall)) {
            return 0;
        }
        int operands = function.instructions().stream()
                .mapToInt(instruction -> instruction.stack().height())
                .max()
                .orElse(0);
        return Math.max(1, (function.hasVectors() ? 2 : 1) * (function.locals().size() + operands));
    }
}
