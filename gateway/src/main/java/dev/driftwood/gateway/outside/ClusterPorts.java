package dev.driftwood.gateway.outside;

import dev.driftwood.net.transport.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Whether an address is one at which this cluster listens. Other nodes are taken to serve clients at the same port as this one. */
public record ClusterPorts(Supplier<List<Address>> peers, int clientPort) implements Predicate<InetSocketAddress> {
    @Override
    public boolean test(InetSocketAddress target) {
        List<Address> nodes = peers.get();
        return (target.getPort() == clientPort || nodes.stream().anyMatch(node -> node.port() == target.getPort()))
                && (isThisMachine(target.getAddress())
                        || nodes.stream()
                                .anyMatch(node -> target.getAddress()
                                        .equals(node.resolve().getAddress())));
    }

    private static boolean isThisMachine(InetAddress address) {
        try {
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (SocketException _) {
            return true;
        }
    }
}
