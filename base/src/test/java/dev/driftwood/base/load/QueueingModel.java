package dev.driftwood.base.load;

import static java.util.Comparator.comparingLong;

import dev.driftwood.base.VirtualClock;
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
public final class QueueingModel {
    private static final int HOLDERS = 3;
    private static final double SECONDS_TO_COMMIT = 0.03;
    private static final Duration SHORT = Duration.ofMillis(20);

    /** @param hasFewHolders whether all its calls run on the same three nodes */
    public record Source(
            AdmissionFlow flow, Duration cpu, boolean hasFewHolders, DoubleUnaryOperator perSecondAt, Wait waitOfEach) {
        public Source(AdmissionFlow flow, Duration cpu, boolean hasFewHolders, DoubleUnaryOperator perSecondAt) {
            this(flow, cpu, hasFewHolders, perSecondAt, Wait.NONE);
        }
    }

    /**
     * Time that a call spends in no queue, and without a core.
     *
     * @param isForeseen whether its gateway knows that it needs a slow shard or another service
     */
    public record Wait(DoubleUnaryOperator secondsIfSentAt, boolean isForeseen) {
        public static final Wait NONE = new Wait(_ -> 0, false);
    }

    /** Times are in seconds. What it took leaves out its {@link Wait}. */
    public record Call(Source source, int gateway, double sentAt, boolean isAdmitted, double queueing, double took) {
        public boolean isOnTime() {
            return isAdmitted && took < Math.max(1, 3e-9 * (double) source.cpu().toNanos());
        }
    }

    /** What becomes of a call that reaches a gateway. */
    public interface Entrance {
        /** Returns whether any node has {@linkplain #admit admitted} it. */
        boolean send(Source source, int gateway);
    }

    /** Times are in seconds. */
    private record Run(double queueing, double took) {}

    private record Event(long at, Runnable action) {}

    private final class Node {
        final AdmissionController admission = new AdmissionController(cores, this::lag, () -> now);
        long freeOfShortCallsAt;
        long freeAt;
        double speed = 1;
        Duration extraLag = Duration.ZERO;

        Duration lag() {
            return extraLag.plusNanos(waitsForAThread == 0 ? 0 : backlog(false) / waitsForAThread);
        }

        long backlog(boolean isShort) {
            return Math.max(0, (isShort ? freeOfShortCallsAt : freeAt) - now);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>(comparingLong(Event::at));
    private final List<Node> nodes;
    private final List<Call> calls = new ArrayList<>();
    private final SplittableRandom random;
    private final int cores;
    private final VirtualClock clock = new VirtualClock(0);
    private Entrance entrance = this::admit;
    private double shareOfFirstGateway;
    private int waitsForAThread;
    private double stalledShare;
    private boolean hasSurgeOnFewHolders;
    private long now;

    public QueueingModel(int nodeCount, int cores, long seed) {
        this.cores = cores;
        random = new SplittableRandom(seed);
        nodes = IntStream.range(0, nodeCount).mapToObj(_ -> new Node()).toList();
    }

    /** Calls a second of this cost that would just fill every core. */
    public double capacityFor(Duration cpu) {
        return nodes.size() * cores * 1e9 / (double) cpu.toNanos();
    }

    /** Admission is not told, and goes on weighing calls as before. */
    void changeSpeed(int ofNodes, double to, double atSecond) {
        after(nanos(atSecond), () -> nodes.subList(0, ofNodes).forEach(node -> node.speed = to));
    }

    /** Each node's is drawn between the two, and a node knows it if it is slow, as from its turns' CPU time. Returns their mean. */
    public double drawSpeeds(double least, double most) {
        for (Node node : nodes) {
            node.speed = random.nextDouble(least, most);
            node.admission.noteShareOfCores(Math.min(1, node.speed));
        }
        return nodes.stream().mapToDouble(node -> node.speed).average().orElseThrow();
    }

    /** Their messages wait so long for a thread, whatever the load. */
    public void delayThreads(int ofNodes, Duration lag, double atSecond) {
        after(nanos(atSecond), () -> nodes.subList(0, ofNodes).forEach(node -> node.extraLag = lag));
    }

    /** As with small calls, the queues show only in the wait for a thread, which is a call's divided by this. */
    public void queueForThreads(int waitsOfACall) {
        waitsForAThread = waitsOfACall;
    }

    public void beginSlowStart(int ofNodes, double atSecond) {
        after(nanos(atSecond), () -> nodes.subList(0, ofNodes).forEach(node -> node.admission.beginSlowStart()));
    }

    /** It gets this share of all calls beside its own. */
    public void favourFirstGateway(double share) {
        shareOfFirstGateway = share;
    }

    public void enterThrough(Entrance other) {
        entrance = other;
    }

    public VirtualClock clock() {
        return clock;
    }

    /** So many of the calls wait for ten seconds, and use no core meanwhile. */
    void stall(double share) {
        stalledShare = share;
    }

    public void run(int seconds, Source... sources) {
        for (Source source : sources) {
            hasSurgeOnFewHolders |= source.hasFewHolders();
            sendNext(source, nanos(seconds));
        }
        while (!events.isEmpty()) {
            Event next = events.remove();
            clock.sleep(Duration.ofNanos(next.at() - now));
            now = next.at();
            next.action().run();
        }
    }

    public List<Call> calls(Predicate<Call> filter, double fromSecond, double toSecond) {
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
        int gateway =
                shareOfFirstGateway > 0 && random.nextDouble() < shareOfFirstGateway ? 0 : random.nextInt(nodes.size());
        if (!entrance.send(source, gateway)) {
            calls.add(new Call(source, gateway, (double) now / 1e9, false, 0, 0));
        }
    }

    /** Runs the call, unless that gateway refuses it. */
    public boolean admit(Source source, int gateway) {
        Node node = nodes.get(gateway);
        node.admission.noteWaitForCore(Duration.ofNanos(waitsForAThread == 0 ? node.backlog(false) : 0));
        if (source.hasFewHolders()) {
            node.admission.noteGateways(source.flow(), nodes.size());
        }
        var call = new Object();
        if (!node.admission.admit(source.flow(), source.cpu(), call)) {
            return false;
        }
        if (source.waitOfEach().isForeseen()) {
            node.admission.noteWaitsElsewhere(call);
        }
        double sentAt = (double) now / 1e9;
        Run run = compute(source);
        double took = SECONDS_TO_COMMIT + run.took() + (random.nextDouble() < stalledShare ? 10 : 0);
        calls.add(new Call(source, gateway, sentAt, true, run.queueing(), took));
        if (source.waitOfEach().isForeseen()) {
            after(nanos(took), () -> node.admission.noteBeginsToWait(call));
        }
        after(
                nanos(took + source.waitOfEach().secondsIfSentAt().applyAsDouble(sentAt)),
                () -> node.admission.release(call, true));
        return true;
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
