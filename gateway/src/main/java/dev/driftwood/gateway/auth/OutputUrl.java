package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Target;
import java.time.Instant;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * A URL that lets anybody fetch one function's output for one set of arguments, until it expires.
 *
 * <pre>
 * /v1/functions/NAME/output?arguments=JSON&amp;expires=UNIX-SECONDS&amp;key=ACCESS-KEY&amp;signature=HEX
 *
 * signature = HMAC-SHA256(secret key, "output-v1" LF NAME LF expires LF arguments)
 * </pre>
 *
 * Unlike a presigned URL it does not cover the host, so it works through a CDN and at any node.
 */
public record OutputUrl(String function, String arguments, Instant expires) {
    /** A request's line has room for this much, and an access key. */
    private static final int MAX_LENGTH = 7 * 1024;

    private static final Pattern PATH = Pattern.compile("/v1/functions/([\\w.-]+)/output");
    private static final int PARAMETERS = 4;

    public static OutputUrl of(Target target) throws RequestFailure {
        var path = PATH.matcher(target.path());
        String expires = target.parameter("expires").orElse("");
        if (!path.matches()
                || !expires.matches("\\d{1,12}")
                || target.parameters().size() != PARAMETERS) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "This URL takes arguments, expires, key and signature, once each.");
        }
        return new OutputUrl(
                path.group(1),
                target.parameter("arguments").orElse(""),
                Instant.ofEpochSecond(Long.parseLong(expires)));
    }

    /** The path and the query. */
    public String signedBy(Credentials signer) throws RequestFailure {
        String url = "/v1/functions/" + PercentEncoding.encode(function) + "/output?arguments="
                + PercentEncoding.encode(arguments) + "&expires=" + expires.getEpochSecond() + "&key="
                + PercentEncoding.encode(signer.accessKey()) + "&signature=" + signature(signer);
        if (url.length() > MAX_LENGTH) {
            throw ErrorCode.REQUEST_TOO_LARGE.because("These arguments are too long for a URL.");
        }
        return url;
    }

    /** The same for every request with this URL, and no secret. */
    public String digest() {
        return Hashes.sha256Hex(signedText());
    }

    static boolean isSigned(Target target) {
        return target.has("signature") && PATH.matcher(target.path()).matches();
    }

    static Credentials signerOf(Request request, Credentials owner, UrlLifetime allowed, Instant now)
            throws RequestFailure {
        OutputUrl url = of(request.target());
        Credentials signer = owner.named(request.target().parameter("key").orElse(""));
        String offered = request.target().parameter("signature").orElse("");
        if (!request.isRead() || !Hashes.matches(offered, url.signature(signer))) {
            throw Hashes.wrongSignature();
        }
        allowed.check(url.expires, now);
        return signer;
    }

    private String signature(Credentials signer) {
        return HexFormat.of()
                .formatHex(Hashes.hmac("HmacSHA256", signer.secretKey().getBytes(UTF_8), signedText()));
    }

    private byte[] signedText() {
        return ("output-v1\n" + function + "\n" + expires.getEpochSecond() + "\n" + arguments).getBytes(UTF_8);
    }
}
