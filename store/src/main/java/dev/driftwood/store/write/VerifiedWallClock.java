package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Dates this node's writes. Tools that synchronise go by those dates. So the clock is compared with other nodes' before its first use,
 * whenever it has jumped, and once a minute, and their time is used if it is far from that.
 */
public final class VerifiedWallClock {
    /** {@code undelete} goes by the dates, and can be wrong by this much. */
    private static final long TOLERANCE_MILLIS = Duration.ofSeconds(2).toMillis();

    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Duration RECHECK_INTERVAL = Duration.ofMinutes(1);

    public interface Clocks {
        /** The times of the nodes that answer. It may return once a majority of them is {@code acceptable}. */
        Readings read(KeyHash key, LongPredicate acceptable, Deadline deadline);
    }

    /** @param lackAnotherNode whether other nodes were asked, and none of them has answered */
    public record Readings(List<Long> millis, boolean lackAnotherNode, int asked) {
        boolean areOfAMajority() {
            return millis.size() > asked / 2;
        }

        /** One clock is no majority against the writer's. */
        boolean mostAgreeWith(long time) {
            return millis.stream().filter(acceptableTo(time)::test).count() > Math.max(1, asked / 2);
        }
    }

    /**
     * @param origin the wall clock less the monotonic one, which changes only when the former jumps
     * @param behindMillis negative if it is ahead
     */
    private record Verdict(long origin, long behindMillis, boolean isConfirmed, Deadline end) {
        boolean holdsAt(long presentOrigin) {
            return Math.abs(presentOrigin - origin) <= TOLERANCE_MILLIS;
        }
    }

    private final InstantSource wallClock;
    private final MonotonicClock clock;
    private final Clocks others;
    private volatile Optional<Verdict> verdict = Optional.empty();

    public VerifiedWallClock(InstantSource wallClock, MonotonicClock clock, Clocks others) {
        this.wallClock = wallClock;
        this.clock = clock;
        this.others = others;
    }

    public Instant now(KeyHash key, Deadline deadline) {
        long own = wallClock.millis();
        long origin = own - TimeUnit.NANOSECONDS.toMillis(clock.nanos());
        Optional<Verdict> last = verdict.filter(known -> known.holdsAt(origin));
        long behind = last.filter(known -> !known.end().hasPassed())
                .map(Verdict::behindMillis)
                .orElseGet(() -> last.filter(Verdict::isConfirmed).isPresent()
                        ? recheck(own, origin, key, deadline)
                        : compare(own, origin, key, deadline));
        return Instant.ofEpochMilli(own + behind);
    }

    /** A clock that a majority has confirmed stays in use meanwhile, and also if nobody answers. */
    private long recheck(long own, long origin, KeyHash key, Deadline deadline) {
        verdict = Optional.of(new Verdict(origin, 0, true, Deadline.after(clock, RECHECK_INTERVAL)));
        return judge(others.read(key, acceptableTo(own), deadline.atMost(PATIENCE)), own, origin);
    }

    private static LongPredicate acceptableTo(long own) {
        return other -> Math.abs(other - own) <= TOLERANCE_MILLIS;
    }

    private long compare(long own, long origin, KeyHash key, Deadline deadline) {
        Duration patience = PATIENCE;
        long askedAt = own;
        Readings readings = others.read(key, acceptableTo(askedAt), deadline.atMost(patience));
        while (readings.lackAnotherNode()) {
            if (!deadline.pause(PAUSE)) {
                throw new StoreException.Unavailable("no other node answers to confirm this node's clock", null);
            }
            patience = patience.plus(PATIENCE);
            askedAt = ownTime(origin);
            readings = others.read(key, acceptableTo(askedAt), deadline.atMost(patience));
        }
        return judge(readings, askedAt, origin);
    }

    private long ownTime(long origin) {
        return origin + TimeUnit.NANOSECONDS.toMillis(clock.nanos());
    }

    private long judge(Readings readings, long askedAt, long origin) {
        // Of two in the middle it takes the later, which can only keep an object for longer.
        long median = readings.millis().stream()
                .sorted()
                .skip(readings.millis().size() / 2)
                .findFirst()
                .orElse(askedAt);
        // The others read their clocks at some time between the question and now.
        long own = Math.clamp(median, askedAt, ownTime(origin));
        // For the same reason, only a majority that agrees sets it back.
        boolean stands = acceptableTo(own).test(median) || (median < own && !readings.mostAgreeWith(median));
        long behind = stands ? 0 : median - own;
        if (readings.areOfAMajority()) {
            // A cluster of one may grow, and the newcomers' clocks then count.
            boolean isConfirmed = behind == 0 && readings.millis().size() > 1;
            verdict = Optional.of(new Verdict(origin, behind, isConfirmed, Deadline.after(clock, RECHECK_INTERVAL)));
        }
        return behind;
    }
}
