package dev.driftwood.lab.chaos.workload;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/** The manners in which one client sends one invocation: patiently, twice at once, asynchronously, or carelessly. */
record Invoker(Clients clients, RandomGenerator random, RetryPolicy retries) {
    private static final Duration ONLOOKERS_PAUSE = Duration.ofSeconds(1);
    private static final Duration LOOK_UP_WAIT = Duration.ofSeconds(3);
    private static final int LONGEST_IMPATIENT_WAIT_MILLIS = 1500;

    Invoker(Clients clients, RandomGenerator random) {
        this(clients, random, RetryPolicy.INSISTENT);
    }

    void send(PlannedInvocation order) {
        switch (random.nextInt(10)) {
            case 0 -> clients.invoke(impatient(), order, random.nextBoolean());
            case 1 -> race(order, order);
            case 2, 3 -> follow(order, clients.invoke(clients.any(random), order, true));
            case 4, 5 -> follow(order, clients.invoke(impatient(), order, false));
            default -> follow(order, clients.invoke(clients.any(random), order, false));
        }
    }

    /** Sends once and waits. It resends only if that brings no outcome. */
    void await(Target gateway, PlannedInvocation order) {
        var sent = new CompletableFuture<Reply>();
        Reply reply = Parallel.alongside(
                () -> {
                    sent.complete(clients.invoke(gateway, order, false));
                    return sent.join();
                },
                () -> lookUpUntil(sent, order));
        if (!(reply instanceof Standing standing && standing.ended())) {
            follow(order, reply);
        } else if (random.nextInt(4) == 0) {
            clients.find(clients.any(random), order.id());
        }
    }

    /** Sends two requests under one key through two nodes at once. If they differ, only one may run. */
    void race(PlannedInvocation one, PlannedInvocation other) {
        var sends = List.of(Map.entry(one, clients.any(random)), Map.entry(other, clients.any(random)));
        List<Reply> replies = Parallel.map(sends, 2, send -> clients.invoke(send.getValue(), send.getKey(), false));
        if (isRefusal(replies.getFirst())) {
            follow(other, replies.getLast());
        } else {
            follow(one, replies.getFirst());
        }
    }

    /** Resends and asks until there is an outcome, then asks once more, since that must never change. */
    void follow(PlannedInvocation order, Reply first) {
        if (isRefusal(first) && random.nextBoolean()) {
            return;
        }
        Deadline deadline = Deadline.after(retries.patience());
        Duration pause = retries.firstPause();
        boolean accepted = false;
        Reply reply = first;
        while (!(reply instanceof Standing standing && (standing.ended() || standing.status() == 409))) {
            accepted |= reply instanceof Standing pending && pending.accepted();
            if (!deadline.pause(pause)) {
                return;
            }
            pause = retries.pauseAfter(pause);
            Target node = clients.any(random).withTimeout(LOOK_UP_WAIT);
            reply = accepted ? clients.find(node, order.id()) : clients.invoke(node, order, true);
        }
        switch (random.nextInt(4)) {
            case 0 -> clients.find(clients.any(random), order.id());
            case 1 -> clients.invoke(clients.any(random), order, false);
            default -> {}
        }
    }

    /** A waiting client is not told when it was accepted, and the time to an outcome runs from then. */
    private void lookUpUntil(Future<Reply> sent, PlannedInvocation order) {
        while (true) {
            try {
                sent.get(ONLOOKERS_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
                return;
            } catch (TimeoutException _) {
                clients.find(clients.any(random).withTimeout(LOOK_UP_WAIT), order.id());
            } catch (InterruptedException | ExecutionException _) {
                return;
            }
        }
    }

    /** A client that hangs up, often while the function runs. */
    Target impatient() {
        long millis = (long) Math.pow(LONGEST_IMPATIENT_WAIT_MILLIS, random.nextDouble());
        return clients.any(random).withTimeout(Duration.ofMillis(millis));
    }

    private static boolean isRefusal(Reply reply) {
        return reply instanceof Standing standing && standing.state().equals("refused");
    }
}
