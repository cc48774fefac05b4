package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.ValueType.I32;
import static dev.driftwood.wasm.binary.WasmDecoder.require;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import run.endive.wasm.types.OpCode;

/** The instructions that a function can have: the numbers of the structural ones, and the shapes of the rest. */
public final class Opcodes {
    public static final int UNREACHABLE = 0x00;
    public static final int NOP = 0x01;
    public static final int BLOCK = 0x02;
    public static final int LOOP = 0x03;
    public static final int IF = 0x04;
    public static final int ELSE = 0x05;
    public static final int TRY = 0x06;
    public static final int CATCH = 0x07;
    public static final int THROW = 0x08;
    public static final int RETHROW = 0x09;
    public static final int END = 0x0B;
    public static final int BR = 0x0C;
    public static final int BR_IF = 0x0D;
    public static final int BR_TABLE = 0x0E;
    public static final int RETURN = 0x0F;
    public static final int CALL = 0x10;
    public static final int CALL_INDIRECT = 0x11;
    public static final int DELEGATE = 0x18;
    public static final int CATCH_ALL = 0x19;
    public static final int DROP = 0x1A;
    public static final int SELECT = 0x1B;
    public static final int SELECT_TYPED = 0x1C;
    public static final int LOCAL_GET = 0x20;
    public static final int LOCAL_SET = 0x21;
    public static final int LOCAL_TEE = 0x22;
    public static final int GLOBAL_GET = 0x23;
    public static final int GLOBAL_SET = 0x24;
    public static final int I32_LOAD = 0x28;
    public static final int I32_STORE = 0x36;
    public static final int I32_CONST = 0x41;
    public static final int I32_EQZ = 0x45;
    public static final int I32_NE = 0x47;
    public static final int I32_LT_U = 0x49;
    public static final int I32_ADD = 0x6A;
    public static final int I32_SUB = 0x6B;
    public static final int REF_NULL = 0xD0;
    public static final int REF_IS_NULL = 0xD1;
    public static final int REF_FUNC = 0xD2;

    /** In place of a block's type. */
    public static final int NO_RESULT = 0x40;

    /** The first byte of the saturating conversions, and of the instructions on ranges of memory. */
    public static final int PREFIX = 0xFC;

    /** The first byte of every {@link VectorOpcode}. */
    public static final int VECTOR_PREFIX = 0xFD;

    /** The last of the numeric instructions and those on memory and tables, without the prefix and with it. */
    private static final int LAST_PLAIN = 0xC4;

    private static final int LAST_PREFIXED = 17;

    private static final String UNKNOWN = "it has an unknown instruction";

    private static final BitSet ON_TABLES_AND_SEGMENTS = named("TABLE_.*|MEMORY_INIT|(DATA|ELEM)_DROP");
    private static final BitSet WITH_TWO_INDICES = named("TABLE_COPY|(TABLE|MEMORY)_INIT");

    private static final Pattern ACCESS = Pattern.compile("(LOAD|STORE)(\\d*)(_[SU])?");
    private static final Pattern CONVERSION = Pattern.compile(".*_([IF](32|64))(_[SU])?");
    private static final Pattern TEST = Pattern.compile("(EQZ|EQ|NE|LT|GT|LE|GE)(_[SU])?");
    private static final Pattern BINARY = Pattern.compile(
            "(EQ|NE|LT|GT|LE|GE|ADD|SUB|MUL|DIV|REM|AND|OR|XOR|SHL|SHR|ROTL|ROTR|MIN|MAX|COPYSIGN)(_[SU])?");

    /**
     * The types that an instruction takes and leaves.
     *
     * @param accessBytes how many bytes it loads or stores, or else zero
     */
    public record Shape(OpCode opcode, List<ValueType> parameters, List<ValueType> results, int accessBytes) {
        public boolean accessesMemory() {
            return accessBytes > 0;
        }

        boolean needsMemory() {
            return accessesMemory() || opcode.name().startsWith("MEMORY_");
        }

        /** Reads all that follows, and returns the bits of a constant or the offset of an access. */
        public long readImmediate(WasmDecoder in) {
            if (accessesMemory()) {
                return readOffset(in, accessBytes);
            }
            return switch (opcode) {
                case I32_CONST -> in.s32();
                case I64_CONST -> in.s64();
                case F32_CONST -> readRaw(in, Float.BYTES);
                case F64_CONST -> readRaw(in, Double.BYTES);
                case MEMORY_SIZE, MEMORY_GROW, MEMORY_FILL, MEMORY_COPY -> {
                    require(readRaw(in, opcode == OpCode.MEMORY_COPY ? 2 : 1) == 0, "it names a second memory");
                    yield 0;
                }
                default -> 0;
            };
        }

        private static long readRaw(WasmDecoder in, int bytes) {
            long value = 0;
            for (int i = 0; i < bytes; i++) {
                value |= (long) in.u8() << (Byte.SIZE * i);
            }
            return value;
        }
    }

    /** Worked out from the instructions' names, which say all that is needed, and remembered. */
    private static final Map<OpCode, Shape> SHAPES = new ConcurrentHashMap<>();

    private Opcodes() {}

    /** Reads the rest of an opcode whose first byte has been read, and is not that of vectors. */
    public static int readOpcode(int first, WasmDecoder in) {
        int second = first == PREFIX ? in.u32() : 0;
        require(second <= LAST_PREFIXED, UNKNOWN);
        return first == PREFIX ? PREFIX << Byte.SIZE | second : first;
    }

