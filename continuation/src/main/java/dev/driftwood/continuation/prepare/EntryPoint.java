package dev.driftwood.continuation.prepare;

import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.Guest;
import java.util.List;
import run.endive.wasm.types.ExternalType;
import run.endive.wasm.types.SectionId;

/** Makes {@code _start} the only way into a module. All its other exports are dropped. */
final class EntryPoint {
    private static final int NO_LOCALS = 0;

    private EntryPoint() {}

    /**
     * A start section, such as TeaVM emits, becomes the first call of a new {@code _start}: it would otherwise run in
     * every instance, also in one that is about to take a continuation, and it could not pause.
     *
     * @param module one whose declarations have passed {@link ModuleInspection}, so both functions take and give nothing
     * @param mustHaveNoCaller whether to make a new {@code _start} even without a start section
     */
    static BinaryModule isolate(BinaryModule module, boolean mustHaveNoCaller) {
        var declarations = ModuleDeclarations.of(module);
        int main = declarations.exportedFunction(Guest.ENTRY_POINT);
        if (module.section(SectionId.START).isEmpty() && !mustHaveNoCaller) {
            return exportingOnly(module, main);
        }
        var body = new WasmEncoder().bytes(NO_LOCALS);
        module.section(SectionId.START)
                .ifPresent(start -> body.bytes(Opcodes.CALL).u32(new WasmDecoder(start).u32()));
        body.bytes(Opcodes.CALL).u32(main).bytes(Opcodes.END);
        BinaryModule folded = module.without(SectionId.START)
                .withMore(
                        SectionId.FUNCTION,
                        List.of(new WasmEncoder()
                                .u32(declarations.typeIndexOf(main))
                                .build()))
                .withMore(
                        SectionId.CODE,
                        List.of(new WasmEncoder().sized(body.build()).build()));
        return exportingOnly(folded, declarations.functionCount());
    }

    private static BinaryModule exportingOnly(BinaryModule module, int function) {
        var exports = new WasmEncoder().u32(1).name(Guest.ENTRY_POINT);
        return module.with(
                SectionId.EXPORT,
                exports.bytes(ExternalType.FUNCTION.id()).u32(function).build());
    }
}
