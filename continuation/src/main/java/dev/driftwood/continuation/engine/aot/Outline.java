package dev.driftwood.continuation.engine.aot;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.binary.BinaryModule;
import dev.driftwood.continuation.binary.BinaryModule.Batch;
import dev.driftwood.continuation.binary.Encoder;
import dev.driftwood.continuation.engine.Guest;
import dev.driftwood.continuation.engine.Host;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.ActiveElement;
import run.endive.wasm.types.Element;
import run.endive.wasm.types.Export;
import run.endive.wasm.types.ExternalType;
import run.endive.wasm.types.FunctionImport;
import run.endive.wasm.types.FunctionType;
import run.endive.wasm.types.Instruction;
import run.endive.wasm.types.OpCode;
import run.endive.wasm.types.SectionId;
import run.endive.wasm.types.ValType;

/** All of a module but its code and data, and the C declarations that stand for it. Only numbers go into them. */
final class Outline {
    private static final Map<ValType, String> C_TYPES =
            Map.of(ValType.I32, "u32", ValType.I64, "u64", ValType.F32, "f32", ValType.F64, "f64");

    private final BinaryModule binary;
    private final WasmModule module;
    private final int importCount;
    /** Equal types must match in an indirect call, even if the module lists them twice. Zero is for no function. */
    private final Map<FunctionType, Integer> typeIds = new HashMap<>();

    Outline(byte[] wasm) {
        this.binary = BinaryModule.of(wasm);
        this.module = Parser.parse(binary.skeleton().bytes());
        this.importCount = module.importSection().importCount();
        for (FunctionType type : module.typeSection().types()) {
            typeIds.putIfAbsent(type, typeIds.size() + 1);
        }
    }

    List<Batch> batches() {
        return binary.batches();
    }

    boolean isIn(Batch batch, int function) {
        return batch.contains(function - importCount);
    }

    /** The module for wasm2c: only these functions, and no string of the author's that could find its way into C. */
    byte[] anonymous(Batch batch) {
        return binary.codeOf(batch)
                .without(SectionId.EXPORT, SectionId.START, SectionId.ELEMENT)
                .with(SectionId.IMPORT, numberedImports())
                .bytes();
    }

    List<Long> initialGlobals() {
        return Arrays.stream(module.globalSection().globals())
                .map(global -> constant(global.initInstructions()))
                .toList();
    }

    List<Integer> importParameterCounts() {
        return IntStream.range(0, importCount)
                .mapToObj(index -> typeOf(index).params().size())
                .toList();
    }

    long initialBytes() {
        return module.memorySection()
                .map(section -> (long) section.getMemory(0).limits().initialPages() * Host.WASM_PAGE_BYTES)
                .orElse(0L);
    }

    /** What {@code binding.h} expects to be defined. */
    String macros() {
        var c = new StringBuilder("#define DW_TABLE_SIZE " + tableSize() + "\n");
        c.append("#define DW_MAX_DEPTH " + Guest.MAX_CALL_DEPTH + "\n#define DW_STACK_BYTES " + NativeGuest.STACK_BYTES
                + "\n");
        FunctionType[] types = module.typeSection().types();
        for (int i = 0; i < types.length; i++) {
            c.append("#define DW_TYPE_" + i + " " + typeIds.get(types[i]) + "\n");
        }
        for (int i = 0; i < module.globalSection().globalCount(); i++) {
            c.append("#define w2c_g" + i + " globals[" + i + "].as_"
                    + C_TYPES.get(module.globalSection().getGlobal(i).valueType()) + "\n");
        }
        return c.toString();
    }

    /** Each import as a function that passes its arguments to the host. */
    String imports() {
        var c = new StringBuilder();
        for (int index = 0; index < importCount; index++) {
            List<ValType> parameters = typeOf(index).params();
            List<ValType> results = typeOf(index).returns();
            String declared = IntStream.range(0, parameters.size())
                    .mapToObj(i -> ", " + C_TYPES.get(parameters.get(i)) + " p" + i)
                    .collect(Collectors.joining());
            String passed = IntStream.range(0, parameters.size())
                    .mapToObj(i -> "p" + i + ", ")
                    .collect(Collectors.joining());
            c.append(
                    "static inline %s dw_import%d(Z_guest_instance_t* instance%s) { %sdw_host(instance, %d, (u64[]){%s0}); }\n"
                            .formatted(
                                    results.isEmpty() ? "void" : C_TYPES.get(results.getFirst()),
                                    index,
                                    declared,
                                    results.isEmpty() ? "" : "return ",
                                    index,
                                    passed));
        }
        return c.toString();
    }

    /** The table, which no prepared module changes, and the entry points by their place in {@link NativeGuest#ENTRIES}. */
    String definitions() {
        var table = new TreeMap<Long, Integer>();
        for (Element element : module.elementSection().elements()) {
            if (element instanceof ActiveElement active) {
                long at = constant(active.offset());
                for (List<Instruction> reference : active.initializers()) {
                    boolean isNull = reference.getFirst().opcode() != OpCode.REF_FUNC;
                    table.compute(at++, (_, _) -> isNull ? null : Integer.valueOf((int) constant(reference)));
                }
            }
        }
        var c = new StringBuilder("const dw_element dw_table[DW_TABLE_SIZE + 1] = {\n");
        table.forEach((at, function) -> c.append("[%d] = {%d, (wasm_rt_function_ptr_t)%s},\n"
                .formatted(at, typeIds.get(typeOf(function)), nameOf(function))));
        c.append("};\nstatic void dw_dispatch(Z_guest_instance_t* instance, u32 entry, u32 argument) {\n");
        for (int i = 0; i < module.exportSection().exportCount(); i++) {
            Export export = module.exportSection().getExport(i);
            int entry = NativeGuest.ENTRIES.stream()
                    .map(Guest.Entry::export)
                    .toList()
                    .indexOf(export.name());
            if (entry >= 0) {
                String argument = typeOf(export.index()).params().isEmpty() ? "" : ", argument";
                c.append("if (entry == %d) w2c_f%d(instance%s);\n".formatted(entry, export.index(), argument));
            }
        }
        return c.append("}\n").toString();
    }

    /** wasm2c does not keep its own variables clear of an import's number, since it calls imports otherwise. */
    private String nameOf(int function) {
        return (function < importCount ? "dw_import" : "w2c_f") + function;
    }

    private long tableSize() {
        return module.tableSection().tableCount() == 0
                ? 0
                : module.tableSection().getTable(0).limits().min();
    }

    private FunctionType typeOf(int function) {
        return module.typeSection().getType(typeIndexOf(function));
    }

    private int typeIndexOf(int function) {
        return function < importCount
                ? ((FunctionImport) module.importSection().getImport(function)).typeIndex()
                : module.functionSection().getFunctionType(function - importCount);
    }

    private ByteString numberedImports() {
        var out = new Encoder().u32(importCount);
        for (int index = 0; index < importCount; index++) {
            out.name("host").name(Integer.toString(index));
            out.bytes(ExternalType.FUNCTION.id()).u32(typeIndexOf(index));
        }
        return out.build();
    }

    /** Binaryen, which wrote this module, allows only one instruction here. */
    private static long constant(List<Instruction> expression) {
        return expression.getFirst().operand(0);
    }
}
