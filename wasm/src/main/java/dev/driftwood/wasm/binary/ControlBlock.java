package dev.driftwood.wasm.binary;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@code block}, a {@code loop}, an {@code if}, a {@code try} or a function's whole body. Branches name it by identity
 * and not by depth, so blocks can be added around them. None takes parameters.
 */
public final class ControlBlock {
    /** The type of a block that has no result, as the signed number that the binary format has for it. */
    static final int NO_RESULT = -0x40;

    private final int opcode;
    private final List<ValueType> results;
    private final OperandStack base;
    private final @Nullable ControlBlock parent;

    final int encodedType;
    boolean hasElse;

    ControlBlock(
            int opcode, int encodedType, List<ValueType> results, OperandStack base, @Nullable ControlBlock parent) {
        this.opcode = opcode;
        this.encodedType = encodedType;
        this.results = results;
        this.base = base;
        this.parent = parent;
    }

    /** A new block without results, for code that is being written. */
    public static ControlBlock label() {
        return new ControlBlock(Opcodes.BLOCK, NO_RESULT, List.of(), OperandStack.EMPTY, null);
    }

    public static ControlBlock label(ValueType result) {
        return new ControlBlock(Opcodes.BLOCK, result.code() - 0x80, List.of(result), OperandStack.EMPTY, null);
    }

    public boolean isLoop() {
        return opcode == Opcodes.LOOP;
    }

    public boolean hasElse() {
        return hasElse;
    }

    public List<ValueType> results() {
        return results;
    }

    /** What a branch to it carries. */
    public List<ValueType> carried() {
        return isLoop() ? List.of() : results;
    }

    /** The operands that lie beneath its own, and wait for it to end. */
    public OperandStack base() {
        return base;
    }

    /** The body of a function has none. */
    public ControlBlock parent() {
        return Objects.requireNonNull(parent);
    }
}
