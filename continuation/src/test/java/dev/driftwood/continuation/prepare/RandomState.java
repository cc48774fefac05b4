package dev.driftwood.continuation.prepare;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes programs that change tables, segments and globals of every type between pauses, and pass values into blocks. */
final class RandomState {
    private static final int FUNCTIONS = 8;

    /** Two of the functions have types that differ only in a reference. The second table is longer than one {@code br_table}. */
    private static final String SHARED = """
            (memory (export "memory") 16) (tag $tag (param i32)) (type $number (func (param i32) (result i32)))
            (table $a 12 16 funcref) (table $b 300 310 funcref) (table $fixed 12 funcref) (table $outside 12 externref)
            (func $f0 (type $number) (i32.const 100))
            (func $f1 (type $number) (call $log-i32 (local.get 0)) (i32.const 101))
            (func $f2 (type $number) (i32.const 102))
            (func $f3 (param funcref) (result i32) (ref.is_null (local.get 0)))
            (elem (table $a) (i32.sub (i32.const 3) (i32.const 3)) func $f0 $f1 $f2 $f0 $f1 $f2 $f2 $f1 $f0 $f3)
            (elem (table $b) (i32.const 0) func $f2 $f1 $f0 $f0 $f1 $f2 $f2 $f1 $f0 $f1)
            (elem $active (table $fixed) (i32.const 1) func $f1 $f1 $f0 $f2 $f1 $f2 $f0 $f1 $f0 $f2)
            (elem $passive funcref (ref.func $f2) (ref.func $f0) (ref.func $f1) (ref.func $f1) (ref.func $f0) (ref.null func))
            (data $text "some bytes of odd length.") (data $placed (i32.mul (i32.const 2) (i32.const 3)) "here")
            (global $reference (mut funcref) (ref.func $f1)) (global $vector (mut v128) (v128.const i32x4 1 2 3 4))
            (global $sum i64 (i64.sub (i64.const 7) (i64.mul (i64.const 0x100000001) (i64.const 5))))
            """;

    /** N is a number below ten, S one below four, F a reference to a function, and T a table that changes. */
    private static final List<String> STATEMENTS = """
            (call $log-i32 (call_indirect T (type $number) N N))
            (call $log-i32 (call_indirect T (type $number) N N))
            (call $log-i32 (call_indirect $fixed (type $number) N N))
            (call $log-i32 (call $f3 (table.get T N)))
            (call $log-i32 (ref.is_null (table.get $outside N)))
            (call $log-i32 (table.grow T F S)) (call $log-i32 (table.size T))
            (table.set T N F)
            (table.set T N (select (result funcref) (global.get $reference) (local.get $kept) S))
            (local.set $kept (block (result funcref) (table.get T N) (call $log-i64 (global.get $sum))))
            (global.set $reference (table.get $fixed N))
            (table.fill T N F S)
            (table.copy T T N N S)
            (table.copy $b T (i32.const 254) N S) (table.copy T $b N (i32.const 255) S)
            (table.copy T $fixed N N S)
            (table.init T $passive N S S)
            (if (i32.eqz N) (then (elem.drop $passive) (table.init T $active N (i32.const 0) (i32.eqz S))))
            (memory.init $text N N N) (call $log-i64 (i64.load S))
            (if (i32.eqz N) (then (data.drop $text) (memory.init $placed N (i32.const 0) (i32.eqz S))))
            (global.set $vector (i32x4.mul (global.get $vector) (v128.const i32x4 3 5 7 9)))
            (call $log-i64 (i64x2.extract_lane 0 (global.get $vector))) (call $log-i64 (i64x2.extract_lane 1 (global.get $vector)))
            N N N (block (param i32 i32) (result i32) (call $log-i32 N) (br_if 0 S) i32.sub) i32.mul call $log-i32
            N S (if (param i32) (result i32) (then call $f1)) call $log-i32
            (i64.const 3) N S (if (param i64 i32) (result i64) (then call $log-i32) (else i64.extend_i32_u i64.mul)) call $log-i64
            N (block (param i32) (result i32) (loop (param i32) (result i32) (call $log-i32 (local.tee $n)) \
              (local.tee $n (i32.add (local.get $n) (i32.const 3))) (br_table 0 0 1 (i32.shr_u (local.get $n) (i32.const 3))))) call $log-i32
            N (loop (param i32) (result i64) (local.tee $n (i32.shr_u (i32.const 1))) (br_if 0 (local.get $n)) i64.extend_i32_u) call $log-i64
            N try (param i32) (result i32) try (param i32) (result i32) throw $tag delegate 0 catch $tag call $f1 end call $log-i32
            """.lines().toList();

    private static final Pattern CHOICE = Pattern.compile("\\b[NSFT]\\b");

    private RandomState() {}

    static RandomPrograms.Program of(long seed) {
        var random = new Random(seed);
        String functions = IntStream.range(0, FUNCTIONS)
                .mapToObj(i -> Stream.generate(() -> STATEMENTS.get(random.nextInt(STATEMENTS.size())))
                        .limit(40)
                        .collect(joining("\n", "(func $run" + i + " (local $n i32) (local $kept funcref) ", ")")))
                .collect(joining());
        String chosen = CHOICE.matcher(functions)
                .replaceAll(letter -> Matcher.quoteReplacement(
                        switch (letter.group()) {
                            case "N" -> "(i32.const " + random.nextInt(10) + ")";
                            case "S" -> "(i32.const " + random.nextInt(4) + ")";
                            case "F" -> "(ref.func $f" + random.nextInt(4) + ")";
                            default -> random.nextBoolean() ? "$a" : "$b";
                        }));
        List<String> calls =
                IntStream.range(0, FUNCTIONS).mapToObj(i -> "call $run" + i).toList();
        return RandomPrograms.choosing(calls, SHARED + chosen, "");
    }
}
