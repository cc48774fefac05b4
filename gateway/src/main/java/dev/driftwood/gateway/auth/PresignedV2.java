package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.RequestTarget.Parameter;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** URLs presigned with Signature Version 2, which is what boto3 and the AWS CLI make unless they are told otherwise. */
final class PresignedV2 {
    /** Version 2 does not sign these. They only choose among the parts of an upload, which it does sign. */
    private static final List<String> PAGE_OF_PARTS = List.of("max-parts", "part-number-marker");

    private PresignedV2() {}

    static Credentials signerOf(Request sent, Credentials owner, UrlLifetime allowed, Instant now)
            throws RequestFailure {
        RequestTarget target = sent.target();
        Credentials credentials = owner.named(target.parameter("AWSAccessKeyId").orElse(""));
        String expires = target.parameter("Expires").orElse("");
        if (!expires.matches("\\d{1,15}")) {
            throw ErrorCode.ACCESS_DENIED.because("Expires must be a time, in Unix seconds.");
        }
        allowed.check(Instant.ofEpochSecond(Long.parseLong(expires)), now);
        // This version signs the parameters that stand for headers as if they were headers.
        Request request = QueryHeaders.moveToHeaders(sent);
        String signed = String.join(
                "\n",
                request.method(),
                request.header("Content-MD5").orElse(""),
                request.header("Content-Type").orElse(""),
                expires,
                amazonHeaders(request) + target.hostPrefix() + target.rawPath());
        // An empty value means the same with and without its equals sign. boto3 signs what it sends, and others drop
        // it.
        for (List<String> spelled :
                List.of(List.<String>of(), List.of(target.rawQuery().split("&", -1)))) {
            byte[] expected = SignatureHashes.hmac(
                    "HmacSHA1",
                    credentials.secretKey().getBytes(UTF_8),
                    (signed + subresources(request.target(), spelled)).getBytes(UTF_8));
            if (SignatureHashes.matches(
                    target.parameter("Signature").orElse(""),
                    Base64.getEncoder().encodeToString(expected))) {
                return credentials;
            }
        }
        throw SignatureHashes.wrongSignature();
    }

    private static String amazonHeaders(Request request) {
        var lines = new TreeMap<String, String>();
        for (String header : request.headers().names()) {
            String name = header.toLowerCase(Locale.ROOT);
            if (name.startsWith("x-amz-") && !name.equals(SignatureV4.PROXYS_HEADER)) {
                lines.put(name, name + ":" + request.header(name).orElseThrow() + "\n");
            }
        }
        return String.join("", lines.values());
    }

    /** Version 2 leaves unknown parameters unsigned. Here every one that could widen a grant counts, so none can be added. */
    private static String subresources(RequestTarget target, List<String> spelled) {
        String query = S3Parameters.withoutOthers(target).parameters().stream()
                .filter(parameter -> !(PAGE_OF_PARTS.contains(parameter.name()) && target.has("uploadId")))
                .sorted(Comparator.comparing(Parameter::name))
                .map(parameter -> parameter.name()
                        + (parameter.value().isEmpty() && !spelled.contains(parameter.name() + "=")
                                ? ""
                                : "=" + parameter.value()))
                .collect(joining("&"));
        return query.isEmpty() ? "" : "?" + query;
    }
}
