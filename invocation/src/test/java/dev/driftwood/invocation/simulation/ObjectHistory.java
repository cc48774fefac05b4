package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Every version that a shard has made, as seen in its table, and what readers were told. */
final class ObjectHistory {
    record Version(long number, String content, long madeAt) {}

    record Read(String key, long version, long beganAt) {}

    private final Map<String, List<Version>> versions = new TreeMap<>();
    private final List<Read> reads = new ArrayList<>();
    private final Set<String> plainPuts = new HashSet<>();

    void noteVersion(String key, Version version) {
        assertThat(version.number()).as("the versions of %s rise", key).isGreaterThan(lastNumberOf(key));
        versions.computeIfAbsent(key, _ -> new ArrayList<>()).add(version);
    }

    long lastNumberOf(String key) {
        List<Version> known = versions.get(key);
        return known == null ? 0 : known.getLast().number();
    }

    void noteRead(Read read) {
        reads.add(read);
    }

    /** Returns a content that only this put has. */
    String newPlainPut() {
        String content = "plain-" + plainPuts.size() + ";";
        plainPuts.add(content);
        return content;
    }

    Map<String, List<Version>> versions() {
        return versions;
    }

    List<Read> reads() {
        return reads;
    }

    Set<String> plainPuts() {
        return plainPuts;
    }
}
