package dev.driftwood.wasm.engine;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.VectorOpcodes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both engines must compute the very bits that V8 does, once V8 has been told what {@link VectorExpressions} tells it. */
class VectorInstructionsTest {
    private static final int VECTOR_BYTES = 16;
    private static final int INPUTS = 1024;
    private static final int COLUMN_BYTES = INPUTS * VECTOR_BYTES;
    private static final int MEMORY_BYTES = 16 << 20;

    /** For a longer search, set this property. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("driftwood.vectors.seeds", 2));
    }

    @Test
    void everyInstructionComputesWhatItDoesOnV8() throws InvalidModuleException, IOException {
        var writer = new VectorExpressions(new Random(0));
        compareWithV8(
                writer,
                VectorOpcodes.ALL.stream()
                        .flatMap(opcode -> Stream.generate(() -> writer.around(opcode, 0))
                                .limit(opcode.literalBytes() > 0 ? 12 : 1))
                        .toList());
    }

    /** Compilers combine instructions and fold constants, and preparing leaves some NaNs as they are. */
    @ParameterizedTest
    @MethodSource("seeds")
    void randomExpressionsComputeWhatTheyDoOnV8(long seed) throws InvalidModuleException, IOException {
        var writer = new VectorExpressions(new Random(seed));
        compareWithV8(
                writer,
                IntStream.range(0, 500).mapToObj(i -> writer.any(1 + i % 3)).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"jvm", "split", "native"})
    void anIndirectCallTellsAVectorFromTwoIntegers(String engine) throws InvalidModuleException {
        byte[] wasm = Guests.assemble("""
                (module (memory 1) (table funcref (elem $vector))
                  (func $vector (param v128) (local i32) (v128.store (local.get 1) (local.get 0)))
                  (func (export "_start")
                    (call $vector (v128.const i64x2 5 5))
                    (call_indirect (param v128) (v128.const i64x2 1 2) (i32.const 0))
                    (call_indirect (param i64 i64) (i64.const 3) (i64.const 4) (i32.const 0))))""");
        MemorySegment memory = Arena.ofAuto().allocate(GuestImports.WASM_PAGE_BYTES);
        Guest guest = BareGuests.instantiate(engine, wasm, memory, GuestImports.WASM_PAGE_BYTES);

        assertThatExceptionOfType(Trap.class)
                .isThrownBy(guest::run)
                .matches(trap -> trap.why() == Trap.Cause.BAD_FUNCTION_POINTER);
        assertThat(memory.toArray(JAVA_BYTE)).startsWith(1, 0, 0, 0, 0, 0, 0, 0, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"jvm", "split", "native"})
    void aFunctionTakesAndGivesAsManyVectorsAsItMayHaveValues(String engine) throws InvalidModuleException {
        String type = "(param%1$s) (result%1$s)".formatted(" v128".repeat(50));
        byte[] wasm = Guests.assemble("""
                (module (memory 256) (table funcref (elem $same)) (func $same %s %s)
                  (func (export "_start") i32.const 0 %s call $same i32.const 0 call_indirect %1$s %s v128.store))""".formatted(
                        type,
                        IntStream.range(0, 50).mapToObj(i -> " local.get " + i).collect(joining()),
                        " v128.const i64x2 1 2".repeat(50),
                        " i64x2.add".repeat(49)));

        assertThat(run(engine, wasm, new byte[0])).startsWith(50, 0, 0, 0, 0, 0, 0, 0, 100);
    }

