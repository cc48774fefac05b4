package dev.driftwood.gateway.notice;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The only places to which a node posts notices. Each entry is a host, for all of its ports, or {@code HOST:PORT}. */
public record NoticeHosts(List<String> entries) {
    /** The URL travels with every continuation of its invocation. */
    private static final int MAX_URL_LENGTH = 1024;

    private static final int MAX_PORT = 65_535;

    /** @throws IllegalArgumentException with a message for the operator */
    public static String parseEntry(String text) {
        if (!text.matches("([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:.]+])(:[1-9]\\d{0,4})?")) {
            throw new IllegalArgumentException(
                    "each looks like app.example.com or 10.0.0.7:8080, without a scheme, a star or a path");
        }
        return text.toLowerCase(Locale.ROOT);
    }

    /** The result is what must be called, so that no second parser can find another host in the text. */
    public URI check(String text) throws RequestFailure {
        URI url = parse(text)
                .orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because("A notice needs an http or https URL of at most "
                        + MAX_URL_LENGTH + " ASCII characters, without a user or a fragment."));
        String host = url.getHost().toLowerCase(Locale.ROOT);
        int port = url.getPort() >= 0 ? url.getPort() : url.getScheme().equals("https") ? 443 : 80;
        if (!entries.contains(host) && !entries.contains(host + ":" + port)) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The setting notify.hosts does not list " + host + ":" + port + ".");
        }
        return url;
    }

    private static Optional<URI> parse(String text) {
        try {
            return Optional.of(new URI(text))
                    .filter(_ -> text.length() <= MAX_URL_LENGTH && text.matches("https?://\\p{Graph}+"))
                    .filter(url -> url.getHost() != null && url.getPort() <= MAX_PORT)
                    .filter(url -> url.getRawUserInfo() == null && url.getRawFragment() == null);
        } catch (URISyntaxException _) {
            return Optional.empty();
        }
    }
}
