package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.WasmDecoder.require;

import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.ActiveElement;
import run.endive.wasm.types.Element;
import run.endive.wasm.types.Export;
import run.endive.wasm.types.ExternalType;
import run.endive.wasm.types.FunctionImport;
import run.endive.wasm.types.Global;
import run.endive.wasm.types.Instruction;
import run.endive.wasm.types.MutabilityType;
import run.endive.wasm.types.OpCode;
import run.endive.wasm.types.SectionId;
import run.endive.wasm.types.ValType;

/**
 * Everything that a function's instructions can refer to by index. The module must import only functions. For the first values
 * of its globals and its table, it must have been prepared.
 */
public final class ModuleDeclarations {
    private final WasmModule module;
    private final List<Signature> types;
    private final List<Signature> tags;
    private final int dataCount;
    private final BitSet referable = new BitSet();

    private ModuleDeclarations(WasmModule module, int dataCount) {
        this.dataCount = dataCount;
        this.module = module;
        this.types =
                Arrays.stream(module.typeSection().types()).map(Signature::of).toList();
        this.tags = module.tagSection().stream()
                .flatMap(section -> Arrays.stream(section.types()))
                .map(tag -> types.get(tag.typeIdx()))
                .toList();
        exportedFunctions().forEach(export -> referable.set(export.index()));
        Stream.concat(
                        Arrays.stream(module.globalSection().globals()).map(Global::initInstructions),
                        Arrays.stream(module.elementSection().elements()).flatMap(each -> each.initializers().stream()))
                .map(List::getFirst)
                .filter(first -> first.opcode() == OpCode.REF_FUNC)
                .forEach(reference -> referable.set((int) reference.operand(0)));
    }

    public static ModuleDeclarations of(BinaryModule module) {
        byte[] skeleton = module.skeleton().bytes();
        return new ModuleDeclarations(
                Parser.builder().withValidation(false).build().parse(() -> new ByteArrayInputStream(skeleton)),
                module.section(SectionId.DATA_COUNT)
                        .map(count -> new WasmDecoder(count).u32())
                        .orElse(0));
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
        return exportedFunctions()
                .filter(export -> export.name().equals(name))
                .findFirst()
                .orElseThrow()
                .index();
    }

    private Stream<Export> exportedFunctions() {
        return IntStream.range(0, module.exportSection().exportCount())
                .mapToObj(module.exportSection()::getExport)
                .filter(export -> export.exportType() == ExternalType.FUNCTION);
    }

    /** Code may take a reference only to a function that is named outside all code. */
    public boolean declaresReferenceTo(int function) {
        return referable.get(function);
    }

    int dataCount() {
        return dataCount;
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

    public boolean hasMemory() {
        return module.memorySection()
                .filter(section -> section.memoryCount() > 0)
                .isPresent();
    }

    ValueType typeOfTable(int index) {
        require(index < module.tableSection().tableCount(), "it names a table that does not exist");
        return ValueType.of(module.tableSection().getTable(index).elementType());
    }

    ValueType typeOfElements(int segment) {
        require(segment < module.elementSection().elementCount(), "it names an element segment that does not exist");
        ValType type = module.elementSection().getElement(segment).type();
        return type.equals(ValType.ExternRef) ? ValueType.EXTERNREF : ValueType.FUNCREF;
    }

    /** Whether its globals and tables are already as a prepared module has them. */
    public boolean hasPlainState() {
        return module.tableSection().tableCount() <= 1
                && (module.tableSection().tableCount() == 0 || typeOfTable(0) == ValueType.FUNCREF)
                && Arrays.stream(module.globalSection().globals())
                        .allMatch(global -> ValueType.NUMBERS.contains(ValueType.of(global.valueType()))
                                && isPlain(global.initInstructions()))
                && Arrays.stream(module.elementSection().elements())
                        .allMatch(segment -> !(segment instanceof ActiveElement active) || isPlain(active.offset()));
    }

    private static boolean isPlain(List<Instruction> constant) {
        return constant.stream().filter(each -> each.opcode() != OpCode.END).count() == 1;
    }

    boolean isMutable(int global) {
        return module.globalSection().getGlobal(global).mutabilityType() == MutabilityType.Var;
    }

    public int globalCount() {
        return module.globalSection().globalCount();
    }

    public ValueType typeOfGlobal(int index) {
        require(index < globalCount(), "it names a global that does not exist");
        return ValueType.of(module.globalSection().getGlobal(index).valueType());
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

    /** The function at each place of the table that has one. A prepared module never changes its table. */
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
