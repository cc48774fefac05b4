package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.WasmDecoder.require;

import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.ActiveElement;
import run.endive.wasm.types.Element;
import run.endive.wasm.types.ExternalType;
import run.endive.wasm.types.FunctionImport;
import run.endive.wasm.types.MutabilityType;
import run.endive.wasm.types.OpCode;
import run.endive.wasm.types.ValType;

/**
 * Everything that a function's instructions can refer to by index. The module must import only functions, have only
 * numbers for values, and initialise its globals and its table with plain constants.
 */
public final class ModuleDeclarations {
    private final WasmModule module;
    private final List<Signature> types;
    private final List<Signature> tags;

    private ModuleDeclarations(WasmModule module) {
        this.module = module;
        this.types =
                Arrays.stream(module.typeSection().types()).map(Signature::of).toList();
        this.tags = module.tagSection().stream()
                .flatMap(section -> Arrays.stream(section.types()))
                .map(tag -> types.get(tag.typeIdx()))
                .toList();
    }

    public static ModuleDeclarations of(BinaryModule module) {
        byte[] skeleton = module.skeleton().bytes();
        return new ModuleDeclarations(
                Parser.builder().withValidation(false).build().parse(() -> new ByteArrayInputStream(skeleton)));
    }

    /** Imports are the first functions, so this is also the index of the function that has the first body. */
    public int importCount() {
        return module.importSection().importCount();
    }

    /** As {@code MODULE.NAME}. */
    public List<String> importNames() {
        return module.importSection().stream()
                .map(wanted -> wanted.module() + "." + wanted.name())
                .toList();
    }

    public int functionCount() {
        return importCount() + module.functionSection().functionCount();
    }

    public int exportedFunction(String name) {
        return IntStream.range(0, module.exportSection().exportCount())
                .mapToObj(module.exportSection()::getExport)
                .filter(export -> export.exportType() == ExternalType.FUNCTION
                        && export.name().equals(name))
                .findFirst()
                .orElseThrow()
                .index();
    }

    public List<Signature> types() {
        return types;
    }

    Signature type(int index) {
        require(index >= 0 && index < types.size(), "it names a type that does not exist");
        return types.get(index);
    }

    public int typeIndexOf(int function) {
        require(function < functionCount(), "it names a function that does not exist");
        return function < importCount()
                ? ((FunctionImport) module.importSection().getImport(function)).typeIndex()
                : module.functionSection().getFunctionType(function - importCount());
    }

    public Signature signatureOf(int function) {
        return type(typeIndexOf(function));
    }

    /** The types of the values that one kind of exception carries. */
    List<ValueType> tag(int index) {
        require(index < tags.size(), "it names a tag that does not exist");
        return tags.get(index).parameters();
    }

    boolean hasMemory() {
        return module.memorySection()
                .filter(section -> section.memoryCount() > 0)
                .isPresent();
    }

    boolean hasTableOfFunctions() {
        return module.tableSection().tableCount() > 0
                && module.tableSection().getTable(0).elementType().equals(ValType.FuncRef);
    }

    boolean isMutable(int global) {
        return module.globalSection().getGlobal(global).mutabilityType() == MutabilityType.Var;
    }

    public int globalCount() {
        return module.globalSection().globalCount();
    }

    public ValueType typeOfGlobal(int index) {
        require(index < globalCount(), "it names a global that does not exist");
        return ValueType.ofCode(
                module.globalSection().getGlobal(index).valueType().opcode());
    }

    /** The raw bits of each. */
    public List<Long> initialGlobals() {
        return Arrays.stream(module.globalSection().globals())
                .map(global -> global.initInstructions().getFirst().operand(0))
                .toList();
    }

    public int initialPages() {
        return module.memorySection()
                .filter(section -> section.memoryCount() > 0)
                .map(section -> section.getMemory(0).limits().initialPages())
                .orElse(0);
    }

    public long tableSize() {
        return module.tableSection().tableCount() == 0
                ? 0
                : module.tableSection().getTable(0).limits().min();
    }

    /** The function at each place of the table that has one. No instruction that is allowed changes the table. */
    public SortedMap<Long, Integer> table() {
        var table = new TreeMap<Long, Integer>();
        for (Element element : module.elementSection().elements()) {
            if (element instanceof ActiveElement active) {
                long place = active.offset().getFirst().operand(0);
                for (var reference : active.initializers()) {
                    if (reference.getFirst().opcode() == OpCode.REF_FUNC) {
                        table.put(place, (int) reference.getFirst().operand(0));
                    } else {
                        table.remove(place);
                    }
                    place++;
                }
            }
        }
        return table;
    }
}
