package dev.driftwood.store.object;

import dev.driftwood.store.commit.KeyStamp;

/** What must be true of a key for a write to apply. It is checked in the log entry that applies the write. */
public sealed interface Condition {
    Condition ALWAYS = new Always();
    Condition ABSENT = new Absent();
    Condition PRESENT = new Present();

    record Always() implements Condition {}

    record Absent() implements Condition {}

    record Present() implements Condition {}

    record VersionIs(long version) implements Condition {}

    /** Nothing has been written to the key since it had this stamp, not even what was deleted again. */
    record Unchanged(KeyStamp since) implements Condition {}

    /** The ETag is given without quotes. */
    record EtagIs(String etag) implements Condition {}

    /** Also true when the key is absent. */
    record EtagIsNot(String etag) implements Condition {}
}
