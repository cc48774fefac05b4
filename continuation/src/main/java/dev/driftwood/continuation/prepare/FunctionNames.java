package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.binary.BinaryModule;
import dev.driftwood.continuation.binary.Decoder;
import dev.driftwood.continuation.binary.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import run.endive.wasm.types.SectionId;

/**
 * Carries the names of functions past Binaryen, for the stack of a trap, without showing them to it.
 *
 * <p>Binaryen renumbers functions, but keeps their names. It also acts on names: Asyncify takes a function called
 * {@code __asyncify_unwind} for its own. So it is given aliases that spell each function's original index.
 */
final class FunctionNames {
    private static final String SECTION = "name";
    private static final int FUNCTIONS_SUBSECTION = 1;
    private static final String ALIAS_PREFIX = "f";
    private static final int MAX_NAME_BYTES = 200;

    private FunctionNames() {}

    /** The module has aliases for its first functions, and no other custom section. */
    static BinaryModule withAliases(BinaryModule module, int functions) {
        List<ByteString> aliases = IntStream.range(0, functions)
                .mapToObj(index ->
                        new Encoder().u32(index).name(ALIAS_PREFIX + index).build())
                .toList();
        ByteString section = new Encoder()
                .name(SECTION)
                .bytes(FUNCTIONS_SUBSECTION)
                .sized(new Encoder().vector(aliases).build())
                .build();
        return module.without(SectionId.CUSTOM).with(SectionId.CUSTOM, section);
    }

    /** The author's name for each function of the rewritten module, or else an empty string. */
    static List<String> restored(BinaryModule original, BinaryModule rewritten, int functions) {
        var byAlias = new HashMap<String, String>();
        namesIn(original).forEach((index, name) -> byAlias.put(ALIAS_PREFIX + index, name));
        Map<Integer, String> aliases = namesIn(rewritten);
        return IntStream.range(0, functions)
                .mapToObj(index -> byAlias.getOrDefault(aliases.getOrDefault(index, ""), ""))
                .toList();
    }

    private static Map<Integer, String> namesIn(BinaryModule module) {
        var names = new HashMap<Integer, String>();
        var section = new Decoder(module.customSection(SECTION).orElse(ByteString.EMPTY));
        try {
            while (section.hasMore()) {
                int kind = section.u8();
                var entries = new Decoder(section.sized());
                for (int left = kind == FUNCTIONS_SUBSECTION ? entries.u32() : 0; left > 0; left--) {
                    int index = entries.u32();
                    ByteString name = entries.sized();
                    names.put(
                            index,
                            name.substring(0, Math.min(name.size(), MAX_NAME_BYTES))
                                    .toStringUtf8());
                }
            }
        } catch (IllegalArgumentException _) {
            // The specification says that a damaged custom section does not make a module invalid.
        }
        return names;
    }
}
