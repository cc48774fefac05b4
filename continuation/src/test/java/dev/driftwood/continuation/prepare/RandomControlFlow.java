package dev.driftwood.continuation.prepare;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes programs that no compiler would: they pause, branch and throw in the middle of expressions, so operands wait on
 * the stack across every kind of block. Binaryen's fuzzer makes no exceptions, and few such expressions.
 */
final class RandomControlFlow {
    private static final int FUNCTIONS = 12;
    private static final int DEPTH = 6;
    private static final List<String> TYPES = List.of("i32", "i64", "f64");

    /** Each function gives the type at its index, modulo three. The fuel ends loops, and bounds the number of pauses. */
    private static final String SHARED = """
            (memory (export "memory") 16) (tag $number (param i32)) (tag $other (param i32)) (tag $bare)
            (global $fuel (mut i32) (i32.const 60))
            (func $burn (result i32)
              (global.set $fuel (i32.sub (global.get $fuel) (i32.const 1))) (i32.gt_s (global.get $fuel) (i32.const 0)))
            (func $show-i32 (param i32) (result i32) (call $log-i32 (local.get 0)) (local.get 0))
            (func $show-i64 (param i64) (result i64) (call $log-i64 (local.get 0)) (local.get 0))
            (func $show-f64 (param f64) (result f64) (call $log-f64 (local.get 0)) (local.get 0))
            (func $pair (param i64 i32) (result i32 i64) (call $show-i32 (local.get 1)) (call $show-i64 (local.get 0)))
            """;

    /** @param type what a branch to it carries, which is nothing for a loop */
    private record Label(String name, String type, boolean isCatch) {}

    private final Random random;
    private final List<Label> labels = new ArrayList<>();
    private int function;

    private RandomControlFlow(long seed) {
        random = new Random(seed);
    }

    static RandomPrograms.Program of(long seed) {
        var writer = new RandomControlFlow(seed);
        String functions =
                IntStream.range(0, FUNCTIONS).mapToObj(writer::function).collect(joining("\n"));
        String table = IntStream.range(0, FUNCTIONS).mapToObj(i -> " $f" + i).collect(joining());
        List<String> calls = IntStream.range(0, FUNCTIONS)
                .mapToObj(i -> "(call $log-%s (call $f%d (i32.const %2$d) (i64.const 5)))".formatted(typeOf(i), i))
                .toList();
        return RandomPrograms.choosing(calls, SHARED + "(table funcref (elem" + table + "))" + functions, "");
    }

    /** The same program, with a vector in place of each {@code f64}. */
    static RandomPrograms.Program withVectors(long seed) {
        RandomPrograms.Program program = of(seed);
        String text = program.text()
                .replace(
                        "(i64.reinterpret_f64 (local.get 0))",
                        "(i64x2.extract_lane 0 (local.get 0))) (call $log-i64 (i64x2.extract_lane 1 (local.get 0))")
                .replaceAll("f64\\.const (\\d+)", "v128.const i32x4 $1 -$1 7$1 1")
                .replace("f64.add", "i16x8.add")
                .replace("f64.sub", "i32x4.sub")
                .replace("f64", "v128");
        return new RandomPrograms.Program(text, program.choices());
    }

    private static String typeOf(int function) {
        return TYPES.get(function % TYPES.size());
    }

    private String function(int index) {
        function = index;
        return ("(func $f%d (param $i32_0 i32) (param $i64_0 i64) (result %s) (local $i32_1 i32) (local $i32_2 i32)"
                        + " (local $i64_1 i64) (local $i64_2 i64) (local $f64_0 f64) (local $f64_1 f64) (local $f64_2 f64) %s)")
                .formatted(index, typeOf(index), sequence(typeOf(index), DEPTH));
    }

    private String sequence(String type, int depth) {
        return IntStream.range(0, random.nextInt(3))
                        .mapToObj(_ -> statement(depth))
                        .collect(joining())
                + value(type, depth);
    }

