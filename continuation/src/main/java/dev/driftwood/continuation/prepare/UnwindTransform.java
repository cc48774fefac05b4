package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.host.Imports;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import run.endive.wasm.types.SectionId;

/**
 * Rewrites a module so that its call stack can be unwound into memory, and wound up again later or elsewhere. The idea
 * is that of Binaryen's Asyncify. Only functions that may reach an import that pauses are changed, one at a time, and
 * everything keeps its index.
 *
 * <p>The module gains three globals, which are its last and which only the host and the added code touch. The host sets
 * the <em>flag</em> during a call to make every function save its frame at the <em>top</em> and return. It sets the flag
 * before it calls {@code _start} to make every function take its frame back and repeat the call that it was in, and
 * clears it when the innermost call arrives. None of the program's own instructions runs while the flag is set.
 *
 * <p>At each call that may pause, the <em>depth</em> is what all the frames would take if they were saved. So the host can
 * refuse a stack that is too large whether or not it pauses, which depends on where the function has been.
 */
public final class UnwindTransform {
    /** One memory, with a maximum, of exactly one page. */
    private static final ByteString LEAST_MEMORY =
            new WasmEncoder().bytes(1, 1, 1, 1).build();

    /** The indices of the three globals. */
    public record ControlGlobals(int depth, int flag, int top) {
        /** For a module that has been rewritten. */
        public static ControlGlobals among(int globalCount) {
            return new ControlGlobals(globalCount - 3, globalCount - 2, globalCount - 1);
        }
    }

    private UnwindTransform() {}

    /** The module must be valid, and must not use exceptions. */
    static BinaryModule apply(BinaryModule module) {
        var declarations = ModuleDeclarations.of(module);
        List<String> imports = declarations.importNames();
        List<Integer> pausingImports = IntStream.range(0, imports.size())
                .filter(index -> Imports.find(imports.get(index)).orElseThrow().mayYield())
                .boxed()
                .toList();
        var bodies = new ArrayList<>(module.bodies());
        var pausing = new TransitiveCallers(declarations, bodies, pausingImports, _ -> false);
        var globals = ControlGlobals.among(declarations.globalCount() + 3);
        for (int body = 0; body < bodies.size(); body++) {
            int function = imports.size() + body;
            if (pausing.contains(function)) {
                var decoded = DecodedFunction.of(declarations, function, bodies.get(body));
                bodies.set(body, new ResumableFunction(decoded, pausing::areCalledBy, globals).encode());
            }
        }
        boolean hasMemory = module.section(SectionId.MEMORY)
                .filter(memories -> memories.byteAt(0) != 0)
                .isPresent();
        return (hasMemory ? module : module.with(SectionId.MEMORY, LEAST_MEMORY))
                .withMoreGlobals(List.of(ValueType.I32, ValueType.I32, ValueType.I32))
                .withBodies(bodies);
    }
}
