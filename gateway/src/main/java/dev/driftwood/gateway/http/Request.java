package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.BudgetOwner;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * What a client sent.
 *
 * @param length the body's length in bytes, or -1 if the client did not say
 * @param body read it to its end before acting on it: that is where a truncated or forged body throws
 * @param clientsClock in nanoseconds. It runs only while the client keeps this node waiting
 */
public record Request(
        String method,
        RequestTarget target,
        HttpHeaders headers,
        long length,
        InputStream body,
        LongSupplier clientsClock) {
    private static final int MAX_TRACEPARENT_LENGTH = 128;
    private static final int READ_STEP_BYTES = 1024;

    /** The bytes, in a buffer that grows, and what is parsed from them. */
    private static final int MEMORY_PER_BYTE = 4;

    /** A header's value; repeated headers are joined by commas. */
    public Optional<String> header(String name) {
        return headers.contains(name) ? Optional.of(String.join(",", headers.getAll(name))) : Optional.empty();
    }

    /** Text as a header holds it: one character for each byte of UTF-8. Only blanks of ASCII are cut from its ends. */
    public static String asHeaderValue(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1).strip();
    }

    /** The W3C trace context, or empty. The tracing SDK ignores one that is malformed, so this only bounds its length. */
    public String traceparent() {
        return header("traceparent")
                .filter(text -> text.length() <= MAX_TRACEPARENT_LENGTH)
                .orElse("");
    }

    public boolean isRead() {
        return method.equals("GET") || method.equals("HEAD");
    }

    public Request withHead(RequestTarget target, HttpHeaders headers) {
        return new Request(method, target, headers, length, body, clientsClock);
    }

    public Request withBody(long length, InputStream body) {
        return new Request(method, target, headers, length, body, clientsClock);
    }

    /** The whole of a small body, in memory. One that announces more than the limit is refused unread. */
    public byte[] readBody(int maxBytes) throws IOException {
        if (length <= maxBytes) {
            byte[] bytes = readStart(maxBytes);
            if (body.read() < 0) {
                return bytes;
            }
        }
        throw tooLarge(maxBytes);
    }

    /** The body's first bytes, which are charged to the connection as they arrive, until the request ends. */
    public byte[] readStart(int maxBytes) throws IOException {
        var start = new ByteArrayOutputStream();
        var step = new byte[READ_STEP_BYTES];
        while (start.size() < maxBytes) {
            int count = body.read(step, 0, Math.min(step.length, maxBytes - start.size()));
            if (count < 0) {
                break;
            }
            hold((long) MEMORY_PER_BYTE * count);
            start.write(step, 0, count);
        }
        return start.toByteArray();
    }

    /** Charges memory to the connection until the request ends. Call it before anything has been changed. */
    public void hold(long bytes) throws RequestFailure {
        if (BudgetOwner.current() instanceof ClientMemoryAccount client && !client.holdForRequest(bytes)) {
            throw RequestFailure.noMemory();
        }
    }

    /** Like {@link #readBody}, for a caller that holds a lease for the body. */
    public byte[] readAdmittedBody(int maxBytes) throws IOException {
        if (length <= maxBytes) {
            byte[] bytes = body.readNBytes(length < 0 ? maxBytes : (int) length);
            if (body.read() < 0) {
                return bytes;
            }
        }
        throw tooLarge(maxBytes);
    }

    /** For a body that is not kept in memory. Reading beyond the limit throws. */
    public InputStream bodyOfAtMost(int maxBytes) throws RequestFailure {
        if (length > maxBytes) {
            throw tooLarge(maxBytes);
        }
        return new InputStream() {
            private long total;

            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 0xFF;
            }

            @Override
            public int read(byte[] into, int offset, int most) throws IOException {
                int count = body.read(into, offset, most);
                total += Math.max(0, count);
                if (total > maxBytes) {
                    throw tooLarge(maxBytes);
                }
                return count;
            }
        };
    }

    public static RequestFailure tooLarge(int maxBytes) {
        return ErrorCode.REQUEST_TOO_LARGE.because("The body may have at most " + maxBytes + " bytes.");
    }
}
