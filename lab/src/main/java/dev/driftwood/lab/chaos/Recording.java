package dev.driftwood.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.LineFile;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.workload.Clients;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.chaos.workload.Workload;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The load of a campaign.
 *
 * @param dir where the history goes
 * @param perSecond new clients, on average
 */
public record Recording(
        Path dir, long seed, Duration length, Traffic traffic, double perSecond, Consumer<String> progress) {
    private static final int MEDIA_OBJECTS = 12;
    private static final long MEDIA_MEDIAN_BYTES = 256 << 10;
    private static final Duration SETTLING = Duration.ofMinutes(5);
    private static final Duration POLL = Duration.ofSeconds(1);

    public Recording {
        if (!length.isPositive() || !(perSecond > 0)) {
            throw new CommandException("a campaign needs a length and a rate above zero");
        }
    }

    /**
     * A seed of up to four digits leaves out, by default, the faults that combine others and the races of
     * {@link Traffic#RACES}. The journal's seeds are such, and must go on meaning the same runs.
     */
    public static boolean isShort(long seed) {
        return seed < 10_000;
    }

    /** Records against a running cluster, whose faults someone else makes, and ends before the load does. */
    public void against(ClusterFile cluster) {
        List<NodeClient> nodes = cluster.clients();
        try (LineFile<Event> history = newHistory()) {
            var clients = new Clients(history::add);
            for (int i = 0; i < nodes.size(); i++) {
                ClusterFile.Node node = cluster.nodes().get(i);
                clients.add(new Event.Node(node.name(), node.role(), node.rack()), nodes.get(i));
            }
            Workload workload = prepare(clients);
            progress.accept("the load has begun");
            workload.run(traffic, perSecond, Deadline.after(length)::hasPassed);
            progress.accept("the load has ended; waiting for the cluster to settle");
            Deadline patience = Deadline.after(SETTLING);
            while (!nodes.stream().allMatch(Recording::isSettled)) {
                if (!patience.pause(POLL)) {
                    history.add(new Event.Incident(Span.now(), "the cluster", "did not settle after the load"));
                    break;
                }
            }
            audit(workload, history);
        }
    }

    LineFile<Event> newHistory() {
        Path file = Folders.create(dir).resolve(History.EVENTS_FILE);
        if (Files.exists(file)) {
            throw new CommandException(dir + " already holds a history; remove it, or use another --dir");
        }
        return new LineFile<>(file);
    }

    Workload prepare(Clients clients) {
        progress.accept("deploying functions and uploading media");
        var media = new CorpusSpec(seed, MEDIA_OBJECTS, MEDIA_MEDIAN_BYTES, CorpusSpec.REFERENCE_SIGMA);
        var workload = new Workload(clients, Corpus.generate(media, dir.resolve("media")), seed);
        workload.prepare(traffic, dir.resolve("media"));
        return workload;
    }

    void audit(Workload workload, LineFile<Event> history) {
        progress.accept("asking for every invocation and object");
        history.add(new Event.Audited(workload.audit()));
        Folders.delete(dir.resolve("media"));
    }

    private static boolean isSettled(NodeClient node) {
        try {
            JsonNode status = node.send("GET", "/v1/cluster").json();
            return node.isReady() && status.path("settled").asBoolean();
        } catch (RequestException _) {
            return false;
        }
    }
}
