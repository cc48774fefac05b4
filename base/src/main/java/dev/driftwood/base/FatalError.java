package dev.driftwood.base;

import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Stops the node at once. After a failed sync or a broken invariant, anything more that it said could be wrong. */
public final class FatalError {
    private static final int EXIT_STATUS = 70;

    private FatalError() {}

    /** Never returns. The return type lets a caller write {@code throw Fatal.stop(...)}. */
    public static Error stop(String why, @Nullable Throwable cause) {
        try {
            LoggerFactory.getLogger(FatalError.class).error("Stopping this node: {}", why, cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
        return new AssertionError(why, cause);
    }
}
