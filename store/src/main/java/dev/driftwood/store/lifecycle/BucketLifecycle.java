package dev.driftwood.store.lifecycle;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.shard.OrphanedObjects;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The enabled rules of a bucket, in one state of the catalog.
 *
 * @param sighting names that state to a shard
 */
public record BucketLifecycle(
        String bucket, BucketSighting sighting, Versioning versioning, List<LifecycleRule> rules) {
    /** The shard with this hash counts down to the dates in the bucket's rules. */
    public static KeyHash clockOf(String bucket) {
        return KeyHash.of(bucket);
    }

    boolean expires(String name, Version version, ExpiryTime now) {
        return !OrphanedObjects.isHidden(version, sighting)
                && rulesFor(name).anyMatch(rule -> fits(rule, version.getSize()) && isDue(rule, version, now));
    }

    /** @param history the newest versions of its key's history, as many as {@link #deepestLook} says */
    boolean expiresFromHistory(String name, Version version, List<Version> history, ExpiryTime now) {
        if (OrphanedObjects.isHidden(version, sighting)) {
            return false;
        }
        if (version.getNoncurrentMillis() == 0) {
            return version.getIsDeleteMarker()
                    && history.size() == 1
                    && rulesFor(name)
                            .anyMatch(rule ->
                                    rule.getExpireLoneDeleteMarkers() || (fits(rule, 0) && isDue(rule, version, now)));
        }
        long newer = history.stream()
                .takeWhile(each -> each.getNumber() != version.getNumber())
                .filter(each -> each.getNoncurrentMillis() != 0 && !each.getIsDeleteMarker())
                .count();
        return rulesFor(name)
                .anyMatch(rule -> rule.hasExpireNoncurrentAfterDays()
                        && fits(rule, version.getSize())
                        && newer >= rule.getNewerNoncurrentVersions()
                        && now.isNoncurrentFor(rule.getExpireNoncurrentAfterDays(), version));
    }

    /** Enough for a delete marker above each spared version. If more lie between them, more versions are spared. */
    int deepestLook() {
        return 2
                + 2
                        * rules.stream()
                                .mapToInt(LifecycleRule::getNewerNoncurrentVersions)
                                .max()
                                .orElse(0);
    }

    boolean aborts(String target, Version upload, ExpiryTime now) {
        return rulesFor(target)
                .anyMatch(rule -> rule.hasAbortAfterDays() && now.isWrittenFor(rule.getAbortAfterDays(), upload));
    }

    String prefixOf(LifecycleRule rule) {
        return bucket + "/" + rule.getPrefix();
    }

    /** Whether the rule can expire any current version by this time. */
    public static boolean mayExpireByNow(LifecycleRule rule, Instant now) {
        return hasDatePassed(rule, now) || rule.hasExpireAfterDays();
    }

    /** For an object under the rule's prefix that no shard has, and so by a wall clock alone. */
    public static boolean seemsToExpire(LifecycleRule rule, long size, Instant modified, Instant now) {
        return fits(rule, size)
                && (hasDatePassed(rule, now)
                        || (rule.hasExpireAfterDays()
                                && Duration.between(modified, now).toDays() >= rule.getExpireAfterDays()));
    }

    static boolean hasDatePassed(LifecycleRule rule, Instant now) {
        return rule.hasExpireAtMillis() && rule.getExpireAtMillis() <= now.toEpochMilli();
    }

    private Stream<LifecycleRule> rulesFor(String name) {
        return rules.stream().filter(rule -> name.startsWith(prefixOf(rule)));
    }

    private static boolean fits(LifecycleRule rule, long size) {
        return (!rule.hasLargerThan() || size > rule.getLargerThan())
                && (!rule.hasSmallerThan() || size < rule.getSmallerThan());
    }

    private static boolean isDue(LifecycleRule rule, Version version, ExpiryTime now) {
        return now.hasReachedDateOf(rule)
                || (rule.hasExpireAfterDays() && now.isWrittenFor(rule.getExpireAfterDays(), version));
    }
}
