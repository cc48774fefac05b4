package dev.driftwood.continuation.engine.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.run.FunctionRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The JIT's memory grows with the product of a method's locals and its branches, and no budget counts it. */
class JitMemoryTest {
    /** The process needs about half of this. Without a limit on the JIT, it takes over 700 MiB. */
    private static final int MOST_KIB = 500 << 10;

    @Test
    void aSmallFunctionCannotMakeTheJitTakeTheMemoryOfANode() {
        byte[] prepared = Guests.prepare(
                Guests.assemble("""
                (module (memory 1)
                  (func $wide (local %s) (local.set 0 (i32.load (i32.const 0))) %s)
                  (func (export "_start") (local i32)
                    (loop (call $wide) (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 300))))))""".formatted("i32 ".repeat(6_000), "(loop (br_if 0 (local.get 0)))".repeat(500))));

        List<String> printed = new String(
                        Guests.output(
                                prepared,
                                Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString(),
                                "@" + Guests.HOME.resolve("jvm.options"),
                                "-Xmx128m",
                                // The call waits for the JIT, so its peak has passed when the call ends.
                                "-Xbatch",
                                "-cp",
                                System.getProperty("java.class.path"),
                                Caller.class.getName()),
                        UTF_8)
                .lines()
                .toList();

        assertThat(printed).hasSize(2);
        assertThat(printed.getFirst()).startsWith("Succeeded");
        assertThat(Integer.parseInt(printed.getLast().replaceAll("\\D", ""))).isLessThan(MOST_KIB);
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
