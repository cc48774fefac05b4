package dev.driftwood.store.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.shard.VersionAges;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryTimesTest {
    private static final Version MARKER =
            Version.newBuilder().setNumber(3).setIsDeleteMarker(true).build();

    @Test
    void oneClockThatIsAheadMovesNothing() {
        assertThat(MajorityClock.reachedBy(2, List.of(9999L, 5L, 7L))).contains(Instant.ofEpochMilli(7));
        assertThat(MajorityClock.reachedBy(2, List.of(9999L, 5L))).contains(Instant.ofEpochMilli(5));
        assertThat(MajorityClock.reachedBy(2, List.of(9999L))).isEmpty();
    }

    @Test
    void aNoncurrentVersionAgesFromItsReplacementAndTheNewestAreSpared() {
        var rules = rulesOf(
                LifecycleRule.newBuilder().setExpireNoncurrentAfterDays(1).setNewerNoncurrentVersions(1));
        long replaced = Instant.parse("2027-01-15T10:30:00Z").toEpochMilli();
        List<Version> history = List.of(
                MARKER,
                Version.newBuilder().setNumber(2).setNoncurrentMillis(replaced).build(),
                Version.newBuilder().setNumber(1).setNoncurrentMillis(replaced).build());
        Instant due = Instant.parse("2027-01-17T00:00:00Z");

        assertThat(history).noneMatch(each -> rules.expiresFromHistory("box/a", each, history, at(due.minusMillis(1))));
        assertThat(history)
                .filteredOn(each -> rules.expiresFromHistory("box/a", each, history, at(due)))
                .containsExactly(history.getLast());
    }

    @Test
    void aDeleteMarkerExpiresOnlyOnceItHidesNothing() {
        var rules = rulesOf(LifecycleRule.newBuilder().setExpireLoneDeleteMarkers(true));
        Version hidden =
                Version.newBuilder().setNumber(1).setNoncurrentMillis(1).build();

        assertThat(rules.expiresFromHistory("box/a", MARKER, List.of(MARKER, hidden), at(Instant.EPOCH)))
                .isFalse();
        assertThat(rules.expiresFromHistory("box/a", MARKER, List.of(MARKER), at(Instant.EPOCH)))
                .isTrue();
    }

    /** The shard has counted enough for any rule. */
    private static ExpiryTime at(Instant wall) {
        return new ExpiryTime(
                wall,
                new VersionAges(ShardState.newBuilder().setStampingSince(0).setClock(Long.MAX_VALUE)),
                0);
    }

    private static BucketLifecycle rulesOf(LifecycleRule.Builder rule) {
        return new BucketLifecycle(
                "box", BucketSighting.getDefaultInstance(), Versioning.ENABLED, List.of(rule.build()));
    }

    @Test
    void daysCountFromTheNextMidnight() {
        var rules = rulesOf(LifecycleRule.newBuilder().setExpireAfterDays(3));
        Version version = Version.newBuilder()
                .setModifiedMillis(Instant.parse("2027-01-15T10:30:00Z").toEpochMilli())
                .build();
        Instant due = Instant.parse("2027-01-19T00:00:00Z");

        assertThat(rules.expires("box/a", version, at(due.minusMillis(1)))).isFalse();
        assertThat(rules.expires("box/a", version, at(due))).isTrue();
        assertThat(rules.expires("boxes/a", version, at(due))).isFalse();
    }
}
