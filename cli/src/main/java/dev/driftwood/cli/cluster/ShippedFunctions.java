package dev.driftwood.cli.cluster;

import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The shipped functions as {@code up} last offered them to a cluster, by which it tells them from what the user has done since. */
record ShippedFunctions(Map<String, String> sha256) {
    private static final String FILE = "shipped.json";

    static ShippedFunctions of(Map<String, Path> modules) {
        var hashes = new TreeMap<String, String>();
        modules.forEach((name, file) -> hashes.put(
                name, HexFormat.of().formatHex(HashAlgorithm.SHA_256.begin().digest(Folders.readBytes(file)))));
        return new ShippedFunctions(hashes);
    }

    static ShippedFunctions lastIn(Path dir) {
        return Files.exists(dir.resolve(FILE))
                ? Json.read(dir.resolve(FILE), ShippedFunctions.class)
                : new ShippedFunctions(Map.of());
    }

    void saveIn(Path dir) {
        Json.write(dir.resolve(FILE), this);
    }

    /** Those that are new, or have changed and were left alone. A function that the user has replaced or deleted stays so. */
    List<String> toDeploy(ShippedFunctions last, Map<String, String> deployed) {
        return sha256.keySet().stream()
                .filter(name -> Objects.equals(deployed.get(name), last.sha256.get(name)))
                .filter(name -> !Objects.equals(deployed.get(name), sha256.get(name)))
                .toList();
    }
}
