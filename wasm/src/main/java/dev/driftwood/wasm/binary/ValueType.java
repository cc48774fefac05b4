package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.List;
import run.endive.wasm.types.ValType;

/** The types that a prepared module's values can have. */
public enum ValueType {
    I32(0, 1),
    I64(1, 1),
    F32(2, Float.BYTES),
    F64(3, Double.BYTES),
    V128(4, 16);

    /** In the order in which the binary format numbers these types, and their constants, loads and stores. */
    public static final List<ValueType> NUMBERS = List.of(I32, I64, F32, F64);

    private static final List<ValueType> ALL = List.of(values());

    private static final int CODE_OF_I32 = 0x7F;

    public final int index;
    private final int bytesOfZero;

    ValueType(int index, int bytesOfZero) {
        this.index = index;
        this.bytesOfZero = bytesOfZero;
    }

    static boolean isCode(int code) {
        return code <= CODE_OF_I32 && code > CODE_OF_I32 - ALL.size();
    }

    public static ValueType ofCode(int code) {
        WasmDecoder.require(isCode(code), "a value has no known type");
        return ALL.get(CODE_OF_I32 - code);
    }

    public static List<ValueType> of(List<ValType> types) {
        return types.stream().map(type -> ofCode(type.opcode())).toList();
    }

    public int code() {
        return CODE_OF_I32 - index;
    }

    public int bytes() {
        return this == V128 ? 2 * Long.BYTES : this == I32 || this == F32 ? Integer.BYTES : Long.BYTES;
    }

    /** The instruction that pushes a zero. */
    public ByteString zero() {
        return beginConstant().bytes(new int[bytesOfZero]).build();
    }

    /** The opcode of a constant, which its value must follow. */
    WasmEncoder beginConstant() {
        var out = new WasmEncoder();
        return this == V128 ? out.opcode(VectorOpcodes.named("v128.const")) : out.bytes(Opcodes.I32_CONST + index);
    }
}
