package dev.driftwood.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs URLs with which anybody can fetch a function's output for one object. It never talks to the cluster. A URL is
 * a path and a query, to be put after the address of any node or of a CDN. Thread-safe.
 */
public final class RenditionSigner {
    private static final String HMAC = "HmacSHA256";

    /** Text that the cluster will not take for a number, a list or any other JSON, and that so needs no quotes. */
    private static final Pattern PLAIN_TEXT = Pattern.compile("(?!true|false|null)[A-Za-z].*", Pattern.DOTALL);

    /** Browsers resolve these before they send a URL, unless their slashes are escaped. */
    private static final Pattern DOT_SEGMENT = Pattern.compile("/\\.\\.?(/|\\z)");

    private final String accessKey;
    private final SecretKeySpec secretKey;

    public RenditionSigner(String accessKey, String secretKey) {
        this.accessKey = accessKey;
        this.secretKey = new SecretKeySpec(secretKey.getBytes(UTF_8), HMAC);
    }

    /**
     * The same arguments always give the same URL, which works until the key is revoked.
     *
     * @param source {@code BUCKET/KEY}
     * @param options the function's other arguments, without an {@code output}
     */
    public String sign(String function, String source, Map<String, ?> options) {
        return sign(function, source, options, "");
    }

    public String sign(String function, String source, Map<String, ?> options, Instant expires) {
        return sign(function, source, options, "expires=" + expires.getEpochSecond() + "&");
    }

    private String sign(String function, String source, Map<String, ?> options, String expiry) {
        var url = new StringBuilder("/v1/render/" + UrlEscaping.escape(function) + "/");
        String path = UrlEscaping.escape(source);
        url.append(DOT_SEGMENT.matcher(source).find() ? path : path.replace("%2F", "/"))
                .append('?');
        new TreeMap<>(options).forEach((name, value) -> {
            String text =
                    value instanceof String plain && PLAIN_TEXT.matcher(plain).matches()
                            ? plain
                            : JsonText.write(value);
            url.append(UrlEscaping.escape(name))
                    .append('=')
                    .append(UrlEscaping.escape(text))
                    .append('&');
        });
        url.append(expiry).append("key=").append(UrlEscaping.escape(accessKey));
        return url + "&signature=" + signatureOf(url.toString());
    }

    private String signatureOf(String text) {
        try {
            var mac = Mac.getInstance(HMAC);
            mac.init(secretKey);
            return HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has " + HMAC, e);
        }
    }
}
