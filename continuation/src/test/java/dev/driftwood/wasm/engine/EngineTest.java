package dev.driftwood.wasm.engine;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.continuation.Guests;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import run.endive.runtime.Instance;
import run.endive.wasm.Parser;

/**
 * Holds each engine to WebAssembly's rules, without preparing in between. Padding makes each function small
 * enough to be expanded in line, too large for that, or so large that it must be split.
 */
class EngineTest {
    private static final int MEMORY_BYTES = 4 << 16;
    private static final Map<String, List<String>> EDGES = Map.of(
            "i32", List.of("0", "1", "-1", "0x80", "0x8000", "0x7fffffff", "0x80000000"),
            "i64", List.of("0", "1", "-1", "0x80000000", "0x7fffffffffffffff", "0x8000000000000000"),
            "f32", List.of("0", "-0", "1.5", "0x1p31", "-0x1p31", "-1e20", "inf", "-inf", "nan"),
            "f64", List.of("0", "-0", "1.5", "0x1p31", "-2147483648.5", "-1e20", "inf", "-inf", "nan"));
    private static final List<String> USES_OF_A_CONDITION = List.of(
            "X",
            "(i32.eqz X)",
            "(if (result i32) X (then (i32.const 7)) (else (i32.const 8)))",
            "(block (result i32) (drop (br_if 0 (i32.const 7) X)) (i32.const 8))",
            "(block (result i32) (drop (br_if 0 (i32.const 7) (i32.eqz X))) (i32.const 8))",
            "(select (i32.const 7) (i32.const 8) X)");

    private static final Map<String, Integer> VECTOR_ACCESSES = Map.of(
            "load8_splat load8_lane store8_lane", 1,
            "load16_splat load16_lane store16_lane", 2,
            "load32_splat load32_lane store32_lane load32_zero", 4,
            "load64_splat load64_lane store64_lane load64_zero", 8,
            "load8x8_s load8x8_u load16x4_s load16x4_u load32x2_s load32x2_u", 8,
            "load store", 16);

    private final MemorySegment memory = Arena.ofAuto().allocate(2L * MEMORY_BYTES, 8);

    @ParameterizedTest
    @CsvSource({"jvm, 0", "jvm, 2000", "jvm, 8000", "native, 0"})
    void everyOperationAgreesWithEndivesInterpreter(String engine, int padding) throws InvalidModuleException {
        var functions = new StringBuilder();
        var calls = new StringBuilder();
        EDGES.forEach((type, edges) -> {
            functions.append("(func $%s (param $a %s) (param $b %s) (local $out i32) (local.set $out (global.get $out))"
                    .formatted(type, type, type));
            for (String result : operationsOn(type)) {
                functions.append(
                        "(i64.store (local.tee $out (i32.add (local.get $out) (i32.const 8))) " + result + ")\n");
            }
            functions.append(padding(padding)).append("(global.set $out (local.get $out)))");
            edges.forEach(a -> edges.forEach(
                    b -> calls.append("(call $%s (%s.const %s) (%s.const %s))".formatted(type, type, a, type, b))));
        });
        byte[] wasm = module("(global $out (mut i32) (i32.const 64))" + functions, calls.toString());

        instantiate(engine, wasm).run();

        byte[] interpreted =
                Instance.builder(Parser.parse(wasm)).build().memory().readBytes(0, MEMORY_BYTES);
        assertThat(memory.asSlice(0, MEMORY_BYTES).toArray(JAVA_BYTE)).isEqualTo(interpreted);
    }

