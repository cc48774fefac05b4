package dev.driftwood.invocation.placement;

import dev.driftwood.invocation.placement.ModelledCluster.Run;
import dev.driftwood.invocation.placement.ModelledMix.Stored;
import dev.driftwood.invocation.wire.Progress;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.heat.ObjectHeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;

/** The cores of one node of a {@link ModelledCluster}. The host of every tenth takes 60% of them. It quotes as the real pool does. */
final class ModelledNode {
    static final int CORES = 8;
    private static final double USUAL_SHARE = 0.75;
    private static final double STALLED_SHARE = 0.05;

    final NodeId id;
    final int rack;
    final boolean isSlow;
    final ModelledView view;
    final Placement placement;
    double busyTime;

    private final ModelledCluster cluster;
    private final double usualShare;
    private final List<Run> running = new ArrayList<>();
    private final PriorityQueue<Run> waiting = new PriorityQueue<>(Comparator.comparingDouble(run -> run.call.sentAt));
    private final Set<String> copies = new HashSet<>();
    private double share;
    private double measuredShare;
    private double advancedAt;
    private double queuedTime;
    private int started;
    private int changes;

    ModelledNode(ModelledCluster cluster, int index) {
        this.cluster = cluster;
        id = new NodeId(String.valueOf(index), 0);
        rack = index % 6;
        isSlow = cluster.random.nextInt(10) == 0;
        usualShare = USUAL_SHARE * (isSlow ? 0.4 : cluster.random.nextDouble(0.85, 1.15));
        share = measuredShare = usualShare;
        view = new ModelledView(cluster, this);
        placement = new CostBasedPlacement(view);
    }

    double capacity() {
        return CORES * usualShare;
    }

    double meanQueue() {
        return queuedTime / Math.max(1, started);
    }

    /** From when a message is sent until this node has handled it. */
    double delay() {
        return 1 + 4 * Math.pow(USUAL_SHARE / share, 1.5) * cluster.random.nextExponential();
    }

    boolean hasBytes(Stored object) {
        return object.holders().contains(this) || copies.contains(object.key());
    }

    void keepIfHot(Stored object) {
        if (cluster.mix.opensPerSecond(object) >= ObjectHeat.HOT_OPENS_PER_SECOND && view.isDeputyOf(object)) {
            copies.add(object.key());
        }
    }

    void stall(double time) {
        change(() -> share = STALLED_SHARE);
        cluster.after(time, () -> change(() -> share = usualShare));
    }

    /** The platform's work is taken from a guest, if no core is idle. */
    void spend(double cpu) {
        if (running.size() == CORES) {
            change(() -> running.getLast().cpuLeft += cpu);
        }
    }

    void enqueue(Run run) {
        if (Double.isInfinite(run.call.took)) {
            change(() -> waiting.add(run));
        }
    }

    void cancel(Run run) {
        if (running.contains(run) || waiting.contains(run)) {
            change(() -> {
                running.remove(run);
                waiting.remove(run);
            });
        }
    }

    private void change(Runnable what) {
        advance();
        what.run();
        for (Run run : List.copyOf(running)) {
            if (run.cpuLeft < 1e-6) {
                running.remove(run);
                measuredShare += (share - measuredShare) / 8;
                cluster.commit(run);
            }
        }
        while (running.size() < CORES && !waiting.isEmpty()) {
            running.add(waiting.remove());
            queuedTime += running.getLast().queued;
            started++;
        }
        int change = ++changes;
        running.stream()
                .mapToDouble(run -> run.cpuLeft / share)
                .min()
                .ifPresent(time -> cluster.after(time, () -> {
                    if (change == changes) {
                        change(() -> {});
                    }
                }));
    }

    private void advance() {
        double elapsed = cluster.now - advancedAt;
        advancedAt = cluster.now;
        busyTime += running.size() * elapsed;
        running.forEach(run -> run.cpuLeft -= share * elapsed);
        waiting.forEach(run -> run.queued += elapsed);
    }

    private static double expectedLeft(Run run) {
        return Math.abs(run.expectedCpu - (run.call.cpu - run.cpuLeft));
    }

    Duration backlog() {
        advance();
        if (running.size() + waiting.size() < CORES * measuredShare) {
            return Duration.ZERO;
        }
        double cpu = running.stream().mapToDouble(ModelledNode::expectedLeft).sum()
                + waiting.stream().mapToDouble(ModelledNode::expectedLeft).sum();
        return Duration.ofNanos((long) (1e6 * cpu / (CORES * measuredShare)));
    }

    Quote.Builder quote() {
        var path = Quote.Path.newBuilder().setNanosPerByte(ModelledView.NANOS_PER_BYTE);
        return Quote.newBuilder()
                .setLongWaitMicros(backlog().toNanos() / 1000)
                .setCpuShare((float) measuredShare)
                .setNear(path)
                .setFar(path);
    }

    Progress progressOf(Run run) {
        advance();
        double used = run.call.cpu - run.cpuLeft;
        boolean computes = running.contains(run);
        Progress.State state = computes ? Progress.State.COMPUTES : Progress.State.WAITS;
        return Progress.newBuilder()
                .setState(run.isPlaced ? state : Progress.State.CANNOT_BE_OVERTAKEN)
                .setCpuUsedNanos((long) (1e6 * used))
                .setCpuLeftNanos((long) (1e6 * (expectedLeft(run) + used / 8)))
                .setCpuShare((float) (computes ? share : measuredShare))
                .setLostNanos(Math.min(
                        (long) (1e6 * (cluster.now - run.arrivedAt)),
                        waiting.contains(run) ? backlog().toNanos() : Long.MAX_VALUE))
                .build();
    }
}
