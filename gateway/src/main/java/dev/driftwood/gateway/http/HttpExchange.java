package dev.driftwood.gateway.http;

import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** One request and the means to answer it. It belongs to the connection's thread, but see {@link #canBeAnsweredInChunks}. */
public final class HttpExchange {
    /** The most that a connection buffers of a body that is being read. Handlers take it from their budget. */
    public static final int BODY_BUFFER_BYTES = 3 * InboundMessageQueue.WIDE_WINDOW_BYTES;

    static final String ID_HEADER = "x-amz-request-id";

    /** Errors, and the replies that confirm a write, are smaller than this, and so never lack room. */
    private static final int UNCHARGED_REPLY_BYTES = 12 << 10;

    private static final Pattern HOST_AND_PORT =
            Pattern.compile("([\\w.~-]+|\\[[\\p{XDigit}:.]+(%[\\w.-]+)?])(:\\d{0,5})?");

    private final HttpRequest head;
    private final boolean isEncrypted;
    private final RequestBody body;
    private final BlockingSocketWriter outbox;
    private final ClientMemoryAccount client;
    private final BooleanSupplier isLast;
    private final String id = newId();
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private Optional<RecentRefusals.Refusal> repeatable = Optional.empty();
    private int status;
    private boolean keepAlive;
    private boolean complete;

    HttpExchange(
            HttpRequest head,
            boolean isEncrypted,
            RequestBody body,
            BlockingSocketWriter outbox,
            ClientMemoryAccount client,
            BooleanSupplier isLast) {
        this.client = client;
        this.isLast = isLast;
        this.head = head;
        this.isEncrypted = isEncrypted;
        this.body = body;
        this.outbox = outbox;
    }

    static String newId() {
        return HexFormat.of()
                .withUpperCase()
                .toHexDigits(ThreadLocalRandom.current().nextLong());
    }

    /** The request, unless its path or query cannot be decoded. */
    public Request request() throws RequestFailure {
        // A signature must cover the host that decides the bucket.
        RequestTarget.authorityIn(head.uri())
                .ifPresent(authority -> head.headers().set("Host", authority));
        boolean isHttps = isEncrypted || head.headers().contains("X-Forwarded-Proto", "https", true);
        boolean mayBeALink = method().equals("GET") || method().equals("HEAD");
        RequestTarget target = (mayBeALink ? RequestTarget.parseLink(head.uri()) : RequestTarget.parse(head.uri()))
                .at(host().isEmpty() ? "" : (isHttps ? "https://" : "http://") + host());
        return new Request(method(), target, head.headers(), body.declaredLength(), body, body::awaitedNanos);
    }

