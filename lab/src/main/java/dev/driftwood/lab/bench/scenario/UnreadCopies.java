package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** Copies of the corpus's objects under new names, of which the cluster has kept nothing. For one thread. */
final class UnreadCopies {
    private final BenchmarkCluster rig;
    private final Map<String, Path> unstored = new HashMap<>();

    UnreadCopies(BenchmarkCluster rig) {
        this.rig = rig;
    }

    /** Returns the name of a new copy. That of a list of photos names copies of them. */
    String of(String name) {
        String copy = name.replace("/", "/" + UUID.randomUUID() + "-");
        Path file = rig.corpus().folder().resolve(name);
        if (name.endsWith(".json")) {
            List<String> photos =
                    Stream.of(Json.read(file, String[].class)).map(this::of).toList();
            file = rig.lab().dir().resolve(UUID.randomUUID() + ".json");
            Json.write(file, photos);
        }
        unstored.put(copy, file);
        return copy;
    }

    /** Stores the copies that have been named since the last time. */
    void store() {
        rig.store(unstored);
        unstored.values().stream()
                .filter(file -> file.startsWith(rig.lab().dir()))
                .forEach(Folders::delete);
        unstored.clear();
    }
}
