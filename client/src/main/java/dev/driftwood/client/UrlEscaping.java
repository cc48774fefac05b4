package dev.driftwood.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;

/** Percent-encodes everything that a browser or a proxy might otherwise rewrite. */
final class UrlEscaping {
    private UrlEscaping() {}

    /** @throws IllegalArgumentException for half of a surrogate pair, which would become a question mark */
    static String escape(String text) {
        if (!UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException("half of a surrogate pair is not Unicode text: " + text);
        }
        return URLEncoder.encode(text, UTF_8)
                .replace("+", "%20")
                .replace("*", "%2A")
                .replace("%7E", "~");
    }
}
