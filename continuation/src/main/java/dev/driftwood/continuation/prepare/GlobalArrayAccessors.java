package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.ValueType.I32;

import dev.driftwood.wasm.binary.ModuleAdditions;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Writes the functions that let a module treat globals and constants as arrays of {@code i32}. Code is text, in the notation of
 * {@link WasmEncoder#assemble}. Each method returns a call of its function, whose operands are those of the instruction on tables.
 */
final class GlobalArrayAccessors {
    /** Of an index, for one {@code br_table}. */
    private static final int BITS_PER_LEVEL = 7;

    private static final int CASES = 1 << BITS_PER_LEVEL;

    /**
     * The code that reaches an array, and checks no index.
     *
     * @param read replaces an index with its value
     * @param write takes an index and a value
     */
    record Array(String size, String read, String write) {}

    private final ModuleAdditions additions;
    private final String trap;

    /** A module with a memory reports an index that is too large as it does an address. */
    GlobalArrayAccessors(ModuleAdditions additions, boolean hasMemory) {
        this.additions = additions;
        this.trap = hasMemory ? "I32_CONST -1 I32_LOAD 0 0 UNREACHABLE" : "UNREACHABLE";
    }

    /** @param values the code that pushes each */
    String reader(List<String> values) {
        return dispatch(values, 1, 0);
    }

    String writer(List<Integer> globals) {
        return dispatch(
                globals.stream()
                        .map(global -> "LOCAL_GET 1 GLOBAL_SET " + global)
                        .toList(),
                2,
                0);
    }

    /** The array of the bytes of another's words, which cannot be written. */
    Array bytesOf(Array words) {
        String read = "LOCAL_GET 0 I32_CONST 2 I32_SHR_U " + words.read + " LOCAL_GET 0 I32_CONST 3 I32_SHL I32_SHR_U";
        return new Array(words.size, function(1, 1, read), "");
    }

    String get(Array array) {
        return function(1, 1, check(array, 0, "I32_CONST 1", trap) + " LOCAL_GET 0 " + array.read);
    }

    String getOrZero(Array array) {
        return function(1, 1, check(array, 0, "I32_CONST 1", "I32_CONST 0 RETURN") + " LOCAL_GET 0 " + array.read);
    }

    String fill(Array array) {
        String write = "LOCAL_GET 0 LOCAL_GET 3 I32_ADD LOCAL_GET 1 " + array.write;
        return function(3, 0, check(array, 0, "LOCAL_GET 2", trap) + repeat(write));
    }

    /** It goes backwards if the target lies after the source, since they may overlap. */
    String copy(Array to, Array from) {
        String step =
                "LOCAL_GET 3  LOCAL_GET 2 LOCAL_GET 3 I32_SUB I32_CONST 1 I32_SUB  LOCAL_GET 0 LOCAL_GET 1 I32_LE_U SELECT";
        String move =
                "LOCAL_GET 0 %1$s I32_ADD LOCAL_GET 1 %1$s I32_ADD %2$s %3$s".formatted(step, from.read, to.write);
        return function(3, 0, check(to, 0, "LOCAL_GET 2", trap) + check(from, 1, "LOCAL_GET 2", trap) + repeat(move));
    }

    String grow(Array array, int sizeGlobal, int capacity) {
        return function(2, 1, """
                LOCAL_GET 1 I32_CONST %1$s GLOBAL_GET %2$s LOCAL_TEE 2 I32_SUB I32_GT_U IF -64 I32_CONST -1 RETURN END
                LOCAL_GET 2 LOCAL_GET 1 I32_ADD GLOBAL_SET %2$s
                LOCAL_GET 2 LOCAL_GET 0 LOCAL_GET 1 %3$s LOCAL_GET 2""".formatted(capacity, sizeGlobal, fill(array)));
    }

    /** Runs the case that the first parameter chooses. A reader has one parameter and a result, and a writer has two. */
    private String dispatch(List<String> cases, int parameters, int shift) {
        if (cases.size() > CASES) {
            var groups = new ArrayList<String>();
            for (int from = 0; from < cases.size(); from += CASES) {
                groups.add((parameters == 1 ? "LOCAL_GET 0 " : "LOCAL_GET 0 LOCAL_GET 1 ")
                        + dispatch(cases.subList(from, Math.min(cases.size(), from + CASES)), parameters, shift));
            }
            return dispatch(groups, parameters, shift + BITS_PER_LEVEL);
        }
        var code = new StringBuilder("BLOCK -64 ".repeat(cases.size() + 1));
        code.append("LOCAL_GET 0 I32_CONST %s I32_SHR_U I32_CONST %s I32_AND BR_TABLE %s"
                .formatted(shift, CASES - 1, cases.size()));
        for (int depth = 0; depth <= cases.size(); depth++) {
            code.append(' ').append(depth);
        }
        cases.forEach(each -> code.append(" END ").append(each).append(" RETURN"));
        return function(parameters, 2 - parameters, code + " END UNREACHABLE");
    }

    private static String check(Array array, int localOfStart, String count, String otherwise) {
        return " LOCAL_GET %s I64_EXTEND_I32_U %s I64_EXTEND_I32_U I64_ADD %s I64_EXTEND_I32_U I64_GT_U IF -64 %s END"
                .formatted(localOfStart, count, array.size, otherwise);
    }

    /** The fourth local counts from zero up to the third. */
    private static String repeat(String body) {
        return " LOOP -64 LOCAL_GET 3 LOCAL_GET 2 I32_LT_U IF -64 " + body
                + " LOCAL_GET 3 I32_CONST 1 I32_ADD LOCAL_SET 3 BR 1 END END";
    }

    /** It has one local beside its parameters. */
    private String function(int parameters, int results, String code) {
        var type = new Signature(Collections.nCopies(parameters, I32), Collections.nCopies(results, I32));
        return "CALL "
                + additions.function(
                        type,
                        new WasmEncoder()
                                .bytes(1, 1, I32.code())
                                .assemble(code + " END")
                                .build());
    }
}
