package dev.driftwood.invocation.attempt;

import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Where an attempt stands whose send has not been accepted. It travels with the attempt. Thread-safe.
 *
 * <pre>
 *   provisional --> admitted --> accepted
 *        \--> refused
 * </pre>
 *
 * A <em>provisional</em> attempt gives way when its node is short of anything. It is <em>admitted</em> once it has run for a moment and
 * nothing holds it back, and is from then on served like one that is accepted. Its node decides that alone. The attempt says nothing
 * to its gateway until it commits or its time to ask has come, so a slow call costs no more messages or log entries than a quick one.
 */
public final class EarlyStart {
    /** Most calls are over by then, and a queue has had time to show. */
    private static final Duration ADMITTED_AFTER = InvocationRecovery.QUIET.dividedBy(4);

    private static final FirstStep ACCEPT =
            FirstStep.newBuilder().setIsUnderWay(true).build();
    private static final FirstStep REFUSE =
            FirstStep.newBuilder().setBlocked(CommitCoordinator.HELD_BACK).build();

    private final AttemptTrace journey;
    private final boolean mayAwaitCommit;
    private volatile boolean isAdmitted;
    private final AtomicBoolean isNotedInMemory;

    EarlyStart(AttemptTrace journey, PackedEarlyStart packed) {
        this.journey = journey;
        mayAwaitCommit = packed.getMayAwaitCommit();
        isAdmitted = packed.getIsAdmitted();
        isNotedInMemory = new AtomicBoolean(packed.getIsNotedInMemory());
    }

    PackedEarlyStart pack() {
        return PackedEarlyStart.newBuilder()
                .setMayAwaitCommit(mayAwaitCommit)
                .setIsAdmitted(isAdmitted)
                .setIsNotedInMemory(isNotedInMemory.get())
                .build();
    }

    boolean mayAwaitCommit() {
        return mayAwaitCommit;
    }

    /** Returns whether the note of its run has yet to be logged, which the caller must then do. */
    boolean takeNoteInMemory() {
        return isNotedInMemory.getAndSet(false);
    }

    boolean isAdmitted() {
        return isAdmitted;
    }

    /**
     * Call it a few times a second. Returns what the attempt should now tell its gateway, if anything.
     *
     * @param isHeldBack whether it waits in a queue, or behind calls that cost more than was expected
     * @param hasRivals whether it may yet have to queue for a key, or to run again
     */
    public Optional<FirstStep> review(boolean isHeldBack, boolean hasRivals) {
        if (!isAdmitted && isHeldBack) {
            return isAged(AcceptanceTimes.ASK_AT) ? say(REFUSE) : Optional.empty();
        }
        boolean staysRefusable = hasRivals && mayAwaitCommit;
        if (staysRefusable
                ? isAged(AcceptanceTimes.RIVALS_ASK_AT)
                : hasPassed(journey.beganAtNanos(), ADMITTED_AFTER)) {
            isAdmitted = true;
        }
        return isAdmitted && (!mayAwaitCommit || isAged(AcceptanceTimes.ASK_AT)) ? say(ACCEPT) : Optional.empty();
    }

    /** It is said again if no answer comes. */
    private Optional<FirstStep> say(FirstStep word) {
        return journey.takeReport(ADMITTED_AFTER) ? Optional.of(word) : Optional.empty();
    }

    private boolean isAged(Duration age) {
        return hasPassed(journey.sentAtNanos(), age);
    }

    private boolean hasPassed(long sinceNanos, Duration time) {
        return journey.clock().nanos() - sinceNanos >= time.toNanos();
    }
}
