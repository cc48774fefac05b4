package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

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
        if (expires.size() > 1 || !expires.stream().allMatch(time -> time.matches("\\d{1,15}"))) {
            throw ErrorCode.INVALID_ARGUMENT.because("The parameter expires is one time, in Unix seconds.");
        }
        return expires.stream().findFirst().map(Long::parseLong).map(Instant::ofEpochSecond);
    }

    static Credentials signerOf(RequestTarget target, Credentials owner, Instant now) throws RequestFailure {
        String sent = target.rawPath() + "?" + target.rawQuery();
        int end = sent.lastIndexOf(SIGNATURE);
        if (end < target.rawPath().length()
                || target.all("key").size() != 1
                || target.all("signature").size() != 1) {
            throw ErrorCode.ACCESS_DENIED.because("A rendition's URL has one key, and ends with its signature.");
        }
        Credentials signer = owner.named(target.parameter("key").orElseThrow());
        if (!SignatureHashes.matches(
                sent.substring(end + SIGNATURE.length()), signatureOf(sent.substring(0, end), signer))) {
            throw SignatureHashes.wrongSignature();
        }
        if (expiryOf(target).filter(now::isAfter).isPresent()) {
            throw ErrorCode.ACCESS_DENIED.because("The URL has expired.");
        }
        return signer;
    }

    /** In a request's head, each character stands for one byte. */
    private static String signatureOf(String signed, Credentials signer) {
        return HexFormat.of()
                .formatHex(SignatureHashes.hmac(
                        "HmacSHA256", signer.secretKey().getBytes(UTF_8), signed.getBytes(ISO_8859_1)));
    }
}
