package dev.driftwood.net.transport;

import java.net.InetSocketAddress;

/** A host, by name or number, and a port. A name is looked up again at each connection. */
public record Address(String host, int port) {
    private static final int MAX_PORT = 65_535;

    public Address {
        if (host.isBlank() || port < 0 || port > MAX_PORT) {
            throw malformed();
        }
    }

    /** Reads {@code host:port}, with brackets around an IPv6 host. */
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        if (colon < 0 || !text.substring(colon + 1).matches("[0-9]{1,5}")) {
            throw malformed();
        }
        String host = text.substring(0, colon).replaceAll("^\\[|]$", "");
        return new Address(host, Integer.parseInt(text.substring(colon + 1)));
    }

    /** Looks the host up, which may block. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    private static IllegalArgumentException malformed() {
        return new IllegalArgumentException("an address is HOST:PORT, such as 10.0.0.5:7401");
    }
}