    private String value(String type, int depth) {
        int deeper = depth - 1;
        return switch (depth <= 0 ? random.nextInt(3) : random.nextInt(3, 14)) {
            case 0 -> "(%s.const %d)".formatted(type, random.nextInt(100));
            case 1 -> "(local.get %s)".formatted(local(type));
            case 2 -> "(call $show-%s (local.get %s))".formatted(type, local(type));
            case 3 -> "(local.tee %s %s)".formatted(local(type), value(type, deeper));
            case 4, 5, 6 ->
                "(%s.%s %s %s)"
                        .formatted(type, pick(List.of("add", "sub")), value(type, deeper - 1), value(type, deeper));
            case 7 -> "(block %s)".formatted(labelled(type, type, () -> sequence(type, deeper)));
            case 8 -> "(loop %s)".formatted(labelled("", type, () -> sequence(type, deeper)));
            case 9 -> {
                String condition = condition(deeper - 1);
                Supplier<String> arms = () -> "%s (then %s) (else %s)"
                        .formatted(condition, sequence(type, deeper - 1), sequence(type, deeper - 1));
                yield "(if %s)".formatted(labelled(type, type, arms));
            }
            case 10, 11 -> tryBlock(type, deeper);
            default -> call(type, deeper);
        };
    }

    private String call(String type, int depth) {
        int callee = random.nextInt(FUNCTIONS);
        if (callee <= function || !typeOf(callee).equals(type)) {
            return type.equals("i32")
                    ? "(i32.add (i32.wrap_i64 (call $pair %s %s)))".formatted(value("i64", depth), value("i32", 0))
                    : "(call $show-%s %s)".formatted(type, value(type, depth));
        }
        String arguments = value("i32", depth) + value("i64", depth - 1);
        return random.nextBoolean()
                ? "(call $f%d %s)".formatted(callee, arguments)
                : "(call_indirect (param i32 i64) (result %s) %s (i32.const %d))".formatted(type, arguments, callee);
    }

    private String tryBlock(String type, int depth) {
        String outer = labels.isEmpty() ? "0" : pick(labels).name;
        String body = labelled(type, type, () -> "(do " + sequence(type, depth) + ")");
        if (random.nextInt(4) == 0) {
            return "(try %s (delegate %s))".formatted(body, outer);
        }
        labels.add(new Label("$l" + labels.size(), type, true));
        String clauses = Stream.of("catch $number (call $log-i32)", "catch $bare", "catch_all")
                .filter(_ -> random.nextInt(3) > 0)
                .map(clause -> "(" + clause + " " + sequence(type, depth - 1) + ")")
                .collect(joining());
        labels.removeLast();
        return "(try " + body + clauses + ")";
    }

    private String statement(int depth) {
        String type = pick(TYPES);
        if (depth <= 0 || random.nextInt(3) == 0) {
            return "(local.set %s %s)".formatted(local(type), value(type, depth - 2));
        }
        Label target = labels.isEmpty() ? new Label("", "", false) : pick(labels);
        if (!target.name.isEmpty() && target.type.isEmpty()) {
            return "(br_if %s (call $burn))".formatted(target.name);
        }
        String jump = switch (target.name.isEmpty() ? random.nextInt(3) : random.nextInt(9)) {
            case 0 -> "(throw %s %s)".formatted(pick(List.of("$number", "$number", "$other")), value("i32", 0));
            case 1 -> "(throw $bare)";
            case 2 -> "(return %s)".formatted(value(typeOf(function), 0));
            case 3, 4, 5 -> target.isCatch ? "(rethrow " + target.name + ")" : "(nop)";
            case 6 -> "(drop (br_if %s %s %s))".formatted(target.name, value(target.type, 1), condition(0));
            default -> {
                Label other = pick(labels.stream()
                        .filter(label -> label.type.equals(target.type))
                        .toList());
                yield "(br_table %s %s %s %s)".formatted(target.name, other.name, value(target.type, 1), condition(0));
            }
        };
        return "(if (i32.and %s %s) (then %s))".formatted(condition(0), condition(0), jump);
    }

    private String condition(int depth) {
        return "(i32.and (i32.add (global.get $fuel) (i32.add (i32.const %d) %s)) (i32.const 1))"
                .formatted(random.nextInt(2), value("i32", depth));
    }

    private String labelled(String carried, String result, Supplier<String> body) {
        labels.add(new Label("$l" + labels.size(), carried, false));
        String text = labels.getLast().name + " (result " + result + ") " + body.get();
        labels.removeLast();
        return text;
    }

    private String local(String type) {
        return "$" + type + "_" + random.nextInt(3);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
