package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import run.endive.wasm.types.SectionId;

/** The types and functions that a rewrite appends to a module. Each is added once, however often it is asked for. */
public final class ModuleAdditions {
    private record Function(int type, ByteString body) {}

    private final ModuleDeclarations module;
    private final Map<Signature, Integer> types = new LinkedHashMap<>();
    private final Map<Function, Integer> functions = new LinkedHashMap<>();

    public ModuleAdditions(ModuleDeclarations module) {
        this.module = module;
    }

    /** Returns its index. */
    public int type(Signature type) {
        return types.computeIfAbsent(type, _ -> module.types().size() + types.size());
    }

    /** Returns its index. */
    public int function(Signature type, ByteString body) {
        return functions.computeIfAbsent(
                new Function(type(type), body), _ -> module.functionCount() + functions.size());
    }

    public BinaryModule addTo(BinaryModule binary) {
        if (types.isEmpty()) {
            return binary;
        }
        var bodies = new ArrayList<>(binary.bodies());
        var declarations = new ArrayList<ByteString>();
        for (Function function : functions.keySet()) {
            bodies.add(function.body);
            declarations.add(new WasmEncoder().u32(function.type).build());
        }
        return binary.withMore(
                        SectionId.TYPE,
                        types.keySet().stream().map(Signature::encode).toList())
                .withMore(SectionId.FUNCTION, declarations)
                .withBodies(bodies);
    }
}
