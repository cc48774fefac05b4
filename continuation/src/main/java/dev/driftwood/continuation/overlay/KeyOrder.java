package dev.driftwood.continuation.overlay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;

/** The order in which keys are listed. */
public final class KeyOrder {
    public static final Comparator<String> BY_UTF8 =
            Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

    private KeyOrder() {}
}
