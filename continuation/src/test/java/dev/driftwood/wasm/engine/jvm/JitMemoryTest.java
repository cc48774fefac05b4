package dev.driftwood.wasm.engine.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Scripts;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JIT's memory grows with the product of a method's locals and its branches, and no budget counts it. */
class JitMemoryTest {
    /** Without a limit on the JIT, the process takes over 700 MiB. */
    private static final int MOST_KIB = 500 << 10;

    @Test
    void aSmallFunctionCannotMakeTheJitTakeTheMemoryOfANode() {
        byte[] prepared = Guests.prepare(
                Guests.assemble("""
                (module (memory 1)
                  (func $wide (local %s) (local.set 0 (i32.load (i32.const 0))) %s)
                  (func (export "_start") (local i32)
                    (loop (call $wide) (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 300))))))""".formatted("i32 ".repeat(6_000), "(loop (br_if 0 (local.get 0)))".repeat(500))));

        List<String> printed = call(prepared, "collect");

        assertThat(printed).hasSize(2);
        assertThat(printed.getFirst()).startsWith("Succeeded");
        assertThat(Integer.parseInt(printed.getLast().replaceAll("\\D", ""))).isLessThan(MOST_KIB);
    }

    /** C1 cannot compile the function that interprets scripts, so without C2 that would itself be interpreted for ever. */
    @Test
    void theLimitLeavesRoomToCompileWhatRunsScripts(@TempDir Path folder) throws IOException, InvalidModuleException {
        Path script = Files.writeString(folder.resolve("mixed.js"), """
                class Point { constructor(x) { this.x = x; } get y() { return this.x * 2; } }
                function* two() { yield 1; yield 2; }
                const seen = new Map();
                let sum = 0;
                for (let i = 0; i < 3000; i++) {
                  const each = { index: i, pair: [i, i + 1.5], name: "k" + i % 100 };
                  const [x, y] = each.pair;
                  seen.set(each.name, each);
                  sum = (sum >>> 8) ^ Math.imul(sum, 31) ^ new Point(i).y ^ (x / y);
                  if (i % 10 == 0) {
                    for (const one of two()) sum += one + /k(.+)/.exec(each.name)[1].length;
                    for (const key in each) sum += typeof each[key] == "string";
                    try { throw 1; } catch (one) { sum += one + Number(BigInt(i) * 3n); }
                    sum += [3, 1, 2].sort().map(number => number + 1).length;
                  }
                }""");

        List<String> printed = call(new FunctionRuntime().prepare(Scripts.build(script)), "print");

        assertThat(printed).anyMatch(line -> line.startsWith("Succeeded"));
        assertThat(printed).anyMatch(line -> line.startsWith("c2") && line.contains("(ok)"));
        assertThat(printed.stream().filter(line -> line.contains("(oom)"))).isEmpty();
    }

    /** @param statistics what the JIT is to do with the memory that each compilation took */
    private static List<String> call(byte[] prepared, String statistics) {
        byte[] printed = Guests.output(
                prepared,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Guests.HOME.resolve("jvm.options"),
                "-Xmx128m",
                // The call waits for the JIT, so its peak has passed when the call ends.
                "-Xbatch",
                "-XX:CompileCommand=MemStat,guest.*::*," + statistics,
                "-cp",
                System.getProperty("java.class.path"),
                Caller.class.getName());
        return new String(printed, UTF_8).lines().toList();
    }

    /** Runs the module on its standard input, and prints the outcome and its own peak of memory. */
    static final class Caller {
        private Caller() {}

        static void main() throws IOException, InvalidModuleException {
            var function = new FunctionRuntime().load(System.in.readAllBytes());
            System.out.println(
                    LocalRunner.inPlace(function, new LocalObjects()).run("{}").outcome());
            Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("VmHWM"))
                    .forEach(System.out::println);
        }
    }
}
