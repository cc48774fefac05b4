package dev.driftwood.invocation;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.Optional;

/** The transport of a node that has no peers. */
public final class LoneTransport {
    public static final NodeId SELF = new NodeId("s0", 1);

    private LoneTransport() {}

    public static Transport open() throws IOException {
        return open(_ -> Optional.empty());
    }

    /** It has heard of these peers. */
    public static Transport open(Transport.Directory directory) throws IOException {
        return open(SELF, directory);
    }

    public static Transport open(NodeId self, Transport.Directory directory) throws IOException {
        var anyPort = new Address("127.0.0.1", 0);
        var settings = new Transport.Settings(anyPort, anyPort, new ClusterSecret("known to this test alone"), 1 << 20);
        return new Transport(self, settings, directory, new SimpleMeterRegistry());
    }
}
