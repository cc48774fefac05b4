package dev.driftwood.store.object;

import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Everything about a streamed put but its body.
 *
 * @param trailer further entries of the metadata, which are asked for once the body has ended
 * @param original present if it is restored from a backup. It then fires no trigger
 */
public record PutRequest(
        ObjectName name,
        Metadata metadata,
        Condition condition,
        Supplier<Map<String, String>> trailer,
        Optional<Original> original) {
    private static final Supplier<Map<String, String>> NO_TRAILER = Map::of;

    public PutRequest(ObjectName name, Metadata metadata, Condition condition, Supplier<Map<String, String>> trailer) {
        this(name, metadata, condition, trailer, Optional.empty());
    }

    public PutRequest(ObjectName name, Metadata metadata, Condition condition) {
        this(name, metadata, condition, NO_TRAILER);
    }
}
