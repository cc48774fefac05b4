package dev.driftwood.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file outside a seed's data folder, which says that its cluster has storage nodes besides the seeds. So the cluster can
 * outlive all the seeds' disks, and they must not found another. It names the seeds, and says nothing of other ones. Thread-safe.
 */
final class FoundingMark {
    private static final Logger log = LoggerFactory.getLogger(FoundingMark.class);

    private final Path path;
    private final List<Address> seeds;
    private final String text;
    private Optional<Boolean> lastNoted = Optional.empty();

    FoundingMark(Path path, List<Address> seeds) {
        this.path = path;
        this.seeds = seeds;
        this.text =
                "The seeds " + seeds + " belong to a cluster that has other storage nodes, and found no second one.\n"
                        + "Delete this file on each seed to let them.\n";
    }

    /** The file, if it forbids founding. One that cannot be read does. */
    Optional<Path> ifPresent() {
        try {
            return Files.exists(path) && Files.readString(path).equals(text) ? Optional.of(path) : Optional.empty();
        } catch (IOException _) {
            return Optional.of(path);
        }
    }

    synchronized void follow(ClusterMap map) {
        boolean hasOthers = map.members().stream()
                .anyMatch(member -> member.role() == Role.STORAGE && !seeds.contains(member.address()));
        if (!map.isFounded() || lastNoted.equals(Optional.of(hasOthers))) {
            return;
        }
        lastNoted = Optional.of(hasOthers);
        try {
            if (!hasOthers) {
                Files.deleteIfExists(path);
            } else if (ifPresent().isEmpty()) {
                ChecksummedFile.replaceWhole(path, text.getBytes(UTF_8));
            }
        } catch (IOException e) {
            log.warn("Cannot keep {}, so set cluster.founding_nodes=0 on the seeds: {}", path, e.toString());
        }
    }
}
