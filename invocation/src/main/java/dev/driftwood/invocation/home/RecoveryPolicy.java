package dev.driftwood.invocation.home;

import static dev.driftwood.invocation.home.InvocationRecovery.QUIET;

import dev.driftwood.invocation.home.InvocationRecovery.Task;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.liveness.ShardCircuitBreaker.Status;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the leader of a home does about one unfinished invocation.
 *
 * <ul>
 *   <li>When an attempt goes quiet, it starts another, but never while a shard that the invocation needs is silent.
 *   <li>When the invocation has written and the shard that it writes is down, it <em>suspends</em> the invocation. That
 *       stops its clock and leaves it on disk, until the node's one probe of that shard is answered.
 *   <li>When time or attempts run out, it gives up.
 * </ul>
 */
record RecoveryPolicy(ShardId home, InvocationRecovery.Surroundings node) {
    /** Leaves room, within the promised 30 seconds, for closing and for settling the last write. */
    static final Duration TIME_LIMIT = Duration.ofSeconds(22);

    /** Those steps take longer while the node lags, and so does telling the client. So they begin this much sooner. */
    private static final int LAGS_TO_CLOSE = 80;

    /** Also the limit while those steps need a slow disk. */
    private static final Duration LEAST_TIME_LIMIT = Duration.ofSeconds(18);

    /** A starved shard can afford no second attempt, and may take most of the promised time to commit a failure. */
    private static final Duration STARVED_TIME_LIMIT = Duration.ofSeconds(8);

    static final int MAX_ATTEMPTS = 5;

    /** A machine may be set to reboot when its node dies, and some sandboxes boot a kernel for each start of a container. */
    static final int MAX_REBOOTS = 15;

    /** A function has at most 10 s of CPU time, so any can run in this. */
    private static final Duration AMPLE_TIME = Duration.ofSeconds(11);

    /** Enough for a second retry, since the first may go to a node that has not yet seen the shard return. */
    private static final Duration LEAST_TIME_TO_RUN = QUIET.multipliedBy(2);

    /** A run may cost several times what is usual for its function, and shares the cores with all that has waited. */
    private static final int SLOWDOWN_AFTER_OUTAGE = 8;

    /** Operators search a node's log for one name, whichever part of recovery speaks. */
    private static final Logger log = LoggerFactory.getLogger(InvocationRecovery.class);

    /** Returns what should be done about the invocation now, if anything. It never waits. */
    Optional<Task> nextStep(UnfinishedInvocation invocation, AttemptLiveness attemptLiveness, Counters counters) {
        if (attemptLiveness.age().plus(attemptLiveness.usedSinceRestart).compareTo(QUIET) < 0
                && invocation.closing().isEmpty()) {
            return Optional.empty();
        }
        // Its last write must be settled before it can be replayed or failed, so both would only wait for that shard.
        Status lastWrite = attemptLiveness.hasJustIntended() ? Status.ANSWERING : statusOf(invocation.lastWrite());
        Status obstacle = statusOf(invocation.blockedAt());
        boolean needsStarvedShard = obstacle == Status.STARVED || node.breaker().isStarved(home);
        if (seesOutageOfShardToWrite(invocation)) {
            attemptLiveness.seeOutageOfShardToWrite();
        }
        if (lastWrite == Status.DOWN) {
            // A suspension gives new time, which a shard that is only slow does not earn while the promise can be kept.
            return earnsNoTime(invocation.lastWrite(), attemptLiveness)
                            && attemptLiveness.timeUsed(false).compareTo(AttemptLiveness.PROMISED_TIME) < 0
                    ? Optional.empty()
                    : Optional.of(() -> suspend(invocation, invocation.lastWrite()));
        } else if (obstacle == Status.DOWN
                && !earnsNoTime(invocation.blockedAt(), attemptLiveness)
                && invocation.isBlockedAtWrite()
                && invocation.intents() > 0
                // A trigger's gets a successor, and so leaves the room for suspensions to those of clients.
                && !invocation.isTriggered()
                && InvocationLedger.maySuspendMore(counters)) {
            return Optional.of(() -> suspend(invocation, invocation.blockedAt()));
        } else if (lastWrite == Status.STARVED || (lastWrite == Status.ANSWERING && needsStarvedShard)) {
            return retryOrGiveUp(invocation, attemptLiveness, Status.STARVED, STARVED_TIME_LIMIT);
        } else if (lastWrite == Status.ANSWERING) {
            return retryOrGiveUp(invocation, attemptLiveness, obstacle, timeLimit(invocation));
        }
        return Optional.empty();
    }

