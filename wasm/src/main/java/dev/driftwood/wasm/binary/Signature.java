package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.List;
import run.endive.wasm.types.FunctionType;

/** A function's type. Equal signatures match in an indirect call, even if the module lists them twice. */
public record Signature(List<ValueType> parameters, List<ValueType> results) {
    private static final int FUNCTION_TYPE = 0x60;

    public static Signature giving(List<ValueType> results) {
        return new Signature(List.of(), results);
    }

    public ByteString encode() {
        var out = new WasmEncoder().bytes(FUNCTION_TYPE);
        for (List<ValueType> types : List.of(parameters, results)) {
            out.u32(types.size());
            types.forEach(type -> out.bytes(type.code()));
        }
        return out.build();
    }

    static Signature of(FunctionType type) {
        return new Signature(ValueType.of(type.params()), ValueType.of(type.returns()));
    }
}
