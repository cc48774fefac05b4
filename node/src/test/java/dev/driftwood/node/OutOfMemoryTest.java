package dev.driftwood.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutOfMemoryTest {
    static final class Swallower {
        private Swallower() {}

        public static void main(String[] args) {
            CompletableFuture.supplyAsync(() -> new byte[256 << 20])
                    .handle((_, _) -> true)
                    .join();
        }
    }

    @Test
    void aProcessThatRunsOutOfHeapExitsEvenIfTheErrorIsSwallowed() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of(System.getProperty("driftwood.home"), "jvm.options"),
                        "-Xmx32m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Swallower.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("OutOfMemoryError");
        assertThat(process.waitFor()).isEqualTo(3);
    }
}
