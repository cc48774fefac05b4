package dev.driftwood.gateway.route;

import dev.driftwood.gateway.auth.PayloadVerifier;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestTarget.Parameter;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The parameters, headers and body that an operation acts on. Anything else that would change a request's meaning is
 * refused, so that what a client asks for is never silently left undone.
 *
 * @param parameters each may be given once, unless its name here ends in {@code ...}
 * @param headers in lower case. A name that ends in {@code -} stands for all names that start with it
 */
public record AcceptedInputs(List<String> parameters, List<String> headers, boolean hasBody) {
    public static final AcceptedInputs NONE = new AcceptedInputs(List.of(), List.of(), false);

    private static final String REPEATABLE = "...";
    private static final String ANY_PARAMETER = "*";

    /** The headers that ask for something. HTTP lets a server pass over the rest, such as {@code Accept}. */
    private static final List<String> INSTRUCTIONS =
            List.of("x-amz-", "x-driftwood-", "driftwood-", "if-", "range", "content-range", "idempotency-key");

    /** These tell about the client, its signature or a proxy, and ask for nothing. {@code x-amz-te} is an offer. */
    private static final Set<String> INFORMATIVE = Set.of("x-amz-date", "x-amz-user-agent", "x-amz-cf-id", "x-amz-te");

    public AcceptedInputs withParameters(String... names) {
        return new AcceptedInputs(join(parameters, names), headers, hasBody);
    }

    /** For an operation that passes its parameters on, to something that checks them. */
    public AcceptedInputs withAnyParameter() {
        return withParameters(ANY_PARAMETER);
    }

    public AcceptedInputs withHeaders(String... names) {
        return new AcceptedInputs(parameters, join(headers, names), hasBody);
    }

    public AcceptedInputs withBody() {
        return new AcceptedInputs(parameters, headers, true);
    }

    public boolean acceptsParameter(String name) {
        return parameters.contains(ANY_PARAMETER)
                || parameters.contains(name + REPEATABLE)
                || (parameters.contains(name) && !name.endsWith(REPEATABLE));
    }

    /** @param unsupported the error for a parameter or a header that is not accepted */
    public void check(Request request, ErrorCode unsupported) throws IOException {
        for (Parameter parameter : request.target().parameters()) {
            parameter.requireDecoded();
            String name = parameter.name();
            if (!acceptsParameter(name)) {
                throw unsupported.because("This operation has no parameter " + name + ". It has " + parameters + ".");
            }
            if (parameters.contains(name) && request.target().all(name).size() > 1) {
                throw ErrorCode.INVALID_ARGUMENT.because("The parameter " + name + " may be given only once.");
            }
        }
        for (Map.Entry<String, String> header : request.headers()) {
            String name = header.getKey().toLowerCase(Locale.ROOT);
            if (includes(INSTRUCTIONS, name)
                    && !includes(headers, name)
                    && !INFORMATIVE.contains(name)
                    && !PayloadVerifier.actsOn(name)) {
                throw unsupported.because("Driftwood does not support what " + name + " asks for in this operation.");
            }
        }
        // Reading an empty body to its end also holds it to any digest that came with it.
        boolean isPlainRead = request.length() == 0 && request.isRead();
        if (!hasBody && !isPlainRead && (request.length() > 0 || request.body().read() >= 0)) {
            throw ErrorCode.INVALID_REQUEST.because("This operation takes no body. Nothing was done.");
        }
    }

    private static boolean includes(List<String> patterns, String header) {
        for (String pattern : patterns) {
            if (pattern.endsWith("-") ? header.startsWith(pattern) : header.equals(pattern)) {
                return true;
            }
        }
        return false;
    }

    private static List<String> join(List<String> these, String[] those) {
        return Stream.concat(these.stream(), Stream.of(those)).toList();
    }
}
