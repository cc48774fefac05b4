package dev.driftwood.store.object;

import java.util.Map;

/** What a writer says about an object. The store keeps it with the version. An append keeps all but its digests. */
public record Metadata(String contentType, Map<String, String> user) {
    public static final Metadata NONE = new Metadata("application/octet-stream", Map.of());

    /** A listing keeps only the entries whose names start with this. They are the system's own, and are small. */
    public static final String NOTE_PREFIX = ":";

    public Metadata {
        user = Map.copyOf(user);
    }
}
