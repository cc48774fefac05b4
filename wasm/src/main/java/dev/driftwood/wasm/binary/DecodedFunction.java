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

    public boolean hasVectors() {
        return locals.contains(ValueType.V128)
                || instructions.stream()
                        .anyMatch(each -> each.results().contains(ValueType.V128)
                                || each.block().results().contains(ValueType.V128));
    }
}
