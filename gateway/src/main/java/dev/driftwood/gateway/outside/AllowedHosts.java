package dev.driftwood.gateway.outside;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.outside.HttpUrl;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The only places that a node calls for one purpose. An entry is a host, for all of its ports, or {@code HOST:PORT}.
 *
 * @param ranges of private addresses to which those hosts' names may resolve
 */
public record AllowedHosts(String setting, List<String> entries, List<IpSubnetFilterRule> ranges) {
    public static final List<IpSubnetFilterRule> PRIVATE = Stream.of(
                    "0.0.0.0/8",
                    "10.0.0.0/8",
                    "100.64.0.0/10",
                    "127.0.0.0/8",
                    "172.16.0.0/12",
                    "192.168.0.0/16",
                    "::/96",
                    "64:ff9b::/32",
                    "fc00::/7",
                    "fec0::/10")
            .map(AllowedHosts::parseRange)
            .toList();

    /** A notice's URL travels with every continuation of its invocation. */
    private static final int MAX_URL_LENGTH = 1024;

    /** @throws IllegalArgumentException with a message for the operator */
    public static String parseEntry(String text) {
        if (!text.matches("([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:.]+])(:[1-9]\\d{0,4})?")) {
            throw new IllegalArgumentException(
                    "each looks like app.example.com or 10.0.0.7:8080, without a scheme, a star or a path");
        }
        return text.toLowerCase(Locale.ROOT);
    }

    /** @throws IllegalArgumentException with a message for the operator */
    public static IpSubnetFilterRule parseRange(String text) {
        if (!text.matches("[0-9A-Fa-f:.]+/\\d{1,3}")) {
            throw new IllegalArgumentException("each looks like 10.96.0.0/12");
        }
        String[] parts = text.split("/", 2);
        return new IpSubnetFilterRule(
                InetAddress.ofLiteral(parts[0]), Integer.parseInt(parts[1]), IpFilterRuleType.ACCEPT);
    }

    /** For a URL that a client names. */
    public HttpUrl check(String text) throws RequestFailure {
        HttpUrl url = HttpUrl.parse(text)
                .filter(_ -> text.length() <= MAX_URL_LENGTH)
                .orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because("It needs an http or https URL of at most "
                        + MAX_URL_LENGTH + " ASCII characters, without a user or a fragment."));
        if (!lists(url)) {
            throw ErrorCode.INVALID_ARGUMENT.because(whyNot(url));
        }
        return url;
    }

    boolean lists(HttpUrl url) {
        return entries.contains(url.host()) || entries.contains(url.host() + ":" + url.port());
    }

    String whyNot(HttpUrl url) {
        return "The setting " + setting + " does not list " + url.host() + ":" + url.port() + ".";
    }

    /** Whoever controls a listed name must not be able to point it at the operator's own network. */
    boolean mayResolve(String host, InetSocketAddress found) {
        InetAddress address = found.getAddress();
        if (address.isLinkLocalAddress() || address.isAnyLocalAddress() || address.isMulticastAddress()) {
            return false;
        }
        return NetUtil.createInetAddressFromIpAddressString(host) != null
                || (host.equalsIgnoreCase("localhost") && address.isLoopbackAddress())
                || PRIVATE.stream().noneMatch(range -> range.matches(found))
                || ranges.stream().anyMatch(range -> range.matches(found));
    }
}
