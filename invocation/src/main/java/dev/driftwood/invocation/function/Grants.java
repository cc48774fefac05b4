package dev.driftwood.invocation.function;

import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Prefixes;
import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.stream.Stream;

/**
 * The objects that a function or a client may reach, as prefixes of {@code BUCKET/KEY}. {@code *} stands for every
 * bucket that clients have, and a bucket's name alone for all of that bucket.
 *
 * @param read may be read, looked up and listed
 * @param write may be written, appended to and deleted
 * @param functions those whose renditions may be opened, or {@code *}
 */
public record Grants(List<String> read, List<String> write, List<String> functions) {
    private static final String ANY = "*";

    /** They travel with every continuation. */
    private static final int MAX_TOTAL_LENGTH = 2048;

    public static final Grants ALL = new Grants(List.of(ANY), List.of(ANY));

    /** With every function. */
    public Grants(List<String> read, List<String> write) {
        this(read, write, List.of(ANY));
    }

    /** @throws IllegalArgumentException with a message for whoever wrote them */
    public static Grants parse(List<String> read, List<String> write) {
        if (Stream.concat(read.stream(), write.stream())
                        .mapToInt(String::length)
                        .sum()
                > MAX_TOTAL_LENGTH) {
            throw new IllegalArgumentException("grants may have " + MAX_TOTAL_LENGTH + " characters in all");
        }
        return new Grants(
                read.stream().map(Grants::parsePrefix).toList(),
                write.stream().map(Grants::parsePrefix).toList());
    }

    public static Grants of(Code code) {
        Prefixes granted = code.getGrants();
        return code.hasGrants()
                ? new Grants(
                        granted.getReadList(),
                        granted.getWriteList(),
                        granted.getLimitsFunctions() ? granted.getFunctionsList() : ALL.functions)
                : ALL;
    }

    public Code applyTo(Code code) {
        Prefixes.Builder granted = Prefixes.newBuilder().addAllRead(read).addAllWrite(write);
        if (!functions.contains(ANY)) {
            granted.setLimitsFunctions(true).addAllFunctions(functions);
        }
        return equals(ALL) ? code : code.toBuilder().setGrants(granted).build();
    }

    /** Given a prefix, whether all that starts with it may be read. */
    public boolean mayRead(String name) {
        return covers(read, name);
    }

    public boolean mayWrite(String name) {
        return covers(write, name);
    }

    public boolean mayInvoke(String function) {
        return functions.contains(ANY) || functions.contains(function);
    }

    public Grants withoutWriting() {
        return new Grants(read, List.of(), functions);
    }

    /** Whether anything in the bucket may be read or written. */
    public boolean reaches(String bucket) {
        return Stream.concat(read.stream(), write.stream())
                .anyMatch(prefix -> prefix.equals(ANY) || prefix.startsWith(bucket + "/"));
    }

    /** What both allow. */
    public Grants within(Grants other) {
        List<String> ofBoth = functions.contains(ANY)
                ? other.functions
                : functions.stream().filter(other::mayInvoke).toList();
        return other.equals(ALL) ? this : new Grants(common(read, other.read), common(write, other.write), ofBoth);
    }

    private static List<String> common(List<String> these, List<String> those) {
        return Stream.concat(
                        these.stream().filter(prefix -> covers(those, prefix)),
                        those.stream().filter(prefix -> covers(these, prefix)))
                .distinct()
                .toList();
    }

    private static boolean covers(List<String> prefixes, String name) {
        return prefixes.stream().anyMatch(prefix -> prefix.equals(ANY) || name.startsWith(prefix));
    }

    /** The slash keeps a grant on "photos" from reaching "photos-private". */
    private static String parsePrefix(String text) {
        if (text.equals(ANY)) {
            return text;
        }
        if (text.endsWith(ANY)) {
            throw new IllegalArgumentException("a grant is a prefix already: write " + text + " without its star");
        }
        ObjectName.checkBucket(text.split("/", 2)[0]);
        return text.contains("/") ? text : text + "/";
    }
}
