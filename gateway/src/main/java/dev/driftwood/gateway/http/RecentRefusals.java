package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The refusals that a server may repeat, on any of its connections, by their requests' targets and credentials. Thread-safe. */
final class RecentRefusals {
    /** After that a key or a function may have changed, so a request goes the whole way again. */
    private static final Duration MEMORY = Duration.ofSeconds(2);

    private static final int MOST = 128;
    private static final int MAX_LIKENESS_CHARS = 1024;

    private final MonotonicClock clock;
    private volatile Period period;

    private record Period(Map<String, Refusal> byLikeness, Deadline end) {}

    /** @param commonHead the status line and the headers that its repetitions share */
    record Refusal(String commonHead, QuickRefusal judge) {
        static Refusal like(Response first, QuickRefusal judge) {
            var head = new StringBuilder("HTTP/1.1 " + HttpResponseStatus.valueOf(first.status()) + "\r\n");
            first.headers().forEach(header -> head.append(header.getKey() + ": " + header.getValue() + "\r\n"));
            return new Refusal(head.toString(), judge);
        }

        ByteBuffer headFor(byte[] body) {
            String head = commonHead + HttpExchange.ID_HEADER + ": " + HttpExchange.newId() + "\r\nContent-Length: "
                    + body.length + "\r\n\r\n";
            return ByteBuffer.wrap(head.getBytes(ISO_8859_1));
        }
    }

    RecentRefusals(MonotonicClock clock) {
        this.clock = clock;
        period = new Period(Map.of(), Deadline.after(clock, Duration.ZERO));
    }

    synchronized void add(HttpRequest refused, Refusal refusal) {
        if (!hasAny()) {
            period = new Period(new ConcurrentHashMap<>(), Deadline.after(clock, MEMORY));
        }
        String likeness = likenessOf(refused);
        if (likeness.length() <= MAX_LIKENESS_CHARS && period.byLikeness().size() < MOST) {
            period.byLikeness().put(likeness, refusal);
        }
    }

    boolean hasAny() {
        return !period.end().hasPassed();
    }

    /** Call it only just after {@link #hasAny}. */
    Optional<Refusal> like(HttpRequest head) {
        return Optional.ofNullable(period.byLikeness().get(likenessOf(head)));
    }

    private static String likenessOf(HttpRequest head) {
        HttpHeaders headers = head.headers();
        return head.method() + " " + head.uri() + "\n" + headers.getAll(HttpHeaderNames.HOST) + "\n"
                + headers.getAll(HttpHeaderNames.AUTHORIZATION) + "\n" + headers.getAll("Prefer");
    }
}
