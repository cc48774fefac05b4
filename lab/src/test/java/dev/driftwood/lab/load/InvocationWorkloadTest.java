package dev.driftwood.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class InvocationWorkloadTest {
    private record Echo(Duration nativeCpu) implements Call {
        @Override
        public String function() {
            return "echo";
        }

        @Override
        public String arguments() {
            return "{}";
        }

        @Override
        public Optional<String> findFault(InvocationReply reply, NodeClient client) {
            return reply.result().equals("right") ? Optional.empty() : Optional.of("it printed " + reply.result());
        }
    }

    @Test
    void keepsSendingWhileNothingIsAnsweredAndChecksEverySuccess() throws IOException {
        var arrived = new AtomicInteger();
        var release = new CompletableFuture<Void>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            String result = arrived.incrementAndGet() == 7 ? "wrong" : "right";
            release.join();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody()
                    .write("{\"state\": \"succeeded\", \"result\": \"%s\"}"
                            .formatted(result)
                            .getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        try {
            var node = new NodeClient(
                    URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "token");
            var workload = new InvocationWorkload(List.of(node), _ -> new Echo(Duration.ZERO), new SplittableRandom(1));

            // Not in the common pool, which on two cores has one thread, and the replies arrive through that.
            var run = CompletableFuture.supplyAsync(
                    () -> workload.openLoop(500, Duration.ofMillis(200)), Thread::startVirtualThread);
            await().atMost(Duration.ofSeconds(30)).until(() -> arrived.get() >= 70);
            release.complete(null);

            assertThat(run.join()).hasSize(arrived.get()).allMatch(Send::succeeded);
            assertThat(workload.findFaults(run.join()))
                    .singleElement()
                    .asString()
                    .endsWith("it printed wrong");
        } finally {
            release.complete(null);
            server.stop(0);
        }
    }

    @Test
    void failingOverSendsTheSameKeyUntilItIsSettled() throws IOException {
        var keys = new CopyOnWriteArrayList<String>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
            if (keys.size() > 1) {
                exchange.sendResponseHeaders(200, 0);
                String state = keys.size() == 2 ? "unknown" : "succeeded";
                exchange.getResponseBody().write(("{\"state\": \"" + state + "\"}").getBytes(UTF_8));
            }
            exchange.close();
        });
        server.start();
        try {
            var node = new NodeClient(
                    URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "token");
            var workload = new InvocationWorkload(
                    Collections.nCopies(5, node),
                    Balancing.FAILING_OVER,
                    _ -> new Echo(Duration.ZERO),
                    new SplittableRandom(1));

            assertThat(workload.oneByOne(1)).allMatch(Send::succeeded);
            assertThat(keys).hasSize(3).containsOnly(keys.getFirst());
        } finally {
            server.stop(0);
        }
    }

    @Test
    void onTimeMeansASecondOrThreeTimesNativeAndNeverARefusal() {
        assertThat(send("succeeded", 1000, 10).onTime()).isTrue();
        assertThat(send("succeeded", 1001, 10).onTime()).isFalse();
        assertThat(send("succeeded", 1500, 500).onTime()).isTrue();
        assertThat(send("succeeded", 1501, 500).onTime()).isFalse();
        assertThat(send("refused", 1, 10).onTime()).isFalse();
    }

    @Test
    void refusalsAndSilenceCountAgainstTheNinetyNinePercent() {
        var sends = new ArrayList<>(Collections.nCopies(99, send("succeeded", 50, 10)));
        sends.add(send("refused", 1, 10));
        assertThat(Tally.of(sends).keptUp()).isTrue();

        sends.add(new Send(new Echo(Duration.ZERO), Duration.ZERO, Duration.ZERO, Duration.ZERO, null));
        assertThat(Tally.of(sends).keptUp()).isFalse();
        assertThat(Tally.of(sends)).returns(1L, Tally::refused).returns(1L, Tally::unsettled);
    }

    private static Send send(String state, long tookMs, long nativeMs) {
        var reply = new InvocationReply(200, Json.parse("{\"state\": \"" + state + "\"}"));
        return new Send(
                new Echo(Duration.ofMillis(nativeMs)), Duration.ZERO, Duration.ZERO, Duration.ofMillis(tookMs), reply);
    }
}
