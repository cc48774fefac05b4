package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.replication.map.KeyHash;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Where an invocation's id has its home. That depends on the id alone.
 *
 * <p>An id that ends in {@code @} and 16 lower-case hex digits is <em>routed</em>: the digits are the hash of its home. If
 * they are also the hash of the function's output, no split can part the record from the object, and one log entry can
 * commit both. Any other id is hashed as if it were an object's name.
 */
public final class InvocationIds {
    public static final String EVENT_STEM = "event.";

    /** The name of a workflow's first step. */
    public static final String START = "start";

    private static final int DIGITS = 16;

    private InvocationIds() {}

    public static KeyHash homeOf(String id) {
        int digits = id.length() - DIGITS;
        boolean isRouted = digits > 0
                && id.charAt(digits - 1) == '@'
                && id.substring(digits).chars().allMatch(c -> (c >= '0' && c <= '9') || (c >= 'a' && c <= 'f'));
        return isRouted ? new KeyHash(HexFormat.fromHexDigitsToLong(id, digits, id.length())) : KeyHash.of(id);
    }

    /** An id whose home is with the object named {@code BUCKET/KEY}. */
    public static String routed(String unique, String object) {
        return routed(unique, KeyHash.of(object));
    }

    /** The id of a workflow's step, which has the workflow's home. */
    public static String ofStep(String workflow, String step) {
        return routed(workflow + ".step." + step, homeOf(workflow));
    }

    /** The workflow whose first step has this id, if it is such an id. */
    public static Optional<String> workflowStartedBy(String id) {
        int length = id.length() - ofStep("", START).length();
        return Optional.of(id.substring(0, Math.max(0, length)))
                .filter(workflow -> ofStep(workflow, START).equals(id));
    }

    private static String routed(String unique, KeyHash home) {
        return unique + "@" + HexFormat.of().toHexDigits(home.value());
    }

    public static boolean isAtHome(String id, String object) {
        return homeOf(id).equals(KeyHash.of(object));
    }

    /** Stands for the event, whichever id its delivery has. */
    public static String ofEvent(Origin origin) {
        return routed(
                EVENT_STEM + HexFormat.of().toHexDigits(origin.getSubscription()) + "."
                        + (origin.getIsOfJob() ? 0 : origin.getVersion()),
                origin.getObject());
    }
}
