package dev.driftwood.wasm.engine.jvm.vector;

import dev.driftwood.wasm.binary.LaneType;
import dev.driftwood.wasm.binary.VectorOpcode;
import java.util.Optional;

/**
 * What each vector operation computes, as scalar instructions in the order in which they run. {@link ScalarCode} has the
 * notation. An integer lane is extended to an {@code i64}, so the arithmetic of narrower ones never overflows.
 */
final class LaneFormulas {
    private static final String Q15_PRODUCT = "a b MUL 16384 ADD 15 SHR_S";

    private LaneFormulas() {}

    /** For an operation that can work on all the lanes of a half at once. */
    static Optional<String> ofHalf(VectorOpcode opcode) {
        int bits = opcode.lanes().bits;
        long lane = -1L >>> -bits;
        long ones = Long.divideUnsigned(-1, lane);
        long signs = ones << (bits - 1);
        boolean isFloat = opcode.lanes().isFloat();
        String count = "b " + (bits - 1) + " AND";
        String kept = lane + " " + count + " SHR_U " + ones + " MUL AND";
        String formula = switch (opcode.operation()) {
            case "NOT" -> "A -1 XOR";
            case "AND", "OR", "XOR" -> "A B " + opcode.operation();
            case "ANDNOT" -> "A B -1 XOR AND";
            case "BITSELECT" -> "A B XOR C AND B XOR";
            case "ABS" -> isFloat ? "A rest AND" : "";
            case "NEG" -> isFloat ? "A signs XOR" : "";
            // The top bit of each lane is worked out apart, so that no carry reaches the next lane.
            case "ADD" -> isFloat ? "" : "A rest AND B rest AND ADD A B XOR signs AND XOR";
            case "SUB" -> isFloat ? "" : "A signs OR B rest AND SUB A B XOR -1 XOR signs AND XOR";
            case "AVGR" -> "A B OR A B XOR 1 SHR_U rest AND SUB";
            case "SHL" -> "A " + kept + " " + count + " SHL";
            case "SHR" -> opcode.isSigned() ? "" : "A " + count + " SHR_U " + kept;
            case "SPLAT" -> isFloat ? "" : "a " + lane + " AND " + ones + " MUL";
            default -> "";
        };
        return Optional.of(formula.replace("signs", "" + signs).replace("rest", "" + ~signs))
                .filter(found -> !found.isEmpty());
    }

    /** Leaves that lane of the result. Only its low bits count if it is an integer. */
    static String ofLane(VectorOpcode opcode, int lane) {
        int operandLanes = opcode.operandLanes().count();
        if (opcode.operation().endsWith("ZERO") && lane >= (opcode.accessesMemory() ? 1 : operandLanes)) {
            return opcode.lanes().isFloat() ? "0 F32_CONVERT_I64_S" : "0";
        }
        int from = opcode.operation().endsWith("_HIGH") ? lane + opcode.lanes().count() : lane;
        String formula = opcode.lanes().isFloat() ? ofFloats(opcode) : ofIntegers(opcode, lane);
        return formula.replaceAll("\\b([abc])(?= |$)", "$1." + from);
    }

    /** Whether {@link #ofLane} leaves a float. */
    static boolean leavesFloat(VectorOpcode opcode) {
        return opcode.lanes().isFloat() && !opcode.operation().matches("EQ|NE|LT|GT|LE|GE");
    }

