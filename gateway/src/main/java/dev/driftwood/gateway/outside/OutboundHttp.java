package dev.driftwood.gateway.outside;

import dev.driftwood.invocation.outside.HttpUrl;
import dev.driftwood.invocation.outside.OutsideClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.ChainElement;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.MessageConstraintException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Calls the hosts of one list, on the calling thread. It follows no redirect, repeats nothing and keeps no cookie.
 *
 * <p>An address is checked where it is looked up, and the connection is made to that very address. So a name cannot change in between.
 */
public final class OutboundHttp implements AutoCloseable {
    /** Nodes refuse a header of this kind, so the cluster cannot be reached through a load balancer either. */
    private static final String INVOCATION_HEADER = "Driftwood-Invocation";

    /** A further request waits for a connection, within its own time. */
    private static final int MAX_CONNECTIONS = 2048;

    private static final int MAX_CONNECTIONS_TO_A_HOST = 1024;
    private static final String LAST_TOUCH = "last touch";

    private static final RequestConfig PLAIN = RequestConfig.custom()
            .setAuthenticationEnabled(false)
            .setProtocolUpgradeEnabled(false)
            .build();

    /** Its message says what happened, and quotes nothing that the other side sent. */
    static final class Unanswered extends IOException {
        final boolean isTimeout;

        Unanswered(String message, boolean isTimeout) {
            super(message);
            this.isTimeout = isTimeout;
        }
    }

    /** How large the head of a reply may be. */
    public record ReplyLimits(int headers, int lineBytes) {
        static final ReplyLimits USUAL = new ReplyLimits(100, 8 << 10);

        /** For another store, whose objects may have as many headers as a put here can bring. */
        public static final ReplyLimits OF_A_STORE = new ReplyLimits(1200, 16 << 10);
    }

    /** A host has an address that no request may go to. */
    public static final class ForbiddenAddress extends UnknownHostException {}

    interface Reader<T> {
        /** What it leaves unread is dropped with the connection. */
        T read(ClassicHttpResponse reply) throws IOException;
    }

    /** Finishes a request once its connection stands, which may be seconds after it was made. */
    interface LastTouch {
        LastTouch NONE = _ -> {};

        void apply(HttpRequest request) throws Unanswered;
    }

    private final AllowedHosts hosts;
    private final ReplyLimits limits;
    private final Predicate<InetSocketAddress> isOwnPort;

    /** It has a thread, and loads the trusted certificates, so a node that calls nobody does not make it. */
    private @Nullable CloseableHttpClient http;

    public OutboundHttp(AllowedHosts hosts, Predicate<InetSocketAddress> isOwnPort) {
        this(hosts, isOwnPort, ReplyLimits.USUAL);
    }

    public OutboundHttp(AllowedHosts hosts, Predicate<InetSocketAddress> isOwnPort, ReplyLimits limits) {
        this.limits = limits;
        this.hosts = hosts;
        this.isOwnPort = isOwnPort;
    }

    HttpUriRequestBase request(String method, String text, String invocation) throws Unanswered {
        HttpUrl url = HttpUrl.parse(text).orElseThrow();
        if (!hosts.lists(url)) {
            throw new Unanswered(hosts.whyNot(url), false);
        }
        var request = new HttpUriRequestBase(method, url.uri());
        request.setHeader(INVOCATION_HEADER, invocation);
        return request;
    }

    /** For the owner, who needs no list of hosts, and whose reply may take any time. Cancel the request unless its reply is read to the end. */
    public ClassicHttpResponse open(HttpUriRequestBase request, Duration longestSilence) throws IOException {
        Timeout limit = Timeout.ofMilliseconds(Math.max(1, longestSilence.toMillis()));
        request.setConfig(RequestConfig.copy(PLAIN).setResponseTimeout(limit).build());
        CloseableHttpClient client = client();
        var headless = new CompletableFuture<>().orTimeout(longestSilence.toNanos(), TimeUnit.NANOSECONDS);
        var _ = headless.exceptionally(_ -> request.cancel());
        try {
            return client.executeOpen(null, request, null);
        } catch (RuntimeException e) {
            throw request.isCancelled()
                    ? new InterruptedIOException("it did not answer in time")
                    : new Unanswered(whyBroken(e), false);
        } finally {
            headless.complete(null);
        }
    }

