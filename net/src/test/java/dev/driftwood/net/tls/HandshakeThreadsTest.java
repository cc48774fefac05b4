package dev.driftwood.net.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HandshakeThreadsTest {
    @Test
    void aHandshakeThatHasBegunGoesFirstThenTheNewestAndOneThatClosedNotAtAll() throws InterruptedException {
        BlockingQueue<String> ran = new LinkedBlockingQueue<>();
        var allHaveQueued = new CompletableFuture<Boolean>();
        try (var threads = new HandshakeThreads(1)) {
            Executor begun = threads.of(new EmbeddedChannel());
            begun.execute(allHaveQueued::join);

            threads.of(new EmbeddedChannel()).execute(() -> ran.add("older"));
            begun.execute(() -> ran.add("begun"));
            threads.of(new EmbeddedChannel()).execute(() -> ran.add("newer"));
            var abandoned = new EmbeddedChannel();
            threads.of(abandoned).execute(() -> ran.add("abandoned"));
            var _ = abandoned.close();
            allHaveQueued.complete(true);

            assertThat(List.of(ran.take(), ran.take(), ran.take())).containsExactly("begun", "newer", "older");
        }
    }
}
