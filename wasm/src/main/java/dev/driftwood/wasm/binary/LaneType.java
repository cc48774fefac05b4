package dev.driftwood.wasm.binary;

/** How an instruction divides the 128 bits of a vector. */
public enum LaneType {
    I8X16(8, ValueType.I32),
    I16X8(16, ValueType.I32),
    I32X4(32, ValueType.I32),
    I64X2(64, ValueType.I64),
    F32X4(32, ValueType.F32),
    F64X2(64, ValueType.F64);

    public final int bits;

    /** The type of a lane outside a vector. */
    public final ValueType scalar;

    LaneType(int bits, ValueType scalar) {
        this.bits = bits;
        this.scalar = scalar;
    }

    static LaneType ofIntegers(int bits) {
        return valueOf("I" + bits + "X" + 128 / bits);
    }

    public int count() {
        return 128 / bits;
    }

    public boolean isFloat() {
        return this == F32X4 || this == F64X2;
    }
}
