package dev.driftwood.store.object;

import com.google.protobuf.ByteString;
import dev.driftwood.store.wire.OriginRecord;
import java.util.List;
import java.util.OptionalLong;

/** A write whose bytes are in memory. */
public sealed interface Mutation {
    ObjectName name();

    /** @param causes the subscriptions whose deliveries led to this write, by which the outbox stops a loop */
    record Put(ObjectName name, ByteString bytes, Metadata metadata, Condition condition, List<Long> causes)
            implements Mutation {
        public Put(ObjectName name, ByteString bytes, Metadata metadata, Condition condition) {
            this(name, bytes, metadata, condition, List.of());
        }
    }

    /** Creates the object if it is absent. It costs the same however large the object is. */
    record Append(ObjectName name, ByteString bytes, List<Long> causes) implements Mutation {
        public Append(ObjectName name, ByteString bytes) {
            this(name, bytes, List.of());
        }
    }

    /**
     * Makes a new version with the bytes, ETag and metadata of an earlier one of its key, or of a kept delete. It copies no bytes, so it
     * needs no room. Its condition also fails if that version is no longer kept.
     */
    record PutBack(ObjectVersion earlier, Condition condition) implements Mutation {
        @Override
        public ObjectName name() {
            return earlier.name();
        }
    }

    /** Deletes this version if it is a copy from that origin, which then answers for the key again. */
    record DropCopy(ObjectName name, long version, OriginRecord origin) implements Mutation {}

    /** Changes a version in place, so it keeps its number and its time. An empty value removes the attribute. */
    record SetAttribute(ObjectName name, String attribute, String value, OptionalLong versionId) implements Mutation {}

    /** @param versionId names a version or a delete marker to delete for good. The condition is then about that one */
    record Delete(ObjectName name, Condition condition, OptionalLong versionId) implements Mutation {
        public Delete(ObjectName name, Condition condition) {
            this(name, condition, OptionalLong.empty());
        }
    }
}
