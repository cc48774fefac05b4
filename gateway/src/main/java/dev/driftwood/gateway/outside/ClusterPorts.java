package dev.driftwood.gateway.outside;

import dev.driftwood.net.transport.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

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

    /** The same, but a node that listens at single addresses leaves the machine's others to another cluster. */
    public Predicate<InetSocketAddress> listeningAt(List<InetSocketAddress> own) {
        return and(target -> Stream.concat(own.stream(), peers.get().stream().map(Address::resolve))
                .map(InetSocketAddress::getAddress)
                .anyMatch(address ->
                        address == null || address.isAnyLocalAddress() || address.equals(target.getAddress())));
    }

    private static boolean isThisMachine(InetAddress address) {
        try {
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (SocketException _) {
            return true;
        }
    }
}
