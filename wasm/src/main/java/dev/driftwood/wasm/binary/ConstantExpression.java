package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.WasmDecoder.require;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.function.LongBinaryOperator;

/**
 * The value of an expression that initialises a global or places a segment. It may add, subtract and multiply integers. It
 * can name no global, since a function imports none.
 *
 * @param bits those of a number, or the low half of a vector. For a reference, the index of its function or {@link #NULL}
 */
public record ConstantExpression(ValueType type, long bits, long highBits) {
    public static final int NULL = -1;

    private static final String WRONG_TYPE = "a constant has the wrong type";

    /** Reads through its end. Throws {@link IllegalArgumentException} unless it is valid and of that type. */
    public static ConstantExpression read(WasmDecoder in, ValueType type) {
        ConstantExpression constant = switch (type) {
            case V128 -> readVector(in);
            case FUNCREF, EXTERNREF -> new ConstantExpression(type, readReference(in, type), 0);
            default -> new ConstantExpression(type, readNumber(in, type), 0);
        };
        require(in.u8() == Opcodes.END, "a constant has no end");
        return constant;
    }

    /** Reads the position of a segment, which is unsigned. */
    public static long readPosition(WasmDecoder in) {
        return Integer.toUnsignedLong((int) read(in, ValueType.I32).bits);
    }

    private static long readNumber(WasmDecoder in, ValueType type) {
        var operands = new ArrayDeque<Long>();
        while (in.peek() != Opcodes.END) {
            Opcodes.Shape shape = Opcodes.readShape(in.u8(), in);
            require(shape.results().contains(type), WRONG_TYPE);
            if (shape.opcode().opcode() == Opcodes.I32_CONST + type.index) {
                operands.push(shape.readImmediate(in));
            } else {
                LongBinaryOperator operator = switch (shape.opcode()) {
                    case I32_ADD, I64_ADD -> Long::sum;
                    case I32_SUB, I64_SUB -> (right, left) -> left - right;
                    case I32_MUL, I64_MUL -> (right, left) -> left * right;
                    default -> throw new IllegalArgumentException("an expression is not constant");
                };
                require(operands.size() >= 2, "an instruction lacks an operand");
                operands.push(operator.applyAsLong(operands.pop(), operands.pop()));
            }
        }
        require(operands.size() == 1, WRONG_TYPE);
        return operands.pop();
    }

    private static ConstantExpression readVector(WasmDecoder in) {
        require(
                in.u8() == Opcodes.VECTOR_PREFIX
                        && in.u32() == VectorOpcodes.named("v128.const").number(),
                WRONG_TYPE);
        ByteBuffer halves =
                in.bytes(ValueType.V128.bytes()).asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return new ConstantExpression(ValueType.V128, halves.getLong(), halves.getLong());
    }

    private static int readReference(WasmDecoder in, ValueType type) {
        int opcode = in.u8();
        if (opcode == Opcodes.REF_FUNC && type == ValueType.FUNCREF) {
            return in.u32();
        }
        require(opcode == Opcodes.REF_NULL && in.u8() == type.code(), WRONG_TYPE);
        return NULL;
    }
}
