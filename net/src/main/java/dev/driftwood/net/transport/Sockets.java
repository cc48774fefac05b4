package dev.driftwood.net.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.tls.HandshakeThreads;
import dev.driftwood.net.tls.Tls;
import dev.driftwood.net.transport.Handshake.Party;
import dev.driftwood.net.transport.Handshake.Role;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** The Netty plumbing: listens, dials, and hands a channel over as a connection once its handshake is done. */
final class Sockets implements AutoCloseable {
    private static final int MAX_EVENT_LOOPS = 4;

    /** Long enough for one repeated SYN. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(1500);

    /** From then on the kernel probes a quiet connection. That keeps it in firewalls' tables, and ends one whose peer vanished. */
    private static final Duration QUIET = Duration.ofMinutes(2);

    /** Beyond this many unproven connections the oldest is closed, so strangers cannot crowd peers out. */
    private static final int MAX_STRANGERS = 1024;

    private static final WriteBufferWaterMark NOT_READING = new WriteBufferWaterMark(1 << 20, 2 << 20);
    private static final AdaptiveRecvByteBufAllocator READ_SIZES =
            new AdaptiveRecvByteBufAllocator(256, 2048, 2 * FrameDecoder.MAX_PAYLOAD_BYTES);

    private final ClusterSecret secret;
    private final Optional<Tls> tls;
    private final RpcHandlerRegistry services;
    private final PeerTable table;
    private final Consumer<Party> onIntroduction;
    private final Counter rejections;
    private final EventLoopGroup loops;
    private final HandshakeThreads handshakeThreads;
    private final Channel listener;
    private final Map<EventExecutor, ReplyTimeoutTimer> tickers = new ConcurrentHashMap<>();
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
    private final RefusedPeers refusedPeers = new RefusedPeers();
    private final InetSocketAddress source;
    private final Party self;
    private boolean closed;

