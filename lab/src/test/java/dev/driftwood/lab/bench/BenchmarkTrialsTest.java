package dev.driftwood.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.MixSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkTrialsTest {
    private static final Duration RUN = Duration.ofSeconds(1);

    private record Slow(String function, String arguments) implements Call {
        @Override
        public Optional<String> findFault(InvocationReply reply, NodeClient client) {
            return Optional.empty();
        }
    }

    @Test
    void callsThatTakeAsLongAsTheRunAreAllCounted(@TempDir Path folder) throws IOException {
        var answered = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            Deadline.after(RUN).pause(RUN);
            answered.incrementAndGet();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"state\": \"succeeded\"}".getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        try {
            var node = new NodeClient(
                    URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "token");
            var timing = new BenchmarkPlan.Timing(RUN, 1, RUN, RUN);
            var plan = new BenchmarkPlan(
                    CorpusSpec.smallest(1),
                    MixSpec.REFERENCE,
                    true,
                    0,
                    timing,
                    folder,
                    null,
                    Optional.empty(),
                    _ -> {});

            var trials = new BenchmarkTrials(plan, 1, Optional::empty);
            var traffic = new Traffic(List.of(node), _ -> new Slow("slow", "{}"));

            LoadRun run = trials.check(
                    "slow", trials.custom(traffic, load -> load.closedLoop(trials.saturatingClients(), RUN)));

            assertThat(Math.round(run.correctPerSecond() * run.seconds())).isEqualTo(answered.get());
        } finally {
            server.stop(0);
        }
    }
}
