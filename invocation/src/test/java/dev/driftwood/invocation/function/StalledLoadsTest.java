package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.wasm.engine.aot.NativeEngine;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledLoadsTest {
    /** Twice what a download has. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A pipe stands in for a file that does not open. It is met by a process's first use of its temporary folder. */
    @Test
    void aLoadOfNativeCodeAtAStalledDiskGivesUp(@TempDir Path folder) throws Exception {
        Path pipe = Files.createDirectory(folder.resolve("driftwood-prepare")).resolve("owner.lock");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        Process loader = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + folder,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Loader.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(loader.inputReader().lines().toList()).contains("it ended");
    }

    /** Loads as {@link LoadedModules} does. The code is empty, since the disk is met before it is looked at. */
    static final class Loader {
        private Loader() {}

        static void main() throws InterruptedException {
            var engine = new NativeEngine(1);
            var loaders = new CompilationThreads("module-loader", 1);
            Thread caller = Thread.startVirtualThread(
                    new FutureTask<>(() -> loaders.call(() -> engine.load(MappedBytes.of(new byte[0])))));
            System.out.println(caller.join(PATIENCE) ? "it ended" : "it still waits");
        }
    }
}