    /** Reads the rest of the opcode of a numeric or memory instruction, whose first byte has been read. */
    static Shape readShape(int first, WasmDecoder in) {
        return shapeOf(readOpcode(first, in));
    }

    public static boolean isOnTableOrSegment(int opcode) {
        return ON_TABLES_AND_SEGMENTS.get(opcode);
    }

    /** Reads the alignment and the offset of an access. */
    static long readOffset(WasmDecoder in, int accessBytes) {
        require(in.u32() <= Integer.numberOfTrailingZeros(accessBytes), "an access's alignment is too large");
        return in.fullU32();
    }

    public static Shape shapeOf(int opcode) {
        boolean isPlain = opcode >= I32_LOAD && opcode <= LAST_PLAIN;
        require(isPlain || (opcode >> Byte.SIZE == PREFIX && !isOnTableOrSegment(opcode)), UNKNOWN);
        return SHAPES.computeIfAbsent(OpCode.byOpCode(opcode), Opcodes::deriveShape);
    }

    /** Reads the rest of a numeric or memory instruction, whose first byte has been read. */
    public static Shape readRest(int first, WasmDecoder in) {
        Shape shape = readShape(first, in);
        shape.readImmediate(in);
        return shape;
    }

    /** Reads the rest of any instruction, whose first byte has been read. Returns its opcode, or the prefix of vectors. */
    public static int skipRest(int first, WasmDecoder in) {
        int opcode = readOpcode(first, in);
        switch (opcode) {
            case UNREACHABLE, NOP, ELSE, CATCH_ALL, END, RETURN, DROP, SELECT, REF_IS_NULL -> {}
            case BLOCK, LOOP, IF, BR, BR_IF, CALL, LOCAL_GET, LOCAL_SET, LOCAL_TEE, GLOBAL_GET, GLOBAL_SET ->
                skipNumbers(in, 1);
            case TRY, CATCH, THROW, RETHROW, DELEGATE, REF_NULL, REF_FUNC -> skipNumbers(in, 1);
            case CALL_INDIRECT, SELECT_TYPED -> skipNumbers(in, 2);
            case BR_TABLE -> skipNumbers(in, in.u32() + 1);
            case VECTOR_PREFIX -> VectorOpcodes.numbered(in.u32()).readImmediate(in);
            default -> {
                if (isOnTableOrSegment(opcode)) {
                    skipNumbers(in, WITH_TWO_INDICES.get(opcode) ? 2 : 1);
                } else {
                    shapeOf(opcode).readImmediate(in);
                }
            }
        }
        return opcode;
    }

    /** Skips the declarations with which a function's body begins. */
    public static void skipLocals(WasmDecoder in) {
        for (int groups = in.u32(); groups > 0; groups--) {
            in.u32();
            in.u8();
        }
    }

    /** Skips the code after a jump, and reads the first byte of the instruction that divides or closes its block. */
    public static int skipUnreachable(WasmDecoder in) {
        for (int depth = 0; ; ) {
            int opcode = in.u8();
            boolean closes = opcode == END || opcode == DELEGATE;
            if (depth == 0 && (closes || opcode == ELSE || opcode == CATCH || opcode == CATCH_ALL)) {
                return opcode;
            }
            depth += opensBlock(opcode) ? 1 : closes ? -1 : 0;
            skipRest(opcode, in);
        }
    }

    public static boolean opensBlock(int opcode) {
        return opcode == BLOCK || opcode == LOOP || opcode == IF || opcode == TRY;
    }

    private static BitSet named(String pattern) {
        var opcodes = new BitSet();
        Stream.of(OpCode.values())
                .filter(each -> each.name().matches(pattern))
                .forEach(each -> opcodes.set(each.opcode()));
        return opcodes;
    }

    private static void skipNumbers(WasmDecoder in, int count) {
        for (int i = 0; i < count; i++) {
            in.s64();
        }
    }

    private static Shape deriveShape(OpCode opcode) {
        return switch (opcode) {
            case MEMORY_SIZE -> new Shape(opcode, List.of(), List.of(I32), 0);
            case MEMORY_GROW -> new Shape(opcode, List.of(I32), List.of(I32), 0);
            case MEMORY_FILL, MEMORY_COPY -> new Shape(opcode, List.of(I32, I32, I32), List.of(), 0);
            default -> {
                String[] typeAndOperation = opcode.name().split("_", 2);
                yield deriveShape(opcode, ValueType.valueOf(typeAndOperation[0]), typeAndOperation[1]);
            }
        };
    }

    private static Shape deriveShape(OpCode opcode, ValueType type, String operation) {
        Matcher access = ACCESS.matcher(operation);
        if (access.matches()) {
            int bytes = access.group(2).isEmpty() ? type.bytes() : Integer.parseInt(access.group(2)) / Byte.SIZE;
            return operation.startsWith("LOAD")
                    ? new Shape(opcode, List.of(I32), List.of(type), bytes)
                    : new Shape(opcode, List.of(I32, type), List.of(), bytes);
        }
        Matcher conversion = CONVERSION.matcher(operation);
        ValueType operand = conversion.matches() ? ValueType.valueOf(conversion.group(1)) : type;
        int operands = operation.equals("CONST") ? 0 : BINARY.matcher(operation).matches() ? 2 : 1;
        ValueType result = TEST.matcher(operation).matches() ? I32 : type;
        return new Shape(opcode, Collections.nCopies(operands, operand), List.of(result), 0);
    }
}
