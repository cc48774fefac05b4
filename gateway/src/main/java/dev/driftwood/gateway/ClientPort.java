package dev.driftwood.gateway;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.HttpHandler;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.net.tls.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A process's port for clients. One process may be several members in turn, each with its own {@link Gateway}, and the port stays open
 * between them. One thread makes all the calls.
 */
public final class ClientPort implements AutoCloseable {
    /** For the responses that have begun when a member ends. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final Set<String> READS = Set.of("GET", "HEAD", "OPTIONS");

    private final InetSocketAddress address;
    private final Optional<Tls> tls;
    private final HttpLimits limits;
    private final MonotonicClock clock;
    private volatile HttpHandler handler = _ -> {};
    private volatile BooleanSupplier isStarved = () -> false;
    private @Nullable HttpServer server;

    /** It listens only from its first member on. */
    public ClientPort(InetSocketAddress address, Optional<Tls> tls, long connectionBytes, MonotonicClock clock) {
        this.address = address;
        this.tls = tls;
        this.limits = HttpLimits.within(connectionBytes);
        this.clock = clock;
    }

    HttpServer serve(HttpHandler member, BooleanSupplier isMemberStarved) throws IOException {
        handler = member;
        isStarved = isMemberStarved;
        if (server == null) {
            server = new HttpServer(
                    address, tls, limits, exchange -> handler.handle(exchange), () -> isStarved.getAsBoolean());
        }
        return server;
    }

    /** Once this returns, no client hears from the member, which may have ended because its disk is an old copy. */
    void withdraw(BiFunction<RequestFailure, HttpExchange, Response> render) {
        isStarved = () -> false;
        handler = exchange -> exchange.send(render.apply(nothingDone(), exchange));
        Objects.requireNonNull(server)
                .failUnfinished(
                        exchange ->
                                render.apply(READS.contains(exchange.method()) ? nothingDone() : inDoubt(), exchange),
                        Deadline.after(clock, GRACE));
    }

    private static RequestFailure nothingDone() {
        return ErrorCode.SERVICE_UNAVAILABLE.because(
                "This node is stopping or starting afresh. Nothing was done: try again, here or at another node.");
    }

    private static RequestFailure inDoubt() {
        return ErrorCode.OUTCOME_UNKNOWN.because(
                "This node is stopping or starting afresh. The request may have applied, and may still apply.");
    }

    @Override
    public void close() {
        if (server != null) {
            server.close();
        }
    }
}
