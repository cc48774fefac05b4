package dev.driftwood.net.tls;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Does the public-key arithmetic of handshakes, so that connections which are open never wait for it. Thread-safe.
 *
 * <p>A node that starts among hundreds of peers meets more handshakes than it can finish before they time out. In the order of
 * their arrival each would get half-way, and be dialled again. So one that has begun is finished first, and then comes the newest,
 * whose other end has the most patience left.
 */
public final class HandshakeThreads implements AutoCloseable {
    private static final Duration IDLE_LIFE = Duration.ofSeconds(10);

    private record Step(boolean hasBegun, long serial, Runnable work) implements Runnable, Comparable<Step> {
        private static final Comparator<Step> ORDER = Comparator.comparing(Step::hasBegun)
                .thenComparingLong(Step::serial)
                .reversed();

        @Override
        public void run() {
            work.run();
        }

        @Override
        public int compareTo(Step other) {
            return ORDER.compare(this, other);
        }
    }

    private final AtomicLong serials = new AtomicLong();
    private final ThreadPoolExecutor pool;

    public HandshakeThreads(int count) {
        pool = new ThreadPoolExecutor(
                count,
                count,
                IDLE_LIFE.toSeconds(),
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                Thread.ofPlatform().name("transport-tls").daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
    }

    /** For the steps of one connection's handshake. Those that are still waiting when it closes are dropped. */
    public Executor of(Channel connection) {
        var hasBegun = new AtomicBoolean();
        return work -> {
            var step = new Step(hasBegun.getAndSet(true), serials.incrementAndGet(), work);
            pool.execute(step);
            var _ = connection.closeFuture().addListener(_ -> pool.remove(step));
        };
    }

    @Override
    public void close() {
        pool.shutdownNow();
    }
}
