package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.host.HostFunction;
import dev.driftwood.continuation.host.Imports;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.DeclarationValidator;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.InitialState;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.Export;
import run.endive.wasm.types.ExternalType;
import run.endive.wasm.types.FunctionImport;
import run.endive.wasm.types.FunctionType;
import run.endive.wasm.types.Import;
import run.endive.wasm.types.MemoryLimits;
import run.endive.wasm.types.SectionId;
import run.endive.wasm.types.ValType;

/**
 * Decides whether a module can be a function. Beyond being valid, it must import only what the host offers, and
 * keep within the limits here.
 */
final class ModuleInspection {
    private static final int MAX_TABLES = 100;
    private static final int MAX_TABLE_ENTRIES = 100_000;
    static final int MAX_GLOBALS = 10_000;
    private static final int MAX_PARAMETERS = 100;

    /** A node parses types and imports before it knows what they cost, to fifty times their size. The shipped codecs have 2 KiB of types. */
    private static final int MAX_TYPE_BYTES = 128 << 10;

    /** Several times as many as there are functions to import. */
    private static final int MAX_IMPORTS = 1_000;

    /** The limit that browsers have agreed on. */
    private static final int MAX_FUNCTION_BYTES = 7_654_321;

    private static final List<ValType> NUMBERS = List.of(ValType.I32, ValType.I64, ValType.F32, ValType.F64);

    private static final String EMSCRIPTEN_ADVICE = ". Either it was built to run inside JavaScript, as by Emscripten,"
            + " or it was linked with symbols left undefined. Build it for wasm32-wasi, as `driftwood build` does";

    private ModuleInspection() {}

    static BinaryModule sectionsOf(ByteString wasm) throws InvalidModuleException {
        try {
            var module = BinaryModule.of(wasm);
            module.bodies();
            return module;
        } catch (IllegalArgumentException e) {
            throw notValid(e);
        }
    }

    /** Returns the module without the bodies of its functions. */
    static WasmModule checkDeclarations(BinaryModule module) throws InvalidModuleException {
        require(
                module.section(SectionId.TYPE).map(ByteString::size).orElse(0) <= MAX_TYPE_BYTES,
                "its types take over " + (MAX_TYPE_BYTES >> 10) + " KiB");
        WasmModule declarations =
                parse(() -> module.without(SectionId.CUSTOM).withEmptyBodies().bytes());
        checkImports(declarations);
        checkStart(declarations);
        checkMemory(declarations);
        require(
                declarations.globalSection().globalCount() <= MAX_GLOBALS,
                "it needs more than " + MAX_GLOBALS + " globals");
        checkTypes(declarations);
        return declarations;
    }

    /** Throws {@link IllegalArgumentException} unless it is valid. Each function is decoded, and then dropped. */
    static InitialState validate(BinaryModule module) throws InvalidModuleException {
        InitialState initial = DeclarationValidator.check(module);
        checkTables(initial);
        var declarations = ModuleDeclarations.of(module);
        int function = declarations.importCount();
        for (ByteString body : module.bodies()) {
            require(
                    body.size() <= MAX_FUNCTION_BYTES,
                    "one of its functions has over " + MAX_FUNCTION_BYTES + " bytes");
            DecodedFunction.of(declarations, function++, body);
        }
        return initial;
    }

    static int functionCount(WasmModule module) {
        return module.importSection().importCount() + module.functionSection().functionCount();
    }

    private static WasmModule parse(Supplier<byte[]> wasm) throws InvalidModuleException {
        try {
            return Parser.parse(wasm.get());
        } catch (RuntimeException | AssertionError e) {
            throw notValid(e);
        }
    }

    static InvalidModuleException notValid(Throwable why) {
        return new InvalidModuleException(
                "it is not valid WebAssembly: " + Objects.requireNonNullElse(why.getMessage(), "its code is malformed"),
                why);
    }

    static String nameOf(Import wanted) {
        return wanted.module() + "." + wanted.name();
    }

