package dev.driftwood.lab.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.security.SecureRandom;

/**
 * The addresses of one lab. All are in the loopback range, so that they need no rights, and no packet can leave the
 * host even after the lab has gone.
 *
 * <pre>
 *   127.A.B.n:7401      node n, for its peers. Shaping and cuts apply here.
 *   127.A+1.B.n:7400    node n, for clients. Never shaped or cut.
 * </pre>
 *
 * <p>Since each node has addresses of its own, nobody takes its port while it is down, and the firewall can tell who
 * is talking to whom.
 */
public record AddressBlock(int a, int b) {
    public static final int MAX_NODES = 250;
    private static final int HTTP_PORT = 7400;
    private static final int PEER_PORT = 7401;
    private static final int HOST_NUMBER = 254;
    /** Programs that use loopback addresses of their own keep to the bottom of the range. */
    private static final int LOWEST_A = 16;

    private static final int HIGHEST_A = 252;
    private static final int DRAWS = 20;

    /** One of 30,000 blocks, drawn at random, that no lab on this host is running in. */
    public static AddressBlock unused() {
        var random = new SecureRandom();
        for (int draw = 1; ; draw++) {
            var block = new AddressBlock(2 * random.nextInt(LOWEST_A / 2, HIGHEST_A / 2 + 1), random.nextInt(256));
            // If every draw fails, something holds the port on all addresses, and the first node will say so.
            if (block.looksFree() || draw == DRAWS) {
                return block;
            }
        }
    }

    /** Part of the name of each namespace, link, firewall table and cgroup that the lab makes. */
    public String id() {
        return "dw%02x%02x".formatted(a, b);
    }

    public String peerHost(int node) {
        return "127." + a + "." + b + "." + (node + 1);
    }

    public String peerAddress(int node) {
        return peerHost(node) + ":" + PEER_PORT;
    }

    public String httpAddress(int node) {
        return httpHost(node) + ":" + HTTP_PORT;
    }

    public URI url(int node) {
        return URI.create("http://" + httpAddress(node));
    }

    String httpHost(int node) {
        return clientPrefix() + (node + 1);
    }

    /** The host's own end of the clients' network, when nodes are in namespaces. */
    public String hostAddress() {
        return clientPrefix() + HOST_NUMBER;
    }

    String clientSubnet() {
        return clientPrefix() + "0/24";
    }

    private String clientPrefix() {
        return "127." + (a + 1) + "." + b + ".";
    }

    private boolean looksFree() {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(httpHost(0), HTTP_PORT));
            return !new Racks(this).exist();
        } catch (IOException _) {
            return false;
        }
    }
}