    /** However short it is, the promised time starts again after it. A leader that is itself cut off cannot tell. */
    private boolean seesOutageOfShardToWrite(UnfinishedInvocation invocation) {
        ShardCircuitBreaker breaker = node.breaker();
        return invocation.keysToWrite().anyMatch(key -> breaker.holdersLookGone(key) && breaker.isOpen(key))
                && !breaker.holdersLookGone(invocation.number().home());
    }

    private boolean holdersLookGone(Optional<KeyHash> key) {
        return key.filter(node.breaker()::holdersLookGone).isPresent();
    }

    /** After a restart, a silent shard whose holders are heard is only slow to elect a leader. */
    private boolean earnsNoTime(Optional<KeyHash> silent, AttemptLiveness attemptLiveness) {
        return isOnlySlow(silent) || (attemptLiveness.usedSinceRestart.isPositive() && !holdersLookGone(silent));
    }

    private boolean isOnlySlow(Optional<KeyHash> key) {
        return key.filter(node.breaker()::isOnlySlow).isPresent();
    }

    private Status statusOf(Optional<KeyHash> needed) {
        return needed.map(node.breaker()::probe).orElse(Status.ANSWERING);
    }

    private Optional<Task> retryOrGiveUp(
            UnfinishedInvocation invocation, AttemptLiveness attemptLiveness, Status obstacle, Duration limit) {
        boolean isUnblocked = obstacle == Status.ANSWERING;
        // A function may have found a way to kill a process, but a reboot is far more likely to be a power cut.
        boolean hasRebooted =
                node.bootedAt().isAfter(invocation.bootsSeenUntil()) && invocation.attempts() <= MAX_REBOOTS;
        boolean isLastExcused =
                attemptLiveness.isAttemptExcused || invocation.blocked().isPresent() || hasRebooted;
        int excused = Math.min(invocation.attempts(), invocation.excused() + (isLastExcused ? 1 : 0));
        int attempts = invocation.attempts() - excused;
        Duration quiet = QUIET.multipliedBy(Math.max(1, attempts));
        boolean needsAttempt = isUnblocked && node.nanoTime().getAsLong() - attemptLiveness.heardAt >= quiet.toNanos();
        // The shard is probed again each second, and is not taken to be down while the answer is on its way.
        Duration used = attemptLiveness.timeUsed(isUnblocked || obstacle == Status.UNKNOWN);

        if (invocation.closing().isPresent()) {
            return Optional.of(() -> close(invocation, invocation.closing().orElseThrow()));
        } else if (used.compareTo(limit) >= 0) {
            String why = "it could not be finished within " + limit.toSeconds() + " s: "
                    + invocation
                            .blocked()
                            .map(blocked -> "the shard of " + blocked.getName() + " was unavailable")
                            .orElseGet(() -> likelyCauseOfDelay(attempts));
            return Optional.of(() -> giveUp(invocation, "timed_out", why));
        } else if (needsAttempt && attempts >= MAX_ATTEMPTS) {
            String why =
                    "each of " + attempts + " attempts was lost with its node, or needed more memory than its node has";
            return Optional.of(() -> giveUp(invocation, "too_many_attempts", why));
        } else if (needsAttempt && mayRetry(invocation, limit.minus(used))) {
            attemptLiveness.isAttemptExcused = false;
            return Optional.of(() -> retry(invocation, excused));
        }
        return Optional.empty();
    }

