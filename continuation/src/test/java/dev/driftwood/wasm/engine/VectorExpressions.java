package dev.driftwood.wasm.engine;

import static dev.driftwood.wasm.binary.ValueType.V128;

import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.VectorOpcode;
import dev.driftwood.wasm.binary.VectorOpcodes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** Writes expressions that read three vectors at {@code $at}, and leave one. They may use the memory at {@code $out}. */
record VectorExpressions(Random random) {
    private static final String ARITHMETIC =
            "f\\w+\\.(add|sub|mul|div|min|max|sqrt|ceil|floor|trunc|nearest|demote.*|promote.*|relaxed.*)";

    private static final double[] FLOATS = {
        0,
        0.5,
        0.4999,
        1,
        1.5,
        2.5,
        0x1p23 + 1,
        0x1p31 - 128,
        0x1p31 - 0.5,
        0x1p31,
        0x1p31 + 1,
        0x1p32 - 256,
        0x1p32 - 0.5,
        0x1p32,
        0x1p52 + 1,
        1e-42,
        1e-310,
        3e38,
        1e300,
        Double.POSITIVE_INFINITY,
        Double.NaN
    };

    /** @param strict the same without relaxed instructions, and with each NaN of arithmetic made canonical */
    record Expression(String text, String strict) {
        Expression within(String format) {
            return new Expression(format.formatted(text), format.formatted(strict));
        }
    }

    /** The functions that strict expressions call. They say in strict instructions what the manual says in words. */
    static String definitions() {
        String floats = """
                F.canonical(a) (v128.bitselect a (v128.const F NANS) (F.eq a a))
                F.relaxed_madd(a b c) (F.add (F.mul a b) c)
                F.relaxed_nmadd(a b c) (F.add (F.neg (F.mul a b)) c)
                F.relaxed_min(a b) (F.min a b)
                F.relaxed_max(a b) (F.max a b)
                """;
        String all = floats.replace("NANS", "nan nan nan nan").replace("F", "f32x4")
                + floats.replace("NANS", "nan nan").replace("F", "f64x2")
                + """
                i8x16.relaxed_laneselect(a b c) (v128.bitselect a b c)
                i16x8.relaxed_laneselect(a b c) (v128.bitselect a b c)
                i32x4.relaxed_laneselect(a b c) (v128.bitselect a b c)
                i64x2.relaxed_laneselect(a b c) (v128.bitselect a b c)
                i8x16.relaxed_swizzle(a b) (i8x16.swizzle a (v128.and b (i8x16.splat (i32.const 0x8f))))
                i32x4.relaxed_trunc_f32x4_s(a) (v128.bitselect (i32x4.trunc_sat_f32x4_s a) \
                  (i32x4.splat (i32.const 0x80000000)) (f32x4.lt a (f32x4.splat (f32.const 0x1p31))))
                i32x4.relaxed_trunc_f32x4_u(a) (i32x4.trunc_sat_f32x4_u a)
                i32x4.relaxed_trunc_f64x2_s_zero(a) (i32x4.trunc_sat_f64x2_s_zero a)
                i32x4.relaxed_trunc_f64x2_u_zero(a) (i32x4.trunc_sat_f64x2_u_zero a)
                i16x8.relaxed_q15mulr_s(a b) (i16x8.sub (i16x8.q15mulr_sat_s a b) \
                  (v128.and (i16x8.eq a b) (i16x8.eq a (i16x8.splat (i32.const 0x8000)))))
                i16x8.relaxed_dot_i8x16_i7x16_s(a b) (i16x8.add_sat_s (call $high_bytes a b) \
                  (call $high_bytes (i16x8.shl a (i32.const 8)) (i16x8.shl b (i32.const 8))))
                high_bytes(a b) (i16x8.mul (i16x8.shr_s a (i32.const 8)) (i16x8.shr_u b (i32.const 8)))
                i32x4.relaxed_dot_i8x16_i7x16_add_s(a b c) \
                  (i32x4.add c (i32x4.extadd_pairwise_i16x8_s (call $i16x8.relaxed_dot_i8x16_i7x16_s a b)))
                """;
        var text = new StringBuilder();
        all.lines()
                .map(line -> line.split("[()]", 3))
                .forEach(parts -> text.append("(func $%s %s (result v128) %s)"
                        .formatted(
                                parts[0],
                                parts[1].replaceAll("\\w", "(param \\$$0 v128)"),
                                parts[2].replaceAll("\\b[abc]\\b", "(local.get \\$$0)"))));
        return text.toString();
    }

