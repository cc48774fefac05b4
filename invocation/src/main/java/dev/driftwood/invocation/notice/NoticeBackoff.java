package dev.driftwood.invocation.notice;

import dev.driftwood.invocation.wire.Notice;
import java.time.Duration;

/** When a notice is posted again. It goes by wall clocks, on which only the spacing of the posts depends. */
final class NoticeBackoff {
    static final Duration LONGEST = Duration.ofHours(1);
    private static final Duration SHORTEST = Duration.ofSeconds(1);
    private static final Duration GIVE_UP_AFTER = Duration.ofDays(1);

    /** So a notice arrives within a quarter of its receiver's outage after that has ended. */
    private static final int FAILING_TIME_OVER_PAUSE = 4;

    private NoticeBackoff() {}

    static Notice afterFailure(Notice notice, String error, long nowMillis) {
        long since = notice.getFailingSinceMillis() == 0 ? nowMillis : notice.getFailingSinceMillis();
        long pause = Math.clamp((nowMillis - since) / FAILING_TIME_OVER_PAUSE, SHORTEST.toMillis(), LONGEST.toMillis());
        Notice.Builder failed = notice.toBuilder()
                .setAttempts(notice.getAttempts() + 1)
                .setFailingSinceMillis(since)
                .setError(error);
        return (nowMillis - since < GIVE_UP_AFTER.toMillis()
                        ? failed.setDueMillis(nowMillis + pause)
                        : failed.clearDueMillis())
                .build();
    }

    /** A person has asked for it, so it is due at once and gets another day. */
    static Notice afresh(Notice notice, long nowMillis) {
        return notice.toBuilder()
                .clearFailingSinceMillis()
                .setDueMillis(nowMillis)
                .build();
    }
}
