package dev.driftwood.store.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.Version;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryTimesTest {
    @Test
    void oneClockThatIsAheadMovesNothing() {
        assertThat(MajorityClock.reachedBy(2, List.of(9999L, 5L, 7L))).contains(Instant.ofEpochMilli(7));
        assertThat(MajorityClock.reachedBy(2, List.of(9999L, 5L))).contains(Instant.ofEpochMilli(5));
        assertThat(MajorityClock.reachedBy(2, List.of(9999L))).isEmpty();
    }

    @Test
    void daysCountFromTheNextMidnight() {
        var rules = new BucketLifecycle(
                "box",
                BucketSighting.getDefaultInstance(),
                List.of(LifecycleRule.newBuilder().setExpireAfterDays(3).build()));
        Version version = Version.newBuilder()
                .setModifiedMillis(Instant.parse("2027-01-15T10:30:00Z").toEpochMilli())
                .build();
        Instant due = Instant.parse("2027-01-19T00:00:00Z");

        assertThat(rules.expires("box/a", version, due.minusMillis(1))).isFalse();
        assertThat(rules.expires("box/a", version, due)).isTrue();
        assertThat(rules.expires("boxes/a", version, due)).isFalse();
    }
}
