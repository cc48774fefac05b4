package dev.driftwood.store.index;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A class of folders' names: those with one extension, such as {@code .jpg}, or else those without any at one depth, such as {@code 2}.
 * The outputs that a program looks for share a shape, and few folders have it, or none. So an index of the keys in such folders proves
 * that a missing output is no folder, and costs other writes nothing. Stored indexes depend on these rules.
 */
public final class FolderNamePattern {
    private static final Pattern EXTENSION = Pattern.compile("\\.[A-Za-z][A-Za-z0-9]{0,7}");

    private FolderNamePattern() {}

    /** @param folder {@code BUCKET/PATH/} */
    public static String of(String folder) {
        return of(
                folder,
                folder.length() - 1,
                (int) folder.chars().filter(letter -> letter == '/').count() - 1);
    }

    /** The outermost folder of that shape that the name is in, with its slash. */
    static Optional<String> folderAround(String name, String shape) {
        int depth = 1;
        for (int slash = name.indexOf('/', name.indexOf('/') + 1); slash >= 0; slash = name.indexOf('/', slash + 1)) {
            if (of(name, slash, depth++).equals(shape)) {
                return Optional.of(name.substring(0, slash + 1));
            }
        }
        return Optional.empty();
    }

    private static String of(String name, int slash, int depth) {
        String end = name.substring(Math.max(0, name.lastIndexOf('.', slash)), slash);
        return EXTENSION.matcher(end).matches() ? end : Integer.toString(depth);
    }
}
