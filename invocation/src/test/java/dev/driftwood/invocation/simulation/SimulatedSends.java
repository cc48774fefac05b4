package dev.driftwood.invocation.simulation;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Claim;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The way from an attempt to the one life of a node at which its client waits. Either message may be lost. */
record SimulatedSends(Simulation world, Timeline.Life gateway, WaitingSends sends) {
    Optional<Acceptance> claim(Request request, FirstStep first) {
        Claim claim = Claim.newBuilder()
                .setId(request.getId())
                .setSeed(request.getSeed())
                .setFirst(first)
                .build();
        var answer = new CompletableFuture<Acceptance>();
        deliver(() -> answer.complete(sends.claim(claim)));
        return Deadline.after(world.time, AcceptanceTimes.TIME_TO_ACCEPT).awaitDone(answer) && !world.network.loses()
                ? Optional.of(answer.join())
                : Optional.empty();
    }

    void announce(Entry ended) {
        deliver(() -> sends.deliver(ended));
    }

    private void deliver(Runnable handler) {
        if (!world.network.loses()) {
            world.time.after(world.network.latency(), () -> world.time.spawn(gateway, handler));
        }
    }
}
