package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.ValueType.I32;
import static dev.driftwood.wasm.binary.ValueType.V128;
import static dev.driftwood.wasm.binary.WasmDecoder.require;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** All the vector instructions. What each takes and does is worked out from its name. */
public final class VectorOpcodes {
    static final int FIRST_OPCODE = Opcodes.VECTOR_PREFIX << 12;

    /** In the order of their numbers, four on a line. A dash stands for a number that is not used. */
    private static final List<String> NAMES = List.of("""
            v128.load v128.load8x8_s v128.load8x8_u v128.load16x4_s
            v128.load16x4_u v128.load32x2_s v128.load32x2_u v128.load8_splat
            v128.load16_splat v128.load32_splat v128.load64_splat v128.store
            v128.const i8x16.shuffle i8x16.swizzle i8x16.splat
            i16x8.splat i32x4.splat i64x2.splat f32x4.splat
            f64x2.splat i8x16.extract_lane_s i8x16.extract_lane_u i8x16.replace_lane
            i16x8.extract_lane_s i16x8.extract_lane_u i16x8.replace_lane i32x4.extract_lane
            i32x4.replace_lane i64x2.extract_lane i64x2.replace_lane f32x4.extract_lane
            f32x4.replace_lane f64x2.extract_lane f64x2.replace_lane i8x16.eq
            i8x16.ne i8x16.lt_s i8x16.lt_u i8x16.gt_s
            i8x16.gt_u i8x16.le_s i8x16.le_u i8x16.ge_s
            i8x16.ge_u i16x8.eq i16x8.ne i16x8.lt_s
            i16x8.lt_u i16x8.gt_s i16x8.gt_u i16x8.le_s
            i16x8.le_u i16x8.ge_s i16x8.ge_u i32x4.eq
            i32x4.ne i32x4.lt_s i32x4.lt_u i32x4.gt_s
            i32x4.gt_u i32x4.le_s i32x4.le_u i32x4.ge_s
            i32x4.ge_u f32x4.eq f32x4.ne f32x4.lt
            f32x4.gt f32x4.le f32x4.ge f64x2.eq
            f64x2.ne f64x2.lt f64x2.gt f64x2.le
            f64x2.ge v128.not v128.and v128.andnot
            v128.or v128.xor v128.bitselect v128.any_true
            v128.load8_lane v128.load16_lane v128.load32_lane v128.load64_lane
            v128.store8_lane v128.store16_lane v128.store32_lane v128.store64_lane
            v128.load32_zero v128.load64_zero f32x4.demote_f64x2_zero f64x2.promote_low_f32x4
            i8x16.abs i8x16.neg i8x16.popcnt i8x16.all_true
            i8x16.bitmask i8x16.narrow_i16x8_s i8x16.narrow_i16x8_u f32x4.ceil
            f32x4.floor f32x4.trunc f32x4.nearest i8x16.shl
            i8x16.shr_s i8x16.shr_u i8x16.add i8x16.add_sat_s
            i8x16.add_sat_u i8x16.sub i8x16.sub_sat_s i8x16.sub_sat_u
            f64x2.ceil f64x2.floor i8x16.min_s i8x16.min_u
            i8x16.max_s i8x16.max_u f64x2.trunc i8x16.avgr_u
            i16x8.extadd_pairwise_i8x16_s i16x8.extadd_pairwise_i8x16_u i32x4.extadd_pairwise_i16x8_s i32x4.extadd_pairwise_i16x8_u
            i16x8.abs i16x8.neg i16x8.q15mulr_sat_s i16x8.all_true
            i16x8.bitmask i16x8.narrow_i32x4_s i16x8.narrow_i32x4_u i16x8.extend_low_i8x16_s
            i16x8.extend_high_i8x16_s i16x8.extend_low_i8x16_u i16x8.extend_high_i8x16_u i16x8.shl
            i16x8.shr_s i16x8.shr_u i16x8.add i16x8.add_sat_s
            i16x8.add_sat_u i16x8.sub i16x8.sub_sat_s i16x8.sub_sat_u
            f64x2.nearest i16x8.mul i16x8.min_s i16x8.min_u
            i16x8.max_s i16x8.max_u - i16x8.avgr_u
            i16x8.extmul_low_i8x16_s i16x8.extmul_high_i8x16_s i16x8.extmul_low_i8x16_u i16x8.extmul_high_i8x16_u
            i32x4.abs i32x4.neg - i32x4.all_true
            i32x4.bitmask - - i32x4.extend_low_i16x8_s
            i32x4.extend_high_i16x8_s i32x4.extend_low_i16x8_u i32x4.extend_high_i16x8_u i32x4.shl
            i32x4.shr_s i32x4.shr_u i32x4.add -
            - i32x4.sub - -
            - i32x4.mul i32x4.min_s i32x4.min_u
            i32x4.max_s i32x4.max_u i32x4.dot_i16x8_s -
            i32x4.extmul_low_i16x8_s i32x4.extmul_high_i16x8_s i32x4.extmul_low_i16x8_u i32x4.extmul_high_i16x8_u
            i64x2.abs i64x2.neg - i64x2.all_true
            i64x2.bitmask - - i64x2.extend_low_i32x4_s
            i64x2.extend_high_i32x4_s i64x2.extend_low_i32x4_u i64x2.extend_high_i32x4_u i64x2.shl
            i64x2.shr_s i64x2.shr_u i64x2.add -
            - i64x2.sub - -
            - i64x2.mul i64x2.eq i64x2.ne
            i64x2.lt_s i64x2.gt_s i64x2.le_s i64x2.ge_s
            i64x2.extmul_low_i32x4_s i64x2.extmul_high_i32x4_s i64x2.extmul_low_i32x4_u i64x2.extmul_high_i32x4_u
            f32x4.abs f32x4.neg - f32x4.sqrt
            f32x4.add f32x4.sub f32x4.mul f32x4.div
            f32x4.min f32x4.max f32x4.pmin f32x4.pmax
            f64x2.abs f64x2.neg - f64x2.sqrt
            f64x2.add f64x2.sub f64x2.mul f64x2.div
            f64x2.min f64x2.max f64x2.pmin f64x2.pmax
            i32x4.trunc_sat_f32x4_s i32x4.trunc_sat_f32x4_u f32x4.convert_i32x4_s f32x4.convert_i32x4_u
            i32x4.trunc_sat_f64x2_s_zero i32x4.trunc_sat_f64x2_u_zero f64x2.convert_low_i32x4_s f64x2.convert_low_i32x4_u
            i8x16.relaxed_swizzle i32x4.relaxed_trunc_f32x4_s i32x4.relaxed_trunc_f32x4_u i32x4.relaxed_trunc_f64x2_s_zero
            i32x4.relaxed_trunc_f64x2_u_zero f32x4.relaxed_madd f32x4.relaxed_nmadd f64x2.relaxed_madd
            f64x2.relaxed_nmadd i8x16.relaxed_laneselect i16x8.relaxed_laneselect i32x4.relaxed_laneselect
            i64x2.relaxed_laneselect f32x4.relaxed_min f32x4.relaxed_max f64x2.relaxed_min
            f64x2.relaxed_max i16x8.relaxed_q15mulr_s i16x8.relaxed_dot_i8x16_i7x16_s i32x4.relaxed_dot_i8x16_i7x16_add_s""".split("\\s+"));

