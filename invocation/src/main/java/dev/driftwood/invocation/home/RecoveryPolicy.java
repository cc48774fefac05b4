package dev.driftwood.invocation.home;

import static dev.driftwood.invocation.home.InvocationDeadline.GIVE_UP_AFTER;
import static dev.driftwood.invocation.home.InvocationRecovery.QUIET;

import dev.driftwood.invocation.home.InvocationRecovery.Task;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.liveness.ShardCircuitBreaker.Status;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the leader of a home does about one unfinished invocation.
 *
 * <ul>
 *   <li>When an attempt goes quiet, it finishes the attempt's transaction if that has taken effect, and otherwise starts another attempt.
 *   <li>It gives up when the attempts run out, or when the {@link InvocationDeadline} leaves only the time that this takes.
 *   <li>While a shard that is needed for any of this is silent, it only waits.
 * </ul>
 */
record RecoveryPolicy(ShardId home, InvocationRecovery.Surroundings node) {
    static final int MAX_ATTEMPTS = 5;

    /** A machine may be set to reboot when its node dies, and some sandboxes boot a kernel for each start of a container. */
    static final int MAX_REBOOTS = 15;

    /** One counts the attempt, and at least one ends it. The attempt itself finds out whether it has the time for more. */
    private static final int COMMANDS_OF_A_RETRY = 2;

    /** The last transaction is aborted, and the attempt is counted. */
    private static final int COMMANDS_OF_ANOTHER_ROUND = 2 + InvocationDeadline.COMMANDS_OF_A_ROUND;

    /** Operators search a node's log for one name, whichever part of recovery speaks. */
    private static final Logger log = LoggerFactory.getLogger(InvocationRecovery.class);

    /** Returns what should be done about the invocation now, if anything. It never waits. */
    Optional<Task> nextStep(UnfinishedInvocation invocation, AttemptLiveness liveness) {
        if (liveness.age().plus(liveness.usedSinceRestart).compareTo(QUIET) < 0 && !invocation.isFromV37()) {
            return Optional.empty();
        }
        List<Status> needed =
                invocation.boundTo().stream().map(node.breaker()::probe).toList();
        if (needed.contains(Status.DOWN)
                && invocation.isBound()
                && invocation.blocked().isEmpty()) {
            return Optional.of(() -> node.transactions().noteBlocked(invocation, node.breaker()::isOpen));
        } else if (needed.contains(Status.DOWN) || needed.contains(Status.UNKNOWN)) {
            return Optional.empty();
        } else if (invocation.isFromV37()) {
            return Optional.of(() -> node.v37().fail(invocation.number()).ifPresent(node.announce()));
        }
        boolean isStarved = needed.contains(Status.STARVED) || node.breaker().isStarved(home);
        return retryOrGiveUp(invocation, liveness, isStarved);
    }

    private Optional<Task> retryOrGiveUp(UnfinishedInvocation invocation, AttemptLiveness liveness, boolean isStarved) {
        // A function may have found a way to kill a process, but a reboot is far more likely to be a power cut.
        boolean hasRebooted =
                node.uptime().get().hasBootedSince(invocation.bootsSeenUntil()) && invocation.attempts() <= MAX_REBOOTS;
        boolean isLastExcused =
                liveness.isAttemptExcused || invocation.blocked().isPresent() || hasRebooted;
        int excused = Math.min(invocation.attempts(), invocation.excused() + (isLastExcused ? 1 : 0));
        int attempts = invocation.attempts() - excused;
        Duration quiet = QUIET.multipliedBy(Math.max(1, attempts));
        boolean isQuiet = node.nanoTime().getAsLong() - liveness.heardAt >= quiet.toNanos();
        boolean isUnblocked = invocation.blocked().stream()
                .allMatch(
                        at -> node.breaker().probe(new KeyHash(at.getKeyHash())).commits());
        var deadline = InvocationDeadline.after(node.transactions().clock(), GIVE_UP_AFTER.minus(liveness.timeUsed()));
        if (!deadline.leavesTimeToEndWith(
                invocation.commandsToEnd(), node.homes().commandTime(invocation.shardsToEnd()))) {
            boolean wasAShardSlow = isStarved || needsSlowDisk(invocation) || liveness.hasHomeStalled();
            return Optional.of(() -> giveUp(invocation, lateness(invocation, attempts, wasAShardSlow)));
        } else if (!isQuiet) {
            return Optional.empty();
        } else if (invocation.isBound()) {
            return Optional.of(() -> resolve(invocation, deadline, lateness(invocation, attempts, true)));
        } else if (!isUnblocked || !hasTimeFor(COMMANDS_OF_A_RETRY, invocation, deadline)) {
            return Optional.empty();
        } else if (attempts >= MAX_ATTEMPTS) {
            String why =
                    "each of " + attempts + " attempts was lost with its node, or needed more memory than its node has";
            return Optional.of(() -> giveUp(invocation, fault("too_many_attempts", why)));
        } else if (node.runner().admitRetry(node.runner().usualCpu(invocation.code()))) {
            liveness.beginRetry();
            return Optional.of(() -> retry(invocation, excused, deadline));
        }
        return Optional.empty();
    }

