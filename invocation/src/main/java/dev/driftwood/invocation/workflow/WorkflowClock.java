package dev.driftwood.invocation.workflow;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.wire.WorkflowCommand;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A shard's own time, in which its workflows age. No wall clock is part of it. Its leader moves it on by as long as it has itself seen
 * it stand still, so it may run slow but never fast, except that a reading may be up to one step old.
 *
 * <p>An instance is one leader's watch on it.
 */
final class WorkflowClock {
    /** The longest step while a member sleeps. */
    private static final Duration SHORT_STEP = Duration.ofSeconds(5);

    private static final Duration LONGEST_STEP = Duration.ofMinutes(1);
    private static final int STEPS_IN_A_RETENTION = 10;

    private final MonotonicClock time;
    private final Duration retention;
    private long seen = -1;
    private long seenAtNanos;

    /** @param retention how long a workflow is kept after its end */
    WorkflowClock(MonotonicClock time, Duration retention) {
        this.time = time;
        this.retention = retention;
    }

    /** The reading by which a sleep that begins now has surely lasted so long. */
    static long surelyAfter(long reading, long sleepMillis) {
        return reading + sleepMillis + SHORT_STEP.toMillis();
    }

    /** Workflows that ended before this reading have been kept long enough. */
    long forgetsBefore(WorkflowTable rows) {
        return rows.clock() - retention.plus(longStep()).toMillis();
    }

    /** The command to propose, once a step is due. A shard without workflows needs none. */
    Optional<WorkflowCommand.Advance> nextStep(WorkflowTable rows) {
        long reading = rows.clock();
        if (reading != seen || (reading == 0 && !rows.hasQueued())) {
            seen = reading;
            seenAtNanos = time.nanos();
        }
        long step = withinAStep(rows, longStep().toMillis());
        return time.nanos() - seenAtNanos < Duration.ofMillis(step).toNanos()
                ? Optional.empty()
                : Optional.of(WorkflowCommand.Advance.newBuilder()
                        .setFrom(reading)
                        .setMillis(step)
                        .build());
    }

    /** It starts from nothing again once the shard has no workflow. */
    static void advance(WorkflowTableEditor rows, WorkflowCommand.Advance step) {
        if (rows.clock() == step.getFrom()) {
            rows.setClock(rows.hasWorkflows() ? step.getFrom() + withinAStep(rows, step.getMillis()) : 0);
        }
    }

    private static long withinAStep(WorkflowTable rows, long millis) {
        return rows.hasAnyIn(WorkflowTable.Queue.OVERSLEEPING) ? Math.min(millis, SHORT_STEP.toMillis()) : millis;
    }

    private Duration longStep() {
        return Collections.min(List.of(LONGEST_STEP, retention.dividedBy(STEPS_IN_A_RETENTION)));
    }
}
