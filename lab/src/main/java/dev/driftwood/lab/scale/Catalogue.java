package dev.driftwood.lab.scale;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The objects that a load reads, in order of popularity, and what it does with them. Every part has the same. */
public interface Catalogue {
    String BUCKET = "load";

    int size();

    String name(int rank);

    byte[] bytes(int rank);

    Errand errand(String id, int rank, RandomGenerator random);

    /** Uploads this part's share of the objects. */
    default void stock(List<NodeClient> cluster, Part part, int atOnce) {
        // An idle connection holds on to the last body that it sent, so only a few nodes are used.
        var shuffled = new ArrayList<>(cluster);
        Collections.shuffle(shuffled);
        List<NodeClient> nodes = shuffled.subList(0, Math.min(shuffled.size(), atOnce));
        Duration patience = Duration.ofMinutes(3);
        Retrying.untilOk(patience, () -> anyOf(nodes).createBucket(BUCKET));
        Parallel.map(part.shareOf(size()), atOnce, rank -> {
            byte[] bytes = bytes(rank);
            return Retrying.untilOk(patience, () -> anyOf(nodes).put(name(rank), bytes))
                    .status();
        });
    }

    private static NodeClient anyOf(List<NodeClient> nodes) {
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }
}
