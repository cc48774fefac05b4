package dev.driftwood.lab.bench.scenario;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.ModuleVariants;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * Deploys thumbnail functions that no node has seen on a warm cluster, and calls each once through every node. One is
 * called as soon as its deployment returns. The other is called when the nodes have had time to preload it.
 */
final class FirstCalls {
    private static final Duration COMPILING = Duration.ofMinutes(15);
    /** Nodes look for new builds every few seconds. */
    private static final Duration SPREADING = Duration.ofSeconds(10);

    private static final int MEDIAN_SIZED_PHOTOS = 5;
    private static final int WARM_CALLS = 3;
    private static final int MOST_OVER_WARM = 3;

    private record Renamed(String function, Call call) implements Call {
        @Override
        public String arguments() {
            return call.arguments();
        }

        @Override
        public Optional<String> findFault(InvocationReply reply, NodeClient client) {
            return call.findFault(reply, client);
        }
    }

    private record Waits(double firstMs, double warmMs) {
        double ratio() {
            return firstMs / warmMs;
        }
    }

    private final BenchmarkCluster rig;
    private final List<LabNode> nodes;

    FirstCalls(BenchmarkCluster rig) {
        this.rig = rig;
        this.nodes = rig.lab().nodes();
    }

    List<Finding> run() {
        long start = System.nanoTime();
        String early = deployThrough(nodes.getFirst());
        long seconds = Duration.ofNanos(System.nanoTime() - start).toSeconds();
        List<Waits> atOnce = measure(early);

        String late = deployThrough(nodes.getLast());
        var _ = Deadline.after(COMPILING).pause(SPREADING);
        return List.of(
                finding("once every node has had time to load it", measure(late)),
                finding("straight after a deployment of " + seconds + " s", atOnce));
    }

    private static String deployThrough(LabNode node) {
        String name = "new-" + UUID.randomUUID();
        byte[] shipped = Folders.readBytes(
                Objects.requireNonNull(Checkout.shippedFunctions().get("thumbnail")));
        byte[] wasm = ModuleVariants.withOtherCode(shipped, name.hashCode());
        Retrying.untilOk(COMPILING, () -> node.client().withTimeout(COMPILING).deploy(name, wasm));
        return name;
    }

    /** Of the calls that met a node which had not run the function, beside the same call repeated. Best first. */
    private List<Waits> measure(String function) {
        var used = new HashSet<String>();
        var waits = new ArrayList<Waits>();
        List<MediaObject> photos = rig.corpus().of(MediaObject.Kind.PHOTO);
        for (int i = 0; i < nodes.size(); i++) {
            var job = new Job("thumbnail", photos.get(i % MEDIAN_SIZED_PHOTOS).name(), "jpg", Map.of("max_side", 320));
            List<Send> sends = calls(nodes.get(i), function, job);
            boolean isNewGateway = used.add(nodes.get(i).name());
            if (used.addAll(visitedBy(sends.getFirst())) || isNewGateway) {
                double[] warm = sends.stream()
                        .skip(1)
                        .mapToDouble(FirstCalls::millis)
                        .sorted()
                        .toArray();
                waits.add(new Waits(millis(sends.getFirst()), warm[WARM_CALLS / 2]));
            }
            sends.forEach(send -> used.addAll(visitedBy(send)));
        }
        waits.sort((a, b) -> Double.compare(a.ratio(), b.ratio()));
        return waits;
    }

    private List<Send> calls(LabNode gateway, String function, Job job) {
        var traffic = new Traffic(List.of(gateway.client()), _ -> new Renamed(function, rig.call(job, 64)));
        return rig.trials()
                .check("first call", rig.trials().custom(traffic, load -> load.oneByOne(1 + WARM_CALLS)))
                .sends();
    }

    private static List<String> visitedBy(Send send) {
        return Optional.ofNullable(send.reply()).stream()
                .flatMap(reply -> reply.trace().stream())
                .map(InvocationReply.Hop::node)
                .toList();
    }

    private static double millis(Send send) {
        return send.succeeded() ? send.took().toNanos() / 1e6 : Double.POSITIVE_INFINITY;
    }

    private static Finding finding(String when, List<Waits> waits) {
        Waits median = waits.get(waits.size() / 2);
        String what = "a first call over a warm one, %s (median of %d: %.0f ms, %.0f ms; worst %.1f times)"
                .formatted(
                        when,
                        waits.size(),
                        median.firstMs(),
                        median.warmMs(),
                        waits.getLast().ratio());
        return Finding.atMost("first", what, median.ratio(), MOST_OVER_WARM);
    }
}
