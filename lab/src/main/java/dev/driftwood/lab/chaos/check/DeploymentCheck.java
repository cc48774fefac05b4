package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import java.util.List;
import java.util.Optional;

/** Whether an invocation ran a version at least as new as any whose deployment had returned when it was first sent. */
final class DeploymentCheck {
    private final List<Call> deployments;

    DeploymentCheck(List<Call> calls) {
        deployments = calls.stream()
                .filter(call -> call.request() instanceof Request.Deploy && call.reply() instanceof Reply.Saved)
                .toList();
    }

    Optional<Violation> of(Invocation invocation) {
        long newest = deployments.stream()
                .filter(deployment -> deployment.span().precedes(invocation.life()))
                .filter(deployment -> invocation
                        .sends()
                        .anyMatch(send -> ((Request.Invoke) send.request())
                                .function()
                                .equals(deployment.request().subject())))
                .mapToLong(deployment -> ((Reply.Saved) deployment.reply()).version())
                .max()
                .orElse(0);
        return invocation
                .outcome()
                .filter(outcome -> outcome.functionVersion() < newest)
                .map(outcome -> invocation.breaks(
                        Promise.FRESH,
                        "it ran version %d of its function, after version %d was deployed"
                                .formatted(outcome.functionVersion(), newest)));
    }
}