    /** An attempt that can never get its memory just stops, and the time is over before the attempts are. */
    private static String likelyCauseOfDelay(int attempts) {
        return attempts > 1
                ? attempts + " attempts stopped, because they needed more memory than their nodes have,"
                        + " or because those failed or are overloaded"
                : "an object that it reads is unreachable, or the cluster is overloaded";
    }

    /** One that has waited for a shard goes at the node's pace, unless it has written and its time is running out. */
    private boolean mayRetry(UnfinishedInvocation invocation, Duration timeLeft) {
        if (invocation.blocked().isEmpty()) {
            return isRetryAdmitted(invocation);
        }
        Duration cpu = expectedCpu(invocation);
        boolean isItsTurn = invocation.mayHaveWritten()
                ? node.pace().isDue() || timeLeft.minus(cpu).compareTo(AMPLE_TIME) < 0
                : node.pace().isDue() && timeLeft.compareTo(timeToRun(cpu)) >= 0;
        if (!isItsTurn || !isRetryAdmitted(invocation)) {
            return false;
        }
        node.pace().count(cpu);
        return true;
    }

    /** With less than this left, it is better failed untouched than begun and cut off between two writes. */
    private static Duration timeToRun(Duration cpu) {
        return Collections.min(List.of(LEAST_TIME_TO_RUN.plus(cpu.multipliedBy(SLOWDOWN_AFTER_OUTAGE)), AMPLE_TIME));
    }

    /**
     * One that has written would be left half done if it ran out of time, so it does not wait for its turn. There are few of
     * them, and the delay that they cause makes admission hold new work back.
     */
    private boolean isRetryAdmitted(UnfinishedInvocation invocation) {
        return invocation.intents() > 0
                ? node.runner().hasRoom()
                : node.runner().admitRetry(expectedCpu(invocation));
    }

    private Duration expectedCpu(UnfinishedInvocation invocation) {
        return Collections.max(List.of(invocation.replayCpu(), node.runner().usualCpu(invocation.code())));
    }

    private Duration timeLimit(UnfinishedInvocation invocation) {
        if (isOnlySlow(invocation.lastWrite())
                || node.breaker().isOnlySlow(invocation.number().home())) {
            return LEAST_TIME_LIMIT;
        }
        return Collections.max(
                List.of(LEAST_TIME_LIMIT, TIME_LIMIT.minus(node.runner().lag().multipliedBy(LAGS_TO_CLOSE))));
    }

    private void retry(UnfinishedInvocation invocation, int excused) throws HomeUnreachable {
        Verdict verdict = node.homes().retry(invocation.number(), invocation.attempts() + 1, excused, node.bootedAt());
        if (verdict.getGranted()) {
            log.info("Its attempt went quiet; starting attempt {}", invocation.attempts() + 1);
            node.runner().start(verdict);
        }
    }

    private void suspend(UnfinishedInvocation invocation, Optional<KeyHash> until) throws HomeUnreachable {
        var suspend = Command.Suspend.newBuilder()
                .setSequence(invocation.sequence())
                .setAttempts(invocation.attempts())
                .setIntents(invocation.intents())
                .setKeyHash(until.orElseThrow().value())
                .setCpuMicros(expectedCpu(invocation).toNanos() / 1000)
                .setAgeMillis(
                        (holdersLookGone(until) ? AttemptLiveness.AGE_AFTER_OUTAGE : AttemptLiveness.AGE_AFTER_SILENCE)
                                .toMillis())
                .setCouldFailInstead(!until.equals(invocation.lastWrite()));
        if (node.homes().suspend(invocation.number(), suspend.build())) {
            log.info("It is suspended until the shard that it writes is back");
        }
    }

    private void giveUp(UnfinishedInvocation invocation, String code, String why) throws HomeUnreachable {
        log.warn("Giving up: {}", why);
        close(invocation, Fault.newBuilder().setCode(code).setMessage(why).build());
    }

    private void close(UnfinishedInvocation invocation, Fault fault) throws HomeUnreachable {
        node.closing().giveUp(invocation.number(), fault).ifPresent(node.announce());
    }
}