    /** Most lanes are at the edges of some type. */
    byte[] vectors(int count) {
        ByteBuffer out = ByteBuffer.allocate(count * V128.bytes()).order(ByteOrder.LITTLE_ENDIAN);
        for (int kind = random.nextInt(7); out.hasRemaining(); ) {
            double number = FLOATS[random.nextInt(FLOATS.length)] * (random.nextBoolean() ? 1 : -1);
            long sign = random.nextBoolean() ? Long.MIN_VALUE : 0;
            int near = random.nextInt(-1, 2);
            var _ = switch (kind) {
                case 0 -> out.put((byte) ((sign >> 56) + near));
                case 1 -> out.putShort((short) ((sign >> 48) + near));
                case 2 -> out.putInt((int) (sign >> 32) + near);
                case 3 -> out.putLong(sign + near);
                case 4 -> random.nextInt(20) == 0 ? out.putInt(0xFF80_0001) : out.putFloat((float) number);
                case 5 -> random.nextInt(20) == 0 ? out.putLong(0xFFF0_0000_0000_0001L) : out.putDouble(number);
                default -> out.putLong(random.nextLong());
            };
            kind = out.position() % V128.bytes() == 0 && random.nextInt(4) == 0 ? random.nextInt(7) : kind;
        }
        return out.array();
    }

    Expression any(int depth) {
        return around(pick(VectorOpcodes.ALL), depth);
    }

    Expression around(VectorOpcode opcode, int depth) {
        Expression bare = apply(opcode, depth);
        if (opcode.results().isEmpty()) {
            return bare.within("(block (result v128) %s (v128.load (local.get $out)))");
        }
        ValueType type = opcode.results().getFirst();
        return type == V128 ? bare : bare.within("(" + nameOf(type) + "x" + V128.bytes() / type.bytes() + ".splat %s)");
    }

    private Expression apply(VectorOpcode opcode, int depth) {
        String name = opcode.name();
        String literal = literalOf(opcode);
        // The assembler knows the dot products by their earlier names.
        var text = new StringBuilder("(" + name.replace("relaxed_dot", "dot") + literal);
        var strict = new StringBuilder((name.contains("relaxed") ? "(call $" : "(") + name + literal);
        for (int i = 0; i < opcode.parameters().size(); i++) {
            String address = opcode.results().isEmpty() ? "(local.get $out)" : "offset=1 (local.get $at)";
            Expression operand = i == 0 && opcode.accessesMemory()
                    ? same(literal.isBlank() ? address : address.replace("offset=1", ""))
                    : operand(opcode.parameters().get(i), i, depth);
            text.append(operand.text);
            strict.append(operand.strict);
        }
        String canonical = name.matches(ARITHMETIC) ? "(call $" + name.substring(0, 5) + ".canonical %s))" : "%s)";
        return new Expression(text + ")", canonical.formatted(strict));
    }

    private Expression operand(ValueType type, int position, int depth) {
        if (depth == 0) {
            return same("(%s.load offset=%d (local.get $at))".formatted(nameOf(type), position * V128.bytes()));
        }
        if (type == V128 && random.nextInt(5) == 0) {
            return apply(VectorOpcodes.named("v128.const"), 0);
        }
        List<VectorOpcode> fitting = VectorOpcodes.ALL.stream()
                .filter(each -> each.results().contains(type))
                .toList();
        return random.nextInt(5) == 0 ? operand(type, 0, 0) : apply(pick(fitting), depth - 1);
    }

    private String literalOf(VectorOpcode opcode) {
        var text = new StringBuilder(opcode.name().equals("v128.const") ? " i8x16 " : " ");
        byte[] constant = vectors(1);
        for (int i = 0; i < opcode.literalBytes(); i++) {
            int lanes = opcode.literalBytes() > 1 ? 32 : opcode.lanes().count();
            int lane = random.nextBoolean() ? random.nextInt(lanes) : Math.floorMod(constant[0] + i, lanes);
            text.append(opcode.name().equals("v128.const") ? constant[i] : lane).append(' ');
        }
        return text.toString();
    }

    private VectorOpcode pick(List<VectorOpcode> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Expression same(String text) {
        return new Expression(text, text);
    }

    private static String nameOf(ValueType type) {
        return type.name().toLowerCase(Locale.ROOT);
    }
}
