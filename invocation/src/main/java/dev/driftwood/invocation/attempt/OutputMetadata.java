package dev.driftwood.invocation.attempt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.store.object.MetadataRules;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The headers and tags that a function gives an object, which are held to the rules of a PUT. */
record OutputMetadata(Map<String, String> headers, Map<String, String> tags) {
    private static final String TAG_PREFIX = "tag:";
    private static final Pattern NAME =
            Pattern.compile("cache-control|" + MetadataRules.USER_PREFIX + "[\\w!#$%&'*+.^`|~-]+");
    private static final Pattern VALUE = Pattern.compile("[^\\x00-\\x1f\\x7f]*");

    /** A byte of a tag takes three once it is encoded, and is copied as it is sent. */
    private static final int BYTES_IN_A_COMMIT_FOR_EACH = 6;

    static long mostBytesInACommit(Map<String, String> attributes) {
        return attributes.entrySet().stream()
                        .mapToLong(entry -> (entry.getKey() + entry.getValue()).getBytes(UTF_8).length)
                        .sum()
                * BYTES_IN_A_COMMIT_FOR_EACH;
    }

    static OutputMetadata of(Map<String, String> attributes) {
        var written = new OutputMetadata(new HashMap<>(), new TreeMap<>());
        attributes.forEach((name, value) -> {
            if (name.startsWith(TAG_PREFIX)) {
                written.tags.put(name.substring(TAG_PREFIX.length()), value);
            } else {
                written.headers.put(
                        name.toLowerCase(Locale.ROOT), new String(value.strip().getBytes(UTF_8), ISO_8859_1));
            }
        });
        return written;
    }

    Optional<String> fault() {
        boolean areHeaders = headers.entrySet().stream()
                .allMatch(header -> NAME.matcher(header.getKey()).matches()
                        && VALUE.matcher(header.getValue()).matches());
        return areHeaders
                ? MetadataRules.excessIn(headers)
                        .or(() -> MetadataRules.faultIn(tags.entrySet(), MetadataRules.MAX_TAGS_ON_AN_OBJECT))
                : Optional.of("A name in metadata is one word of ASCII, and a value is one line.");
    }

    Map<String, String> asStored() {
        var entries = new HashMap<>(headers);
        if (!tags.isEmpty()) {
            entries.put(MetadataRules.TAGS, MetadataRules.encode(tags.entrySet()));
        }
        return entries;
    }
}
