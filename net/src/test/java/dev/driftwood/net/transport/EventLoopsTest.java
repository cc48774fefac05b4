package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.DirectHandOff;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopsTest {
    @Test
    void aLoopGoesOnWhileAThreadThatItCarriesIsStuck() throws Exception {
        var loops = new EventLoops("test", 1);
        var stuck = new CompletableFuture<Thread>();
        var release = new CompletableFuture<Boolean>();
        try {
            // A busy machine may let the offer expire before it has begun.
            while (!stuck.isDone()) {
                loops.submit(() -> DirectHandOff.offer(
                                () -> {
                                    stuck.complete(Thread.currentThread());
                                    release.join();
                                },
                                _ -> {}))
                        .get();
            }

            assertThat(loops.submit(Thread::currentThread).get()).isNotSameAs(stuck.get());
            assertThat(loops.next().inEventLoop(stuck.get())).isFalse();
        } finally {
            release.complete(true);
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
