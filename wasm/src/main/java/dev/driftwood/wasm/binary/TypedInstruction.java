package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * One instruction of a {@link DecodedFunction}, with what it does to the operand stack.
 *
 * @param opcode its first byte, followed by its second number if the first is a prefix
 * @param immediate the indices that it names, the offset of an access, or the bits of a constant
 * @param block the block that it opens, divides or closes, or else the innermost one around it
 * @param targets the blocks that it names. The default of a {@code br_table} is the last
 * @param stack the operand stack just before it
 * @param operands how many values it takes from there, not counting those that a branch carries
 * @param followsExit whether it divides or closes a block at a point that the code before it never falls through to
 */
public record TypedInstruction(
        int opcode,
        long immediate,
        ControlBlock block,
        List<ControlBlock> targets,
        OperandStack stack,
        int operands,
        List<ValueType> results,
        boolean followsExit,
        ByteString bytes) {

    public int index() {
        return (int) immediate;
    }

    /** Such as the table of an indirect call. */
    public int secondIndex() {
        return (int) (immediate >> Integer.SIZE);
    }

    static long indices(int first, int second) {
        return (long) second << Integer.SIZE | first;
    }

    public boolean isVector() {
        return opcode >= VectorOpcodes.FIRST_OPCODE;
    }

    public VectorOpcode vectorOpcode() {
        return VectorOpcodes.numbered(opcode - VectorOpcodes.FIRST_OPCODE);
    }

    /** The constant of a vector instruction, or the indices of the lanes that it names. */
    public ByteString literal() {
        return bytes.substring(bytes.size() - vectorOpcode().literalBytes());
    }

    public boolean isCall() {
        return opcode == Opcodes.CALL || opcode == Opcodes.CALL_INDIRECT;
    }
}
