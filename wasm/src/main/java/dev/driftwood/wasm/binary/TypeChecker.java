package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.WasmDecoder.require;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operands and the open blocks of a function that is being decoded, under the specification's rules of validation. A
 * breach of one causes an {@link IllegalArgumentException}.
 *
 * <p>After a jump, the rest of its block can never run. That code is checked too, but may take operands that are not there,
 * whose type is then unknown and matches any.
 */
final class TypeChecker {
    private static final class Frame {
        final ControlBlock block;

        /** Whether it was opened in code that can never run. */
        final boolean isDead;

        /** The instruction that began its current part. */
        int part;

        boolean hasExited;

        Frame(ControlBlock block, int part, boolean isDead) {
            this.block = block;
            this.part = part;
            this.isDead = isDead;
        }
    }

    /** With the innermost last. */
    private final List<Frame> frames = new ArrayList<>();

    private OperandStack stack = OperandStack.EMPTY;

    TypeChecker(ControlBlock body) {
        frames.add(new Frame(body, Opcodes.BLOCK, false));
    }

    OperandStack stack() {
        return stack;
    }

    boolean isInFunction() {
        return !frames.isEmpty();
    }

    /** The instruction that began the current part of the block that a branch names by this depth. */
    int partAt(int depth) {
        return frameAt(depth).part;
    }

    ControlBlock blockAt(int depth) {
        return frameAt(depth).block;
    }

    boolean hasExited() {
        return frames.getLast().hasExited;
    }

    boolean isInDeadBlock() {
        return frames.getLast().isDead;
    }

    void open(int opcode, ControlBlock block) {
        frames.add(new Frame(block, opcode, isInDeadBlock() || hasExited()));
    }

    /** Ends one part of the innermost block, and begins the next. */
    void divide(int opcode) {
        popResults();
        frames.getLast().part = opcode;
        frames.getLast().hasExited = false;
    }

    void close() {
        popResults();
        push(frames.removeLast().block.results());
    }

    void exit() {
        frames.getLast().hasExited = true;
        stack = blockAt(0).base();
    }

    void push(List<ValueType> types) {
        stack = stack.push(types);
    }

    void pushUnknown() {
        stack = stack.pushUnknown();
    }

    void pop(List<ValueType> types) {
        for (ValueType wanted : types.reversed()) {
            ValueType found = popAny();
            require(found == null || found == wanted, "an operand has the wrong type");
        }
    }

    /** Checks the topmost operands, and leaves them as they are. */
    void peek(List<ValueType> types) {
        OperandStack before = stack;
        pop(types);
        stack = before;
    }

    /** Null if the type is unknown. */
    @Nullable
    ValueType popAny() {
        if (stack.height() == blockAt(0).base().height()) {
            require(hasExited(), "an instruction lacks an operand");
            return null;
        }
        ValueType type = stack.topIfKnown();
        stack = stack.pop(1);
        return type;
    }

    private void popResults() {
        pop(blockAt(0).results());
        require(stack.height() == blockAt(0).base().height(), "a block leaves the wrong number of values");
    }

    private Frame frameAt(int depth) {
        require(depth < frames.size(), "a branch names a block that is not around it");
        return frames.get(frames.size() - 1 - depth);
    }
}
