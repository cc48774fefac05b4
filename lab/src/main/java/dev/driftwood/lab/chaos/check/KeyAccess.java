package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.history.Value;
import org.jspecify.annotations.Nullable;

/** What one client or function did to one key, at some instant within a span. */
sealed interface KeyAccess {
    String key();

    Actor by();

    /** @param staleness the promise that is broken if it sees the past */
    record Actor(String name, Span span, Promise staleness) {}

    /** What a write leaves under its key. */
    sealed interface Change {
        /** The content is null if it cannot be foretold, as with a thumbnail. */
        record Replace(@Nullable Digest content) implements Change {}

        record Append(Value line) implements Change {}

        record Remove() implements Change {}
    }

    /** A write that was reported as saved. */
    record Write(String key, Actor by, long version, Change change, long condition) implements KeyAccess {}

    /** Says of one of an invocation's writes that a later one replaced it before the commit. Nobody else may see that version. */
    record Draft(String key, Actor by, long version) implements KeyAccess {}

    /** A write whose client heard nothing definite. It may take effect at any later time, or never. */
    record Doubt(String key, Actor by, Change change, long condition) implements KeyAccess {}

    /** A write that was reported as not applied. */
    record Refusal(String key, Actor by, Change change) implements KeyAccess {}

    record Read(String key, Actor by, long version, Digest content) implements KeyAccess {}

    /** A look that names no version. */
    record Glimpse(String key, Actor by, Sign sign) implements KeyAccess {}

    /** What a glimpse learned about the state that it met. */
    sealed interface Sign {
        record Missing() implements Sign {}

        record Sized(long size) implements Sign {}

        record Failed(long condition) implements Sign {}
    }
}
