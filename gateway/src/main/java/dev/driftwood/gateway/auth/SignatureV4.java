package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.RequestTarget.Parameter;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * An AWS Signature Version 4 as a client presents it, in a header or in a presigned URL. Any region and service will
 * do: a cluster has only one of each.
 *
 * @param scope {@code DATE/REGION/SERVICE/aws4_request}
 * @param lifetime how long a presigned URL is good for; absent for a signature in a header
 */
record SignatureV4(
        String accessKey,
        String scope,
        String timestamp,
        Optional<Duration> lifetime,
        List<String> signedHeaders,
        String signature) {
    static final String ALGORITHM = "AWS4-HMAC-SHA256";

    /** CloudFront adds it after the request was signed. It asks for nothing. */
    static final String PROXYS_HEADER = "x-amz-cf-id";

    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
    static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Pattern CREDENTIAL = Pattern.compile("(.+)/(\\d{8}/[^/]*/[^/]+/aws4_request)");
    private static final Pattern HEADER_NAME = Pattern.compile("[\\w!#$%&'*+.^`|~-]+");
    private static final Pattern BLANKS = Pattern.compile("[ \\t]+");

    static SignatureV4 fromHeader(Request request, String authorization) throws RequestFailure {
        var fields = new HashMap<String, String>();
        for (String field : authorization.substring(ALGORITHM.length()).split(",", -1)) {
            String[] halves = field.strip().split("=", 2);
            fields.put(halves[0], halves[halves.length - 1]);
        }
        return of(
                fields.getOrDefault("Credential", ""),
                request.header("x-amz-date").orElse(""),
                Optional.empty(),
                fields.getOrDefault("SignedHeaders", ""),
                fields.getOrDefault("Signature", ""));
    }

    static SignatureV4 fromQuery(RequestTarget target) throws RequestFailure {
        if (!target.parameter("X-Amz-Algorithm").orElse("").equals(ALGORITHM)) {
            throw malformed("X-Amz-Algorithm must be " + ALGORITHM);
        }
        String expires = target.parameter("X-Amz-Expires").orElse("");
        if (!expires.matches("\\d{1,9}")) {
            throw malformed("X-Amz-Expires must be a number of seconds");
        }
        return of(
                target.parameter("X-Amz-Credential").orElse(""),
                target.parameter("X-Amz-Date").orElse(""),
                Optional.of(Duration.ofSeconds(Long.parseLong(expires))),
                target.parameter("X-Amz-SignedHeaders").orElse(""),
                target.parameter("X-Amz-Signature").orElse(""));
    }

    /** A form signs its policy, and no header. */
    static SignatureV4 fromForm(Map<String, String> fields) throws RequestFailure {
        return of(
                fields.getOrDefault("x-amz-credential", ""),
                fields.getOrDefault("x-amz-date", ""),
                Optional.empty(),
                "host",
                fields.getOrDefault("x-amz-signature", ""));
    }

    private static SignatureV4 of(
            String credential, String timestamp, Optional<Duration> lifetime, String signedHeaders, String signature)
            throws RequestFailure {
        var parts = CREDENTIAL.matcher(credential);
        if (!parts.matches()) {
            throw malformed("the credential must be KEY/DATE/REGION/SERVICE/aws4_request");
        }
        if (!timestamp.startsWith(parts.group(2).substring(0, 8))) {
            throw malformed("x-amz-date must be on the credential's date");
        }
        List<String> headers = List.of(signedHeaders.split(";", -1));
        // Each name brings its header's value into the text that is hashed, which must not outgrow the request.
        var seen = new HashSet<String>();
        for (String name : headers) {
            if (!HEADER_NAME.matcher(name).matches()
                    || !seen.add(name.toLowerCase(Locale.ROOT))
                    || seen.size() > HttpLimits.HEADERS) {
                throw malformed("the signed headers must be names of headers, each given once");
            }
        }
        if (!headers.contains("host")) {
            throw malformed("the host header must be signed");
        }
        return new SignatureV4(parts.group(1), parts.group(2), timestamp, lifetime, headers, signature);
    }

    Instant signedAt() throws RequestFailure {
        try {
            return Instant.from(TIMESTAMP.parse(timestamp));
        } catch (DateTimeException e) {
            throw malformed("x-amz-date must look like 20270104T143700Z");
        }
    }

    void checkTime(Instant now, UrlLifetime allowed) throws RequestFailure {
        Duration age = Duration.between(signedAt(), now);
        if (lifetime.isPresent()) {
            allowed.require(lifetime.get(), ErrorCode.ACCESS_DENIED);
            allowed.check(now.minus(age).plus(lifetime.get()), now);
        }
        if ((lifetime.isPresent() ? age.negated() : age.abs()).compareTo(MAX_CLOCK_SKEW) > 0) {
            throw ErrorCode.REQUEST_TIME_TOO_SKEWED.because("The time here is " + now + ". Check the client's clock.");
        }
    }

    /** Checks that this signs the request, and returns the chain that the signatures of a chunked body continue. */
    SignatureChain verify(Request request, String payloadHash, Credentials credentials) throws RequestFailure {
        for (String header : request.headers().names()) {
            String name = header.toLowerCase(Locale.ROOT);
            // Otherwise the holder of a URL for one upload could turn it into a copy of any object.
            if (name.startsWith("x-amz-")
                    && !name.equals(PayloadVerifier.SHA256_HEADER)
                    && !name.equals(PROXYS_HEADER)
                    && !signedHeaders.contains(name)) {
                throw ErrorCode.ACCESS_DENIED.because("The header " + name + " must be signed.");
            }
        }
        for (Parameter parameter : request.target().parameters()) {
            parameter.requireDecoded();
        }
        String canonicalRequest = String.join(
                "\n",
                request.method(),
                canonicalPath(request.target()),
                canonicalQuery(request.target()),
                canonicalHeaders(request),
                String.join(";", signedHeaders),
                payloadHash);
        var chain = new SignatureChain(credentials.secretKey(), timestamp, scope);
        chain.verifyRequest(SignatureHashes.sha256Hex(canonicalRequest.getBytes(ISO_8859_1)), signature);
        return chain;
    }

    private static String canonicalPath(RequestTarget target) throws RequestFailure {
        var segments = new ArrayList<String>();
        for (String segment : target.rawPath().split("/", -1)) {
            segments.add(PercentEncoding.encode(PercentEncoding.decode(segment)));
        }
        return String.join("/", segments);
    }

    private static String canonicalQuery(RequestTarget target) {
        return target.parameters().stream()
                .filter(parameter -> !parameter.name().equals("X-Amz-Signature"))
                .map(raw -> new Parameter(PercentEncoding.encode(raw.name()), PercentEncoding.encode(raw.value())))
                .sorted(Comparator.comparing(Parameter::name).thenComparing(Parameter::value))
                .map(parameter -> parameter.name() + "=" + parameter.value())
                .collect(joining("&"));
    }

    private String canonicalHeaders(Request request) {
        return signedHeaders.stream()
                .map(name -> name + ":"
                        + BLANKS.matcher(request.header(name).orElse("")).replaceAll(" ") + "\n")
                .collect(joining());
    }

    private static RequestFailure malformed(String rule) {
        return ErrorCode.AUTHORIZATION_HEADER_MALFORMED.because("The signature is malformed: " + rule + ".");
    }
}
