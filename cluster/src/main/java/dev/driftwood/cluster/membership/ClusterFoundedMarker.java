package dev.driftwood.cluster.membership;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file outside the data folder, which says that these seeds have had a cluster. An empty data folder cannot know whether it is
 * new or stands in for one that is not mounted, so this is what keeps a stray {@code init} from founding a second. Thread-safe.
 */
final class ClusterFoundedMarker {
    private static final Logger log = LoggerFactory.getLogger(ClusterFoundedMarker.class);

    private final Path path;
    private final String subject;
    private final List<Address> seeds;
    private final AtomicBoolean isWritten = new AtomicBoolean();

    ClusterFoundedMarker(Path path, List<Address> seeds) {
        this.subject = "The seeds " + seeds;
        this.seeds = seeds;
        this.path = path;
    }

    /** The file's name, unless it is absent or speaks of other seeds. */
    Optional<String> find() {
        try {
            return Files.exists(path) && isAboutTheseSeeds(Files.readString(path))
                    ? Optional.of(path.toString())
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.of(path.toString());
        }
    }

    /** A list that has been edited since is still that of the same cluster. */
    private boolean isAboutTheseSeeds(String text) {
        return text.startsWith(subject) || seeds.stream().anyMatch(seed -> text.contains(seed.toString()));
    }

    void follow(ClusterMap map) {
        if (map.isFounded() && !isWritten.getAndSet(true) && find().isEmpty()) {
            try {
                String text = subject
                        + " have had a cluster, and found no other.\nIf it is gone for good, delete this file.\n";
                ChecksummedFile.replaceWhole(path, text.getBytes(StandardCharsets.UTF_8));
            } catch (IOException e) {
                log.warn(
                        "Cannot write {}, which guards against a second founding. Set cluster.founding_nodes=0 instead: {}",
                        path,
                        e.toString());
            }
        }
    }
}
