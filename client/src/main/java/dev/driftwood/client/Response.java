package dev.driftwood.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.util.Optional;

/** A whole HTTP reply, whatever its status. */
public record Response(HttpResponse<byte[]> http) {
    private static final int QUOTED_CHARACTERS = 500;

    public int status() {
        return http.statusCode();
    }

    public boolean ok() {
        return status() / 100 == 2;
    }

    /** Whether the status says that the cluster is busy or lacks a majority, so that a later try may succeed. */
    public boolean worthRetrying() {
        return worthRetrying(status());
    }

    static boolean worthRetrying(int status) {
        return status == 429 || status == 503 || status == 504;
    }

    /** This response if it is a success. */
    public Response orThrow() {
        if (!ok()) {
            throw new RequestException(toString(), null);
        }
        return this;
    }

    public Optional<String> header(String name) {
        return http.headers().firstValue(name);
    }

    public byte[] body() {
        return http.body();
    }

    public String text() {
        return new String(body(), UTF_8);
    }

    public JsonNode json() {
        return JsonText.parse(text())
                .orElseThrow(() -> new RequestException("not the JSON that was expected: " + this, null));
    }

    @Override
    public String toString() {
        String quoted = new String(body(), 0, Math.min(body().length, QUOTED_CHARACTERS), UTF_8);
        return http.request().method() + " " + http.uri() + " answered " + status() + ": " + quoted.strip();
    }
}
