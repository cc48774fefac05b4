package dev.driftwood.wasm.engine.aot;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.engine.BareGuests;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The native engine makes fewer NaNs canonical than the JVM engine, and no function can tell. */
class NanChecksTest {
    private static final int FUNCTIONS = 400;
    private static final int RESULT_BYTES = 64;

    /** In either format, some lanes are numbers and some are NaNs with a payload. */
    private static final byte[] INPUT = HexFormat.of()
            .parseHex("0100c0ff 0200f8ff 0000803f 0300c0ff 0000c0bf 00000040"
                    .replace(" ", "")
                    .repeat(2));

    /** A random function grows by replacing each capital letter: a statement, a vector, a float, a mask, a digit or a place. */
    private static final String[] STATEMENTS = {
        "(local.set $vD V)",
        "(local.set $vD V)",
        "(local.set $fD F)",
        "(v128.store offset=P (local.get $out) V)",
        "(f32.store offset=P (local.get $out) F)",
        "S S S",
        "(if (f32.lt F F) (then S S) (else S))",
        "(block S (br_if 0 (f32.ne F F)) S)",
        "(loop S S (br_if 0 (call $again)))"
    };

    private static final String[] VECTORS = {
        "(local.get $vD)",
        "(v128.load offset=D (i32.const 0))",
        "(v128.load (i32.const 8))",
        "(local.get $vD)",
        "(f32x4.add V V)",
        "(f32x4.mul V V)",
        "(f64x2.add V V)",
        "(f32x4.neg V)",
        "(f64x2.abs V)",
        "(f32x4.pmax V V)",
        "(local.tee $vD V)",
        "(v128.bitselect V V M)",
        "(select V V (f32.eq F F))",
        "(f32x4.splat F)",
        "(f32x4.replace_lane D V F)",
        "(f32x4.convert_i32x4_s V)",
        "(i8x16.shuffle 4 5 6 7 0 1 2 3 20 21 22 23 8 9 10 11 V V)",
        "(i8x16.shuffle 3 2 1 0 4 5 6 7 17 18 19 20 8 9 10 11 V V)",
        "(i8x16.shuffle 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 V V)"
    };

    private static final String[] FLOATS = {
        "(local.get $fD)", "(f32.load (i32.const 0))", "(f32.load (i32.const 8))", "(local.get $fD)", "(f32.add F F)",
        "(f32.sqrt F)", "(f32.neg F)", "(f32.copysign F F)", "(local.tee $fD F)", "(f32x4.extract_lane D V)",
        "(f32.demote_f64 (f64x2.extract_lane 0 V))", "(f32.convert_i32_s (i32.reinterpret_f32 F))"
    };

    private static final String[] MASKS = {"(f32x4.lt V V)", "(f64x2.ne V V)", "(i8x16.lt_s V V)", "V"};

    /** So many of the first vectors and floats have no operands. */
    private static final int LEAVES = 4;

    private final Random random = new Random(1);

    @Test
    void randomFunctionsGiveTheSameBitsOnBothEngines() throws InvalidModuleException, IOException {
        String functions = IntStream.range(0, FUNCTIONS)
                .mapToObj(index -> "(func $%d (param $out i32) %s %s)"
                        .formatted(
                                index,
                                "(local $v0 v128) (local $v1 v128) (local $v2 v128) (local $f0 f32) (local $f1 f32) (local $f2 f32)",
                                grow("S S S S S S", 5)))
                .collect(joining());
        String calls = IntStream.range(0, FUNCTIONS)
                .mapToObj(index -> "(call $%d (i32.const %d))".formatted(index, (index + 1) * RESULT_BYTES))
                .collect(joining());
        byte[] wasm = prepared("""
                (global $coins (mut i32) (i32.const 1))
                (func $again (result i32)
                  (global.set $coins (i32.mul (global.get $coins) (i32.const 69069))) (i32.shr_u (global.get $coins) (i32.const 31)))
                %s (func (export "_start") %s)""".formatted(functions, calls));

        assertThat(memoryAfter("native", wasm)).isEqualTo(memoryAfter("jvm", wasm));
    }

