package dev.driftwood.store.object;

import java.net.URLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** What a writer says about an object. The store keeps it with the version. An append keeps all but its digests. */
public record Metadata(String contentType, Map<String, String> user) {
    public static final Metadata NONE = new Metadata("application/octet-stream", Map.of());

    /** A listing keeps only the entries whose names start with this. They are the system's own, and are small. */
    public static final String NOTE_PREFIX = ":";

    /** Entries whose names start with this are the system's own too, but a listing leaves them out. */
    public static final String ATTRIBUTE_PREFIX = "@";

    /** Attributes that describe the bytes, and that an append therefore drops. */
    public static final String CONTENT_ATTRIBUTE_PREFIX = ATTRIBUTE_PREFIX + "content-";

    public Metadata {
        user = Map.copyOf(user);
    }

    /** The type for an object whose writer names none, as a plain program and an append cannot. */
    public static String typeSuggestedBy(ObjectName name) {
        return Objects.requireNonNullElse(URLConnection.guessContentTypeFromName(name.key()), NONE.contentType());
    }

    /** An empty value removes its entry. */
    public Metadata with(Map<String, String> entries) {
        var all = new HashMap<>(user);
        entries.forEach((name, value) -> all.compute(name, (_, _) -> value.isEmpty() ? null : value));
        return new Metadata(contentType, all);
    }
}
