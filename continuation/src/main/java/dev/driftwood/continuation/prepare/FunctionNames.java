package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.WasmDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Reads the names that a module's author gave its functions, for the stack of a trap. */
final class FunctionNames {
    private static final String SECTION = "name";
    private static final int FUNCTIONS_SUBSECTION = 1;
    private static final int MAX_NAME_BYTES = 200;

    private FunctionNames() {}

    /** One for each function, which is empty if it has no name. */
    static List<String> of(BinaryModule module, int functions) {
        var names = new ArrayList<>(Collections.nCopies(functions, ""));
        var section = new WasmDecoder(module.customSection(SECTION).orElse(ByteString.EMPTY));
        try {
            while (section.hasMore()) {
                int kind = section.u8();
                var entries = new WasmDecoder(section.sized());
                for (int left = kind == FUNCTIONS_SUBSECTION ? entries.u32() : 0; left > 0; left--) {
                    int index = entries.u32();
                    ByteString name = entries.sized();
                    names.set(
                            index,
                            name.substring(0, Math.min(name.size(), MAX_NAME_BYTES))
                                    .toStringUtf8());
                }
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            // The specification says that a damaged custom section does not make a module invalid.
        }
        return names;
    }
}
