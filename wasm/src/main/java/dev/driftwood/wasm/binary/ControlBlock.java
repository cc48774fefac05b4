package dev.driftwood.wasm.binary;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@code block}, a {@code loop}, an {@code if}, a {@code try} or a function's whole body. Branches name it by identity
 * and not by depth, so blocks can be added around them. In a prepared module none takes parameters.
 */
public final class ControlBlock {
    /** The type of a block that has no result, as the signed number that the binary format has for it. */
    static final int NO_RESULT = -0x40;

    private final int opcode;
    private final Signature type;
    private final OperandStack base;
    private final @Nullable ControlBlock parent;

    final int encodedType;
    boolean hasElse;

    ControlBlock(int opcode, int encodedType, Signature type, OperandStack base, @Nullable ControlBlock parent) {
        this.opcode = opcode;
        this.encodedType = encodedType;
        this.type = type;
        this.base = base;
        this.parent = parent;
    }

    /** A new block without results, for code that is being written. */
    public static ControlBlock label() {
        return new ControlBlock(Opcodes.BLOCK, NO_RESULT, Signature.giving(List.of()), OperandStack.EMPTY, null);
    }

    public static ControlBlock label(ValueType result) {
        return new ControlBlock(
                Opcodes.BLOCK, result.code() - 0x80, Signature.giving(List.of(result)), OperandStack.EMPTY, null);
    }

    public boolean isLoop() {
        return opcode == Opcodes.LOOP;
    }

    public boolean isIf() {
        return opcode == Opcodes.IF;
    }

    public boolean hasElse() {
        return hasElse;
    }

    public List<ValueType> results() {
        return type.results();
    }

    public List<ValueType> parameters() {
        return type.parameters();
    }

    /** What a branch to it carries. */
    public List<ValueType> carried() {
        return isLoop() ? parameters() : results();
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
