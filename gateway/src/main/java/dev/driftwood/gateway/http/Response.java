package dev.driftwood.gateway.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.util.Optional;

/** A status and headers, and a body. */
public final class Response {
    /** The length of a body that ends when its writer returns. It is sent in chunks. */
    public static final long UNKNOWN_LENGTH = -1;

    private static final int HALF_A_REGION_BYTES = 512 << 10;

    private final int status;
    private final HttpHeaders headers =
            DefaultHttpHeadersFactory.headersFactory().newHeaders();
    private final Body body;
    private Optional<QuickRefusal> quickRefusal = Optional.empty();

    /** Produces a streamed body. */
    @FunctionalInterface
    public interface BodyWriter {
        void write(ResponseBody body) throws IOException;
    }

    /** @param heldBytes the memory that it takes until it has been sent. A streamed body's writer admits its own */
    record Body(long length, long heldBytes, Optional<ByteString> inMemory, BodyWriter writer) {}

    private Response(int status, Body body) {
        this.status = status;
        this.body = body;
    }

    public static Response empty(int status) {
        return streamed(status, 0, _ -> {});
    }

    public static Response of(int status, String contentType, byte[] body) {
        return of(status, contentType, UnsafeByteOperations.unsafeWrap(body));
    }

    public static Response of(int status, String contentType, ByteString body) {
        // A large array takes whole regions of the heap, and the piece that is being sent is copied.
        long held = (long) body.size()
                + Math.min(
                        body.size(),
                        body.size() < HALF_A_REGION_BYTES ? ResponseBody.PIECE_BYTES : 2 * HALF_A_REGION_BYTES);
        return new Response(status, new Body(body.size(), held, Optional.of(body), out -> out.writeWhole(body)))
                .with("Content-Type", contentType);
    }

    /**
     * Nothing goes out before the writer's first piece, so until then it may throw and leave room for another response.
     * It is not called for {@code HEAD}, nor for an empty body.
     */
    public static Response streamed(int status, long length, BodyWriter writer) {
        return new Response(status, new Body(length, 0, Optional.empty(), writer));
    }

    /** Sets a header. */
    public Response with(String name, Object value) {
        headers.set(name, value);
        return this;
    }

    /** Sets a header, unless it has been set. */
    public Response withDefault(String name, Object value) {
        return headers.contains(name) ? this : with(name, value);
    }

    public Optional<String> header(String name) {
        return Optional.ofNullable(headers.get(name));
    }

    /** For a refusal that its connection's next requests are likely to get too. */
    public Response repeatedBy(QuickRefusal refusal) {
        quickRefusal = Optional.of(refusal);
        return this;
    }

    public Optional<QuickRefusal> quickRefusal() {
        return quickRefusal;
    }

    public int status() {
        return status;
    }

    /** It is empty for a body that is streamed. */
    public Optional<ByteString> bodyInMemory() {
        return body.inMemory();
    }

    HttpHeaders headers() {
        return headers;
    }

    Body body() {
        return body;
    }
}
