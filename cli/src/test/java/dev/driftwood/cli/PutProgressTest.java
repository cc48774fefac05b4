package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PutProgressTest {
    private static final int MIB = 1 << 20;

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSlowUploadSaysHowFarItHasGot(@TempDir Path folder) throws IOException {
        Path file = Files.write(folder.resolve("film"), new byte[64 * MIB]);
        var proceed = new CompletableFuture<Boolean>();
        var received = new CompletableFuture<Long>();
        var slowNode =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    if (exchange.getRequestMethod().equals("PUT")) {
                        exchange.getRequestBody().readNBytes(MIB);
                        proceed.join();
                        received.complete(MIB + exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
                    }
                    exchange.getResponseHeaders().add("X-Driftwood-Version", "1");
                    exchange.sendResponseHeaders(200, -1);
                });
        slowNode.start();
        try (var terminal = new Terminal()) {
            String url = "http://127.0.0.1:" + slowNode.getAddress().getPort();
            Process put = terminal.start(
                    Terminal.command("put", "films/long", file.toString(), "--url", url),
                    Map.of("DRIFTWOOD_TOKEN", "any"));

            assertThat(put.errorReader(UTF_8).readLine()).matches("driftwood: sent \\d+ of 64 MiB");
            proceed.complete(true);
            assertThat(put.onExit().join().exitValue()).isZero();
            assertThat(received).isCompletedWithValue(Files.size(file));
        } finally {
            proceed.complete(true);
            slowNode.stop(0);
        }
    }
}