    /** The patience runs from the wait for a connection to the reader's end. Only the look-up of a name can outlast it. */
    <T> T exchange(HttpUriRequestBase request, LastTouch lastTouch, Duration patience, Reader<T> reader)
            throws Unanswered {
        if (!patience.isPositive()) {
            throw new Unanswered("No time was left to send it.", true);
        }
        CloseableHttpClient client = client();
        CompletableFuture<?> ended = abortAfter(patience, request);
        HttpClientContext context = HttpClientContext.create();
        context.setAttribute(LAST_TOUCH, lastTouch);
        try {
            return reader.read(client.executeOpen(null, request, context));
        } catch (OutsideClient.Stopped | Unanswered stopped) {
            throw stopped;
        } catch (ForbiddenAddress _) {
            throw new Unanswered("Its address is one that " + hosts.setting() + " cannot or does not allow.", false);
        } catch (IOException | RuntimeException e) {
            throw ended.isCompletedExceptionally()
                    ? new Unanswered("It did not answer within " + patience.toMillis() + " ms.", true)
                    : new Unanswered(whyBroken(e), false);
        } finally {
            ended.complete(null);
        }
    }

    /** The library throws unchecked exceptions too, as for a malformed status line, or a request that is cancelled as it connects. */
    private String whyBroken(Exception failure) {
        String why = failure instanceof MessageConstraintException
                ? "a reply needs a status, and at most " + limits.headers() + " headers of " + limits.lineBytes()
                        + " bytes"
                : failure.getClass().getSimpleName();
        return "It could not be reached, or broke off (" + why + ").";
    }

    /** Completing the result aborts the request at once. That does nothing to one whose reply has been read. */
    static CompletableFuture<?> abortAfter(Duration time, HttpUriRequestBase request) {
        var ended = new CompletableFuture<>().orTimeout(time.toNanos(), TimeUnit.NANOSECONDS);
        var _ = ended.whenComplete((_, _) -> request.cancel());
        return ended;
    }

    private synchronized CloseableHttpClient client() {
        if (http == null) {
            var connections = PoolingHttpClientConnectionManagerBuilder.create()
                    .setDnsResolver(new CheckingResolver())
                    .setMaxConnTotal(MAX_CONNECTIONS)
                    .setMaxConnPerRoute(MAX_CONNECTIONS_TO_A_HOST)
                    .setDefaultConnectionConfig(ConnectionConfig.custom()
                            .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                            .build())
                    .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                            .http1Config(Http1Config.custom()
                                    .setMaxHeaderCount(limits.headers())
                                    .setMaxEmptyLineCount(1)
                                    .setMaxLineLength(limits.lineBytes())
                                    .build())
                            .build());
            http = HttpClients.custom()
                    .setConnectionManager(connections.build())
                    .setDefaultRequestConfig(PLAIN)
                    .setUserAgent("Driftwood")
                    .addExecInterceptorAfter(ChainElement.CONNECT.name(), LAST_TOUCH, (request, scope, chain) -> {
                        if (scope.clientContext.getAttribute(LAST_TOUCH) instanceof LastTouch lastTouch) {
                            lastTouch.apply(request);
                        }
                        return chain.proceed(request, scope);
                    })
                    .evictIdleConnections(TimeValue.ofSeconds(30))
                    .disableRedirectHandling()
                    .disableAutomaticRetries()
                    .disableCookieManagement()
                    .disableContentCompression()
                    .build();
        }
        return http;
    }

    private final class CheckingResolver extends SystemDefaultDnsResolver {
        @Override
        public List<InetSocketAddress> resolve(String host, int port) throws UnknownHostException {
            List<InetSocketAddress> found = Stream.of(InetAddress.getAllByName(host))
                    .map(address -> new InetSocketAddress(address, port))
                    .toList();
            if (found.stream().anyMatch(address -> !hosts.mayResolve(host, address) || isOwnPort.test(address))) {
                throw new ForbiddenAddress();
            }
            return found;
        }
    }

    @Override
    public synchronized void close() {
        if (http != null) {
            http.close(CloseMode.IMMEDIATE);
        }
    }
}
