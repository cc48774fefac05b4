package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.ValueType.I32;
import static dev.driftwood.wasm.binary.WasmDecoder.require;

import java.util.List;
import run.endive.wasm.types.OpCode;

/**
 * An instruction that makes a reference, or works on a table or a segment. Preparing lowers them all, so no engine sees one.
 *
 * @param indices the first index that it names, with the second in the high half
 */
record ReferenceInstruction(long indices, List<ValueType> parameters, List<ValueType> results) {
    private static final List<ValueType> NONE = List.of();
    private static final List<ValueType> RANGE = List.of(I32, I32, I32);

    /** Reads and validates what follows the opcode. */
    static ReferenceInstruction read(OpCode opcode, WasmDecoder in, ModuleDeclarations module) {
        if (opcode == OpCode.REF_NULL) {
            return new ReferenceInstruction(0, NONE, List.of(ValueType.ofReference(in.u8())));
        }
        int first = in.u32();
        return switch (opcode) {
            case REF_FUNC -> {
                require(module.declaresReferenceTo(first), "it refers to a function that it has not declared");
                yield new ReferenceInstruction(first, NONE, List.of(ValueType.FUNCREF));
            }
            case MEMORY_INIT, DATA_DROP -> {
                boolean copies = opcode == OpCode.MEMORY_INIT;
                require(first < module.dataCount(), "it names a data segment that it has not declared");
                require(!copies || (in.u8() == 0 && module.hasMemory()), "it uses a memory that does not exist");
                yield new ReferenceInstruction(first, copies ? RANGE : NONE, NONE);
            }
            case ELEM_DROP -> {
                module.typeOfElements(first);
                yield new ReferenceInstruction(first, NONE, NONE);
            }
            case TABLE_INIT, TABLE_COPY -> {
                int second = in.u32();
                ValueType type = opcode == OpCode.TABLE_INIT ? module.typeOfElements(first) : module.typeOfTable(first);
                require(type == module.typeOfTable(second), "it copies references to a table of another type");
                yield new ReferenceInstruction(TypedInstruction.indices(first, second), RANGE, NONE);
            }
            default -> onTable(opcode, first, module.typeOfTable(first));
        };
    }

    private static ReferenceInstruction onTable(OpCode opcode, int table, ValueType element) {
        return switch (opcode) {
            case TABLE_GET -> new ReferenceInstruction(table, List.of(I32), List.of(element));
            case TABLE_SET -> new ReferenceInstruction(table, List.of(I32, element), NONE);
            case TABLE_SIZE -> new ReferenceInstruction(table, NONE, List.of(I32));
            case TABLE_GROW -> new ReferenceInstruction(table, List.of(element, I32), List.of(I32));
            case TABLE_FILL -> new ReferenceInstruction(table, List.of(I32, element, I32), NONE);
            default -> throw new AssertionError(opcode);
        };
    }
}
