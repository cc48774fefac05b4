package dev.driftwood.lab.chaos.workload;

import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/**
 * One invocation whose acceptance, last write and outcome may be committed in a single log entry. Most clients wait and
 * do not resend, because a gateway that sees many resends has every send accepted first.
 *
 * @param newId puts an invocation's id on record for the audit
 */
record RoutedCall(
        Clients clients,
        ShippedFunctionCalls shipped,
        UnaryOperator<String> newId,
        RetryPolicy retries,
        String name,
        Keys keys,
        SplittableRandom random) {

    void run() {
        if (random.nextInt(5) == 0) {
            PlannedInvocation order =
                    random.nextBoolean() ? shipped.sample(name, keys, random) : shipped.media(name, keys, random);
            send(routed(order, order.script().steps().getLast().keys().getFirst()));
            return;
        }
        String key = switch (random.nextInt(4)) {
            case 0 -> keys.register(random);
            case 1 -> keys.slot(random);
            default -> keys.own(name);
        };
        var scripts = new Scripts(name, keys, random);
        PlannedInvocation order = routed(
                PlannedInvocation.ofProbe(name, random.nextInt(6) == 0 ? scripts.forking(key) : scripts.putting(key)),
                key);
        if (random.nextInt(30) == 0) {
            invoker()
                    .race(
                            order,
                            PlannedInvocation.ofProbe(
                                    order.id(), new Scripts(name + "+rival", keys, random).putting(key)));
        } else {
            send(order);
        }
        if (random.nextBoolean()) {
            clients.get(clients.any(random), key);
        }
    }

    /** The suffix is only a hint, so some ids have none, and some have a wrong one. */
    private PlannedInvocation routed(PlannedInvocation order, String output) {
        PlannedInvocation routed = switch (random.nextInt(10)) {
            case 0 -> order;
            case 1 -> order.routedTo(keys.register(random));
            default -> order.routedTo(output);
        };
        var _ = newId.apply(routed.id());
        return routed;
    }

    private void send(PlannedInvocation order) {
        if (random.nextInt(8) == 0) {
            invoker().send(order);
        } else {
            invoker().await(clients.any(random), order);
        }
    }

    private Invoker invoker() {
        return new Invoker(clients, random, retries);
    }
}
