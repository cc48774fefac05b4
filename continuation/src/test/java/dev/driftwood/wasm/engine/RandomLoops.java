package dev.driftwood.wasm.engine;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes loops of the kind whose checks the native engine moves, and near misses. Each starts from the six words at
 * address 0: two pointers, a stride, a counter, its limit, and a total. Each turn reads memory further on, so that a
 * loop which misses its limit ends too.
 */
record RandomLoops(RandomGenerator random, boolean hasVectors) {
    static final List<String> VARIABLES = List.of("$p", "$q", "$stride", "$i", "$limit", "$total");

    /** A function, and what its counter's limit is to be measured in. */
    record Loop(String function, int step) {}

    Loop next(String name) {
        int step = pick(1, 1, -1, 4, -4, 3, 1 << 30, Integer.MIN_VALUE);
        var text = new StringBuilder("(func " + name);
        VARIABLES.forEach(variable -> text.append("(local " + variable + " i32)"));
        for (int i = 0; i < VARIABLES.size(); i++) {
            text.append("(local.set %d (i32.load (i32.const %d)))".formatted(i, 4 * i));
        }
        text.append("(block $out (loop $again")
                .append(statements(2))
                .append("(drop (i32.load8_u (local.get $p)))")
                .append(add("$p", constant(pick(1, 4, -4, 16))))
                .append(statements(1))
                .append(add("$i", constant(step)))
                .append("(br_if $again " + goesOn() + ")))");
        for (int i = 0; i < VARIABLES.size(); i++) {
            text.append("(i32.store (i32.const %d) (local.get %d))".formatted(4 * i, i));
        }
        return new Loop(text + ")", step);
    }

    private String goesOn() {
        String relation = pick("ne", "ne", "ne", "lt_u", "lt_s", "le_u", "le_s", "gt_u", "gt_s", "ge_u", "ge_s");
        return pick(
                "(i32." + relation + " (local.get $i) (local.get $limit))",
                "(i32." + relation + " (local.get $limit) (local.get $i))",
                "(i32.sub (local.get $limit) (local.get $i))");
    }

    private String statements(int depth) {
        return IntStream.range(0, random.nextInt(4))
                .mapToObj(_ -> statement(depth))
                .collect(Collectors.joining());
    }

    private String statement(int depth) {
        String offset = " offset=" + pick(0, 0, 0, 1, 4, 8, 40) + " ";
        String isOdd = "(i32.and (local.get $total) (i32.const 1))";
        if (hasVectors && random.nextInt(3) == 0) {
            String vector = "(i32x4.splat (local.get $total))";
            String load = pick("load", "load", "load8x8_u", "load16_splat", "load32_zero") + offset + address();
            return pick(
                    add("$total", "(i8x16.bitmask (v128." + load + "))"),
                    add("$total", "(i8x16.bitmask (v128.load32_lane" + offset + "1 " + address() + vector + "))"),
                    "(v128.store" + offset + address() + vector + ")",
                    "(v128.store" + pick(8, 64) + "_lane" + offset + "1 " + address() + vector + ")");
        }
        return switch (random.nextInt(depth == 0 ? 11 : 15)) {
            case 0, 1, 2 -> add("$total", "(i32." + pick("load", "load8_s", "load16_u") + offset + address() + ")");
            case 3 -> add("$total", "(i32.wrap_i64 (i64." + pick("load", "load32_s") + offset + address() + "))");
            case 4, 5, 6 -> "(i32." + pick("store", "store8", "store16") + offset + address() + "(local.get $total))";
            case 7, 8 -> add("$q", pick(constant(4), constant(-2), "(local.get $stride)"));
            case 9 -> add(pick("$stride", "$limit", "$q"), pick(constant(-1), constant(1), isOdd));
            case 10 -> "(local.set $q " + address() + ")";
            case 11 -> "(if %s (then %s) (else %s))".formatted(isOdd, statements(depth - 1), statements(depth - 1));
            case 12 -> "(block (br_if 0 %s) %s)".formatted(isOdd, statements(depth - 1));
            case 13 -> "(br_if $out (i32.eqz (i32.and (local.get $total) (i32.const 15))))";
            default -> add("$total", "(i32.div_u (i32.const 9) (i32.and (local.get $total) (i32.const 63)))");
        };
    }

    private String address() {
        String base = pick("(local.get $p)", "(local.get $q)");
        return switch (random.nextInt(12)) {
            case 0, 1 -> "(i32.add %s %s)".formatted(base, constant(pick(4, -4, 7, -32)));
            case 2 -> "(i32.sub %s (local.get $stride))".formatted(base);
            case 3 -> "(i32.add %s (i32.shl (local.get $i) %s))".formatted(base, constant(pick(1, 34)));
            case 4 -> "(i32.add %s (i32.mul (local.get $i) %s))".formatted(base, constant(-3));
            case 5 -> "(i32.and (local.get $total) (i32.const 0xfff))";
            default -> base;
        };
    }

    private static String add(String variable, String amount) {
        return "(local.set %1$s (i32.add (local.get %1$s) %2$s))".formatted(variable, amount);
    }

    private static String constant(int value) {
        return "(i32.const " + value + ")";
    }

    @SafeVarargs
    final <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