    private static void checkImports(WasmModule module) throws InvalidModuleException {
        require(module.importSection().importCount() <= MAX_IMPORTS, "it has more than " + MAX_IMPORTS + " imports");
        for (Import wanted : module.importSection().stream().toList()) {
            HostFunction offered = Imports.find(nameOf(wanted)).orElse(null);
            if (offered == null || !(wanted instanceof FunctionImport function)) {
                throw new InvalidModuleException("it has an unknown import, " + nameOf(wanted)
                        + "; a function may import only from wasi_snapshot_preview1 and driftwood"
                        + (wanted.module().equals("env") ? EMSCRIPTEN_ADVICE : ""));
            }
            String signature = signatureOf(module.typeSection().getType(function.typeIndex()));
            require(
                    signature.equals(offered.signature()),
                    "it imports " + nameOf(wanted) + " as " + signature + " instead of " + offered.signature());
        }
    }

    private static void checkStart(WasmModule module) throws InvalidModuleException {
        for (int i = 0; i < module.exportSection().exportCount(); i++) {
            Export export = module.exportSection().getExport(i);
            if (export.name().equals(Guest.ENTRY_POINT) && export.exportType() == ExternalType.FUNCTION) {
                int defined = export.index() - module.importSection().importCount();
                require(
                        defined >= 0
                                && defined < module.functionSection().functionCount()
                                && signatureOf(module.functionSection().getFunctionType(defined, module.typeSection()))
                                        .equals(":"),
                        "_start must be its own function, with no parameters and no result");
                return;
            }
        }
        throw new InvalidModuleException("it exports no _start; build it as a program with a main()");
    }

    private static void checkMemory(WasmModule module) throws InvalidModuleException {
        long initialBytes = 0;
        if (module.memorySection().isPresent() && module.memorySection().get().memoryCount() > 0) {
            MemoryLimits limits = module.memorySection().get().getMemory(0).limits();
            initialBytes = (long) limits.initialPages() * GuestImports.WASM_PAGE_BYTES;
        }
        require(
                initialBytes <= Limits.MAX_MEMORY_BYTES,
                "it starts with " + (initialBytes >> 20) + " MiB of memory, and the most is "
                        + (Limits.MAX_MEMORY_BYTES >> 20));
    }

    private static void checkTables(InitialState initial) throws InvalidModuleException {
        require(initial.tables().size() <= MAX_TABLES, "it has more than " + MAX_TABLES + " tables");
        require(
                initial.tables().stream().mapToLong(InitialState.Table::size).sum() <= MAX_TABLE_ENTRIES,
                "its table has more than " + MAX_TABLE_ENTRIES + " entries, with those of any others");
        for (InitialState.Elements segment : initial.segments()) {
            require(
                    segment.place().stream()
                            .allMatch(place -> place.position()
                                            + segment.functions().size()
                                    <= initial.tables().get(place.table()).size()),
                    "an element segment lies outside its table");
        }
    }

    private static void checkTypes(WasmModule module) throws InvalidModuleException {
        for (FunctionType type : module.typeSection().types()) {
            requireFew(type.params(), "parameters");
            requireFew(type.returns(), "results");
        }
    }

    /** The JVM engine passes them to one method, with each vector in halves. */
    private static void requireFew(List<ValType> values, String kind) throws InvalidModuleException {
        require(
                values.size() + Collections.frequency(values, ValType.V128) <= MAX_PARAMETERS,
                "a function has over " + MAX_PARAMETERS + " " + kind + ", where a vector counts as two");
    }

    private static String signatureOf(FunctionType type) {
        return letters(type.params()) + ":" + letters(type.returns());
    }

    private static String letters(List<ValType> types) {
        return types.stream()
                .map(type -> String.valueOf("?iIfF".charAt(NUMBERS.indexOf(type) + 1)))
                .collect(Collectors.joining());
    }

    private static void require(boolean condition, String otherwise) throws InvalidModuleException {
        if (!condition) {
            throw new InvalidModuleException(otherwise);
        }
    }
}
