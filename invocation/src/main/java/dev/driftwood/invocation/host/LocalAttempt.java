package dev.driftwood.invocation.host;

import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.tracing.PhaseTimes.Phase;
import dev.driftwood.invocation.wire.Progress;
import java.util.Optional;

/** An attempt's stay on this node. */
record LocalAttempt(Attempt attempt, GuestMemoryLease lodger) {
    void cancel() {
        lodger.cancel();
    }

    /** Any thread may ask. */
    Progress progress(WorkerPool workers) {
        Optional<GuestTurn> turn = workers.runningTurnOf(attempt);
        AttemptTrace journey = attempt.journey();
        long inTurn = turn.map(GuestTurn::cpuNanos).orElse(0L);
        long used = journey.cpuNanos() + inTurn;
        long lasted =
                turn.map(running -> journey.clock().nanos() - running.startedAt).orElse(0L);
        double share = lasted > WorkerPool.SLICE.toNanos()
                ? (double) Math.max(1, inTurn) / (double) lasted
                : workers.cpuShare();
        double computing = (double) (used - journey.leg().cpuBeforeNanos()) / share;
        long lost = Math.max(0, journey.nanosOnLeg() - (long) computing);
        if (attempt.times().current() == Phase.QUEUE) {
            lost = Math.min(lost, workers.waitFor(false).toNanos());
        }
        return Progress.newBuilder()
                .setState(turn.isPresent() ? Progress.State.COMPUTES : stateWithoutACore())
                .setCpuUsedNanos(used)
                .setCpuLeftNanos(journey.forecastAfter(inTurn).cpuNanos())
                .setCpuShare((float) share)
                .setLostNanos(lost)
                .build();
    }

    private Progress.State stateWithoutACore() {
        return switch (attempt.times().current()) {
            case LOOK_UP, WRITE, FETCH, COMMIT -> Progress.State.CANNOT_BE_OVERTAKEN;
            case TASKS -> Progress.State.AWAITS_TASKS;
            default -> Progress.State.WAITS;
        };
    }
}
