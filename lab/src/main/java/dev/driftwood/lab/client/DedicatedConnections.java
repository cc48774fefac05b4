package dev.driftwood.lab.client;

import dev.driftwood.client.NodeClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.concurrent.Executors;

/**
 * For heavy load on many nodes. An {@link HttpClient} walks through all its idle connections at every request, so a
 * shared one never recovers from a stall that made it open thousands.
 */
public final class DedicatedConnections {
    private DedicatedConnections() {}

    public static NodeClient to(URI url, String token) {
        HttpClient own = NodeClient.connections()
                .executor(Executors.newVirtualThreadPerTaskExecutor())
                .build();
        return new NodeClient(url, token).withHttpClient(own);
    }
}