    /** Preparing makes the sum X canonical, since its local is stored at the start. TEST compares floats, and SHOW stores them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (TEST (f32x4.neg X))                                                 | false
            (SHOW (f32x4.neg X))                                                 | true
            (TEST (f64x2.neg X))                                                 | true
            (TEST (i8x16.shuffle 4 5 6 7 0 1 2 3 20 21 22 23 8 9 10 11 X Y))     | false
            (TEST (i8x16.shuffle 4 5 6 7 0 1 2 3 21 22 23 24 8 9 10 11 X Y))     | true
            (TEST (i8x16.shuffle 4 5 6 7 3 2 1 0 20 21 22 23 8 9 10 11 X Y))     | true
            (TEST (v128.bitselect X Y (i32x4.eq Y Y)))                           | false
            (TEST (v128.bitselect X Y (i16x8.eq Y Y)))                           | true
            (TEST (v128.bitselect Y Y X))                                        | true
            (loop (SHOW Y) (local.set $y X))                                     | false
            (loop (SHOW Y) (local.set $y X) (br_if 0 (i32.load (i32.const 4))))  | true
            """)
    void aCheckStaysOnlyIfTheBitsCanBeSeen(String rest, boolean isNeeded) throws IOException {
        String code = ("(SHOW X) (local.set $x (f32x4.add X (v128.load (i32.const 8)))) " + rest)
                .replaceAll("\\(TEST (.*)\\)", "(SHOW (i32x4.trunc_sat_f32x4_s $1))")
                .replace("SHOW", "v128.store (i32.const 0)")
                .replace("X", "(local.get $x)")
                .replace("Y", "(local.get $y)");
        var binary = BinaryModule.of(ByteString.copyFrom(
                prepared("(func (export \"_start\") (local $x v128) (local $y v128) " + code + ")")));
        var module = ModuleDeclarations.of(binary);
        var function = DecodedFunction.ofPrepared(
                module, module.importCount(), binary.bodies().getFirst());
        var checks = new NanChecks(function);

        int[] places = IntStream.range(0, function.instructions().size())
                .filter(place -> checks.formatAt(place) == ValueType.F32)
                .toArray();

        assertThat(places).hasSize(1);
        assertThat(checks.isResultExposed(places[0], ValueType.F32)).isEqualTo(isNeeded);
    }

    private String grow(String text, int depth) {
        return Pattern.compile("[A-Z]").matcher(text).replaceAll(letter -> {
            String grown = switch (letter.group()) {
                case "S" -> grow(STATEMENTS[random.nextInt(depth > 3 ? STATEMENTS.length : 5)], depth - 1);
                case "V" -> grow(VECTORS[random.nextInt(depth > 0 ? VECTORS.length : LEAVES)], depth - 1);
                case "F" -> grow(FLOATS[random.nextInt(depth > 0 ? FLOATS.length : LEAVES)], depth - 1);
                case "M" -> grow(MASKS[random.nextInt(MASKS.length)], depth);
                case "P" -> Integer.toString(random.nextInt(RESULT_BYTES / 16) * 16);
                default -> Integer.toString(random.nextInt(3));
            };
            return grown.replace("$", "\\$");
        });
    }

    private static byte[] prepared(String fields) throws IOException {
        return PreparedModule.parseFrom(Guests.prepare(Guests.assemble("(module (memory 1) " + fields + ")")))
                .getWasm()
                .toByteArray();
    }

    private static byte[] memoryAfter(String engine, byte[] wasm) throws InvalidModuleException {
        MemorySegment memory = Arena.ofAuto().allocate(GuestImports.WASM_PAGE_BYTES, Long.BYTES);
        memory.copyFrom(MemorySegment.ofArray(INPUT));
        Guest guest = BareGuests.instantiate(engine, wasm, memory, GuestImports.WASM_PAGE_BYTES);
        return LocalRunner.onGuestThread(() -> {
            guest.run();
            return memory.toArray(JAVA_BYTE);
        });
    }
}