    /** SUM adds a NaN with a payload to the local, and LOAD sets the local to that NaN. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (loop SUM AGAIN)                                                  | 0000c07f
            (loop SUM AGAIN LOAD)                                             | 0100c0ff
            (loop LOAD AGAIN SUM)                                             | 0000c07f
            (block (loop SUM (br_if 1 (local.get $n)) LOAD AGAIN))            | 0000c07f
            (block (loop LOAD (br_if 1 (local.get $n)) SUM AGAIN))            | 0100c0ff
            (loop LOAD (if (i32.eqz (local.get $n)) (then SUM)) AGAIN)        | 0100c0ff
            (loop SUM (v128.store (i32.const 0) (local.get $sum)) AGAIN) LOAD | 0000c07f
            """)
    void aLoopLeavesACanonicalNanExactlyIfArithmeticMadeIt(String loop, String lane)
            throws InvalidModuleException, IOException {
        String code = loop.replace("SUM", "(local.set $sum (f32x4.add (local.get $sum) (v128.load (i32.const 0))))")
                .replace("LOAD", "(local.set $sum (v128.load (i32.const 0)))")
                .replace("AGAIN", "(br_if 0 (local.tee $n (i32.eqz (local.get $n))))");
        byte[] prepared = Guests.prepare(Guests.assemble("""
                (module (memory 256) (func (export "_start") (local $sum v128) (local $n i32)
                  %s (v128.store (i32.const 0) (local.get $sum))))""".formatted(code)));
        byte[] wasm = PreparedModule.parseFrom(prepared).getWasm().toByteArray();

        assertThat(hex(run("native", wasm, HexFormat.of().parseHex("0100c0ff".repeat(4))), 0, 1))
                .isEqualTo(lane.repeat(4));
    }

    private static void compareWithV8(VectorExpressions writer, List<VectorExpressions.Expression> expressions)
            throws InvalidModuleException, IOException {
        byte[] inputs = writer.vectors(INPUTS);
        byte[] strict = module(
                expressions.stream().map(VectorExpressions.Expression::strict).toList());
        ByteBuffer request = ByteBuffer.allocate(Integer.BYTES + strict.length + inputs.length);
        byte[] expected = Guests.output(
                request.putInt(strict.length).put(strict).put(inputs).array(),
                "node",
                Guests.HOME
                        .resolve("continuation/src/test/resources/oracles/memory.js")
                        .toString());
        byte[] prepared = Guests.prepare(module(
                expressions.stream().map(VectorExpressions.Expression::text).toList()));

        var wrong = new TreeMap<String, String>();
        for (String engine : List.of("jvm", "split", "native")) {
            byte[] actual =
                    run(engine, PreparedModule.parseFrom(prepared).getWasm().toByteArray(), inputs);
            for (int at = COLUMN_BYTES; at < (expressions.size() + 1) * COLUMN_BYTES; at += VECTOR_BYTES) {
                if (!Arrays.equals(actual, at, at + VECTOR_BYTES, expected, at, at + VECTOR_BYTES)) {
                    wrong.putIfAbsent(
                            engine + " "
                                    + expressions.get(at / COLUMN_BYTES - 1).text(),
                            "%s for %s from %s%n"
                                    .formatted(
                                            hex(actual, at, 1),
                                            hex(expected, at, 1),
                                            hex(expected, at % COLUMN_BYTES, 3)));
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    /** The first column of memory has the inputs, and each further one the results of one expression. */
    private static byte[] module(List<String> expressions) {
        var text = new StringBuilder("(module (memory (export \"memory\") " + (MEMORY_BYTES >> 16) + ")");
        var calls = new StringBuilder();
        for (int i = 0; i < expressions.size(); i++) {
            text.append("""
                    (func (local $at i32) (local $out i32) (loop
                      (v128.store (local.tee $out (i32.add (local.get $at) (i32.const %d))) %s)
                      (br_if 0 (i32.ne (local.tee $at (i32.add (local.get $at) (i32.const 16))) (i32.const %d)))))
                    """.formatted((i + 1) * COLUMN_BYTES, expressions.get(i), COLUMN_BYTES - 3 * VECTOR_BYTES));
            calls.append(" call ").append(i);
        }
        return Guests.assemble(text + VectorExpressions.definitions() + "(func (export \"_start\")" + calls + "))");
    }

    private static byte[] run(String engine, byte[] wasm, byte[] inputs) throws InvalidModuleException {
        try (var arena = Arena.ofShared()) {
            MemorySegment memory = arena.allocate(MEMORY_BYTES).copyFrom(MemorySegment.ofArray(inputs));
            Guest guest = BareGuests.instantiate(engine, wasm, memory, MEMORY_BYTES);
            return LocalRunner.onGuestThread(() -> {
                guest.run();
                return memory.toArray(JAVA_BYTE);
            });
        }
    }

    private static String hex(byte[] memory, int from, int vectors) {
        return HexFormat.of().formatHex(memory, from, from + vectors * VECTOR_BYTES);
    }
}