    /**
     * The specification allows a relaxed instruction several results, and here each has one. These have that of a strict
     * operation. The others are defined in docs/programs.md, so that most are one instruction of x86.
     */
    private static final Map<String, String> STRICT = Map.of(
            "RELAXED_LANESELECT", "BITSELECT",
            "RELAXED_MIN", "MIN",
            "RELAXED_MAX", "MAX",
            "RELAXED_TRUNC_ZERO", "TRUNC_SAT_ZERO");

    private static final Set<String> ALWAYS_SIGNED = Set.of("ABS", "BITMASK");

    private static final Pattern ACCESS = Pattern.compile("(LOAD|STORE)(\\d+)(X\\d)?_(\\w+)");
    private static final Pattern OPERAND_LANES = Pattern.compile("[IF]\\d+X\\d+");
    private static final Pattern UNARY = Pattern.compile(
            "NOT|ABS|NEG|POPCNT|SQRT|CEIL|FLOOR|NEAREST|.*TRUNC.*|(EXTEND|EXTADD|CONVERT|DEMOTE|PROMOTE).*");
    private static final Pattern TERNARY = Pattern.compile("BITSELECT|.*MADD|RELAXED_DOT_ADD");

    public static final List<VectorOpcode> ALL = IntStream.range(0, NAMES.size())
            .filter(number -> !NAMES.get(number).equals("-"))
            .mapToObj(number -> derive(number, NAMES.get(number)))
            .toList();

