package dev.driftwood.store.commit;

import java.util.function.Function;

/** What a key's leader says to a request for a {@link KeyLock}, within a fraction of a second. */
public sealed interface LockAnswer<T> {
    /** @param key the state of the key from which the turn starts */
    record Granted<T>(T key) implements LockAnswer<T> {}

    /**
     * The caller should ask again.
     *
     * @param isNext if not, it must first give back all the turns that it has
     */
    record Queued<T>(boolean isNext) implements LockAnswer<T> {}

    default <R> LockAnswer<R> map(Function<T, R> convert) {
        return switch (this) {
            case Granted<T>(T key) -> new Granted<>(convert.apply(key));
            case Queued<T>(var isNext) -> new Queued<>(isNext);
        };
    }
}
