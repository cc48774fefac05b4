package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.cli.DirOption;
import dev.driftwood.client.DriftwoodClient;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Which cluster a command talks to. The token is never a flag, since other users can read command lines. */
public final class Connection {
    /** Long enough for a cold JVM's first TLS handshake on a busy machine. */
    private static final Duration HEALTH_WAIT = Duration.ofSeconds(5);

    private static final Duration STARTING_PAUSE = Duration.ofSeconds(1);

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Mixin
    DirOption dir;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:DRIFTWOOD_URL}",
            description = "Nodes of a cluster elsewhere, in place of --dir. Default: $DRIFTWOOD_URL. Its token is read"
                    + " from $DRIFTWOOD_TOKEN, and its own authority's certificate from the file $DRIFTWOOD_CA.")
    List<URI> urls = new ArrayList<>();

    /** Clients of the nodes at these addresses, with the token and the authority from the environment. */
    public static List<NodeClient> clientsAt(List<URI> urls) {
        String token = usersToken()
                .orElseThrow(() -> new CommandException("--url needs the cluster's token: export DRIFTWOOD_TOKEN=..."));
        for (URI url : urls) {
            if (url.getHost() == null || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
                throw new CommandException("'" + url + "' is not a node's URL such as http://10.0.0.1:7400");
            }
        }
        String authority = System.getenv("DRIFTWOOD_CA");
        return urls.stream()
                .map(url -> new NodeClient(url, token))
                .map(node -> authority == null
                        ? node
                        : node.withHttpClient(new CertificateAuthority(Path.of(authority)).connections()))
                .toList();
    }

    private static Optional<String> usersToken() {
        try {
            return Optional.ofNullable(System.getenv("DRIFTWOOD_TOKEN"))
                    .map(NodeClient::cleanToken)
                    .filter(token -> !token.isEmpty());
        } catch (IllegalArgumentException e) {
            throw new CommandException("$DRIFTWOOD_TOKEN cannot be used: " + e.getMessage(), e);
        }
    }

    /** The JSON of a successful reply. Any other is thrown, in words. */
    JsonNode ask(String method, String target, BodyPublisher body) {
        return Replies.require(client().send(method, target, body)).json();
    }

    JsonNode ask(String method, String target) {
        return ask(method, target, BodyPublishers.noBody());
    }

    /** The client library, which begins at the first node that is ready, and resends through any. */
    DriftwoodClient library() {
        NodeClient ready = client();
        return libraryFor(ready, nodes().stream().map(NodeClient::url).toList()).startingAt(ready.url());
    }

    static DriftwoodClient libraryFor(NodeClient any, List<URI> urls) {
        return DriftwoodClient.of(urls, any.token()).withHttpClient(any.http());
    }

    private boolean isLocal() {
        return urls.isEmpty() || command.commandLine().getParseResult().hasMatchedOption("--dir");
    }

    /** A local cluster lists its compute nodes last, and answering clients is what they are for. */
    public List<NodeClient> nodes() {
        if (!isLocal()) {
            return clientsAt(urls);
        }
        List<NodeClient> local = ClusterFile.readFrom(dir.path()).clients().reversed();
        // A token that came with another cluster's address is that cluster's.
        boolean isForThisCluster = urls.isEmpty()
                || urls.stream()
                        .anyMatch(url ->
                                local.stream().anyMatch(node -> node.url().getPort() == url.getPort()));
        Optional<String> token = isForThisCluster ? usersToken() : Optional.empty();
        return local.stream()
                .map(node -> new NodeClient(node.url(), token.orElse(node.token())))
                .toList();
    }

    /** A node that is ready, or else one that at least answers and can say what is wrong. */
    public NodeClient client() {
        return awaitClient(Deadline.after(Duration.ZERO));
    }

    /** The same, for nodes that may still be starting. */
    NodeClient awaitClient(Deadline deadline) {
        boolean local = isLocal();
        List<NodeClient> nodes = nodes();
        NodeClient unready = null;
        var silences = new StringBuilder("no node answers:");
        for (NodeClient node : nodes) {
            try {
                if (node.withTimeout(HEALTH_WAIT).send("GET", "/v1/health").ok()) {
                    return node;
                }
                unready = node;
            } catch (NoReplyException e) {
                silences.append("\n  ").append(e.getMessage());
            }
        }
        if (unready != null) {
            return unready;
        }
        if (deadline.pause(STARTING_PAUSE)) {
            return awaitClient(deadline);
        }
        throw new CommandException(silences + "\n"
                + (local
                        ? "Start the cluster with: ./driftwood up --dir " + dir.path()
                        : "Check --url. A node with TLS needs https://, one of the hosts in its certificate, and"
                                + " export DRIFTWOOD_CA=certs/ca.pem"));
    }
}
