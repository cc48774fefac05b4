package dev.driftwood.lab.load;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.load.LoadGenerator.Scheduled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Invokes a mix of calls through the nodes, each under an id of its own, and keeps every reply. One run at a time. */
public final class InvocationWorkload {
    /** Every call is valid, so to blame the function is a wrong answer. */
    private static final int FUNCTIONS_FAULT = 422;

    private static final int CHECKS_AT_ONCE = 16;
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(100);

    private final List<NodeClient> nodes;
    private final Function<RandomGenerator, Call> mix;
    private final RandomGenerator random;
    private final Balancing balancing;
    private final AtomicIntegerArray openCalls;
    private final AtomicInteger turn = new AtomicInteger();

    /** A call that is due beyond this is not sent, and counts as unanswered. */
    private final Semaphore inFlight = new Semaphore(LoadGenerator.MAX_IN_FLIGHT);

    private volatile long start;
    private boolean routesIds = true;

    public InvocationWorkload(List<NodeClient> nodes, Function<RandomGenerator, Call> mix, RandomGenerator random) {
        this(nodes, Balancing.IN_TURN, mix, random);
    }

    public InvocationWorkload(
            List<NodeClient> nodes, Balancing balancing, Function<RandomGenerator, Call> mix, RandomGenerator random) {
        this.nodes = List.copyOf(nodes);
        this.balancing = balancing;
        this.openCalls = new AtomicIntegerArray(nodes.size());
        this.mix = mix;
        this.random = random;
    }

    /**
     * Poisson arrivals, which go on however slowly the cluster answers. The whole schedule is drawn first. Returns
     * once every call has its reply.
     */
    public List<Send> openLoop(double perSecond, Duration length) {
        return arrivals(perSecond, length, (call, dueNanos) -> send(call, dueNanos, this::invoke));
    }

    /** The same for more calls than there are sockets: each is only submitted, and is looked up once, much later. */
    public List<Send> openLoopWithoutWaiting(double perSecond, Duration length, Duration lookAfter) {
        return arrivals(perSecond, length, (call, dueNanos) -> {
            Send submitted =
                    send(call, dueNanos, _ -> nextNode().submitAs(newId(call), call.function(), call.arguments()));
            InvocationReply accepted = submitted.reply();
            if (accepted == null || !accepted.state().equals("pending")) {
                return submitted;
            }
            LoadGenerator.waitUntil(dueNanos, lookAfter);
            Send found = send(call, dueNanos, _ -> nextNode().find(accepted.id()));
            // A look-up that is refused says nothing of the call, which stays pending.
            return found.state().equals("refused")
                    ? submitted
                    : new Send(call, found.due(), submitted.lag(), found.took(), found.reply());
        });
    }

    private List<Send> arrivals(double perSecond, Duration length, BiFunction<Call, Long, Send> sender) {
        List<Scheduled<Call>> schedule = Arrivals.poisson(perSecond, length, random)
                .map(after -> new Scheduled<>(after, draw()))
                .toList();
        start = System.nanoTime();
        return LoadGenerator.openLoop(start, schedule, (call, due) -> sender.apply(call, due.nanoTime()));
    }

    /** So many clients, each sending its next call when it has the last one's reply. This warms up, and saturates. */
    public List<Send> closedLoop(int clients, Duration length) {
        start = System.nanoTime();
        Deadline end = Deadline.after(length);
        List<List<Send>> byClient =
                Parallel.map(IntStream.range(0, clients).boxed().toList(), clients, _ -> {
                    var sends = new ArrayList<Send>();
                    Call call = draw();
                    while (!end.hasPassed()) {
                        sends.add(send(call, System.nanoTime(), this::invoke));
                        if (!sends.getLast().succeeded()) {
                            end.pause(PAUSE_AFTER_REFUSAL);
                        }
                        // A refused call is sent again, or shedding the heavy ones would lighten the mix.
                        call = sends.getLast().state().equals("refused") ? call : draw();
                    }
                    return sends;
                });
        return byClient.stream().flatMap(List::stream).toList();
    }

