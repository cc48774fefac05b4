package dev.driftwood.continuation;

/** What must be true of an object for a change to apply. */
public sealed interface Condition {
    record Always() implements Condition {}

    /** Creates the name exclusively, which makes it a lock. */
    record IfAbsent() implements Condition {}

    /** Version zero is that of a missing object. */
    record IfVersion(long version) implements Condition {}

    /** @param current the object's version, or zero if it is missing */
    default boolean holdsFor(long current) {
        return switch (this) {
            case Always() -> true;
            case IfAbsent() -> current == 0;
            case IfVersion(long version) -> current == version;
        };
    }
}
