package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget.Parameter;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A presigned URL carries its request's headers as query parameters, because whoever follows it sends only the URL. This
 * class turns them back into headers, so that the rest of the gateway cannot tell the two forms apart.
 */
final class QueryHeaders {
    private static final Set<String> SIGNATURE_PARAMETERS = Set.of(
            "X-Amz-Algorithm",
            "X-Amz-Credential",
            "X-Amz-Date",
            "X-Amz-Expires",
            "X-Amz-SignedHeaders",
            "X-Amz-Signature",
            "AWSAccessKeyId",
            "Expires",
            "Signature");

    private QueryHeaders() {}

    /** The same request with those parameters as headers, and without the parameters of a signature. */
    static Request moveToHeaders(Request request) throws RequestFailure {
        if (request.target().parameters().isEmpty()) {
            return request;
        }
        boolean isPresigned =
                request.target().has("X-Amz-Signature") || request.target().has("AWSAccessKeyId");
        HttpHeaders headers = request.headers().copy();
        var remaining = new ArrayList<Parameter>();
        for (Parameter parameter : withoutPlaceholderChecksum(request.target().parameters())) {
            String name = parameter.name().toLowerCase(Locale.ROOT);
            if (isPresigned && SIGNATURE_PARAMETERS.contains(parameter.name())) {
                continue;
            }
            if (name.startsWith("x-amz-") || name.equals("content-type") || name.equals("content-md5")) {
                parameter.requireDecoded();
                add(headers, name, parameter.value());
            } else {
                remaining.add(parameter);
            }
        }
        return request.withHead(request.target().withParameters(remaining), headers);
    }

    /**
     * The AWS SDK for JavaScript computes a checksum for every upload, even for one that it only presigns and whose body
     * it therefore takes to be empty. That checksum says nothing about the real body. The SDK marks the checksums that
     * it computed itself by naming their algorithm, so one that the signer supplied is always kept.
     */
    private static List<Parameter> withoutPlaceholderChecksum(List<Parameter> parameters) {
        for (BodyDigest digest : BodyDigest.CHECKSUMS) {
            var algorithm = new Parameter(PayloadVerifier.ALGORITHM_HEADER, digest.algorithm());
            if (parameters.contains(algorithm)) {
                String ofNothing =
                        Base64.getEncoder().encodeToString(digest.start().digest());
                List<Parameter> placeholder = List.of(algorithm, new Parameter(digest.header(), ofNothing));
                if (parameters.containsAll(placeholder)) {
                    return parameters.stream()
                            .filter(parameter -> !placeholder.contains(parameter))
                            .toList();
                }
            }
        }
        return parameters;
    }

    private static void add(HttpHeaders headers, String name, String text) throws RequestFailure {
        String value = Request.asHeaderValue(text);
        if (headers.contains(name) && !headers.getAll(name).equals(List.of(value))) {
            throw ErrorCode.INVALID_ARGUMENT.because(name + " is given twice, with different values.");
        }
        if (!name.matches("[a-z0-9!#$%&'*+.^_`|~-]+") || value.chars().anyMatch(c -> c < ' ' || c == 0x7f)) {
            throw ErrorCode.INVALID_ARGUMENT.because("An x-amz- parameter holds a character that no header may.");
        }
        headers.set(name, value);
    }
}
