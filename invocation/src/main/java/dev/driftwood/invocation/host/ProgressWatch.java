package dev.driftwood.invocation.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.placement.HedgeRule;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks a slow call's node how far it has got, ever less often, and has it hedged if the {@link HedgeRule} says so. A node that does not
 * answer has lost it. A call whose commit its gateway is proposing is past help, and nobody is asked.
 *
 * @param lag how long messages now wait for a thread here
 */
public record ProgressWatch(
        AttemptLocator locator, Supplier<HedgeRule> rule, Supplier<Duration> lag, MonotonicClock clock)
        implements AttemptWatch {
    private static final Duration PATIENCE = Duration.ofMillis(150);

    /** A node that lags hears answers late. Second attempts at work that is only slow would make it lag more. */
    private static final int LAGS_IN_PATIENCE = 8;

    private static final int AGE_OVER_INTERVAL = 4;

    @Override
    public void whenBehind(WaitingSends.Waiter waiter, Duration usualCpu, Consumer<NodeId> hedge) {
        PendingSubmission send = waiter.send();
        Thread.startVirtualThread(() -> {
            // After that age, a hedge that was held back would have the send refused.
            do {
                look(send, usualCpu, hedge);
            } while (waiter.staysUnhedged(Deadline.after(clock, send.age().dividedBy(AGE_OVER_INTERVAL)))
                    && send.age().compareTo(AcceptanceTimes.ASK_AT) < 0);
        });
    }

    void look(PendingSubmission send, Duration usualCpu, Consumer<NodeId> hedge) {
        if (send.isAwaitingHome()) {
            return;
        }
        AttemptLocator.Found first =
                locator.find(SendId.of(send.request()), PATIENCE.plus(lag.get().multipliedBy(LAGS_IN_PATIENCE)));
        if (!send.isAwaitingHome() && rule.get().isWorthHedging(first.progress(), send.age(), usualCpu)) {
            hedge.accept(first.node());
        }
    }

    @Override
    public void stopAll(Request request) {
        locator.stop(SendId.of(request));
    }
}
