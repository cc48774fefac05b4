package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The signature of a URL that lets anybody fetch one rendition.
 *
 * <pre>
 * /v1/render/FUNCTION/BUCKET/KEY?NAME=VALUE&amp;...&amp;key=ACCESS-KEY&amp;signature=HEX
 * |------------------ HMAC-SHA256 under the secret key -------|
 * </pre>
 *
 * It covers the bytes as they are sent, so a signer needs no canonical form. Unlike a presigned URL it does not cover the
 * host, so it works through a CDN and at any node.
 *
 * <p>Whatever follows the signature is passed over. For a CDN that sorts queries, {@code &signed=NAME,NAME,...} may follow it, and names the
 * signed parameters in the order in which they were signed. That list needs no signature, since a wrong one restores a query that nobody signed.
 */
public final class RenditionUrl {
    public static final String PREFIX = "/v1/render/";

    /** The parameters that belong to the URL and are no arguments of the function. */
    public static final List<String> PARAMETERS = List.of("expires", "key", "signature");

    private static final String SIGNATURE = "&signature=";
    private static final Pattern DOT_SEGMENT = Pattern.compile("/\\.\\.?(/|\\z)");

    /** What a request's line has room for. */
    private static final int MAX_LENGTH = 8000;

    private RenditionUrl() {}

    /** @param options escaped, each as {@code NAME=VALUE&} */
    public static String sign(
            String function, String source, String options, Optional<Instant> expires, Credentials signer)
            throws RequestFailure {
        String signed = PREFIX + PercentEncoding.encodePath(function) + "/" + escape(source) + "?" + options
                + expires.map(time -> "expires=" + time.getEpochSecond() + "&").orElse("")
                + "key=" + PercentEncoding.encode(signer.accessKey());
        String url = signed + SIGNATURE + signatureOf(signed, signer);
        if (url.length() > MAX_LENGTH) {
            throw ErrorCode.REQUEST_TOO_LARGE.because("These arguments are too long for a URL.");
        }
        return url;
    }

    /** Browsers resolve the segments {@code .} and {@code ..} before they send a URL, unless their slashes are escaped. */
    private static String escape(String source) {
        return DOT_SEGMENT.matcher(source).find() ? PercentEncoding.encode(source) : PercentEncoding.encodePath(source);
    }

    public static Optional<Instant> expiryOf(RequestTarget target) throws RequestFailure {
        List<String> expires = target.all("expires");
        if (expires.size() > 1 || !expires.stream().allMatch(time -> time.matches("\\d{1,11}"))) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The parameter expires is one time, in Unix seconds and not milliseconds.");
        }
        return expires.stream().findFirst().map(Long::parseLong).map(Instant::ofEpochSecond);
    }

    /** @param target has only the parameters that the signature covers */
    record Verified(RequestTarget target, Credentials signer) {}

    static Verified verify(RequestTarget sent, Credentials owner, Instant now) throws RequestFailure {
        Verified url = verify(sent, owner);
        if (expiryOf(url.target()).filter(now::isAfter).isPresent()) {
            throw ErrorCode.ACCESS_DENIED.because("The URL has expired.");
        }
        return url;
    }

    private static Verified verify(RequestTarget sent, Credentials owner) throws RequestFailure {
        List<String> pairs = List.of(sent.rawQuery().split("&", -1));
        try {
            return verify(
                    sent,
                    pairs.stream()
                            .takeWhile(pair -> !pair.startsWith("signature="))
                            .toList(),
                    owner);
        } catch (RequestFailure asSent) {
            // The list comes second, because a function may have an argument of that name.
            return verify(sent, named(sent.parameter("signed").orElseThrow(() -> asSent), pairs), owner);
        }
    }

    private static List<String> named(String names, List<String> pairs) throws RequestFailure {
        var byName = new HashMap<String, String>();
        for (String pair : pairs) {
            byName.putIfAbsent(PercentEncoding.decode(pair.split("=", 2)[0].replace('+', ' ')), pair);
        }
        return Stream.of(names.split(","))
                .distinct()
                .map(name -> byName.getOrDefault(name, ""))
                .toList();
    }

    private static Verified verify(RequestTarget sent, List<String> pairs, Credentials owner) throws RequestFailure {
        String signed = sent.rawPath() + "?" + String.join("&", pairs);
        RequestTarget target = sent.withParameters(RequestTarget.parse(signed).parameters());
        if (target.all("key").size() != 1 || target.has("signature") || !sent.has("signature")) {
            throw ErrorCode.ACCESS_DENIED.because("A rendition's URL has one key, and then its signature.");
        }
        Credentials signer = owner.named(target.parameter("key").orElseThrow());
        if (!SignatureHashes.matches(sent.parameter("signature").orElseThrow(), signatureOf(signed, signer))) {
            throw SignatureHashes.wrongSignature();
        }

        return new Verified(target, signer);
    }

    /** In a request's head, each character stands for one byte. */
    private static String signatureOf(String signed, Credentials signer) {
        return HexFormat.of()
                .formatHex(SignatureHashes.hmac(
                        "HmacSHA256", signer.secretKey().getBytes(UTF_8), signed.getBytes(ISO_8859_1)));
    }
}