    Sockets(
            NodeId node,
            Transport.Settings settings,
            RpcHandlerRegistry services,
            PeerTable table,
            Consumer<Party> onIntroduction,
            MeterRegistry metrics)
            throws IOException {
        this.secret = settings.secret();
        this.tls = settings.tls();
        this.services = services;
        this.table = table;
        this.onIntroduction = onIntroduction;
        this.rejections = Counter.builder("driftwood.transport.rejections")
                .description("Connections to the peer port that did not prove that they hold the secret")
                .register(metrics);
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_EVENT_LOOPS);
        this.loops = new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory("transport", true), NioIoHandler.newFactory());
        this.handshakeThreads = new HandshakeThreads(threads);
        listener = bind(settings.listen());
        var bound = (InetSocketAddress) listener.localAddress();
        this.source = new InetSocketAddress(bound.getAddress(), 0);
        Address advertised = settings.advertised();
        this.self =
                new Party(node, advertised.port() == 0 ? new Address(advertised.host(), bound.getPort()) : advertised);
        listener.config().setAutoRead(true);
    }

    PeerTable table() {
        return table;
    }

    Party self() {
        return self;
    }

    /** Connects in the background, from the address that this node listens on. It ends within a few seconds. */
    CompletableFuture<ClientConnection> dial(Peer.Route route, TrafficClass lane, Peer peer) {
        var result = new CompletableFuture<ClientConnection>();
        var _ = result.exceptionally(_ -> {
            peer.noteFailure();
            return null;
        });
        // Looking a host's name up blocks, so it stays off the event loops.
        Thread.ofVirtual().name("dial").start(() -> {
            InetSocketAddress target = route.address().resolve();
            connect(target, bindingFor(target, source), lane, channel -> greet(channel, route, peer, result), result);
        });
        return result;
    }

    void every(Duration interval, Runnable task) {
        var _ = loops.scheduleWithFixedDelay(task, interval.toMillis(), interval.toMillis(), MILLISECONDS);
    }

    @Override
    public void close() {
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
        }
        // Otherwise it could hand a new connection to a loop that has already ended.
        var _ = listener.close().awaitUninterruptibly();
        stopLoops();
    }

    private void stopLoops() {
        loops.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
        handshakeThreads.close();
    }

    /**
     * What a dial must bind to in order to leave from the source's address, or null if it does so anyway. A bound port serves one
     * connection, whatever its target, and once half are taken the search for a free one costs milliseconds (journal 4381).
     */
    static @Nullable InetSocketAddress bindingFor(InetSocketAddress target, InetSocketAddress source) {
        if (source.getAddress().isAnyLocalAddress() || target.isUnresolved()) {
            return null;
        }
        // This sends nothing. It only has the kernel choose a route.
        try (DatagramChannel probe = DatagramChannel.open()) {
            return probe.connect(target).socket().getLocalAddress().equals(source.getAddress()) ? null : source;
        } catch (IOException _) {
            return source;
        }
    }

    private synchronized void connect(
            InetSocketAddress target,
            @Nullable InetSocketAddress from,
            TrafficClass lane,
            Consumer<Channel> setUp,
            CompletableFuture<?> result) {
        if (closed) {
            result.completeExceptionally(new IOException("this node is closing"));
            return;
        }
        var _ = new Bootstrap()
                .group(loops)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
                .option(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
                .option(ChannelOption.IP_TOS, lane.trafficClass())
                // Once this end has closed, or its process has died, the kernel would retransmit its requests for
                // minutes.
                .option(ChannelOption.SO_LINGER, 0)
                .handler(initializer(setUp))
                .connect(target, from)
                .addListener(connected -> {
                    if (!connected.isSuccess()) {
                        result.completeExceptionally(connected.cause());
                    }
                });
    }

    RefusedPeers refusedPeers() {
        return refusedPeers;
    }

    private Channel bind(Address address) throws IOException {
        var binding = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, NOT_READING)
                .childHandler(initializer(this::challenge))
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            stopLoops();
            throw new IOException("cannot listen for peers on " + address + ": " + binding.cause(), binding.cause());
        }
        return binding.channel();
    }

    private void greet(Channel channel, Peer.Route route, Peer peer, CompletableFuture<ClientConnection> result) {
        var _ = shakeHands(channel, Role.DIALLER).whenComplete((other, failure) -> {
            refusedPeers.noteHandshake(route.address(), failure);
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (route.node() != null && !route.node().equals(other.node())) {
                result.completeExceptionally(new IOException("another member, " + other.node() + ", answers there"));
                var _ = channel.close();
            } else {
                var connection = new ClientConnection(
                        channel,
                        other.node(),
                        peer,
                        tickers.computeIfAbsent(
                                channel.eventLoop(), loop -> new ReplyTimeoutTimer(loop, services.lag())),
                        services.lag(),
                        table);
                channel.pipeline().addLast(connection);
                peer.answeredAs(other.node());
                result.complete(connection);
            }
        });
    }

    private void challenge(Channel channel) {
        synchronized (strangers) {
            strangers.add(channel);
            if (strangers.size() > MAX_STRANGERS) {
                var _ = strangers.removeFirst().close();
            }
        }
        var _ = shakeHands(channel, Role.LISTENER).whenComplete((other, failure) -> {
            synchronized (strangers) {
                strangers.remove(channel);
            }
            if (failure != null) {
                rejections.increment();
                return;
            }
            channel.pipeline().addLast(new ServerConnection(channel, other, services));
            onIntroduction.accept(other);
        });
    }

    private CompletableFuture<Party> shakeHands(Channel channel, Role role) {
        var handshake = new Handshake(role, self, secret);
        Executor arithmetic = handshakeThreads.of(channel);
        tls.map(keys -> role == Role.DIALLER
                        ? keys.forDialler(channel.alloc(), arithmetic)
                        : keys.forListener(channel.alloc(), arithmetic))
                .ifPresent(channel.pipeline()::addLast);
        channel.pipeline().addLast(new FrameDecoder(), handshake);
        return handshake.peer();
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> action) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                channel.config()
                        .setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), (int) QUIET.toSeconds());
                action.accept(channel);
            }
        };
    }
}