    /** So many calls, each alone in the cluster. */
    public List<Send> oneByOne(int calls) {
        start = System.nanoTime();
        return IntStream.range(0, calls)
                .mapToObj(_ -> send(draw(), System.nanoTime(), this::invoke))
                .toList();
    }

    /** So many calls, so many at a time. */
    public List<Send> fixedCount(int clients, int calls) {
        start = System.nanoTime();
        return Parallel.map(
                Stream.generate(this::draw).limit(calls).toList(),
                clients,
                call -> send(call, System.nanoTime(), this::invoke));
    }

    /** Checks every success. This is done between runs, so that it is not part of the load. */
    public List<String> findFaults(List<Send> sends) {
        return Parallel.map(sends, CHECKS_AT_ONCE, this::findFault).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> findFault(Send send) {
        InvocationReply reply = send.reply();
        if (reply == null || !(reply.succeeded() || reply.status() == FUNCTIONS_FAULT)) {
            return Optional.empty();
        }
        Call call = send.call();
        return (reply.succeeded() ? call.findFault(reply, nextNode()) : Optional.of(reply.errorMessage()))
                .map(fault -> "%s %s, as %s: %s".formatted(call.function(), call.arguments(), reply.id(), fault));
    }

    private Send send(Call call, long dueNanos, Function<Call, InvocationReply> request) {
        Duration due = Duration.ofNanos(dueNanos - start);
        Duration lag = since(dueNanos);
        if (!inFlight.tryAcquire()) {
            return new Send(call, due, lag, lag, null);
        }
        try {
            InvocationReply reply = request.apply(call);
            return new Send(call, due, lag, since(dueNanos), reply);
        } catch (RequestException _) {
            return new Send(call, due, lag, since(dueNanos), null);
        } finally {
            inFlight.release();
        }
    }

    private InvocationReply invoke(Call call) {
        String id = newId(call);
        Function<NodeClient, InvocationReply> invoke = node -> node.invokeAs(id, call.function(), call.arguments());
        Function<NodeClient, InvocationReply> once = node -> node.invokeAsNew(id, call.function(), call.arguments());
        return switch (balancing) {
            case IN_TURN -> once.apply(nextNode());
            case LEAST_BUSY -> throughLeastBusy(once);
            case FAILING_OVER -> failingOver(invoke);
        };
    }

    private InvocationReply throughLeastBusy(Function<NodeClient, InvocationReply> invoke) {
        int chosen;
        synchronized (openCalls) {
            int first = turn.getAndIncrement();
            chosen = IntStream.range(first, first + nodes.size())
                    .mapToObj(i -> Math.floorMod(i, nodes.size()))
                    .min(Comparator.comparingInt(openCalls::get))
                    .orElseThrow();
            openCalls.incrementAndGet(chosen);
        }
        try {
            return invoke.apply(nodes.get(chosen));
        } finally {
            openCalls.decrementAndGet(chosen);
        }
    }

    private InvocationReply failingOver(Function<NodeClient, InvocationReply> invoke) {
        int first = turn.getAndIncrement();
        for (int tried = 0; ; tried++) {
            boolean isLast = tried == nodes.size() - 1;
            try {
                InvocationReply reply = invoke.apply(nodes.get(Math.floorMod(first + tried, nodes.size())));
                if (isLast || !reply.state().equals("unknown")) {
                    return reply;
                }
            } catch (NoReplyException e) {
                if (isLast) {
                    throw e;
                }
            }
        }
    }

    /** From now on it names each call with a plain key, whose home is not with the call's output. */
    public void usePlainKeys() {
        routesIds = false;
    }

    private String newId(Call call) {
        return routesIds
                ? NodeClient.newId(call.arguments())
                : UUID.randomUUID().toString();
    }

    private synchronized Call draw() {
        return mix.apply(random);
    }

    private NodeClient nextNode() {
        return nodes.get(Math.floorMod(turn.getAndIncrement(), nodes.size()));
    }

    private static Duration since(long nanoTime) {
        return Duration.ofNanos(System.nanoTime() - nanoTime);
    }
}