    private static String ofIntegers(VectorOpcode opcode, int lane) {
        String operation = opcode.operation();
        String sign = opcode.isSigned() ? "_S" : "_U";
        String saturate = saturation(opcode.lanes().bits, opcode.isSigned());
        int operandLanes = opcode.operandLanes().count();
        return switch (operation) {
            case "ZERO", "EXTEND_LOW", "EXTEND_HIGH" -> "a";
            case "EQ", "NE" -> mask("a b " + operation);
            case "LT", "GT", "LE", "GE" -> mask("a b " + operation + sign);
            case "NEG" -> "0 a SUB";
            case "ABS" -> "a a negative 1 SHL SUB";
            case "POPCNT" -> "a POPCNT";
            case "SHR" -> "a b " + (opcode.lanes().bits - 1) + " AND SHR_S";
            case "MUL", "EXTMUL_LOW", "EXTMUL_HIGH" -> "a b MUL";
            case "MIN" -> "a b SUB negative b ADD";
            case "MAX" -> "a b SUB positive b ADD";
            case "ADD_SAT" -> "a b ADD" + saturate;
            case "SUB_SAT" -> "a b SUB" + saturate;
            case "NARROW" -> (lane < operandLanes ? "a." : "b.") + lane % operandLanes + saturate;
            case "Q15MULR_SAT" -> Q15_PRODUCT + saturate;
            case "RELAXED_Q15MULR" -> Q15_PRODUCT;
            case "EXTADD_PAIRWISE" -> "a." + 2 * lane + " a." + (2 * lane + 1) + " ADD";
            case "DOT" -> dot(2 * lane, "");
            case "RELAXED_DOT" -> dotOfBytes(2 * lane);
            case "RELAXED_DOT_ADD" ->
                dotOfBytes(4 * lane) + " " + dotOfBytes(4 * lane + 2) + " ADD C " + lane % 2 * 32 + " SHR_U ADD";
            case "SWIZZLE" -> swizzle(16);
            case "RELAXED_SWIZZLE" -> swizzle(128);
            case "TRUNC_SAT", "TRUNC_SAT_ZERO" ->
                "a I32_TRUNC_SAT_" + opcode.operandLanes().scalar + sign + " EXTEND_I32_U";
            case "RELAXED_TRUNC" ->
                "a I32_TRUNC_SAT_F32_S EXTEND_I32_U 2147483648 a 2147483648 F32_CONVERT_I64_S F32_LT SELECT";
            default -> throw new IllegalArgumentException("no lane has the operation " + operation);
        };
    }

    private static String ofFloats(VectorOpcode opcode) {
        String operation = opcode.operation();
        String formula = switch (operation) {
            case "SPLAT" -> "a";
            case "EQ", "NE", "LT", "GT", "LE", "GE" -> mask("a b #" + operation);
            case "SQRT", "CEIL", "FLOOR", "TRUNC", "NEAREST" -> "a #" + operation;
            case "FMIN" -> "a b #MIN";
            case "FMAX" -> "a b #MAX";
            case "PMIN" -> "b a b a #LT SELECT";
            case "PMAX" -> "b a a b #LT SELECT";
            case "RELAXED_MADD" -> "a b #MUL c #ADD";
            case "RELAXED_NMADD" -> "c a b #MUL #SUB";
            case "CONVERT", "CONVERT_LOW" -> "a #CONVERT_I64_S";
            case "PROMOTE_LOW" -> "a F64_PROMOTE_F32";
            case "DEMOTE_ZERO" -> "a F32_DEMOTE_F64";
            default -> "a b #" + operation;
        };
        return formula.replace("#", opcode.lanes().scalar + "_");
    }

    private static String mask(String condition) {
        return "0 " + condition + " EXTEND_I32_S SUB";
    }

    private static String saturation(int bits, boolean isSigned) {
        long span = (1L << bits) - 1;
        long lowest = isSigned ? -1L << (bits - 1) : 0;
        return " " + (lowest + span) + " SUB negative " + span + " ADD positive " + lowest + " ADD";
    }

    private static String dot(int first, String onSecondOperand) {
        return "a.%1$s b.%1$s%3$s MUL a.%2$s b.%2$s%3$s MUL ADD".formatted(first, first + 1, onSecondOperand);
    }

    private static String dotOfBytes(int first) {
        return dot(first, " 255 AND") + saturation(LaneType.I16X8.bits, true);
    }

    /** A shift counts modulo 64, so an index counts modulo 16. From the limit on it gives zero. */
    private static String swizzle(int limit) {
        return "A.0 A.1 b 8 AND EQZ SELECT b 3 SHL SHR_U b " + limit + " SUB 63 SHR_S AND";
    }
}
