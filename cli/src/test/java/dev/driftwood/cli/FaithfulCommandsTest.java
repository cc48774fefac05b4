package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.driftwood.cli.Terminal.Result;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command that exits with 0 has sent the names and the bytes that it was given, and has delivered its answer. */
class FaithfulCommandsTest {
    private final Map<String, String> saved = new ConcurrentHashMap<>();
    private final Terminal terminal = new Terminal();
    private HttpServer node;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
                saved.put(
                        exchange.getRequestURI().getPath(),
                        new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            }
            exchange.getResponseHeaders().add("X-Driftwood-Version", "1");
            exchange.sendResponseHeaders(200, -1);
        });
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
        terminal.close();
    }

    @Test
    void aNameInUtf8IsKeptWhereTheLocaleIsAscii() {
        assertThat(put("$'media/Zo\\xc3\\xab' LICENSE").status()).isZero();
        assertThat(saved).containsOnlyKeys("/media/Zoë");
    }

    @Test
    void soIsOneThatReallyHasTheReplacementCharacter() {
        assertThat(put("$'media/Zo\\xef\\xbf\\xbd' LICENSE").status()).isZero();
        assertThat(saved).containsOnlyKeys("/media/Zo\uFFFD");
    }

    @Test
    void aNameThatIsNotTextIsRefused() {
        assertThat(put("$'media/Zo\\xeb' LICENSE").status()).isEqualTo(2);
        assertThat(saved).isEmpty();
    }

    @Test
    void aFileWhoseSizeIsGivenAsZeroIsSavedWhole() throws IOException {
        assertThat(put("media/version /proc/version").status()).isZero();
        assertThat(saved).containsEntry("/media/version", Files.readString(Path.of("/proc/version")));
    }

    @Test
    void anAnswerThatCannotBeWrittenIsAFailure() {
        Result result = put("media/licence LICENSE >/dev/full");
        assertThat(result.status()).isEqualTo(1);
        assertThat(result.err()).contains("cannot write to standard output");
    }

    private Result put(String arguments) {
        String script = "cd \"$0\" && ./driftwood put --url http://127.0.0.1:%d %s"
                .formatted(node.getAddress().getPort(), arguments);
        return terminal.run(
                ExternalCommand.of("bash", "-c", script, Checkout.root().toString()),
                Map.of("DRIFTWOOD_TOKEN", "any", "LC_ALL", "C"));
    }
}
