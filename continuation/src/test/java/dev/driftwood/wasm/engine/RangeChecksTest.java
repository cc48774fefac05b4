package dev.driftwood.wasm.engine;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which instructions trap is worked out here from the specification, so a mistake that both engines share shows too. */
class RangeChecksTest {
    private static final int PAGE = GuestImports.WASM_PAGE_BYTES;

    /** The bytes around the memory. None inside it has this top bit, other than the operands. */
    private static final byte OUTSIDE = (byte) 0xEE;

    /** The operands $a, $b and $c lie here, followed by the choice of a case and by the vector $seen. */
    private static final int OPERANDS = PAGE / 2;

    /** Each line accesses twice the bytes of the one before. */
    private static final List<String> ACCESSES = List.of(
            "load8_splat load8_lane store8_lane",
            "load16_splat load16_lane store16_lane",
            "load32_splat load32_zero load32_lane store32_lane",
            "load64_splat load64_zero load64_lane store64_lane load8x8_s load8x8_u load16x4_s load16x4_u load32x2_s load32x2_u",
            "load store");

    private record Case(String code, Predicate<int[]> isInRange) {}

    private final MemorySegment whole = Arena.ofAuto().allocate(3L * PAGE, PAGE).fill(OUTSIDE);
    private final MemorySegment memory = whole.asSlice(PAGE, PAGE).fill((byte) 1);

    @ParameterizedTest
    @ValueSource(strings = {"jvm", "split", "native"})
    void vectorAccessesThatShareACheckTrapExactlyIfOneIsOutside(String engine)
            throws InvalidModuleException, IOException {
        var cases = new ArrayList<Case>();
        for (int log = 0; log < ACCESSES.size(); log++) {
            for (String name : ACCESSES.get(log).split(" ", -1)) {
                cases.addAll(List.of(
                        pair(name, 1 << log, 0, 16),
                        pair(name, 1 << log, -16, 20),
                        pair(name, 1 << log, 16, 0xFFFF_FFF9L),
                        loop(name, 1 << log, 16),
                        loop(name, 1 << log, -1)));
            }
        }
        List<int[]> operands = IntStream.of(0, PAGE, Integer.MIN_VALUE)
                .flatMap(edge -> IntStream.range(-70, 20).map(distance -> edge + distance))
                .boxed()
                .flatMap(a -> IntStream.of(1, 2, 4, 1025).mapToObj(turns -> new int[] {a, turns, 0}))
                .toList();

        check(engine, "", cases, operands);
    }

