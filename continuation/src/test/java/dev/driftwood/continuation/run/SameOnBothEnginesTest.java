package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each function prints values in hexadecimal, on each engine, whole and split, in place and moving. */
class SameOnBothEnginesTest {
    private static final String PRINTING = """
            (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
            (import "driftwood" "stat" (func $stat (param i32 i32 i32) (result i32)))
            (memory 1) (data (i32.const 0) "0123456789abcdef" "\\20\\00\\00\\00\\11\\00\\00\\00") (data (i32.const 48) "\\n")
            (func $pause (drop (call $stat (i32.const 0) (i32.const 0) (i32.const 256))))
            (func $i64 (param $bits i64) (local $at i32)
              (loop
                (local.set $bits (i64.rotl (local.get $bits) (i64.const 4)))
                (i32.store8 offset=32 (local.get $at) (i32.load8_u (i32.and (i32.wrap_i64 (local.get $bits)) (i32.const 15))))
                (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 16))))
              (drop (call $write (i32.const 1) (i32.const 16) (i32.const 1) (i32.const 24))))
            (func $i32 (param i32) (call $i64 (i64.extend_i32_u (local.get 0))))
            (func $f32 (param f32) (call $i32 (i32.reinterpret_f32 (local.get 0))))
            (func $f64 (param f64) (call $i64 (i64.reinterpret_f64 (local.get 0))))""";

    @Test
    void everyNanThatArithmeticGivesHasTheSameBits() {
        var code = new StringBuilder();
        for (String type : List.of("f32", "f64")) {
            var operations = new ArrayList<String>();
            for (String operation : "add sub mul div min max".split(" ", -1)) {
                operations.add("(T." + operation + " (local.get $a) (local.get $b))");
            }
            for (String operation : "sqrt ceil floor trunc nearest".split(" ", -1)) {
                operations.add("(T." + operation + " (local.get $a))");
            }
            operations.add("(T.nearest (T.div (local.get $zero) (local.get $zero)))");
            operations.add("(T.sqrt (T.sub (local.get $zero) (T.const 1)))");
            operations.add("(T.mul (local.get $a) (T.const 1))");
            operations.add("(T.sub (T.const inf) (T.const inf))");
            operations.add(
                    type.equals("f32")
                            ? "(f32.demote_f64 (f64.promote_f32 (local.get $a)))"
                            : "(f64.promote_f32 (f32.demote_f64 (local.get $a)))");
            var body = new StringBuilder();
            operations.forEach(operation -> body.append("(call $T " + operation + ")"));
            code.append(("(func $all_T (param $a T) (param $b T) (param $zero T) " + body + ")").replace("T", type));
        }
        String start = """
                (call $all_T (T.const -nan:0x1234) (T.const nan:0x4321) (T.load (i32.const 512)))
                (call $all_T (T.const nan:0x1) (T.const -nan) (T.load (i32.const 512)))""";

        List<String> printed = printedBy(code.toString(), start.replace("T", "f32") + start.replace("T", "f64"));

        assertThat(printed.subList(0, 32)).containsOnly("000000007fc00000");
        assertThat(printed.subList(32, 64)).containsOnly("7ff8000000000000");
    }

    @Test
    void aNanHasThoseBitsByWhicheverWayItIsSeen() {
        String start = """
                (local $x f64) (local $y f64) (local $z f64) (local $w f64)
                (local.set $x NAN) (call $pause) (call $f64 (local.get $x))
                (call $f64 (local.tee $y NAN))
                (drop (f64.add (local.tee $z NAN) (f64.const 1))) (local.set $x (local.get $z)) (call $f64 (local.get $x))
                (local.set $w NAN) (call $pause) (call $f64 (f64.add (local.get $w) (f64.const 1)))
                (call $f64 (block (result f64) (f64.add (br_if 0 NAN (i32.const 1)) (f64.const 1))))
                (call $f64 (if (result f64) (i32.const 1) (then NAN) (else NAN)))
                (call $f64 (select NAN NAN (i32.const 1)))
                (global.set $g NAN) (call $f64 (global.get $g))
                (f64.store (i32.const 600) NAN) (call $i64 (i64.load (i32.const 600)))
                (call $f64 (f64.neg (f64.neg NAN)))
                (call $f64 (f64.copysign (f64.const nan) NAN))""".replace("NAN", "(f64.div (f64.load (i32.const 512)) (f64.load (i32.const 520)))");

        assertThat(printedBy("(global $g (mut f64) (f64.const 0))", start))
                .hasSize(11)
                .containsOnly("7ff8000000000000");
    }

    /** Interpreters keep pointers in the payloads of NaNs. */
    @Test
    void aNanThatIsOnlyMovedKeepsItsBits() {
        String functions = """
                (global $g_T (mut T) (T.const -nan:0x1234))
                (func $pair_T (param T) (result T T) (call $pause) (local.get 0) (T.neg (T.abs (local.get 0))))""";
        String start = """
                (call $T (global.get $g_T))
                (call $T (T.const -nan:0x1234))
                (T.store (i32.const 600) (global.get $g_T)) (global.set $g_T (T.load (i32.const 600)))
                (call $pair_T (global.get $g_T)) (call $T) (call $T)
                (call $T (T.copysign (T.const nan:0x1234) (global.get $g_T)))""";

        List<String> printed = printedBy(
                functions.replace("T", "f32") + functions.replace("T", "f64"),
                start.replace("T", "f32") + start.replace("T", "f64"));

        assertThat(printed.subList(0, 5)).containsOnly("00000000ff801234");
        assertThat(printed.subList(5, 10)).containsOnly("fff0000000001234");
    }

    @Test
    void aSignIsCopiedFromANumberThatLooksLikeTheBitsOfANan() {
        assertThat(printedBy("", "(call $f32 (f32.copysign (f32.const 1) (f32.const 0xffc00000)))"))
                .containsExactly("000000003f800000");
    }

    @Test
    void aBranchToTheFunctionsLabelReturnsWhatItCarriesThoughTheFunctionEndsAsABlockDoes() {
        String functions = """
                (func $a (param i32) (result i32) i32.const 7 block i32.const 42 local.get 0 br_if 1 drop end)
                (func $b (param i32) (result i32)
                  i32.const 7 i32.const 42 local.get 0 br_if 0 drop drop block (result i32) i32.const 7 end)
                (func $c (param i32) (result i32) i32.const 7 block end i32.const 7 i32.const 42 local.get 0 br_if 0 drop drop loop end)""";
        String start = "(call $i32 (call $F (i32.const 1)))";

        assertThat(printedBy(functions, start.replace("F", "a") + start.replace("F", "b") + start.replace("F", "c")))
                .containsExactly("000000000000002a", "000000000000002a", "000000000000002a");
    }

    private static List<String> printedBy(String fields, String start) {
        byte[] prepared = Guests.prepare(
                Guests.assemble("(module %s %s (func (export \"_start\") %s))".formatted(PRINTING, fields, start)));
        BothEngines whole = Guests.load(prepared);
        String printed = Runs.stdout(bothWays(whole, Runs.inputs("{}")));
        assertThat(Runs.stdout(bothWays(Guests.load(Guests.splitEverywhere(prepared)), Runs.inputs("{}"))))
                .isEqualTo(printed);
        return printed.lines().toList();
    }
}
