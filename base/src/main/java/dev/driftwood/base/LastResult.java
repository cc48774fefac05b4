package dev.driftwood.base;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Remembers what a function made of its last argument, for a large immutable value that is seldom replaced. Thread-safe. */
public final class LastResult<A, R> {
    private record Known<A, R>(A argument, R result) {}

    private final Function<A, R> function;
    private volatile @Nullable Known<A, R> last;

    public LastResult(Function<A, R> function) {
        this.function = function;
    }

    public R of(A argument) {
        Known<A, R> known = last;
        if (known == null || !known.argument().equals(argument)) {
            known = new Known<>(argument, function.apply(argument));
            last = known;
        }
        return known.result();
    }
}
