package dev.driftwood.wasm.binary;

import java.util.List;
import run.endive.wasm.types.FunctionType;

/** A function's type. Equal signatures match in an indirect call, even if the module lists them twice. */
public record Signature(List<ValueType> parameters, List<ValueType> results) {
    static Signature of(FunctionType type) {
        return new Signature(ValueType.of(type.params()), ValueType.of(type.returns()));
    }
}
