package dev.driftwood.store.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** What a writer may say about an object, whether it is a client or a function. Headers are named in lower case. */
public final class MetadataRules {
    public static final String USER_PREFIX = "x-amz-meta-";

    /** Its value has the form of S3's header, {@code KEY=VALUE&...}. */
    public static final String TAGS = Metadata.ATTRIBUTE_PREFIX + "tags";

    public static final int MAX_TAGS_ON_AN_OBJECT = 10;

    private static final int MAX_USER_BYTES = 2 * 1024;
    private static final int MAX_STANDARD_VALUE_BYTES = 1024;
    private static final int MAX_TAG_KEY_LENGTH = 128;
    private static final int MAX_TAG_VALUE_LENGTH = 256;
    private static final Pattern TAG_TEXT = Pattern.compile("[^\\p{Cntrl}\\x{FFFE}\\x{FFFF}]*");

    private MetadataRules() {}

    /** @param headers with one character for each byte */
    public static Optional<String> excessIn(Map<String, String> headers) {
        int userBytes = 0;
        for (var header : headers.entrySet()) {
            if (header.getKey().startsWith(USER_PREFIX)) {
                userBytes += header.getKey().length()
                        - USER_PREFIX.length()
                        + header.getValue().length();
            } else if (header.getValue().length() > MAX_STANDARD_VALUE_BYTES) {
                return Optional.of(header.getKey() + " may have at most " + MAX_STANDARD_VALUE_BYTES + " bytes.");
            }
        }
        return userBytes > MAX_USER_BYTES
                ? Optional.of("User metadata may have at most " + MAX_USER_BYTES + " bytes.")
                : Optional.empty();
    }

    public static Optional<String> faultIn(Collection<Map.Entry<String, String>> tags, int most) {
        var keys = new HashSet<String>();
        for (var tag : tags) {
            if (!keys.add(tag.getKey()) || keys.size() > most) {
                return Optional.of("There may be " + most + " tags, each with a key of its own.");
            }
            if (tag.getKey().isEmpty()
                    || tag.getKey().length() > MAX_TAG_KEY_LENGTH
                    || tag.getValue().length() > MAX_TAG_VALUE_LENGTH
                    || !TAG_TEXT.matcher(tag.getKey() + tag.getValue()).matches()) {
                return Optional.of("A tag's key has 1 to " + MAX_TAG_KEY_LENGTH
                        + " printable characters, and its value up to " + MAX_TAG_VALUE_LENGTH + ".");
            }
        }
        return Optional.empty();
    }

    public static String encode(Collection<Map.Entry<String, String>> tags) {
        return tags.stream()
                .map(tag -> encode(tag.getKey()) + "=" + encode(tag.getValue()))
                .collect(joining("&"));
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, UTF_8)
                .replace("+", "%20")
                .replace("*", "%2A")
                .replace("%7E", "~");
    }
}
