package dev.driftwood.wasm.engine.jvm.vector;

import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_TEE;
import static dev.driftwood.wasm.binary.ValueType.I64;
import static dev.driftwood.wasm.binary.ValueType.V128;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.LaneType;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.VectorOpcode;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import run.endive.wasm.types.OpCode;

/**
 * The scalar instructions that compute one half of a vector operation's result, or its whole result if that is a number.
 *
 * <p>In a formula, {@code A}, {@code B} and {@code C} are the same half of each operand, and {@code A.1} is the high half.
 * {@code a.3} is a lane of the first operand, or that operand if it is a number. A number is an {@code i64.const}, and {@code ADD}
 * is short for {@code I64_ADD}. {@code negative} and {@code positive} make zero of any other value, without a branch.
 */
final class ScalarCode {
    private static final String INPUT = "@";

    private final VectorOpcode opcode;
    private final List<ValueType> operands;
    private final int half;

    /** The formula, with each operand spelled out as instructions on inputs. */
    private final List<String> words;

    /** @param lanes the indices of lanes that the instruction names */
    ScalarCode(VectorOpcode opcode, List<ValueType> operands, ByteString lanes, int half) {
        this.opcode = opcode;
        this.operands = operands;
        this.half = half;
        this.words = wordsOf(formula(lanes))
                .flatMap(word -> wordsOf(spelledOut(word)))
                .toList();
    }

    /** What it reads: twice the position of an operand, plus one for the high half of a vector. */
    List<Integer> inputs() {
        return words.stream()
                .filter(word -> word.startsWith(INPUT))
                .map(word -> Integer.valueOf(word.substring(1)))
                .distinct()
                .toList();
    }

    /** @param spare a local of the type {@code i64} that it may change */
    ByteString encode(IntUnaryOperator localOfInput, int spare) {
        var out = new WasmEncoder();
        for (String word : words) {
            if (word.startsWith(INPUT)) {
                out.bytes(LOCAL_GET).u32(localOfInput.applyAsInt(Integer.parseInt(word.substring(1))));
            } else if (word.equals("twice")) {
                out.bytes(LOCAL_TEE).u32(spare).bytes(LOCAL_GET).u32(spare);
            } else if (Character.isLetter(word.charAt(0))) {
                boolean isWhole = word.equals("SELECT") || word.matches("[IF](32|64)_.*");
                out.opcode(OpCode.valueOf(isWhole ? word : "I64_" + word));
            } else {
                out.opcode(OpCode.I64_CONST).s64(Long.parseLong(word));
            }
        }
        return out.build();
    }

    private String formula(ByteString named) {
        LaneType lanes = opcode.lanes();
        int perHalf = lanes.count() / 2;
        return switch (opcode.operation()) {
            case "ANY_TRUE" -> "A.0 A.1 OR 0 NE";
            case "ALL_TRUE" -> fold(lanes.count(), lane -> "a." + lane + " 0 NE", "I32_AND");
            case "BITMASK" ->
                fold(lanes.count(), lane -> "a." + lane + " 63 SHR_U " + lane + " SHL", "OR") + " I32_WRAP_I64";
            case "EXTRACT_LANE" -> "a." + named.byteAt(0) + (lanes.scalar == ValueType.I32 ? " I32_WRAP_I64" : "");
            case "REPLACE_LANE" -> {
                int lane = named.byteAt(0);
                String others = "A " + ~(maskOf(lanes) << shiftOf(lanes, lane)) + " AND ";
                yield lane / perHalf == half ? others + placed("b", lane) + " OR" : "A";
            }
            case "SHUFFLE" -> shuffle(named.substring(half * Long.BYTES, (half + 1) * Long.BYTES));
            default ->
                LaneFormulas.ofHalf(opcode)
                        .orElseGet(() ->
                                fold(perHalf, i -> placed(LaneFormulas.ofLane(opcode, half * perHalf + i), i), "OR"));
        };
    }

    /** Bytes that stay neighbours move together. */
    private static String shuffle(ByteString sources) {
        var formula = new StringBuilder();
        for (int from = 0, to = 1; from < Long.BYTES; from = to++) {
            int first = sources.byteAt(from);
            while (to < Long.BYTES && sources.byteAt(to) == first + to - from && sources.byteAt(to) % Long.BYTES != 0) {
                to++;
            }
            formula.append(" " + INPUT + first / Long.BYTES + shift(first % Long.BYTES * Byte.SIZE, "SHR_U"))
                    .append(to == Long.BYTES ? "" : " " + (-1L >>> (Long.SIZE - (to - from) * Byte.SIZE)) + " AND")
                    .append(from == 0 ? "" : shift(from * Byte.SIZE, "SHL") + " OR");
        }
        return formula.toString();
    }

    /** Puts a lane's value where it belongs in its half, among zeros. */
    private String placed(String value, int lane) {
        LaneType lanes = opcode.lanes();
        String bits = !LaneFormulas.leavesFloat(opcode)
                ? " " + maskOf(lanes) + " AND"
                : lanes == LaneType.F32X4 ? " I32_REINTERPRET_F32 EXTEND_I32_U" : " REINTERPRET_F64";
        return value + bits + shift(shiftOf(lanes, lane), "SHL");
    }

    private String spelledOut(String word) {
        if (!word.matches("[a-cA-C](\\.\\d+)?")) {
            return word.replace("negative", "twice 63 SHR_S AND").replace("positive", "twice 63 SHR_S -1 XOR AND");
        }
        int operand = Character.toLowerCase(word.charAt(0)) - 'a';
        int part = word.length() == 1 ? half : Integer.parseInt(word.substring(2));
        if (Character.isUpperCase(word.charAt(0))) {
            return INPUT + (2 * operand + part);
        }
        if (operands.get(operand) != V128) {
            boolean isLoadedHalf = operands.get(operand) == I64 && opcode.operandLanes().scalar != I64;
            if (!isLoadedHalf) {
                return INPUT + 2 * operand + (operands.get(operand) == ValueType.I32 ? " EXTEND_I32_S" : "");
            }
        }
        return lane(operand, part);
    }

    private String lane(int operand, int lane) {
        LaneType lanes = opcode.operandLanes();
        String itsHalf = INPUT + (2 * operand + 2 * lane / lanes.count());
        int below = shiftOf(lanes, lane);
        if (lanes.isFloat()) {
            String cast = lanes == LaneType.F32X4 ? " I32_WRAP_I64 F32_REINTERPRET_I32" : " F64_REINTERPRET_I64";
            return itsHalf + shift(below, "SHR_U") + cast;
        }
        int beside = Long.SIZE - lanes.bits;
        return opcode.isSigned() || opcode.operation().equals("NARROW")
                ? itsHalf + shift(beside - below, "SHL") + shift(beside, "SHR_S")
                : itsHalf + shift(below, "SHR_U") + " " + maskOf(lanes) + " AND";
    }

    private static String fold(int count, IntFunction<String> term, String operation) {
        return IntStream.range(0, count)
                .mapToObj(i -> term.apply(i) + (i == 0 ? "" : " " + operation))
                .collect(joining(" "));
    }

    private static String shift(int bits, String operation) {
        return bits == 0 ? "" : " " + bits + " " + operation;
    }

    private static int shiftOf(LaneType lanes, int lane) {
        return lane * lanes.bits % Long.SIZE;
    }

    private static long maskOf(LaneType lanes) {
        return -1L >>> -lanes.bits;
    }

    private static Stream<String> wordsOf(String formula) {
        return Stream.of(formula.strip().split(" +"));
    }
}
