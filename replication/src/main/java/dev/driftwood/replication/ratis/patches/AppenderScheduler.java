package dev.driftwood.replication.ratis.patches;

import dev.driftwood.base.Deadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitForSignal;
import org.jspecify.annotations.Nullable;

/**
 * Decides when Ratis's appender for one follower runs. Left alone, it is woken four times for each entry that it sends.
 *
 * <p>And a majority is enough to commit. So one follower is the {@link Spare}, and is sent an entry only once that is committed, which
 * saves it a round of its witnesses. If an entry does not commit without it, it is called on, and the
 * follower that was too slow becomes the spare, unless that one is known to be the quicker. While the node is busy the spare gets its entries a few times a second,
 * many at once.
 *
 * <p>A follower that is starved of CPU is sent one message every {@link #STARVED_INTERVAL}, for as long as the group has a
 * majority without it. That leaves its CPU to the groups that have none.
 *
 * <p>Why this is safe: it only delays messages. What they say, and what counts as committed, is still up to Ratis.
 */
public final class AppenderScheduler extends AwaitForSignal {
    /** Between the node's beat, at which the spare is served, and the time after which Ratis would send a heartbeat. */
    private static final Duration LONGEST_LAG = Duration.ofMillis(420);

    private static final Duration PATIENCE_WITH_THE_OTHERS = Duration.ofMillis(25);

    public static final Duration STARVED_INTERVAL = Duration.ofSeconds(4);

    /** One follower's side of being the one that its group can do without. */
    public interface Spare {
        boolean mayLag();

        /** Whether it may go on lagging once an entry is committed. */
        boolean mayBatch();

        /** How much longer the entry in flight takes because the node is busy. Calling on the spare would only add to that. */
        Duration delayOfABusyNode();

        /** Whether it is starved, and the other voters are a majority. */
        boolean mayRest();

        void passOn();
    }

    private final LogAppender appender;
    private final RaftLog log;
    private final Spare spare;

    private volatile @Nullable Thread sleeper;
    private volatile Sleep sleep = Sleep.UNTIL_AN_ENTRY;

    /** It does not lag again before the follower has this entry. */
    private final AtomicLong owed;

    /** Only the appender's thread uses these: an entry that the others are to commit, and by when. */
    private long watched = -1;

    private Deadline overdue = Deadline.after(Duration.ZERO);

    private enum Sleep {
        UNTIL_AN_ENTRY,
        UNTIL_AN_UNCOMMITTED_ENTRY,
        UNTIL_A_COMMIT,
        BRIEFLY
    }

    public AppenderScheduler(LogAppender appender, Spare spare) {
        super(appender);
        this.appender = appender;
        this.log = appender.getRaftLog();
        this.spare = spare;
        this.owed = new AtomicLong(lastIndex());
    }

    /** Blocks the appender's thread, between two messages, until there is reason for the next. */
    public void pause() {
        sleeper = Thread.currentThread();
        try {
            while (appender.isRunning() && !Thread.currentThread().isInterrupted()) {
                long nanos = nanosToSleep();
                if (nanos <= 0) {
                    owed.accumulateAndGet(lastIndex(), Math::max);
                    return;
                }
                LockSupport.parkNanos(this, nanos);
            }
        } finally {
            sleeper = null;
        }
    }

    /** Has the follower sent all that is in the log now. */
    public void hurry() {
        if (appender.isRunning()) {
            hurryUpTo(lastIndex());
        }
    }

    /** It takes no lock. */
    public void hurryUpTo(long index) {
        owed.accumulateAndGet(index, Math::max);
        LockSupport.unpark(sleeper);
    }

    /** Whether the follower lacks entries only because they are being kept from it. */
    public boolean isLagging() {
        return sleeper != null && sleep != Sleep.UNTIL_AN_ENTRY;
    }

    @Override
    public void signal() {
        Thread thread = sleeper;
        if (thread != null && appender.isRunning() && isWanted()) {
            LockSupport.unpark(thread);
        }
    }

    /** The waiting is done in {@link #pause}, which Ratis reaches whether or not it has entries to send. */
    @Override
    public boolean await(long time, TimeUnit unit) {
        return true;
    }

    private boolean isWanted() {
        return appender.getHeartbeatWaitTimeMs() <= 0
                || switch (sleep) {
                    case UNTIL_AN_ENTRY -> appender.hasAppendEntries();
                    case UNTIL_AN_UNCOMMITTED_ENTRY -> lastIndex() > log.getLastCommittedIndex();
                    case UNTIL_A_COMMIT -> lacksACommittedEntry();
                    case BRIEFLY -> false;
                };
    }

    /** It says how it will sleep before it looks at the log, so that no signal falls between the two. */
    private long nanosToSleep() {
        long quietMillis = appender.getFollower().getLastRpcSendTime().elapsedTimeMs();
        if (quietMillis < STARVED_INTERVAL.toMillis() && spare.mayRest()) {
            sleep = Sleep.BRIEFLY;
            return LONGEST_LAG.toNanos();
        }
        sleep = Sleep.UNTIL_AN_ENTRY;
        long untilHeartbeat = TimeUnit.MILLISECONDS.toNanos(appender.getHeartbeatWaitTimeMs());
        if (untilHeartbeat <= 0 || !appender.hasAppendEntries()) {
            return untilHeartbeat;
        }
        long untilBatch = LONGEST_LAG.minusMillis(quietMillis).toNanos();
        if (appender.getFollower().getMatchIndex() < owed.get() || !spare.mayLag()) {
            return 0;
        }
        boolean isDue = untilBatch <= 0 || !spare.mayBatch();
        sleep = isDue ? Sleep.UNTIL_A_COMMIT : Sleep.UNTIL_AN_UNCOMMITTED_ENTRY;
        long last = lastIndex();
        long committed = log.getLastCommittedIndex();
        if (isDue && lacksACommittedEntry()) {
            return 0;
        }
        if (committed >= last) {
            return untilBatch;
        }
        if (committed >= watched) {
            watched = last;
            overdue = Deadline.after(PATIENCE_WITH_THE_OTHERS.plus(spare.delayOfABusyNode()));
        } else if (overdue.hasPassed()) {
            spare.passOn();
            return 0;
        }
        sleep = isDue ? Sleep.UNTIL_A_COMMIT : Sleep.BRIEFLY;
        return Math.max(1, overdue.remainingNanos());
    }

    private boolean lacksACommittedEntry() {
        return log.getLastCommittedIndex() >= appender.getFollower().getNextIndex();
    }

    private long lastIndex() {
        return log.getNextIndex() - 1;
    }
}
