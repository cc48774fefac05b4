package dev.driftwood.net.identity;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * One member of the cluster: the name that an operator gave it, and a random number that belongs to its disk. The same
 * name with another disk is another member, which has promised nothing and holds nothing.
 */
public record NodeId(String name, long disk) implements Comparable<NodeId> {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public NodeId {
        checkName(name);
    }

    public static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a name is 1 to 63 letters, digits, dots, dashes and underscores");
        }
        return name;
    }

    /** Whether the text has the form that {@link #toString} gives. */
    public static boolean isId(String text) {
        return text.matches(NAME.pattern() + "-[0-9a-f]{16}");
    }

    /** The inverse of {@link #toString}. */
    public static NodeId parse(String text) {
        int dash = text.lastIndexOf('-');
        if (dash < 0) {
            throw new IllegalArgumentException("not a node's id: " + text);
        }
        return new NodeId(text.substring(0, dash), HexFormat.fromHexDigitsToLong(text.substring(dash + 1)));
    }

    /** A number that orders the nodes differently for each subject, and alike wherever it is computed. */
    public long lotFor(long subject) {
        long mixed = (disk + subject) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 29);
    }

    @Override
    public int compareTo(NodeId other) {
        int byName = name.compareTo(other.name);
        return byName != 0 ? byName : Long.compare(disk, other.disk);
    }

    /** As in {@code s3-00c0ffee12345678}. Safe as a file name. */
    @Override
    public String toString() {
        return name + "-" + HexFormat.of().toHexDigits(disk);
    }
}
