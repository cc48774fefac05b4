package dev.driftwood.gateway.render;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.auth.SignatureHashes;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A URL in imgproxy's form.
 *
 * <pre>
 * /v1/imgproxy/SIGNATURE/NAME:VALUE:VALUE/.../plain/ESCAPED-SOURCE@FORMAT
 * /v1/imgproxy/SIGNATURE/NAME:VALUE:VALUE/.../BASE64-SOURCE.FORMAT
 *                       |--- HMAC-SHA256 of the salt and this, in Base64 ---|
 * </pre>
 *
 * @param options the format is the last of them
 * @param source {@code BUCKET/KEY}
 * @param version the id that follows a question mark in an S3 source
 */
public record ImgproxyUrl(List<String> options, String source, OptionalLong version) {
    public static final String PREFIX = "/v1/imgproxy/";

    private static final String PLAIN = "plain/";
    private static final Pattern WITH_VERSION = Pattern.compile("(?s)(s3://.+)\\?(null|[1-9]\\d{0,17})");

    /** The bucket that a path claims to be about, whether or not it is signed. */
    public static Optional<String> bucketIn(String rawPath, ImgproxySettings settings) {
        try {
            return Optional.of(parse(rawPath, settings).source().split("/", 2)[0]);
        } catch (RequestFailure _) {
            return Optional.empty();
        }
    }

    static ImgproxyUrl verify(String rawPath, ImgproxySettings settings) throws RequestFailure {
        if (settings.keys().isEmpty()) {
            throw ErrorCode.ACCESS_DENIED.because("imgproxy's URLs work once imgproxy.key and imgproxy.salt are set.");
        }
        int end = endOfSignature(rawPath);
        String signature = rawPath.substring(PREFIX.length(), end);
        String path = rawPath.substring(end);
        if (!signs(signature, path, settings) && !signs(signature, beforeProxies(path), settings)) {
            throw ErrorCode.ACCESS_DENIED.because("The signature does not match. Check the key and the salt.");
        }
        return parse(rawPath, settings);
    }

    /** Proxies escape the colons of options, and merge the slashes after a plain source's scheme. imgproxy undoes both. */
    private static String beforeProxies(String path) {
        String[] parts = path.split("/" + PLAIN, 2);
        String options = parts[0].replaceAll("%3[Aa]", ":");
        return parts.length == 1
                ? options
                : options + "/" + PLAIN
                        + parts[1].replaceFirst("^local:/(?!/)", "local:///").replaceFirst("^(\\w+):/(?!/)", "$1://");
    }

    private static boolean signs(String signature, String path, ImgproxySettings settings) {
        ByteString signed = ByteString.copyFrom(path, ISO_8859_1);
        for (int i = 0; i < settings.keys().size(); i++) {
            byte[] whole = SignatureHashes.hmac(
                    "HmacSHA256",
                    settings.keys().get(i).toByteArray(),
                    settings.salts().get(i).concat(signed).toByteArray());
            String expected = Base64.getUrlEncoder()
                    .withoutPadding()
                    .encodeToString(Arrays.copyOf(whole, settings.signatureBytes()));
            if (SignatureHashes.matches(signature, expected)) {
                return true;
            }
        }
        return false;
    }

    private static int endOfSignature(String rawPath) throws RequestFailure {
        int end = rawPath.indexOf('/', PREFIX.length());
        if (end < 0) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The path is " + PREFIX + "SIGNATURE/OPTIONS/plain/SOURCE@FORMAT.");
        }
        return end;
    }

    private static ImgproxyUrl parse(String rawPath, ImgproxySettings settings) throws RequestFailure {
        var options = new ArrayList<String>();
        List<String> segments = List.of(beforeProxies(rawPath.substring(endOfSignature(rawPath)))
                .substring(1)
                .split("/", -1));
        for (String segment :
                segments.stream().takeWhile(segment -> segment.contains(":")).toList()) {
            options.add(PercentEncoding.decode(segment));
        }
        String rest = String.join("/", segments.subList(options.size(), segments.size()));
        if (rest.startsWith("enc/")) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "Driftwood lacks imgproxy's encrypted sources, which follow enc/.");
        }
        boolean isPlain = rest.startsWith(PLAIN);
        String[] sourceAndFormat = isPlain ? rest.substring(PLAIN.length()).split("@", 2) : rest.split("\\.", 2);
        if (sourceAndFormat.length == 2) {
            options.add("format:" + sourceAndFormat[1]);
        }
        String url =
                isPlain ? PercentEncoding.decode(sourceAndFormat[0]) : fromBase64(sourceAndFormat[0].replace("/", ""));
        Matcher versioned = WITH_VERSION.matcher(url);
        if (!versioned.matches()) {
            return new ImgproxyUrl(options, objectAt(url, settings), OptionalLong.empty());
        }
        long id = versioned.group(2).equals("null") ? 0 : Long.parseLong(versioned.group(2));
        return new ImgproxyUrl(options, objectAt(versioned.group(1), settings), OptionalLong.of(id));
    }

    static String fromBase64(String encoded) throws RequestFailure {
        try {
            return new String(Base64.getUrlDecoder().decode(encoded), UTF_8);
        } catch (IllegalArgumentException _) {
            throw ErrorCode.INVALID_ARGUMENT.because("'" + encoded + "' is not URL-safe Base64.");
        }
    }

    static String objectAt(String url, ImgproxySettings settings) throws RequestFailure {
        String start = settings.sources().keySet().stream()
                .filter(url::startsWith)
                .max(Comparator.comparingInt(String::length))
                .orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because(
                        "The source is not an object that imgproxy.sources names, as s3://BUCKET/KEY is by default."
                                + " Nothing is fetched from elsewhere."));
        String rest = url.substring(start.length());
        String object = settings.sources().get(start)
                + (url.startsWith("http://") || url.startsWith("https://") ? keyAt(rest) : rest);
        // imgproxy drops the slashes with which a key in a bucket begins.
        return url.matches("(?s)s3://[^/]+//.*") ? object.replaceFirst("/+", "/") : object;
    }

    /** As a web server would read the path. imgproxy takes the keys in other URLs, such as S3's, as they stand. */
    private static String keyAt(String pathAndQuery) throws RequestFailure {
        return PercentEncoding.decode(new String(pathAndQuery.split("[?#]", 2)[0].getBytes(UTF_8), ISO_8859_1));
    }
}
