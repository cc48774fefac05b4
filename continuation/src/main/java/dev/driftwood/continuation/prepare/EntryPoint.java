package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.binary.BinaryModule;
import dev.driftwood.continuation.binary.Encoder;
import dev.driftwood.continuation.binary.Opcodes;
import dev.driftwood.continuation.engine.Guest;
import java.util.List;
import java.util.stream.IntStream;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.Export;
import run.endive.wasm.types.ExternalType;
import run.endive.wasm.types.SectionId;

/**
 * Makes {@code _start} the only way into a module.
 *
 * <p>A start section, such as TeaVM emits, becomes the first call of a new {@code _start}: it would otherwise run in
 * every instance, also in one that is about to take a continuation, and it could not pause. All other exports are
 * dropped, so that none can collide with those that Asyncify adds.
 */
final class EntryPoint {
    private static final int NO_LOCALS = 0;

    private EntryPoint() {}

    /** The module must have passed {@link Inspection}, so both functions take and give nothing. */
    static BinaryModule isolate(BinaryModule module, WasmModule declarations) {
        int main = IntStream.range(0, declarations.exportSection().exportCount())
                .mapToObj(declarations.exportSection()::getExport)
                .filter(export -> export.name().equals(Guest.Entry.START.export()))
                .mapToInt(Export::index)
                .findFirst()
                .orElseThrow();
        if (declarations.startSection().isEmpty()) {
            return exportingOnly(module, main);
        }
        int type = declarations
                .functionSection()
                .getFunctionType(main - declarations.importSection().importCount());
        ByteString body = new Encoder()
                .bytes(NO_LOCALS, Opcodes.CALL)
                .u32((int) declarations.startSection().orElseThrow().startIndex())
                .bytes(Opcodes.CALL)
                .u32(main)
                .bytes(Opcodes.END)
                .build();
        BinaryModule folded = module.without(SectionId.START)
                .withMore(SectionId.FUNCTION, List.of(new Encoder().u32(type).build()))
                .withMore(SectionId.CODE, List.of(new Encoder().sized(body).build()));
        return exportingOnly(folded, Inspection.functionCount(declarations));
    }

    private static BinaryModule exportingOnly(BinaryModule module, int function) {
        ByteString exports = new Encoder()
                .u32(1)
                .name(Guest.Entry.START.export())
                .bytes(ExternalType.FUNCTION.id())
                .u32(function)
                .build();
        return module.with(SectionId.EXPORT, exports);
    }
}
