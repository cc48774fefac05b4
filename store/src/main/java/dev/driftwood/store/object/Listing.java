package dev.driftwood.store.object;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One page of a bucket's keys, in the order of their UTF-8 bytes.
 *
 * @param objects without their content types, and with only the {@linkplain Metadata#NOTE_PREFIX notes} of their metadata
 * @param commonPrefixes what keys that hold the delimiter were rolled up into; each counts once towards the limit
 * @param next if there is more: the last key or common prefix of this page, to pass as the next page's {@code after}
 */
public record Listing(List<ObjectVersion> objects, List<String> commonPrefixes, Optional<String> next) {
    public static final int MAX_ENTRIES = 1000;
    public static final long NO_WALK = 0;

    public static long newWalk() {
        return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    }

    /**
     * @param delimiter empty for none
     * @param after entries up to and including this one are left out; empty to start at the beginning
     * @param limit cut to {@link #MAX_ENTRIES}
     * @param withHistory whether to list every key that has any version or delete marker, with the newest of them
     * @param walk for a page that continues a listing, a random number that all such pages of that listing share. The page may then have
     *     been read together with an earlier one of them
     * @param call what a client sends again with each resend of this request and with no other, or empty
     */
    public record Request(
            String bucket,
            String prefix,
            String delimiter,
            String after,
            int limit,
            boolean withHistory,
            long walk,
            String call) {
        public Request(String bucket, String prefix, String delimiter, String after, int limit) {
            this(bucket, prefix, delimiter, after, limit, false);
        }

        public Request(String bucket, String prefix, String delimiter, String after, int limit, boolean withHistory) {
            this(bucket, prefix, delimiter, after, limit, withHistory, NO_WALK, "");
        }

        public Request {
            limit = Math.clamp(limit, 0, MAX_ENTRIES);
        }

        public Request inWalk(long number) {
            return new Request(bucket, prefix, delimiter, after, limit, withHistory, number, call);
        }

        public Request ofCall(String id) {
            return new Request(bucket, prefix, delimiter, after, limit, withHistory, walk, id);
        }
    }
}
