package dev.driftwood.wasm.engine.jvm;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.CodeSection;
import run.endive.wasm.types.ElementSection;
import run.endive.wasm.types.ExportSection;
import run.endive.wasm.types.FunctionBody;
import run.endive.wasm.types.FunctionSection;
import run.endive.wasm.types.GlobalSection;
import run.endive.wasm.types.ImportSection;
import run.endive.wasm.types.MemorySection;
import run.endive.wasm.types.Section;
import run.endive.wasm.types.SectionId;
import run.endive.wasm.types.TableSection;
import run.endive.wasm.types.TypeSection;

/**
 * A prepared module's declarations. Parsed, they take fifty times their size, so that waits for a run, by when they are paid for.
 * Endive wants a body for each function, but never looks at it. Even an empty one takes over 200 bytes, so all functions share one.
 */
final class ModuleSkeleton {
    private static final FunctionBody NO_BODY = new FunctionBody(List.of(), List.of());

    private final ByteString bytes;
    private volatile @Nullable WasmModule parsed;

    ModuleSkeleton(ByteString bytes) {
        this.bytes = bytes;
    }

    WasmModule parsed() {
        WasmModule known = parsed;
        return known == null ? parseOnce() : known;
    }

    private synchronized WasmModule parseOnce() {
        WasmModule module = Objects.requireNonNullElseGet(parsed, () -> parse(bytes));
        parsed = module;
        return module;
    }

    private static WasmModule parse(ByteString skeleton) {
        WasmModule.Builder module = WasmModule.builder().withValidation(false);
        ByteString declarations =
                BinaryModule.of(skeleton).without(SectionId.CODE).encode();
        Parser.builder().withValidation(false).build().parse(declarations.newInput(), each -> add(each, module));
        return module.build();
    }

    private static void add(Section section, WasmModule.Builder module) {
        switch (section) {
            case TypeSection types -> module.setTypeSection(types);
            case ImportSection imports -> module.setImportSection(imports);
            case FunctionSection functions ->
                module.setFunctionSection(functions).setCodeSection(bodiesOf(functions));
            case TableSection tables -> module.setTableSection(tables);
            case MemorySection memories -> module.setMemorySection(memories);
            case GlobalSection globals -> module.setGlobalSection(globals);
            case ExportSection exports -> module.setExportSection(exports);
            case ElementSection elements -> module.setElementSection(elements);
            default -> {} // Preparing leaves nothing in any other.
        }
    }

    private static CodeSection bodiesOf(FunctionSection functions) {
        CodeSection.Builder bodies = CodeSection.builder();
        for (int i = 0; i < functions.functionCount(); i++) {
            bodies.addFunctionBody(NO_BODY);
        }
        return bodies.build();
    }
}
