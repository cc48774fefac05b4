package dev.driftwood.invocation.function;

import java.util.Optional;
import java.util.stream.Stream;

/** A function would have had a grant that whoever deploys it, or rolls it back, lacks. Nothing was changed. */
public final class GrantsExceededException extends Exception {
    private GrantsExceededException(String message) {
        super(message);
    }

    static void check(Grants wanted, Grants allowed) throws GrantsExceededException {
        Optional<String> excess = Stream.concat(
                        wanted.read().stream()
                                .filter(prefix -> !allowed.mayRead(prefix))
                                .map(prefix -> "read " + prefix),
                        wanted.write().stream()
                                .filter(prefix -> !allowed.mayWrite(prefix))
                                .map(prefix -> "write " + prefix))
                .findFirst();
        if (excess.isPresent()) {
            throw new GrantsExceededException("The function could then " + excess.get() + ", which this key may not.");
        }
    }
}
