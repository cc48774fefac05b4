package dev.driftwood.tooling;

import dev.driftwood.client.NodeClient;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code cluster.json}: how to reach a cluster. */
public record ClusterFile(String token, String accessKey, String secretKey, List<Node> nodes) {
    public static final String NAME = "cluster.json";

    /**
     * @param pid of the node's latest process, which may have ended; null if it was never started
     * @param state {@code running}, {@code paused} or {@code stopped}, when the lab last touched the cluster
     */
    public record Node(
            String name,
            String role,
            String rack,
            URI url,
            @Nullable Long pid,
            String dataDir,
            String state) {}

    public static ClusterFile readFrom(Path dir) {
        Path file = dir.resolve(NAME);
        if (!Files.exists(file)) {
            throw new CommandException(
                    "there is no cluster in " + dir + "; start one with: ./driftwood up --dir " + dir);
        }
        return Json.read(file, ClusterFile.class);
    }

    /** One client for each node. */
    public List<NodeClient> clients() {
        return nodes.stream().map(node -> new NodeClient(node.url(), token)).toList();
    }
}
