package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.WasmDecoder.require;

import java.util.List;

/**
 * An instruction of WebAssembly's SIMD or relaxed SIMD. {@link VectorOpcodes} lists them.
 *
 * <p>An access to less than a whole vector is an access to one integer and an operation: a load makes its operand, and a store
 * takes its result. So the engines check such an access as they check any other.
 *
 * @param number what follows the prefix
 * @param name as in the specification
 * @param operation what it does, whatever its lanes are, such as {@code ADD_SAT}. Both engines go by this
 * @param lanes those of its result
 * @param operandLanes those of its operands
 * @param isSigned whether it reads integer lanes as signed, or for {@code NARROW} and conversions from floats, makes such lanes
 * @param accessBytes how many bytes it loads or stores, or else zero
 */
public record VectorOpcode(
        int number,
        String name,
        String operation,
        LaneType lanes,
        LaneType operandLanes,
        boolean isSigned,
        List<ValueType> parameters,
        List<ValueType> results,
        int accessBytes) {

    /** As a {@link TypedInstruction} has it. */
    public int opcode() {
        return VectorOpcodes.FIRST_OPCODE + number;
    }

    public boolean accessesMemory() {
        return accessBytes > 0;
    }

    /** The type of what it loads or stores. */
    public ValueType accessType() {
        return accessBytes > Long.BYTES ? ValueType.V128 : accessBytes == Long.BYTES ? ValueType.I64 : ValueType.I32;
    }

    /** How many bytes at its end are a constant, or the indices of lanes. */
    public int literalBytes() {
        return switch (operation) {
            case "CONST", "SHUFFLE" -> ValueType.V128.bytes();
            case "EXTRACT_LANE", "REPLACE_LANE" -> 1;
            default -> 0;
        };
    }

    /** Reads all that follows, and returns the offset of an access. */
    public long readImmediate(WasmDecoder in) {
        long offset = accessesMemory() ? Opcodes.readOffset(in, accessBytes) : 0;
        int lanesToChoose = operation.equals("SHUFFLE") ? 2 * lanes.count() : lanes.count();
        for (int left = literalBytes(); left > 0; left--) {
            require(in.u8() < lanesToChoose || operation.equals("CONST"), "it names a lane that does not exist");
        }
        return offset;
    }
}
