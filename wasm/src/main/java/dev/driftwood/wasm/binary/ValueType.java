package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import run.endive.wasm.types.ValType;

/** The types of values. A prepared module has no references. */
public enum ValueType {
    I32(0, 1),
    I64(1, 1),
    F32(2, Float.BYTES),
    F64(3, Double.BYTES),
    V128(4, 16),
    FUNCREF(15, 0),
    EXTERNREF(16, 0);

    /** In the order in which the binary format numbers these types, and their constants, loads and stores. */
    public static final List<ValueType> NUMBERS = List.of(I32, I64, F32, F64);

    private static final int CODE_OF_I32 = 0x7F;

    private static final Map<Integer, ValueType> BY_CODE =
            Stream.of(values()).collect(Collectors.toUnmodifiableMap(ValueType::code, type -> type));

    public final int index;
    private final int bytesOfZero;

    ValueType(int index, int bytesOfZero) {
        this.index = index;
        this.bytesOfZero = bytesOfZero;
    }

    public static boolean isCode(int code) {
        return BY_CODE.containsKey(code);
    }

    public static ValueType ofCode(int code) {
        WasmDecoder.require(isCode(code), "a value has no known type");
        return Objects.requireNonNull(BY_CODE.get(code));
    }

    static ValueType ofReference(int code) {
        WasmDecoder.require(ofCode(code).isReference(), "a reference has no known type");
        return ofCode(code);
    }

    static ValueType of(ValType type) {
        return type.equals(ValType.FuncRef)
                ? FUNCREF
                : type.equals(ValType.ExternRef) ? EXTERNREF : ofCode(type.opcode());
    }

    public static List<ValueType> of(List<ValType> types) {
        return types.stream().map(ValueType::of).toList();
    }

    public int code() {
        return CODE_OF_I32 - index;
    }

    public boolean isReference() {
        return this == FUNCREF || this == EXTERNREF;
    }

    public int bytes() {
        return this == V128 ? 2 * Long.BYTES : this == I32 || this == F32 ? Integer.BYTES : Long.BYTES;
    }

    /** The instruction that pushes a zero, or null. */
    public ByteString zero() {
        return (isReference()
                        ? new WasmEncoder().bytes(Opcodes.REF_NULL, code())
                        : beginConstant().bytes(new int[bytesOfZero]))
                .build();
    }

    /** The instruction that pushes a number with these bits. */
    public ByteString constant(long bits) {
        WasmEncoder out = beginConstant();
        switch (this) {
            case I32 -> out.s32((int) bits);
            case I64 -> out.s64(bits);
            default -> IntStream.range(0, bytes()).forEach(i -> out.bytes((int) (bits >> (Byte.SIZE * i))));
        }
        return out.build();
    }

    /** The opcode of a constant, which its value must follow. */
    WasmEncoder beginConstant() {
        var out = new WasmEncoder();
        return this == V128 ? out.opcode(VectorOpcodes.named("v128.const")) : out.bytes(Opcodes.I32_CONST + index);
    }
}
