package dev.driftwood.invocation.notice;

import dev.driftwood.invocation.wire.Notice;
import java.time.Duration;

/** When a notice is posted again. The wall clock decides nothing, and only tells people when that will be. */
final class NoticeBackoff {
    static final Duration LONGEST = Duration.ofHours(1);
    private static final Duration SHORTEST = Duration.ofSeconds(1);
    private static final Duration GIVE_UP_AFTER = Duration.ofDays(1);

    /** So a notice arrives within a quarter of its receiver's outage after that has ended. */
    private static final int FAILING_TIME_OVER_PAUSE = 4;

    private NoticeBackoff() {}

    static Notice afterFailure(Notice notice, String error, Duration askedFor, NoticeClock clock, long wallMillis) {
        long failingFor = notice.getDueMillis() == NoticeClock.AT_ONCE
                ? 0
                : notice.getFailingForMillis() + clock.measuredSince(notice.getFailedMillis());
        long pause = Math.max(
                Math.clamp(failingFor / FAILING_TIME_OVER_PAUSE, SHORTEST.toMillis(), LONGEST.toMillis()),
                Math.min(askedFor.toMillis(), GIVE_UP_AFTER.toMillis()));
        long now = clock.millis();
        Notice.Builder failed = notice.toBuilder()
                .setAttempts(notice.getAttempts() + 1)
                .setFailedMillis(now)
                .setFailingForMillis(failingFor)
                .setShownDueMillis(wallMillis + pause)
                .setError(error);
        return (failingFor < GIVE_UP_AFTER.toMillis() ? failed.setDueMillis(now + pause) : failed.clearDueMillis())
                .build();
    }

    /** A person has asked for it, so it is due at once and gets another day. */
    static Notice afresh(Notice notice, long wallMillis) {
        return notice.toBuilder()
                .setDueMillis(NoticeClock.AT_ONCE)
                .setShownDueMillis(wallMillis)
                .build();
    }
}