    private static final Map<Integer, VectorOpcode> BY_NUMBER =
            ALL.stream().collect(toUnmodifiableMap(VectorOpcode::number, each -> each));
    private static final Map<String, VectorOpcode> BY_NAME =
            ALL.stream().collect(toUnmodifiableMap(VectorOpcode::name, each -> each));

    private VectorOpcodes() {}

    public static VectorOpcode named(String name) {
        return Objects.requireNonNull(BY_NAME.get(name), name);
    }

    static VectorOpcode numbered(int number) {
        VectorOpcode opcode = BY_NUMBER.get(number);
        require(opcode != null, "it has an unknown instruction");
        return Objects.requireNonNull(opcode);
    }

    private static VectorOpcode derive(int number, String name) {
        String[] lanesAndRest = name.toUpperCase(Locale.ROOT).split("\\.", 2);
        String rest = lanesAndRest[1];
        Matcher access = ACCESS.matcher(rest);
        if (access.matches()) {
            return derivePartialAccess(number, name, access);
        }
        LaneType lanes = lanesAndRest[0].equals("V128") ? LaneType.I64X2 : LaneType.valueOf(lanesAndRest[0]);
        Matcher named = OPERAND_LANES.matcher(rest);
        LaneType operandLanes = named.find() ? LaneType.valueOf(named.group()) : lanes;
        String operation = operationOf(rest, lanes);
        boolean isSigned = rest.matches(".*_S(_ZERO)?") || ALWAYS_SIGNED.contains(operation);
        Signature type = signatureOf(operation, lanes.scalar);
        int accessBytes = operation.equals("LOAD") || operation.equals("STORE") ? V128.bytes() : 0;
        return new VectorOpcode(
                number, name, operation, lanes, operandLanes, isSigned, type.parameters(), type.results(), accessBytes);
    }

    private static String operationOf(String name, LaneType lanes) {
        String bare = name.replaceAll("_([IF]\\d+X\\d+|[SU])(?=_|$)", "");
        String strict = name.equals("RELAXED_TRUNC_F32X4_U") ? "TRUNC_SAT" : STRICT.getOrDefault(bare, bare);
        return lanes.isFloat() && strict.matches("MIN|MAX") ? "F" + strict : strict;
    }

    private static Signature signatureOf(String operation, ValueType scalar) {
        List<ValueType> vector = List.of(V128);
        return switch (operation) {
            case "CONST" -> new Signature(List.of(), vector);
            case "LOAD" -> new Signature(List.of(I32), vector);
            case "STORE" -> new Signature(List.of(I32, V128), List.of());
            case "SPLAT" -> new Signature(List.of(scalar), vector);
            case "EXTRACT_LANE" -> new Signature(vector, List.of(scalar));
            case "REPLACE_LANE" -> new Signature(List.of(V128, scalar), vector);
            case "SHL", "SHR" -> new Signature(List.of(V128, I32), vector);
            case "ANY_TRUE", "ALL_TRUE", "BITMASK" -> new Signature(vector, List.of(I32));
            default -> {
                int operands = UNARY.matcher(operation).matches()
                        ? 1
                        : TERNARY.matcher(operation).matches() ? 3 : 2;
                yield new Signature(Collections.nCopies(operands, V128), vector);
            }
        };
    }

    private static VectorOpcode derivePartialAccess(int number, String name, Matcher access) {
        int bits = Integer.parseInt(access.group(2));
        boolean isLoad = access.group(1).equals("LOAD");
        boolean widens = access.group(3) != null;
        boolean isOfLane = access.group(4).equals("LANE");
        String operation =
                widens ? "EXTEND_LOW" : !isOfLane ? access.group(4) : isLoad ? "REPLACE_LANE" : "EXTRACT_LANE";
        return new VectorOpcode(
                number,
                name,
                operation,
                LaneType.ofIntegers(widens ? 2 * bits : bits),
                LaneType.ofIntegers(bits),
                access.group(4).equals("S"),
                isOfLane ? List.of(I32, V128) : List.of(I32),
                isLoad ? List.of(V128) : List.of(),
                widens ? Long.BYTES : bits / Byte.SIZE);
    }
}