    @ParameterizedTest
    @ValueSource(strings = {"jvm", "split", "native"})
    void tablesAndSegmentsTrapExactlyIfARangePassesTheirEnd(String engine) throws InvalidModuleException, IOException {
        String range = " (local.get $a) (local.get $b) (local.get $c))";
        // The cases that change a size come last.
        List<Case> cases = List.of(
                new Case("(drop (table.get $long (local.get $a)))", x -> fits(x[0], 1, 129)),
                new Case("(table.set $long (local.get $a) (ref.func $f))", x -> fits(x[0], 1, 129)),
                new Case("(table.fill $long (local.get $a) (ref.func $f) (local.get $c))", x -> fits(x[0], x[2], 129)),
                new Case("(call_indirect $long (local.get $a))", x -> fits(x[0], 1, 129)),
                new Case("(call_indirect $short (local.get $a))", x -> fits(x[0], 1, 3)),
                copy("(table.copy $long $long" + range, 129, 129),
                copy("(table.copy $long $short" + range, 129, 3),
                copy("(table.init $long $functions" + range, 129, 2),
                copy("(memory.init $text" + range, PAGE, 5),
                copy("(elem.drop $functions) (table.init $long $functions" + range, 129, 0),
                copy("(data.drop $text) (memory.init $text" + range, PAGE, 0),
                new Case(
                        "(drop (table.grow $long (ref.func $f) (i32.or (local.get $b) (i32.const 128))))"
                                + "(call_indirect $long (local.get $a))",
                        x -> fits(x[0], 1, 129)));
        int[] edges = {0, 1, 2, 3, 5, 6, 128, 129, 130, PAGE - 5, PAGE, PAGE + 1, Integer.MIN_VALUE, -2, -1};
        var operands = new ArrayList<int[]>();
        for (int a : edges) {
            for (int b : edges) {
                IntStream.of(edges).forEach(c -> operands.add(new int[] {a, b, c}));
            }
        }

        check(engine, """
                (table $long 129 200 funcref) (table $short funcref (elem $f $f $f)) (func $f)
                (elem $functions func $f $f) (data $text "fives")""", cases, operands);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(drop (i8x16.extract_lane_u 16 V))",
                "(drop (i8x16.extract_lane_s 255 V))",
                "(drop (f64x2.extract_lane 2 V))",
                "(drop (i16x8.replace_lane 8 V A))",
                "(drop (i32x4.replace_lane 128 V A))",
                "(drop (i8x16.shuffle 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 32 V V))",
                "(drop (v128.load8_lane 16 A V))",
                "(drop (v128.load16_lane 8 A V))",
                "(drop (v128.load32_lane 4 A V))",
                "(drop (v128.load64_lane 2 A V))",
                "(v128.store8_lane 16 A V)",
                "(v128.store16_lane 8 A V)",
                "(v128.store32_lane 4 A V)",
                "(v128.store64_lane 2 A V)",
                "(unreachable) (v128.store64_lane 2 A V)"
            })
    void aLaneThatDoesNotExistIsRefusedByPreparingAndByEachEngine(String code) {
        byte[] wasm = Guests.assemble("(module (memory 1) (func (export \"_start\") %s))"
                .formatted(code.replace("V", "(v128.const i64x2 0 0)").replace("A", "(i32.const 0)")));

        assertThatThrownBy(() -> ModulePreparation.inThisProcess(wasm))
                .isInstanceOf(InvalidModuleException.class)
                .hasMessageContaining("a lane that does not exist");
        for (String engine : List.of("jvm", "native")) {
            assertThatThrownBy(() -> BareGuests.load(engine, wasm)).hasMessageContaining("a lane that does not exist");
        }
    }

    private static Case copy(String code, int targetSize, int sourceSize) {
        return new Case(code, x -> fits(x[0], x[2], targetSize) && fits(x[1], x[2], sourceSize));
    }

    /** The distance wraps at 4 GiB, and the offset does not. */
    private static Case pair(String name, int bytes, int distance, long offset) {
        return new Case(
                access(name, 0, "(local.get $a)") + access(name, offset, plus("$a", distance)),
                x -> fits(x[0], bytes, PAGE) && fits(x[0] + distance, bytes, PAGE - offset));
    }

    private static Case loop(String name, int bytes, int step) {
        return new Case(
                "(loop %s (local.set $a %s) (br_if 0 (i32.ne (local.tee $c %s) (local.get $b))))"
                        .formatted(access(name, 3, "(local.get $a)"), plus("$a", step), plus("$c", 1)),
                x -> IntStream.range(0, x[1]).allMatch(turn -> fits(x[0] + turn * step, 3 + bytes, PAGE)));
    }

    private static String access(String name, long offset, String address) {
        String code = "(v128.%s offset=%s %s %s %s)"
                .formatted(
                        name,
                        offset,
                        name.endsWith("lane") ? "1" : "",
                        address,
                        name.matches("store|.*lane") ? "(i8x16.splat (i32.const 2))" : "");
        return name.startsWith("load") ? "(local.set $seen (v128.or (local.get $seen) " + code + "))" : code;
    }

    private static String plus(String local, int amount) {
        return "(i32.add (local.get %s) (i32.const %s))".formatted(local, amount);
    }

    private static boolean fits(int start, int length, long size) {
        return Integer.toUnsignedLong(start) + Integer.toUnsignedLong(length) <= size;
    }

    private void check(String engine, String declarations, List<Case> cases, List<int[]> operands)
            throws InvalidModuleException, IOException {
        Guest guest = BareGuests.instantiate(engine, prepared(declarations, cases), whole.asSlice(PAGE), PAGE);
        List<String> wrong = LocalRunner.onGuestThread(() -> IntStream.range(0, cases.size())
                .boxed()
                .flatMap(i -> operands.stream()
                        .filter(x ->
                                completes(guest, i, x) != cases.get(i).isInRange.test(x))
                        .limit(1)
                        .map(x -> "%s with %s, %s, %s".formatted(cases.get(i).code, x[0], x[1], x[2])))
                .toList());

        assertThat(wrong).isEmpty();
        assertThat(whole.asSlice(0, PAGE).toArray(JAVA_BYTE)).containsOnly(OUTSIDE);
        assertThat(whole.asSlice(2L * PAGE).toArray(JAVA_BYTE)).containsOnly(OUTSIDE);
    }

    private boolean completes(Guest guest, int choice, int[] operands) {
        MemorySegment.copy(operands, 0, memory, JAVA_INT, OPERANDS, operands.length);
        memory.set(JAVA_INT, OPERANDS + 12, choice);
        try {
            guest.run();
        } catch (Trap _) {
            return false;
        }
        assertThat(memory.asSlice(OPERANDS + 16, 16).toArray(JAVA_BYTE)).doesNotContain(OUTSIDE);
        return true;
    }

    private static byte[] prepared(String declarations, List<Case> cases) throws IOException {
        var functions = new StringBuilder();
        var calls = new StringBuilder();
        for (int i = 0; i < cases.size(); i++) {
            functions.append("""
                    (func $case%s (param $a i32) (param $b i32) (param $c i32) (local $seen v128)
                      %s (v128.store offset=16 AT (local.get $seen)))""".formatted(i, cases.get(i).code));
            calls.append("""
                    (if (i32.eq (i32.load offset=12 AT) (i32.const %s))
                      (then (call $case%1$s (i32.load AT) (i32.load offset=4 AT) (i32.load offset=8 AT))))""".formatted(i));
        }
        String text =
                "(module (memory 1) %s %s (func (export \"_start\") %s))".formatted(declarations, functions, calls);
        byte[] wasm = Guests.assemble(text.replace("AT", "(i32.const " + OPERANDS + ")"));
        return PreparedModule.parseFrom(Guests.prepare(wasm)).getWasm().toByteArray();
    }
}
