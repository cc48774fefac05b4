package dev.driftwood.wasm.engine.aot;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import run.endive.wasm.types.OpCode;

/**
 * The C for each numeric instruction. None of it has undefined behaviour, whatever the operands are.
 *
 * <p>In the templates, {@code A} and {@code B} are the operands. {@code #} is the width of the type that the instruction's
 * name begins with, and {@code @} is {@code s} or {@code u}, as its name ends.
 */
final class COperators {
    /** @param guard statements that trap, or nothing */
    private record Template(String guard, String value) {}

    private static final Map<OpCode, Template> TEMPLATES = new ConcurrentHashMap<>();

    private static final Map<String, String> INFIX = Map.ofEntries(
            Map.entry("ADD", "+"),
            Map.entry("SUB", "-"),
            Map.entry("MUL", "*"),
            Map.entry("DIV", "/"),
            Map.entry("AND", "&"),
            Map.entry("OR", "|"),
            Map.entry("XOR", "^"),
            Map.entry("EQ", "=="),
            Map.entry("NE", "!="),
            Map.entry("LT", "<"),
            Map.entry("LE", "<="),
            Map.entry("GT", ">"),
            Map.entry("GE", ">="));

    private static final String NOT_BY_ZERO = "DW_REQUIRE(B != 0, DIVISION_BY_ZERO); ";

    private COperators() {}

    static CStatement apply(OpCode opcode, String target, List<String> operands) {
        Template template = TEMPLATES.computeIfAbsent(opcode, COperators::templateOf);
        String c = fill(template.guard, operands) + target + " = " + fill(template.value, operands) + ";";
        return template.guard.isEmpty()
                ? new CStatement.Assignment(c, target, opcode, operands)
                : new CStatement.Other(c);
    }

    private static String fill(String template, List<String> operands) {
        return template.replace("\1", operands.getFirst()).replace("\2", operands.getLast());
    }

    private static Template templateOf(OpCode opcode) {
        String name = opcode.name();
        int bits = Integer.parseInt(name.substring(1, 3));
        boolean isSigned = name.endsWith("_S");
        String operation = name.substring("I32_".length()).replaceAll("_[IF](32|64)|_[SU]$", "");
        Template template = name.startsWith("I")
                ? ofIntegers(operation, bits, isSigned, name.endsWith("_U"))
                : new Template("", ofFloats(operation, bits, name));
        return new Template(expand(template.guard, bits, isSigned), expand(template.value, bits, isSigned));
    }

    private static String expand(String template, int bits, boolean isSigned) {
        return template.replace("#", Integer.toString(bits))
                .replace("@", isSigned ? "s" : "u")
                .replaceAll("\\bA\\b", "\1")
                .replaceAll("\\bB\\b", "\2");
    }

    private static Template ofIntegers(String operation, int bits, boolean isSigned, boolean isUnsigned) {
        String wide = bits == Long.SIZE ? "ll" : "";
        String lowest = "((u#)1 << (# - 1))";
        // Every f32 is exact as an f64, in which these bounds are exact too.
        String fits = !isSigned
                ? "A > -1.0 && A < 0x1p#"
                : bits == Long.SIZE ? "A >= -0x1p63 && A < 0x1p63" : "A > -2147483649.0 && A < 0x1p31";
        String guard = switch (operation) {
            case "DIV" ->
                NOT_BY_ZERO + (isSigned ? "DW_REQUIRE(A != " + lowest + " || B != (u#)-1, INTEGER_OVERFLOW); " : "");
            case "REM" -> NOT_BY_ZERO;
            case "TRUNC" -> "DW_REQUIRE(" + fits + ", INTEGER_OVERFLOW); ";
            default -> "";
        };
        String value = switch (operation) {
            case "EQZ" -> "!A";
            case "CLZ" -> "A ? __builtin_clz" + wide + "(A) : #";
            case "CTZ" -> "A ? __builtin_ctz" + wide + "(A) : #";
            case "POPCNT" -> "__builtin_popcount" + wide + "(A)";
            case "REM" -> isSigned ? "B == (u#)-1 ? 0 : (s#)A % (s#)B" : "A % B";
            case "SHL" -> "A << (B & (# - 1))";
            case "SHR" -> "(@#)A >> (B & (# - 1))";
            case "ROTL" -> "__builtin_rotateleft#(A, B)";
            case "ROTR" -> "__builtin_rotateright#(A, B)";
            case "WRAP" -> "(u32)A";
            case "EXTEND" -> "(@32)A";
            case "EXTEND_8", "EXTEND_16", "EXTEND_32" -> "(s" + operation.substring("EXTEND_".length()) + ")A";
            case "REINTERPRET" -> "__builtin_bit_cast(u#, A)";
            case "TRUNC" -> "(@#)A";
            case "TRUNC_SAT" ->
                isSigned
                        ? "DW_LIKELY(__builtin_elementwise_abs(A) < 0x1p#f / 2) ? (u#)(s#)A : A != A ? 0 : " + lowest
                                + " - (A > 0)"
                        : "DW_LIKELY(A > -1.0f && A < 0x1p#f) ? (u#)A : A > 0 ? (u#)-1 : 0";
            default -> isSigned || isUnsigned ? "(@#)A " + infix(operation) + " (@#)B" : "A " + infix(operation) + " B";
        };
        return new Template(guard, value);
    }

    private static String ofFloats(String operation, int bits, String name) {
        String narrow = bits == Float.SIZE ? "f" : "";
        return switch (operation) {
            case "NEG" -> "-A";
            case "ABS" -> "__builtin_fabs" + narrow + "(A)";
            case "CEIL" -> "__builtin_ceil" + narrow + "(A)";
            case "FLOOR" -> "__builtin_floor" + narrow + "(A)";
            case "TRUNC" -> "__builtin_trunc" + narrow + "(A)";
            case "NEAREST" -> "__builtin_nearbyint" + narrow + "(A)";
            case "SQRT" -> "__builtin_sqrt" + narrow + "(A)";
            case "COPYSIGN" -> "__builtin_copysign" + narrow + "(A, B)";
            // Equal operands may be zeros of different signs, and the sum of unordered ones is a NaN.
            case "MIN" -> "A < B ? A : B < A ? B : A == B ? (__builtin_signbit(A) ? A : B) : A + B";
            case "MAX" -> "A > B ? A : B > A ? B : A == B ? (__builtin_signbit(A) ? B : A) : A + B";
            case "CONVERT" -> name.contains("_I64") ? "(@64)A" : "(@32)A";
            case "DEMOTE", "PROMOTE" -> "A";
            case "REINTERPRET" -> "__builtin_bit_cast(f#, A)";
            default -> "A " + infix(operation) + " B";
        };
    }

    private static String infix(String operation) {
        String symbol = INFIX.get(operation);
        if (symbol == null) {
            throw new IllegalArgumentException("no prepared module has the operation " + operation);
        }
        return symbol;
    }
}
