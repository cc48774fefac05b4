package dev.driftwood.continuation.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Guests;
import dev.driftwood.wasm.binary.BinaryModule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random functions must compute on V8, once their locals are shared, what they computed before. */
class LocalCoalescingTest {
    private static final int FUNCTIONS = 3_000;
    private static final int LOCALS = 400;

    private static final String RUN_EACH = """
            const { exports } = new WebAssembly.Instance(new WebAssembly.Module(require("fs").readFileSync(0)));
            for (const each of Object.values(exports)) console.log(each(1), each(2), each(3), each(4));""";

    private final Random random = new Random(1);

    /** Of the function that is being made: the locals that it has named, and whether each open block is a loop. */
    private int named;

    private final List<Boolean> blocks = new ArrayList<>();

    @Test
    void noFunctionNoticesThatItsLocalsAreShared() {
        var functions = new StringBuilder();
        IntStream.range(0, FUNCTIONS).forEach(index -> functions.append(function(index)));
        byte[] before = Guests.assemble("""
                (module (global $hash (mut i32) (i32.const 0)) (global $fuel (mut i32) (i32.const 0))
                  (func $mix (param i32) (result i32)
                    (global.set $hash (i32.add (i32.mul (i32.xor (global.get $hash) (local.get 0)) (i32.const 16777619)) (i32.const 1)))
                    (global.get $hash))
                  (func $coin (result i32) (i32.and (i32.shr_u (call $mix (i32.const 7)) (i32.const 19)) (i32.const 1)))
                  (func $again (result i32)
                    (global.set $fuel (i32.sub (global.get $fuel) (i32.const 1)))
                    (i32.and (call $coin) (i32.gt_s (global.get $fuel) (i32.const 0))))
                  %s)""".formatted(functions));

        byte[] after = LocalCoalescing.apply(BinaryModule.of(ByteString.copyFrom(before)))
                .bytes();

        assertThat(after).isNotEqualTo(before);
        assertThat(resultsOf(after)).hasSize(FUNCTIONS).isEqualTo(resultsOf(before));
    }

    private static List<String> resultsOf(byte[] wasm) {
        return new String(Guests.output(wasm, "node", "-e", RUN_EACH), UTF_8)
                .lines()
                .toList();
    }

    private String function(int index) {
        named = 0;
        return """
                (func (export "f%d") (param i32) (result i32) (local %s)
                  (global.set $hash (local.get 0)) (global.set $fuel (i32.const 30)) %s (global.get $hash))
                """.formatted(index, "i32 ".repeat(LOCALS), within("(block %s)", false));
    }

    private String within(String form, boolean isLoop) {
        blocks.add(isLoop);
        var code = new StringBuilder();
        for (int left = 2 + random.nextInt(5); left > 0; left--) {
            code.append(statement());
        }
        blocks.removeLast();
        return form.formatted(code);
    }

    private String statement() {
        int depth = random.nextInt(blocks.size());
        boolean isBackwards = blocks.get(blocks.size() - 1 - depth);
        return switch (random.nextInt(blocks.size() < 4 ? 14 : 10)) {
            case 0, 1, 2 -> "(local.set %d (call $mix (i32.const 1)))".formatted(named < LOCALS ? ++named : named);
            case 3 -> "(drop (local.tee %d (call $mix (i32.const 2))))".formatted(recentLocal());
            case 4, 5, 6, 7 -> "(drop (call $mix (local.get %d)))".formatted(recentLocal());
            case 8 -> "(br_if %d (call $%s))".formatted(depth, isBackwards ? "again" : "coin");
            case 9 -> isBackwards ? "" : "(block (br_table 0 %d (call $coin)))".formatted(depth + 1);
            case 10 -> within("(block %s)", false);
            case 11 -> within("(loop %s (br_if 0 (call $again)))", true);
            case 12 -> within("(if (call $coin) (then %s))", false);
            default -> within("(if (call $coin) (then %s)", false) + within("(else %s))", false);
        };
    }

    /** Now and then it is one that has not been set yet. */
    private int recentLocal() {
        return Math.clamp(named + (random.nextInt(20) == 0 ? 1 : -random.nextInt(4)), 0, LOCALS);
    }
}