    @ParameterizedTest
    @CsvSource({"jvm, 0", "jvm, 2000", "jvm, 8000", "native, 0"})
    void anAccessTrapsExactlyWhenItsLastByteIsOutOfBounds(String engine, int padding) throws InvalidModuleException {
        record Access(String code, int bytes, long offset) {}
        var accesses = new ArrayList<Access>();
        for (long offset : new long[] {0, 5, MEMORY_BYTES - 8, MEMORY_BYTES, 0x7fff_fffeL, 0xffff_ffffL}) {
            Map.of("i32.load8_u", 1, "i64.load16_s", 2, "i32.load", 4, "f32.load", 4, "i64.load", 8, "f64.load", 8)
                    .forEach((load, bytes) -> {
                        String store = load.replace("load", "store").replaceAll("_.", "");
                        String at = " offset=" + offset + " (i32.load (i32.const 20))";
                        accesses.add(new Access("(drop (" + load + at + "))", bytes, offset));
                        accesses.add(new Access(
                                "(" + store + at + " (" + load.substring(0, 3) + ".const 1))", bytes, offset));
                    });
            VECTOR_ACCESSES.forEach((names, bytes) -> List.of(names.split(" ")).forEach(name -> {
                String lane = name.endsWith("lane") ? " 1" : "";
                String vector = name.matches("store|.*lane") ? "(v128.const i64x2 -1 -1)" : "";
                String code =
                        "(v128.%s offset=%d%s (i32.load (i32.const 20)) %s)".formatted(name, offset, lane, vector);
                accesses.add(new Access(code + (name.startsWith("load") ? "(drop)" : ""), bytes, offset));
            }));
        }
        var chosen = new StringBuilder();
        for (int i = 0; i < accesses.size(); i++) {
            chosen.append("(if (i32.eq (i32.load (i32.const 16)) (i32.const %d)) (then %s (return)))"
                    .formatted(i, accesses.get(i).code));
        }
        Guest guest = instantiate(engine, module("", chosen + padding(padding)));

        for (int i = 0; i < accesses.size(); i++) {
            Access access = accesses.get(i);
            long last = MEMORY_BYTES - access.offset - access.bytes;
            for (long address :
                    new long[] {0, last, last + 1, -1, -access.offset, Integer.MAX_VALUE, Integer.MIN_VALUE}) {
                memory.set(JAVA_INT, 16, i);
                memory.set(JAVA_INT, 20, (int) address);

                assertThat(traps(guest)).as("%s at %d", access, address).isEqualTo((address & 0xffff_ffffL) > last);
            }
        }
        assertThat(memory.asSlice(MEMORY_BYTES).toArray(JAVA_BYTE)).containsOnly(0);
    }

    /** The JVM engine checks each access as it happens, and the native one checks whole loops beforehand. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true"})
    void loopsTrapAndComputeAlikeOnBothEngines(long seed, boolean hasVectors) throws InvalidModuleException {
        var random = new Random(seed);
        var writer = new RandomLoops(random, hasVectors);
        var loops = new ArrayList<RandomLoops.Loop>();
        var chosen = new StringBuilder();
        for (int i = 0; i < 200; i++) {
            loops.add(writer.next("$loop" + i));
            chosen.append("(if (i32.eq (i32.load (i32.const 24)) (i32.const %1$d)) (then (call $loop%1$d) (return)))"
                    .formatted(i));
        }
        byte[] wasm = module(loops.stream().map(RandomLoops.Loop::function).collect(joining()), chosen.toString());
        Guest jvm = instantiate("jvm", wasm);
        Guest compiled = instantiate("native", wasm);
        var before = MemorySegment.ofArray(Guests.randomBytes(seed, MEMORY_BYTES));
        int trapped = 0;

        for (int run = 0; run < 8_000; run++) {
            int loop = run % loops.size();
            int turns = writer.pick(0, 1, 2, 7, 33, 1023, 1024, 1025, 3000);
            int from = writer.pick(0, 0, 5, -9, Integer.MAX_VALUE - 9);
            int limit = from + turns * loops.get(loop).step() + writer.pick(0, 0, 0, 1, -1);
            IntSupplier pointer = () -> writer.pick(MEMORY_BYTES / 2, MEMORY_BYTES / 2, MEMORY_BYTES, 0)
                    + writer.pick(0, 1, -1, 4, -4) * turns
                    + random.nextInt(-12, 12);
            int stride = writer.pick(0, 3, -8, MEMORY_BYTES, Integer.MIN_VALUE);
            int[] words = {pointer.getAsInt(), pointer.getAsInt(), stride, from, limit, random.nextInt(), loop};
            before.copyFrom(MemorySegment.ofArray(words));

            Object expected = endOf(jvm, before);
            assertThat(endOf(compiled, before))
                    .as(() -> loops.get(loop).function() + " from " + Arrays.toString(words))
                    .isEqualTo(expected);
            trapped += expected instanceof Trap.Cause ? 1 : 0;
        }
        assertThat(trapped).isBetween(2_000, 6_000);
        assertThat(memory.asSlice(MEMORY_BYTES).toArray(JAVA_BYTE)).containsOnly(0);
    }

    /** In C each height of the stack is a variable, whose name must not be that of a type such as {@code f32}. */
    @Test
    void aTallStackOfFloatsIsAddedUpNatively() throws InvalidModuleException {
        String sum = "i32.const 0" + " f32.const 1".repeat(70) + " f32.add".repeat(69) + " i32.trunc_f32_s i32.store";

        instantiate("native", module("", sum)).run();

        assertThat(memory.get(JAVA_INT, 0)).isEqualTo(70);
    }

