package dev.driftwood.store.shard;

import dev.driftwood.store.wire.Version;

/**
 * Dates a key's versions, so that the dates never go back although writers' clocks differ. Clients compare whole seconds, so a
 * version whose writer is behind the last one's second is moved past it. Doing that every time would carry a busy key far into the
 * future, so a date that was moved is shared until some writer's clock reaches it. Each version also says how late an earlier one
 * was, by which a reader can tell that a second is shared.
 */
final class VersionTimes {
    private static final long SECOND_MILLIS = 1000;

    private VersionTimes() {}

    static Version.Builder date(Version.Builder next, Version last, long writersMillis) {
        long lastSecond = Math.floorDiv(last.getModifiedMillis(), SECOND_MILLIS);
        long writersSecond = Math.floorDiv(writersMillis, SECOND_MILLIS);
        boolean isMovedPast = writersSecond < lastSecond && !last.getIsTimeAdvanced();
        long millis =
                isMovedPast ? (lastSecond + 1) * SECOND_MILLIS : Math.max(writersMillis, last.getModifiedMillis());
        return next.setModifiedMillis(millis)
                .setEarlierModifiedMillis(latestOf(last))
                .setIsTimeAdvanced(isMovedPast || (last.getIsTimeAdvanced() && millis > writersMillis));
    }

    static Version.Builder timesOf(Version version) {
        return Version.newBuilder()
                .setModifiedMillis(version.getModifiedMillis())
                .setEarlierModifiedMillis(version.getEarlierModifiedMillis())
                .setIsTimeAdvanced(version.getIsTimeAdvanced());
    }

    static long latestOf(Version version) {
        return Math.max(version.getModifiedMillis(), version.getEarlierModifiedMillis());
    }
}
