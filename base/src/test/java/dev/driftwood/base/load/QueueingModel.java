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
 * A cluster as queues on simulated time, with a real {@link AdmissionController} on each node. A call that is admitted
 * waits for threads, learns of the queues at its three holders only then, and joins the shortest.
 */
final class QueueingModel {
    static final int CORES = 2;

    private static final int HOLDERS = 3;
    private static final Duration LOOK_UP = Duration.ofMillis(10);

    /** Calls of one flow. A hot flow's calls all have the same holders. */
    record Source(AdmissionFlow flow, Duration cpu, boolean isHot, DoubleUnaryOperator perSecondAt) {}

    /** Times are in seconds. A refused call has no delay. */
    record Call(AdmissionFlow flow, double sentAt, boolean isAdmitted, double queueing, double answeredAt) {
        boolean isOnTime() {
            return isAdmitted && answeredAt - sentAt < 1;
        }
    }

    private record Event(long at, Runnable action) {}

    private final class Node {
        final AdmissionController admission = new AdmissionController(
                CORES, () -> schedulingDelay, () -> now, tick -> after(AdmissionController.TICK.toNanos(), tick));
        double speed = 1;
        long freeAt;

        long backlog() {
            return Math.max(0, freeAt - now);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>(comparingLong(Event::at));
    private final List<Node> nodes;
    private final List<Call> calls = new ArrayList<>();
    private final SplittableRandom random;
    private Duration schedulingDelay = Duration.ZERO;
    private long now;

    QueueingModel(int nodeCount, long seed) {
        random = new SplittableRandom(seed);
        nodes = IntStream.range(0, nodeCount).mapToObj(_ -> new Node()).toList();
    }

    /** Calls a second of this cost that would just fill every core. */
    double capacityFor(Duration cpu) {
        return nodes.size() * CORES * 1e9 / (double) cpu.toNanos();
    }

    void slowDown(int nodeCount, double speed, double atSecond) {
        after(nanos(atSecond), () -> nodes.subList(0, nodeCount).forEach(node -> node.speed = speed));
    }

    void delayThreads(Duration delay) {
        schedulingDelay = delay;
    }

    void run(int seconds, Source... sources) {
        for (Source source : sources) {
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
        Node gateway = nodes.get(random.nextInt(nodes.size()));
        double sentAt = (double) now / 1e9;
        var _ = gateway.admission.admit(source.flow(), source.cpu()).thenAccept(isAdmitted -> {
            if (isAdmitted) {
                after(LOOK_UP.plus(schedulingDelay).toNanos(), () -> place(source, gateway, sentAt));
            } else {
                calls.add(new Call(source.flow(), sentAt, false, 0, (double) now / 1e9));
            }
        });
    }

    private void place(Source source, Node gateway, double sentAt) {
        IntStream holders = source.isHot()
                ? IntStream.range(0, HOLDERS)
                : random.ints(0, nodes.size()).distinct().limit(HOLDERS);
        Node holder =
                holders.mapToObj(nodes::get).min(comparingLong(Node::backlog)).orElseThrow();
        long queueing = holder.backlog();
        gateway.admission.observe(source.flow(), Duration.ofNanos(queueing), false, source.cpu());
        double work = (double) source.cpu().toNanos() * random.nextDouble(0.5, 1.5) / holder.speed;
        holder.freeAt = now + queueing + (long) (work / CORES);
        calls.add(new Call(
                source.flow(), sentAt, true, (double) queueing / 1e9, ((double) (now + queueing) + work) / 1e9));
    }

    private void after(long delayNanos, Runnable action) {
        events.add(new Event(now + delayNanos, action));
    }

    private static long nanos(double seconds) {
        return (long) (seconds * 1e9);
    }
}
