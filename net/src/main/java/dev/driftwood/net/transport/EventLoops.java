package dev.driftwood.net.transport;

import dev.driftwood.base.DirectHandOff;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Netty's event loops, on threads that also run the virtual threads which their messages wake. A thread lets go of its loop while it
 * does that, so that another can take the loop over if it is held up: see {@link DirectHandOff}.
 */
public final class EventLoops extends MultiThreadIoEventLoopGroup {
    /** As in Netty's own loops, so that tasks which add tasks cannot keep the sockets from being read. */
    private static final long TASKS_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long UNTIL_AN_EVENT = 0;

    /** @param name that of the threads begins with it */
    public EventLoops(String name, int count) {
        this(count, Executors.newCachedThreadPool(new DefaultThreadFactory(name, true)));
    }

    private EventLoops(int count, ExecutorService threads) {
        super(count, threads, NioIoHandler.newFactory());
        var _ = terminationFuture().addListener(_ -> threads.shutdown());
    }

    @Override
    protected IoEventLoop newChild(Executor threads, IoHandlerFactory handlers, Object... unused) {
        var loop = new ManualIoEventLoop(this, null, handlers);
        threads.execute(new Driver(loop, ownerOf(loop), threads));
        return loop;
    }

    private record Driver(ManualIoEventLoop loop, AtomicReference<@Nullable Thread> owner, Executor threads)
            implements Runnable {
        @Override
        public void run() {
            Runnable successor = () -> threads.execute(this);
            boolean isStillMine = true;
            while (isStillMine && !loop.isTerminated()) {
                DirectHandOff handOff = DirectHandOff.begin(successor);
                owner.set(Thread.currentThread());
                var _ = loop.run(UNTIL_AN_EVENT, TASKS_NANOS);
                owner.set(null);
                isStillMine = handOff.finish();
            }
        }
    }

    /** Netty's NIO handler may change threads, but this kind of loop lets its thread be set only once. */
    @SuppressWarnings("unchecked")
    private static AtomicReference<@Nullable Thread> ownerOf(ManualIoEventLoop loop) {
        try {
            Field field = ManualIoEventLoop.class.getDeclaredField("owningThread");
            field.setAccessible(true);
            return (AtomicReference<@Nullable Thread>) field.get(loop);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Netty keeps a loop's thread elsewhere", e);
        }
    }
}
