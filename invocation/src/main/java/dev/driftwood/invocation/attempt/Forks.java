package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.TaskReport;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.Optional;

/** Both sides of a fork, for the {@link EffectHandler}. A task is an attempt that reports to its parent and not to home. */
public record Forks(TaskRunner runner) {
    /** Handles a task's effects, and returns its end unless it has moved on. */
    interface TaskBody {
        Optional<Step.Finished> run() throws PermanentFailureException, SupersededException;
    }

    /** A task meets a fork only as its first effect, since that is where it was copied. */
    EffectAnswer answer(Attempt attempt, Effect.Fork fork, Continuation rest, StoreEffects store)
            throws PermanentFailureException, SupersededException {
        if (attempt.task().isPresent()) {
            TaskOrder order = attempt.task().get();
            return new EffectAnswer.Task(order.getIndex(), Duration.ofNanos(order.getCpuLimitNanos()));
        }
        attempt.beforeCopying();
        Limits limits = Functions.limitsOf(attempt.request().getCode());
        Duration realCpu = rest.cpuLeft().map(rest.usage().cpu()::plus).orElse(limits.cpu());
        try (TaskRunner.Copies copies = runner.copy(attempt, rest)
                .orElseThrow(() -> new SupersededException("this node has no memory to fork it"))) {
            return new ForkJoin(
                            attempt,
                            fork,
                            limits.withCpu(realCpu),
                            copies,
                            reads -> store.areOutdated(
                                    reads, Grants.of(attempt.request().getCode())))
                    .run();
        }
    }

    void failTask(Attempt task, Fault fault) {
        var _ = runner.report(task, TaskReport.newBuilder().setDoomed(fault));
    }

    /** Tells the parent whatever comes of the task on this node. */
    void runTask(Attempt task, TaskBody body) {
        TaskReport.Builder report = TaskReport.newBuilder();
        try {
            Optional<Step.Finished> end = body.run();
            if (end.isEmpty()) {
                return;
            }
            report.setEnding(TaskOutcomeCodec.encode(task, end.get()));
        } catch (PermanentFailureException doomed) {
            report.setDoomed(doomed.fault());
        } catch (ShardUnavailable unavailable) {
            report.setBlocked(unavailable.blocked());
        } catch (SupersededException | StoreException e) {
            report.setStopped(String.valueOf(e.getMessage()));
        }
        var _ = runner.report(task, report);
    }
}
