package dev.driftwood.store.object;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Everything about a streamed put but its body.
 *
 * @param trailer further entries of the metadata, which are asked for once the body has ended
 * @param original present if it is restored from a backup. It then fires no trigger
 * @param keptAttributes taken from the version that it replaces, in the same step. They change in place, so no condition guards a copy of them
 * @param etag that of the version whose bytes it puts back. Otherwise it gets their MD5
 */
public record PutRequest(
        ObjectName name,
        Metadata metadata,
        Condition condition,
        Supplier<Map<String, String>> trailer,
        Optional<Original> original,
        List<String> keptAttributes,
        Optional<String> etag,
        Optional<OriginCopy> copy) {
    private static final Supplier<Map<String, String>> NO_TRAILER = Map::of;

    public PutRequest(
            ObjectName name,
            Metadata metadata,
            Condition condition,
            Supplier<Map<String, String>> trailer,
            Optional<Original> original) {
        this(name, metadata, condition, trailer, original, List.of(), original.map(Original::etag), Optional.empty());
    }

    public PutRequest(ObjectName name, Metadata metadata, Condition condition, Supplier<Map<String, String>> trailer) {
        this(name, metadata, condition, trailer, Optional.empty());
    }

    public PutRequest(ObjectName name, Metadata metadata, Condition condition) {
        this(name, metadata, condition, NO_TRAILER);
    }

    public PutRequest keeping(String attribute) {
        return new PutRequest(name, metadata, condition, trailer, original, List.of(attribute), etag, copy);
    }

    public PutRequest as(OriginCopy from) {
        return new PutRequest(name, metadata, condition, trailer, original, keptAttributes, etag, Optional.of(from));
    }
}