    private boolean hasTimeFor(int commands, UnfinishedInvocation invocation, InvocationDeadline deadline) {
        return deadline.leavesTimeFor(commands, node.homes().commandTime(invocation.shardsToEnd()));
    }

    private boolean needsSlowDisk(UnfinishedInvocation invocation) {
        return invocation.shardsToEnd().stream().anyMatch(node.breaker()::isOnlySlow);
    }

    /** Most calls with rivals lose a key once, so rivals are blamed only if no shard took the time. */
    private static Fault lateness(UnfinishedInvocation invocation, int attempts, boolean wasAShardSlow) {
        String late = "it could not be finished within " + GIVE_UP_AFTER.toSeconds() + " s: ";
        if (invocation.blocked().isPresent()) {
            return fault(
                    "timed_out",
                    late + "the shard of " + invocation.blocked().get().getName() + " was unavailable");
        } else if (wasAShardSlow) {
            return fault("timed_out", late + "a shard that it needs was silent or too slow");
        } else if (!invocation.contestedKey().isEmpty()) {
            return fault("conflict", late + "other writers kept changing " + invocation.contestedKey());
        }
        // An attempt that can never get its memory just stops, and the time is over before the attempts are.
        return fault(
                "timed_out",
                late
                        + (attempts > 1
                                ? attempts + " attempts stopped, because their nodes failed or are overloaded,"
                                        + " or they waited too long for other writers, or needed more memory than a node has"
                                : "an object that it reads is unreachable, or the cluster is overloaded"));
    }

    private void retry(UnfinishedInvocation invocation, int excused, InvocationDeadline deadline)
            throws HomeUnreachable {
        Verdict verdict = node.homes()
                .retry(
                        invocation.number(),
                        invocation.attempts() + 1,
                        excused,
                        node.uptime().get().bootedAt());
        if (verdict.getGranted()) {
            log.info("Its attempt went quiet; starting attempt {}", invocation.attempts() + 1);
            node.runner().start(verdict, deadline.moment().remaining());
        }
    }

    /** A transaction that turns out to be barred is aborted only if a retry can follow. Otherwise that command fails the invocation. */
    private void resolve(UnfinishedInvocation invocation, InvocationDeadline deadline, Fault ifLate)
            throws HomeUnreachable {
        announce(
                node.transactions()
                        .resolve(
                                invocation,
                                () -> Optional.of(ifLate)
                                        .filter(_ -> !hasTimeFor(COMMANDS_OF_ANOTHER_ROUND, invocation, deadline))),
                ifLate);
    }

    private void giveUp(UnfinishedInvocation invocation, Fault fault) throws HomeUnreachable {
        announce(node.transactions().giveUp(invocation, fault), fault);
    }

    private void announce(Optional<Entry> ended, Fault fault) {
        if (ended.filter(entry -> entry.getEnding().hasFault()).isPresent()) {
            log.warn("Giving up: {}", fault.getMessage().replaceAll("\\p{Cntrl}", " "));
        }
        ended.ifPresent(node.announce());
    }

    private static Fault fault(String code, String message) {
        return Fault.newBuilder().setCode(code).setMessage(message).build();
    }
}
