package dev.driftwood.gateway.http;

import dev.driftwood.base.Budget;
import dev.driftwood.base.BudgetOwner;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.tls.Tls;
import dev.driftwood.net.tls.UnfinishedHandshakes;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Accepts connections on one address, and gives each a virtual thread. */
public final class HttpServer implements AutoCloseable {
    private static final int LOOPS = Math.min(4, Runtime.getRuntime().availableProcessors());
    private static final int ACCEPT_BACKLOG = 4096;

    /** Closing a connection races with its next request, so a busy client is first given time to be told. */
    private static final Duration LAST_CALL = Duration.ofMillis(500);

    /** With less than one in so many connections free, a stranger gets one answer on each. */
    private static final int SLOTS_OVER_RESERVE = 8;

    private static final Duration POLL = Duration.ofMillis(20);

    private static final Duration BATCH_INTERVAL = Duration.ofSeconds(1);

    /** Long enough for the rest of a batch to be read. */
    private static final Duration BATCH_LENGTH = Duration.ofMillis(100);

    private final AtomicInteger restingLoops = new AtomicInteger();
    private final EventLoopGroup eventLoops;
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final Optional<Tls> tls;
    private final UnfinishedHandshakes handshakes;
    private final HttpLimits limits;
    private final Budget slots;

    /** For what connections hold beyond an ordinary request and a small reply. */
    private final Budget held;

    private final Semaphore refusals;
    private final RecentRefusals recentRefusals;
    private final HttpHandler handler;
    private final Channel listener;
    private volatile boolean finishing;

    /** Returns once the address is bound. */
    public HttpServer(InetSocketAddress address, Optional<Tls> tls, HttpLimits limits, HttpHandler handler)
            throws IOException {
        this(address, tls, limits, handler, () -> false);
    }

    /** @param isStarved whether this node has so little CPU that requests must be handled in batches */
    public HttpServer(
            InetSocketAddress address,
            Optional<Tls> tls,
            HttpLimits limits,
            HttpHandler handler,
            BooleanSupplier isStarved)
            throws IOException {
        this(address, tls, limits, handler, isStarved, new RecentRefusals(MonotonicClock.SYSTEM));
    }

    HttpServer(
            InetSocketAddress address,
            Optional<Tls> tls,
            HttpLimits limits,
            HttpHandler handler,
            BooleanSupplier isStarved,
            RecentRefusals recentRefusals)
            throws IOException {
        this.recentRefusals = recentRefusals;
        this.tls = tls;
        this.handshakes = new UnfinishedHandshakes(limits.memoryBytes());
        this.limits = limits;
        this.refusals = new Semaphore(Math.ceilDiv(limits.connections(), SLOTS_OVER_RESERVE));
        var memory = Budget.forClients("http_connections", limits.memoryBytes(), limits.memoryBytes());
        this.slots = memory.part("http_slots", (long) limits.connections() * HttpLimits.BUDGET_FOR_EACH_CONNECTION);
        this.held = memory.part("http_held", limits.memoryBytes() / 2, limits.memoryBytes() / 3);
        this.handler = exchange -> {
            handler.handle(exchange);
            if (isStarved.getAsBoolean()) {
                batchNextRequests();
            }
        };
        this.eventLoops =
                new MultiThreadIoEventLoopGroup(LOOPS, new DefaultThreadFactory("http"), NioIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stopEventLoops();
            throw new IOException("cannot listen for HTTP on " + address + ": " + bound.cause(), bound.cause());
        }
        this.listener = bound.channel();
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    public int openConnections() {
        return connections.size();
    }

    /** The memory that is charged for heads and for replies that were built whole. */
    public long heldBytes() {
        return held.usedBytes();
    }

    /** Takes no more connections, makes each response its connection's last, and waits for those that are under way. */
    public void finish(Deadline deadline) {
        finishing = true;
        listener.close().awaitUninterruptibly();
        Deadline lastCall = deadline.atMost(LAST_CALL);
        while (!connections.isEmpty() && deadline.pause(POLL)) {
            if (lastCall.hasPassed()) {
                var _ = connections.close(HttpConnection::isIdle);
            }
        }
    }

    /**
     * Takes every request that is under way from its handler, and answers it with an error. A response that has begun is cut short,
     * unless it ends by the deadline. Other connections stay open.
     */
    public void failUnfinished(Function<HttpExchange, Response> errors, Deadline deadline) {
        List<UnfinishedExchange> unfinished = connections.stream()
                .flatMap(channel -> HttpConnection.unfinishedOn(channel).stream())
                .toList();
        unfinished.forEach(exchange -> exchange.answerInstead(errors));
        deadline.await(() -> unfinished.stream().allMatch(UnfinishedExchange::isSettled));
        unfinished.forEach(UnfinishedExchange::cutShortUnlessSettled);
    }

    /**
     * Reads no sockets for a second, so that the next requests are handled together. Most of what a refusal costs is waking
     * threads with cold caches, and a node that is starved of CPU cannot afford that for each request.
     */
    private void batchNextRequests() {
        if (restingLoops.compareAndSet(0, LOOPS)) {
            for (EventExecutor loop : eventLoops) {
                var _ = loop.schedule(this::rest, BATCH_LENGTH.toNanos(), TimeUnit.NANOSECONDS);
            }
        }
    }

    private void rest() {
        Deadline.after(BATCH_INTERVAL).pause(BATCH_INTERVAL);
        restingLoops.decrementAndGet();
    }

    /** A stranger who keeps asking is never overdue, and so would never give its connection up. */
    private boolean isCrowded() {
        long free = (slots.capacityBytes() - slots.usedBytes()) / HttpLimits.BUDGET_FOR_EACH_CONNECTION;
        return free < limits.connections() / SLOTS_OVER_RESERVE;
    }

    private void accept(SocketChannel channel) {
        var client = new ClientMemoryAccount(channel, held, limits.patience());
        Optional<Budget.Lease> slot = slots.tryTake(HttpLimits.BUDGET_FOR_EACH_CONNECTION, client);
        if (slot.isEmpty()) {
            refuse(channel);
            return;
        }
        connections.add(channel);
        var inbox = new InboundMessageQueue(channel, client);
        tls.ifPresent(keys -> channel.pipeline().addLast(keys.forClient(channel.alloc(), handshakes)));
        channel.pipeline().addLast(new TimedRequestDecoder(limits.head(), client), new WholeResponseEncoder());
        var connection = new HttpConnection(
                channel,
                client,
                inbox,
                limits,
                handler,
                recentRefusals,
                () -> finishing || (client.isStranger() && isCrowded()));
        Thread.ofVirtual().name("http-connection").start(() -> {
            try (var _ = slot.get()) {
                ScopedValue.where(BudgetOwner.CURRENT, client).run(connection);
            }
        });
    }

    /** Even a client within the limit may find no slot: replies share their budget, and a closed connection keeps its own for a moment. */
    private void refuse(SocketChannel channel) {
        if (!refusals.tryAcquire()) {
            var _ = channel.close();
            return;
        }
        var _ = channel.closeFuture().addListener(_ -> refusals.release());
        tls.ifPresent(keys -> channel.pipeline().addLast(keys.forClient(channel.alloc(), handshakes)));
        RefusedConnection.refuse(channel);
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
        stopEventLoops();
    }

    private void stopEventLoops() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
