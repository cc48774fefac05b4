package dev.driftwood.continuation.binary;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import run.endive.wasm.types.OpCode;

/** The instructions that a prepared module can have: the numbers of the structural ones, and the shapes of the rest. */
public final class Opcodes {
    public static final int UNREACHABLE = 0x00;
    public static final int NOP = 0x01;
    public static final int BLOCK = 0x02;
    public static final int LOOP = 0x03;
    public static final int IF = 0x04;
    public static final int ELSE = 0x05;
    public static final int END = 0x0B;
    public static final int BR = 0x0C;
    public static final int BR_IF = 0x0D;
    public static final int BR_TABLE = 0x0E;
    public static final int RETURN = 0x0F;
    public static final int CALL = 0x10;
    public static final int CALL_INDIRECT = 0x11;
    public static final int DROP = 0x1A;
    public static final int SELECT = 0x1B;
    public static final int SELECT_TYPED = 0x1C;
    public static final int LOCAL_GET = 0x20;
    public static final int LOCAL_SET = 0x21;
    public static final int LOCAL_TEE = 0x22;
    public static final int GLOBAL_GET = 0x23;
    public static final int GLOBAL_SET = 0x24;
    public static final int I32_CONST = 0x41;

    /** In place of a block's type. */
    public static final int NO_RESULT = 0x40;

    private static final int PREFIX = 0xFC;

    private static final Pattern TEST = Pattern.compile("(EQZ|EQ|NE|LT|GT|LE|GE)(_[SU])?");
    private static final Pattern BINARY = Pattern.compile(
            "(EQ|NE|LT|GT|LE|GE|ADD|SUB|MUL|DIV|REM|AND|OR|XOR|SHL|SHR|ROTL|ROTR|MIN|MAX|COPYSIGN)(_[SU])?");

    /** How many operands an instruction takes, and the types that it leaves. Numbers or raw bytes may follow it. */
    public record Shape(int operands, List<ValueType> results, int followingNumbers, int followingBytes) {
        public boolean accessesMemory() {
            return followingNumbers == 2;
        }
    }

    /** Worked out from the instructions' names, which say all that is needed, and remembered. */
    private static final Map<OpCode, Shape> SHAPES = new ConcurrentHashMap<>();

    private Opcodes() {}

    /** Reads the rest of a numeric or memory instruction, whose first byte has been read. */
    public static Shape readRest(int first, Decoder in) {
        OpCode opcode = OpCode.byOpCode(first == PREFIX ? (PREFIX << 8) | in.u32() : first);
        Shape shape = SHAPES.computeIfAbsent(opcode, Opcodes::shapeOf);
        skipNumbers(in, shape.followingNumbers);
        in.bytes(shape.followingBytes);
        return shape;
    }

    /** Reads the rest of any instruction, whose first byte has been read. */
    public static void skipRest(int first, Decoder in) {
        switch (first) {
            case UNREACHABLE, NOP, ELSE, END, RETURN, DROP, SELECT -> {}
            case BLOCK, LOOP, IF, BR, BR_IF, CALL, LOCAL_GET, LOCAL_SET, LOCAL_TEE, GLOBAL_GET, GLOBAL_SET ->
                skipNumbers(in, 1);
            case CALL_INDIRECT, SELECT_TYPED -> skipNumbers(in, 2);
            case BR_TABLE -> skipNumbers(in, in.u32() + 1);
            default -> readRest(first, in);
        }
    }

    /** The indices of the types that the blocks of a valid body name. Most blocks have no result or one, and name none. */
    public static List<Integer> blockTypesIn(ByteString body) {
        var in = new Decoder(body);
        skipNumbers(in, 2 * in.u32());
        var indices = new ArrayList<Integer>();
        while (in.hasMore()) {
            int opcode = in.u8();
            if (opcode == BLOCK || opcode == LOOP || opcode == IF) {
                long type = in.s64();
                if (type >= 0) {
                    indices.add((int) type);
                }
            } else {
                skipRest(opcode, in);
            }
        }
        return indices;
    }

    private static void skipNumbers(Decoder in, int count) {
        for (int i = 0; i < count; i++) {
            in.s64();
        }
    }

    private static Shape shapeOf(OpCode opcode) {
        return switch (opcode) {
            case MEMORY_SIZE -> new Shape(0, List.of(ValueType.I32), 1, 0);
            case MEMORY_GROW -> new Shape(1, List.of(ValueType.I32), 1, 0);
            case MEMORY_FILL -> new Shape(3, List.of(), 1, 0);
            case MEMORY_COPY -> new Shape(3, List.of(), 2, 0);
            case I32_CONST -> new Shape(0, List.of(ValueType.I32), 1, 0);
            case I64_CONST -> new Shape(0, List.of(ValueType.I64), 1, 0);
            case F32_CONST -> new Shape(0, List.of(ValueType.F32), 0, Float.BYTES);
            case F64_CONST -> new Shape(0, List.of(ValueType.F64), 0, Double.BYTES);
            default -> {
                String[] typeAndOperation = opcode.name().split("_", 2);
                yield shapeOf(ValueType.valueOf(typeAndOperation[0]), typeAndOperation[1]);
            }
        };
    }

    private static Shape shapeOf(ValueType type, String operation) {
        if (operation.startsWith("LOAD")) {
            return new Shape(1, List.of(type), 2, 0);
        }
        if (operation.startsWith("STORE")) {
            return new Shape(2, List.of(), 2, 0);
        }
        ValueType result = TEST.matcher(operation).matches() ? ValueType.I32 : type;
        return new Shape(BINARY.matcher(operation).matches() ? 2 : 1, List.of(result), 0, 0);
    }
}
