package dev.driftwood.gateway.http;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Optional;

/**
 * Why a request gets an error in place of its answer. It is an {@link IOException} so that a body can throw it through
 * whoever is reading.
 */
public final class RequestFailure extends IOException {
    private static final long serialVersionUID = 1;

    static final int RETRY_AFTER_SECONDS = 1;

    private final ErrorCode code;
    private final String explanation;
    private final LinkedHashMap<String, String> headers = new LinkedHashMap<>();

    RequestFailure(ErrorCode code, String explanation) {
        super(explanation);
        this.code = code;
        this.explanation = explanation;
    }

    public static RequestFailure noMemory() {
        return ErrorCode.SLOW_DOWN.because(
                "This node has no memory to spare. Nothing was done: try again, here or at another node.");
    }

    /** It is an answer and not a bug, and an overloaded node makes thousands a second. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    public ErrorCode code() {
        return code;
    }

    /** What went wrong and what to do about it, for the client to read. */
    public String explanation() {
        return explanation;
    }

    /** Adds a header to the error response. */
    public RequestFailure with(String name, String value) {
        headers.put(name, value);
        return this;
    }

    public Optional<String> header(String name) {
        return Optional.ofNullable(headers.get(name));
    }

    /** The error response, around a body in the caller's dialect. */
    public Response toResponse(String contentType, byte[] body) {
        var response = Response.of(code.status(), contentType, body);
        if (code.status() == 429 || code.status() == 503) {
            response.with("Retry-After", RETRY_AFTER_SECONDS);
        }
        headers.forEach(response::with);
        return response;
    }
}
