package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides from a request's {@code Host} whether its bucket is in the host's name, as in {@code photos.s3.localhost}, or
 * at the start of its path.
 *
 * <p>Nothing else in a request tells the two styles apart, and a wrong guess would read, write or delete in another
 * bucket. So this class never guesses: a name that could be a bucket under a domain that it does not know is refused.
 */
public final class HostAddressing {
    private static final List<String> LOCAL_DOMAINS = List.of("localhost", "s3.localhost");

    /** An IP address, or a name without a dot. Neither has room for a bucket. */
    private static final Pattern WITHOUT_DOMAIN = Pattern.compile("[^.]*|[\\d.]+|\\[.*]");

    private final List<String> domains;
    private final List<String> ownNames;
    private final List<String> certifiedNames;

    /**
     * @param domains each is path-style itself, and has a name under it for every bucket
     * @param ownNames further names of this node, which are path-style and have no buckets under them
     * @param certifiedNames those in its certificate, which may be its own, wildcards, or buckets'
     */
    public HostAddressing(Collection<String> domains, Collection<String> ownNames, Collection<String> certifiedNames) {
        this.certifiedNames =
                certifiedNames.stream().map(HostAddressing::nameIn).toList();
        this.domains = Stream.concat(domains.stream(), LOCAL_DOMAINS.stream())
                .map(HostAddressing::nameIn)
                .sorted(Comparator.comparingInt(String::length).reversed())
                .toList();
        this.ownNames = Stream.concat(this.domains.stream(), ownNames.stream().map(HostAddressing::nameIn))
                .toList();
    }

    /** The bucket that a {@code Host} header names. The longest domain that fits decides. */
    public Optional<String> bucketIn(String host) {
        String name = nameIn(host);
        return ownNames.contains(name) || certifiedNames.contains(name)
                ? Optional.empty()
                : labelsBefore(domains.stream(), name);
    }

    private static Optional<String> labelsBefore(Stream<String> domains, String name) {
        return domains.filter(domain -> name.endsWith("." + domain))
                .findFirst()
                .map(domain -> name.substring(0, name.length() - domain.length() - 1));
    }

    /** For a host that names no bucket: refuses it unless it is certain that the path does. */
    public void requirePathStyle(String host, Predicate<String> isBucket) throws RequestFailure {
        String name = nameIn(host);
        if (domains.contains(name) || WITHOUT_DOMAIN.matcher(name).matches()) {
            return;
        }
        Optional<String> bucket = ownNames.contains(name)
                ? labelsBefore(domains.stream(), name).filter(isBucket)
                : labelsBefore(
                                Stream.concat(
                                        ownNames.stream(),
                                        certifiedNames.stream().map(each -> each.replace("*.", ""))),
                                name)
                        .filter(_ -> certifiedNames.contains(name))
                        .or(() -> certifiedBucketIn(name, isBucket));
        if (bucket.isPresent()) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "The host name " + name + " may mean this node or the bucket " + bucket.get()
                            + ". Nothing was done. If it is an endpoint, add it to the setting http.domains."
                            + " If it is a bucket's, give the node and its certificate only a wildcard for it.");
        }
        if (!ownNames.contains(name) && !certifiedNames.contains(name)) {
            throw ErrorCode.INVALID_REQUEST.because("This node does not know the host name " + name
                    + ", so it cannot tell whether that names a bucket. Nothing was done. Add the host name of your"
                    + " endpoint to the setting http.domains, or use an IP address.");
        }
    }

    /** A certificate may name a bucket's host without the domain that it lies under. */
    private Optional<String> certifiedBucketIn(String name, Predicate<String> isBucket) {
        return IntStream.range(0, certifiedNames.contains(name) ? name.length() : 0)
                .filter(at -> name.charAt(at) == '.')
                .mapToObj(at -> name.substring(0, at))
                .filter(isBucket)
                .findFirst();
    }

    /** In lower case, without a port or a final dot. */
    private static String nameIn(String host) {
        int colon = host.lastIndexOf(':');
        String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
        return (name.endsWith(".") ? name.substring(0, name.length() - 1) : name).toLowerCase(Locale.ROOT);
    }
}
