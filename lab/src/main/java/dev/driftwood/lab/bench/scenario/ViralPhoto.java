package dev.driftwood.lab.bench.scenario;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.Request;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A photo that everyone wants the same thumbnail of, and another to overwrite it with.
 *
 * <p>Identical calls all write one object, so their outputs cannot be read back one by one. Instead each photo's
 * thumbnail is made once and compared with the native build's. A later call is right if it prints the same dimensions
 * and byte count, and made a version of the output that no other call made.
 */
final class ViralPhoto {
    private static final String NAME = Corpus.BUCKET + "/viral.jpg";
    private static final long BYTES = 12L << 20;
    private static final int LIVE_STATE_KIB = 16;

    /** @param printed by a thumbnail of it that was checked */
    record Edition(String name, String printed) {}

    private final BenchmarkCluster rig;
    private final Edition first;
    private final Edition second;

    ViralPhoto(BenchmarkCluster rig) {
        this.rig = rig;
        this.first = edition(1);
        this.second = edition(2);
        if (first.printed().equals(second.printed())) {
            throw new CommandException("this seed's two photos cannot be told apart; use another --seed");
        }
    }

    String name() {
        return NAME;
    }

    Edition first() {
        return first;
    }

    Edition second() {
        return second;
    }

    /** Makes this the photo's newest version, which no node has cached. */
    void publish(Edition edition) {
        new ClusterPopulator(rig.nodes())
                .store(Map.of(NAME, rig.corpus().folder().resolve(edition.name())));
    }

    /** Identical calls on a new version of the first photo. */
    Traffic fromCold() {
        publish(first);
        return identicalCalls(first);
    }

    /** The same thumbnail of a new version of the first photo, under another name each time. Each is read back. */
    Traffic ownOutputsFromCold() {
        publish(first);
        Job checked = thumbnailOf(first.name());
        return new Traffic(
                rig.nodes(),
                _ -> new CallOnACopy(
                        thumbnailOf(NAME).to(BenchmarkCluster.newOutput(), LIVE_STATE_KIB),
                        checked,
                        rig.references(),
                        Duration.ofMillis(1)));
    }

    /** The same call over and over, which may see any of these editions. */
    Traffic identicalCalls(Edition... allowed) {
        Request request = thumbnailOf(NAME).to(BenchmarkCluster.newOutput(), LIVE_STATE_KIB);
        var call = new Identical(
                Json.compact(request.arguments()), request.output(), List.of(allowed), ConcurrentHashMap.newKeySet());
        return new Traffic(rig.nodes(), _ -> call);
    }

    private Edition edition(int number) {
        String name = Corpus.BUCKET + "/edition-" + number + ".jpg";
        Photos.write(rig.corpus().folder().resolve(name), rig.plan().corpus().seed() + number, BYTES);
        rig.store(List.of(name));
        var once = new Traffic(rig.nodes(), _ -> rig.call(thumbnailOf(name), LIVE_STATE_KIB));
        LoadRun run = rig.trials().check(name, rig.trials().custom(once, load -> load.oneByOne(1)));
        if (run.all().succeeded() == 0) {
            throw new CommandException("an idle cluster made no thumbnail of " + name + ": "
                    + run.all().errors());
        }
        return new Edition(
                name, Objects.requireNonNull(run.sends().getFirst().reply()).result());
    }

    private static Job thumbnailOf(String photo) {
        return new Job("thumbnail", photo, "jpg", Map.of("max_side", 320));
    }

    private record Identical(String arguments, String output, List<Edition> allowed, Set<InvocationReply.Write> seen)
            implements Call {
        @Override
        public String function() {
            return "thumbnail";
        }

        @Override
        public Optional<String> findFault(InvocationReply reply, NodeClient client) {
            if (allowed.stream().noneMatch(edition -> edition.printed().equals(reply.result()))) {
                return Optional.of("it printed " + reply.result());
            }
            List<InvocationReply.Write> writes = reply.writes();
            boolean ownWrite =
                    writes.size() == 1 && writes.getFirst().key().equals(output) && seen.add(writes.getFirst());
            return ownWrite ? Optional.empty() : Optional.of("it has no write of its own: " + writes);
        }
    }
}
