package dev.driftwood.invocation.outside;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Optional;

/** A URL that a node may be asked to call. It is parsed once, so that no second parser can find another host in its text. */
public record HttpUrl(URI uri) {
    private static final int MAX_PORT = 65_535;

    /** Empty unless it is an http or https URL in ASCII, without a user or a fragment. */
    public static Optional<HttpUrl> parse(String text) {
        try {
            return Optional.of(new URI(text))
                    .filter(_ -> text.matches("https?://\\p{Graph}+"))
                    .filter(url -> url.getHost() != null && url.getPort() <= MAX_PORT)
                    .filter(url -> url.getRawUserInfo() == null && url.getRawFragment() == null)
                    .map(HttpUrl::new);
        } catch (URISyntaxException _) {
            return Optional.empty();
        }
    }

    public String host() {
        return uri.getHost().toLowerCase(Locale.ROOT);
    }

    public int port() {
        return uri.getPort() >= 0 ? uri.getPort() : uri.getScheme().equals("https") ? 443 : 80;
    }

    public String origin() {
        return uri.getScheme() + "://" + host() + ":" + port();
    }

    public boolean isOnlyAnOrigin() {
        return uri.getRawPath().matches("/?") && uri.getRawQuery() == null;
    }
}
