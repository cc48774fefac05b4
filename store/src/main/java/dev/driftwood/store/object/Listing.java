package dev.driftwood.store.object;

import java.util.List;
import java.util.Optional;

/**
 * One page of a bucket's keys, in the order of their UTF-8 bytes.
 *
 * @param objects without their content types, and with only the {@linkplain Metadata#NOTE_PREFIX notes} of their metadata
 * @param commonPrefixes what keys that hold the delimiter were rolled up into; each counts once towards the limit
 * @param next if there is more: the last key or common prefix of this page, to pass as the next page's {@code after}
 */
public record Listing(List<ObjectVersion> objects, List<String> commonPrefixes, Optional<String> next) {
    public static final int MAX_ENTRIES = 1000;

    /**
     * @param delimiter empty for none
     * @param after entries up to and including this one are left out; empty to start at the beginning
     * @param limit cut to {@link #MAX_ENTRIES}
     */
    public record Request(String bucket, String prefix, String delimiter, String after, int limit) {
        public Request {
            limit = Math.clamp(limit, 0, MAX_ENTRIES);
        }
    }
}
