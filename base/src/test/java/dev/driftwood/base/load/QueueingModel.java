package dev.driftwood.base.load;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A cluster as queues on simulated time, with a real {@link AdmissionController} on each node. A call that is admitted joins the
 * shortest queue of three nodes, where short calls pass long ones, and get half of the cores beside them. As in a real node, other
 * calls likewise pass a surge at its holders.
 */
final class QueueingModel {
    private static final int HOLDERS = 3;
    private static final double SECONDS_TO_COMMIT = 0.03;
    private static final Duration SHORT = Duration.ofMillis(20);

    /** @param hasFewHolders whether all its calls run on the same three nodes */
    record Source(AdmissionFlow flow, Duration cpu, boolean hasFewHolders, DoubleUnaryOperator perSecondAt) {}

    /** Times are in seconds. */
    record Call(Source source, int gateway, double sentAt, boolean isAdmitted, double queueing, double took) {
        boolean isOnTime() {
            return isAdmitted && took < Math.max(1, 3e-9 * (double) source.cpu().toNanos());
        }
    }

    /** Times are in seconds. */
    private record Run(double queueing, double took) {}

    private record Event(long at, Runnable action) {}

    private final class Node {
        final AdmissionController admission = new AdmissionController(cores, () -> Duration.ZERO, () -> now);
        long freeOfShortCallsAt;
        long freeAt;
        double speed = 1;

        long backlog(boolean isShort) {
            return Math.max(0, (isShort ? freeOfShortCallsAt : freeAt) - now);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>(comparingLong(Event::at));
    private final List<Node> nodes;
    private final List<Call> calls = new ArrayList<>();
    private final SplittableRandom random;
    private final int cores;
    private double stalledShare;
    private boolean hasSurgeOnFewHolders;
    private long now;

    QueueingModel(int nodeCount, int cores, long seed) {
        this.cores = cores;
        random = new SplittableRandom(seed);
        nodes = IntStream.range(0, nodeCount).mapToObj(_ -> new Node()).toList();
    }

    /** Calls a second of this cost that would just fill every core. */
    double capacityFor(Duration cpu) {
        return nodes.size() * cores * 1e9 / (double) cpu.toNanos();
    }

    /** Admission is not told, and goes on weighing calls as before. */
    void changeSpeed(int ofNodes, double to, double atSecond) {
        after(nanos(atSecond), () -> nodes.subList(0, ofNodes).forEach(node -> node.speed = to));
    }

    /** So many of the calls wait for ten seconds, and use no core meanwhile. */
    void stall(double share) {
        stalledShare = share;
    }

    void run(int seconds, Source... sources) {
        for (Source source : sources) {
            hasSurgeOnFewHolders |= source.hasFewHolders();
            sendNext(source, nanos(seconds));
        }
        while (!events.isEmpty()) {
            Event next = events.remove();
            now = next.at();
            next.action().run();
        }
    }

    List<Call> calls(Predicate<Call> filter, double fromSecond, double toSecond) {
        return calls.stream()
                .filter(call -> call.sentAt() >= fromSecond && call.sentAt() < toSecond && filter.test(call))
                .toList();
    }

    private void sendNext(Source source, long until) {
        double rate = source.perSecondAt().applyAsDouble((double) now / 1e9);
        after(nanos(rate > 0 ? random.nextExponential() / rate : 0.01), () -> {
            if (now < until) {
                if (rate > 0) {
                    send(source);
                }
                sendNext(source, until);
            }
        });
    }

    private void send(Source source) {
        int gateway = random.nextInt(nodes.size());
        Node node = nodes.get(gateway);
        node.admission.noteWaitForCore(Duration.ofNanos(node.backlog(false)));
        if (source.hasFewHolders()) {
            node.admission.noteGateways(source.flow(), nodes.size());
        }
        double sentAt = (double) now / 1e9;
        var call = new Object();
        if (node.admission.admit(source.flow(), source.cpu(), call)) {
            Run run = compute(source);
            double took = SECONDS_TO_COMMIT + run.took() + (random.nextDouble() < stalledShare ? 10 : 0);
            calls.add(new Call(source, gateway, sentAt, true, run.queueing(), took));
            after(nanos(took), () -> node.admission.release(call, true));
        } else {
            calls.add(new Call(source, gateway, sentAt, false, 0, 0));
        }
    }

    private Run compute(Source source) {
        Duration cpu = source.cpu();
        boolean isShort = cpu.compareTo(SHORT) < 0 || (hasSurgeOnFewHolders && !source.hasFewHolders());
        int first = source.hasFewHolders() ? 0 : random.nextInt(nodes.size());
        Node holder = IntStream.range(first, first + HOLDERS)
                .mapToObj(n -> nodes.get(n % nodes.size()))
                .min(comparingLong(node -> node.backlog(isShort)))
                .orElseThrow();
        long queueing = holder.backlog(isShort);
        long work = (long) ((double) cpu.toNanos() * random.nextDouble(0.5, 1.5) / holder.speed);
        int lanes = holder.backlog(false) > queueing + SHORT.toNanos() ? 2 : 1;
        holder.freeOfShortCallsAt = now + holder.backlog(true) + (isShort ? lanes * work / cores : 0);
        holder.freeAt = now + holder.backlog(false) + work / cores;
        return new Run((double) queueing / 1e9, (double) (queueing + work) / 1e9);
    }

    private void after(long delayNanos, Runnable action) {
        events.add(new Event(now + delayNanos, action));
    }

    private static long nanos(double seconds) {
        return (long) (seconds * 1e9);
    }
}
