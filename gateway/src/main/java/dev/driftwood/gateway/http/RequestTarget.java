package dev.driftwood.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a request names. The path is never normalised: {@code ..} and {@code //} are ordinary parts of a key.
 *
 * @param rawPath the path as it was sent, which is what signatures cover
 * @param rawQuery the query as it was sent, without its question mark
 * @param path the decoded path, which starts with a slash, and then with the bucket if the host named one
 * @param parameters the decoded query, in the order sent
 * @param hostPrefix what the host's name added to the front of the path: a slash and a bucket, or nothing
 * @param origin the scheme, host and port at which the client reached this node, or nothing if it named no host
 */
public record RequestTarget(
        String rawPath, String rawQuery, String path, List<Parameter> parameters, String hostPrefix, String origin) {
    /** What a client puts in front of the path when it takes us for a proxy. */
    private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://([^/?]*)/?");

    /** One part of a query. A name that stands alone has an empty value. */
    public record Parameter(String name, String value) {
        /** No decoded text has half of a surrogate pair. */
        private static final String UNDECODABLE = "\uD800";

        /** Call it before acting on a parameter of a read. */
        public void requireDecoded() throws RequestFailure {
            if (name.equals(UNDECODABLE) || value.equals(UNDECODABLE)) {
                throw PercentEncoding.malformed();
            }
        }
    }

    private interface Decoder {
        String decode(String text) throws RequestFailure;
    }

    public static RequestTarget parse(String uri) throws RequestFailure {
        return parse(uri, PercentEncoding::decode);
    }

    /** Sites add anything to links, so a parameter that cannot be decoded is refused only where it is used. */
    public static RequestTarget parseLink(String uri) throws RequestFailure {
        return parse(uri, text -> {
            try {
                return PercentEncoding.decode(text);
            } catch (RequestFailure _) {
                return Parameter.UNDECODABLE;
            }
        });
    }

    private static RequestTarget parse(String uri, Decoder query) throws RequestFailure {
        String[] pathAndQuery = withoutOrigin(uri).split("\\?", 2);
        String rawPath = pathAndQuery[0];
        if (!rawPath.startsWith("/")) {
            throw ErrorCode.INVALID_URI.because("The path must start with a slash.");
        }
        var parameters = new ArrayList<Parameter>();
        if (pathAndQuery.length == 2) {
            for (String pair : pathAndQuery[1].replace('+', ' ').split("&", -1)) {
                if (!pair.isEmpty()) {
                    if (parameters.size() == HttpLimits.PARAMETERS) {
                        throw ErrorCode.INVALID_URI.because(
                                "A query may have at most " + HttpLimits.PARAMETERS + " parameters.");
                    }
                    String[] halves = pair.split("=", 2);
                    String value = halves.length == 2 ? query.decode(halves[1]) : "";
                    parameters.add(new Parameter(query.decode(halves[0]), value));
                }
            }
        }
        return new RequestTarget(
                rawPath,
                pathAndQuery.length == 2 ? pathAndQuery[1] : "",
                PercentEncoding.decode(rawPath),
                List.copyOf(parameters),
                "",
                "");
    }

    /** The host and port of an absolute target. */
    static Optional<String> authorityIn(String uri) {
        return uri.startsWith("/")
                ? Optional.empty()
                : ORIGIN.matcher(uri).results().findFirst().map(origin -> origin.group(1));
    }

    static String withoutOrigin(String uri) {
        return uri.startsWith("/") ? uri : ORIGIN.matcher(uri).replaceFirst("/");
    }

    RequestTarget at(String origin) {
        return new RequestTarget(rawPath, rawQuery, path, parameters, hostPrefix, origin);
    }

    /** Where the same client finds an object of the bucket that it addressed. */
    public String urlOf(String bucket, String key) {
        return origin + "/" + PercentEncoding.encodePath(hostPrefix.isEmpty() ? bucket + "/" + key : key);
    }

    /** For a request whose host names its bucket. */
    public RequestTarget inBucket(String bucket) {
        return new RequestTarget(rawPath, rawQuery, "/" + bucket + path, parameters, "/" + bucket, origin);
    }

    public RequestTarget withParameters(List<Parameter> others) {
        return new RequestTarget(rawPath, rawQuery, path, List.copyOf(others), hostPrefix, origin);
    }

    public Optional<String> parameter(String name) {
        for (Parameter parameter : parameters) {
            if (parameter.name().equals(name)) {
                return Optional.of(parameter.value());
            }
        }
        return Optional.empty();
    }

    /** The values of a parameter that may be repeated. */
    public List<String> all(String name) {
        return parameters.stream()
                .filter(parameter -> parameter.name().equals(name))
                .map(Parameter::value)
                .toList();
    }

    public boolean has(String name) {
        return parameter(name).isPresent();
    }
}
