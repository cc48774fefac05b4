package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import run.endive.wasm.types.SectionId;

/**
 * Numbers the functions that a module can refer to, by their places in a new table that never changes. Null is zero. Functions of
 * one type are neighbours, so a call can tell types apart that become equal once their references are integers.
 */
final class FunctionReferences {
    record Range(int first, int count) {}

    private final Map<Integer, Integer> places = new LinkedHashMap<>();
    private final Map<Signature, Range> ranges = new HashMap<>();

    FunctionReferences(ModuleDeclarations module) {
        var byType = new LinkedHashMap<Signature, List<Integer>>();
        IntStream.range(0, module.functionCount())
                .filter(module::declaresReferenceTo)
                .forEach(function -> byType.computeIfAbsent(module.signatureOf(function), _ -> new ArrayList<>())
                        .add(function));
        byType.forEach((type, functions) -> {
            ranges.put(type, new Range(places.size() + 1, functions.size()));
            functions.forEach(function -> places.put(function, places.size() + 1));
        });
    }

    /** Zero for the index that stands for null. */
    int to(int function) {
        return places.getOrDefault(function, 0);
    }

    Range ofType(Signature type) {
        return ranges.getOrDefault(type, new Range(0, 0));
    }

    /** Puts the new table in place of the module's own. */
    BinaryModule applyTo(BinaryModule module) {
        List<ByteString> functions = places.keySet().stream()
                .map(function -> new WasmEncoder().u32(function).build())
                .toList();
        var tables = new WasmEncoder().bytes(1, ValueType.FUNCREF.code(), 0).u32(functions.size() + 1);
        var segments = new WasmEncoder().bytes(1, 0).assemble("I32_CONST 1 END").vector(functions);
        return module.with(SectionId.TABLE, tables.build()).with(SectionId.ELEMENT, segments.build());
    }
}