    @Test
    void aFunctionThatWouldFillTheHeapIsNotCompiledNatively() {
        assertThatThrownBy(() -> Guests.NATIVE.compile(MappedBytes.of(module("", padding(60_000))), _ -> {}))
                .isInstanceOf(InvalidModuleException.class)
                .hasMessageContaining("too long");
    }

    /** Its trap's cause, or else its memory. */
    private Object endOf(Guest guest, MemorySegment before) {
        memory.copyFrom(before);
        try {
            guest.run();
            return ByteBuffer.wrap(memory.asSlice(0, MEMORY_BYTES).toArray(JAVA_BYTE));
        } catch (Trap trap) {
            return trap.why();
        }
    }

    /** Each gives an i64. */
    private static List<String> operationsOn(String type) {
        String relations =
                type.startsWith("i") ? "eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u eqz" : "eq ne lt gt le ge";
        var results = new ArrayList<String>();
        for (String relation : relations.split(" ")) {
            String condition = "(" + type + "." + relation + " (local.get $a)"
                    + (relation.equals("eqz") ? ")" : " (local.get $b))");
            USES_OF_A_CONDITION.forEach(use -> results.add("(i64.extend_i32_u " + use.replace("X", condition) + ")"));
        }
        String chains = switch (type) {
            case "i32" ->
                "i64.extend_i32_u, i32.extend8_s i64.extend_i32_s, i32.extend16_s i64.extend_i32_s,"
                        + "i32.clz i64.extend_i32_u, i32.ctz i64.extend_i32_u, f64.convert_i32_s i64.reinterpret_f64,"
                        + "f32.convert_i32_s i32.reinterpret_f32 i64.extend_i32_u,"
                        + "f32.reinterpret_i32 i32.reinterpret_f32 i64.extend_i32_u";
            case "i64" -> "i64.extend32_s, f64.reinterpret_i64 f64.abs i64.reinterpret_f64";
            case "f32" -> "i32.trunc_sat_f32_s i64.extend_i32_s, f32.abs i32.reinterpret_f32 i64.extend_i32_u";
            default -> "i32.trunc_sat_f64_s i64.extend_i32_s";
        };
        for (String chain : chains.split(",")) {
            results.add("(block (result i64) local.get $a " + chain + ")");
        }
        return results;
    }

    private static String padding(int accesses) {
        return "(i32.store (i32.const 0) (i32.load (i32.const 0)))".repeat(accesses);
    }

    private static byte[] module(String fields, String start) {
        return Guests.assemble(
                "(module (memory %d) %s (func (export \"_start\") %s))".formatted(MEMORY_BYTES >> 16, fields, start));
    }

    private static boolean traps(Guest guest) {
        try {
            guest.run();
            return false;
        } catch (Trap trap) {
            assertThat(trap.why()).isEqualTo(Trap.Cause.OUT_OF_BOUNDS);
            return true;
        }
    }

    private Guest instantiate(String name, byte[] wasm) throws InvalidModuleException {
        return BareGuests.instantiate(name, wasm, memory, MEMORY_BYTES);
    }
}
