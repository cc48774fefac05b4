package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A function as a flat list of instructions, without those that follow a jump and can never run. It takes about fifty
 * times its size in memory, so a module is decoded one function at a time.
 *
 * @param locals its parameters, and then its other locals
 * @param body the block that the last instruction closes, and that no instruction opens
 * @param hasDeadCode whether any instruction was left out
 */
public record DecodedFunction(
        Signature signature,
        List<ValueType> locals,
        ControlBlock body,
        List<TypedInstruction> instructions,
        boolean hasDeadCode) {

    /** Throws {@link IllegalArgumentException}, with the reason, unless the code is valid. */
    public static DecodedFunction of(ModuleDeclarations module, int function, ByteString code) {
        return new FunctionDecoder(module, module.signatureOf(function), code).decode();
    }

    /** All its instructions but the last, which a {@link FunctionEncoder} writes by itself. */
    public List<TypedInstruction> beforeItsEnd() {
        return instructions.subList(0, instructions.size() - 1);
    }

    /** As {@link #of}, for an engine. It also refuses whatever preparing takes out of a function. */
    public static DecodedFunction ofPrepared(ModuleDeclarations module, int function, ByteString code) {
        DecodedFunction decoded = of(module, function, code);
        for (TypedInstruction each : decoded.instructions) {
            boolean namesGlobal = each.opcode() == Opcodes.GLOBAL_GET || each.opcode() == Opcodes.GLOBAL_SET;
            WasmDecoder.require(
                    each.block().parameters().isEmpty()
                            && !Opcodes.isOnTableOrSegment(each.opcode())
                            && (each.opcode() != Opcodes.CALL_INDIRECT || each.secondIndex() == 0)
                            && (!namesGlobal || ValueType.NUMBERS.contains(module.typeOfGlobal(each.index())))
                            && !each.results().contains(ValueType.FUNCREF)
                            && !each.results().contains(ValueType.EXTERNREF),
                    "it has not been prepared");
        }
        return decoded;
    }

    public boolean hasVectors() {
        return locals.contains(ValueType.V128)
                || instructions.stream()
                        .anyMatch(each -> each.results().contains(ValueType.V128)
                                || each.block().results().contains(ValueType.V128));
    }
}