    /** As in RFC 9112, section 3.2. A host can name a bucket, so a proxy and this node must not read it in two ways. */
    public void requireOneHost() throws RequestFailure {
        List<String> hosts = head.headers().getAll("Host");
        if (hosts.size() > 1 || (hosts.isEmpty() && !head.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
            throw ErrorCode.INVALID_REQUEST.because("A request needs exactly one Host header.");
        }
        if (!hosts.stream().allMatch(HOST_AND_PORT.asMatchPredicate())
                || !RequestTarget.authorityIn(head.uri()).stream().allMatch(HOST_AND_PORT.asMatchPredicate())) {
            throw ErrorCode.INVALID_REQUEST.because("A request's host is a name or an address, and perhaps a port.");
        }
    }

    /** A clock that runs only while the client keeps this node waiting. */
    public long awaitedNanos() {
        return body.awaitedNanos();
    }

    /** Random. The response carries it, and so does whatever the node logs about the request. */
    public String id() {
        return id;
    }

    /** The page that made a browser send the request. */
    public Optional<String> origin() {
        return Optional.ofNullable(head.headers().get("Origin"));
    }

    public String method() {
        return head.method().name();
    }

    /** The host of an absolute target, or else the {@code Host} header, which HTTP/1.0 may leave out. */
    public String host() {
        return RequestTarget.authorityIn(head.uri())
                .orElseGet(() -> head.headers().get("Host", ""));
    }

    /** The path as it was sent, for when the request cannot be decoded. */
    public String rawPath() {
        return RequestTarget.withoutOrigin(head.uri()).split("\\?", 2)[0];
    }

    /** The status that was sent, or 0 while the response can still be chosen. */
    public int status() {
        return status;
    }

    /** The sender has proved to hold a key, so it is not confined to the strangers' part of each budget. */
    public void noteKey() {
        client.setStranger(false);
    }

    /** Moves past the end of a request that has no body. */
    public void skipEmptyBody() {
        if (body.declaredLength() == 0) {
            var _ = body.skipRest();
        }
    }

    /** Whether the client knows chunks, and its request has been read. Another thread may ask this, and if so, may send the response. */
    public boolean canBeAnsweredInChunks() {
        return head.protocolVersion().equals(HttpVersion.HTTP_1_1) && body.isComplete();
    }

    /**
     * Charges the response to the connection until it has been sent. The answer to {@code HEAD} leaves the body out.
     *
     * @throws RequestFailure if there is no room for it, which leaves room for an error
     */
    public void send(Response response) throws IOException {
        // Headers that come from an object's metadata are in memory as that too.
        long bytes = response.body().heldBytes() + 2 * ClientMemoryAccount.bytesOf(response.headers());
        if (bytes > UNCHARGED_REPLY_BYTES && !client.holdForRequest(bytes)) {
            throw noRoomFor(response);
        }
        long length = response.body().length();
        if (length == 0 || head.method().equals(HttpMethod.HEAD)) {
            outbox.sendWhole(commit(response), ByteBuffer.allocate(0));
            complete = true;
        } else {
            var responseBody = new ResponseBody(outbox, () -> commit(response), length);
            response.body().writer().write(responseBody);
            complete = responseBody.finish();
        }
    }

    /** A request that may have changed something must not be told that nothing was done. */
    private RequestFailure noRoomFor(Response response) {
        if (head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD)) {
            return RequestFailure.noMemory();
        }
        RequestFailure unknown = ErrorCode.OUTCOME_UNKNOWN.because(
                "This node has no memory to spare for the reply. The request may have applied.");
        response.header("Location").ifPresent(where -> unknown.with("Location", where));
        return unknown;
    }

    Optional<RecentRefusals.Refusal> repeatableRefusal() {
        return repeatable;
    }

    boolean leavesConnectionReusable() {
        return complete && keepAlive;
    }

    /** Whether the caller is the first to ask, and so may respond. Any thread may ask. */
    boolean claim() {
        return !isClaimed.getAndSet(true);
    }

    private HttpResponse commit(Response response) throws IOException {
        if (status != 0) {
            throw new IllegalStateException("a second response to " + head.method() + " after status " + status);
        }
        if (!claim()) {
            throw new IOException("the request has been answered in its handler's place");
        }
        status = response.status();
        keepAlive = body.skipRest() && HttpUtil.isKeepAlive(head) && !isLast.getAsBoolean();
        HttpHeaders headers = response.headers().set("Date", HttpDates.format(Instant.now()));
        repeatable = response.quickRefusal().map(judge -> RecentRefusals.Refusal.like(response, judge));
        headers.set(ID_HEADER, id);
        if (response.body().length() == Response.UNKNOWN_LENGTH) {
            if (head.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
                headers.set("Transfer-Encoding", "chunked");
            } else {
                // HTTP/1.0 has no chunks, so there the body ends with the connection.
                keepAlive = false;
            }
        } else if (status != HttpResponseStatus.NOT_MODIFIED.code() && status != HttpResponseStatus.NO_CONTENT.code()) {
            headers.set("Content-Length", response.body().length());
        }
        if (!keepAlive || !head.protocolVersion().isKeepAliveDefault()) {
            headers.set("Connection", keepAlive ? "keep-alive" : "close");
        }
        return new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), headers);
    }
}
