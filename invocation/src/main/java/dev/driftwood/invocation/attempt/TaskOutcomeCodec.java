package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.TaskEnding;
import java.time.Duration;

/** How a task's end travels to its parent. */
final class TaskOutcomeCodec {
    private TaskOutcomeCodec() {}

    static TaskEnding encode(Attempt task, Step.Finished end) {
        TaskEnding.Builder ending = TaskEnding.newBuilder()
                .setStderr(end.outcome().stderr())
                .setCpuNanos(end.usage().cpu().toNanos())
                .setEffects(end.usage().effects())
                .addAllLooks(end.usage().looks().stream()
                        .map(OwnInputQuery::toString)
                        .toList())
                .setReads(task.overlay().reads().pack())
                .setCapture(task.capture())
                .addAllTrace(task.journey().trace());
        switch (end.outcome()) {
            case Outcome.Returned(var result, var stdout, var _) ->
                ending.setResult(result).setStdout(stdout);
            case Outcome.Failed(var code, var message, var _) ->
                ending.setFault(Fault.newBuilder().setCode(code).setMessage(message));
            case Outcome.Succeeded _ -> throw new IllegalStateException("a task ends by returning or by failing");
        }
        return ending.build();
    }

    static Step.Finished decode(TaskEnding ending) {
        Outcome outcome = ending.hasFault()
                ? new Outcome.Failed(
                        ending.getFault().getCode(), ending.getFault().getMessage(), ending.getStderr())
                : new Outcome.Returned(ending.getResult(), ending.getStdout(), ending.getStderr());
        return new Step.Finished(
                outcome,
                new ResourceUsage(
                        Duration.ofNanos(ending.getCpuNanos()),
                        ending.getEffects(),
                        0,
                        ending.getLooksList().stream().map(OwnInputQuery::parse).toList()));
    }
}
