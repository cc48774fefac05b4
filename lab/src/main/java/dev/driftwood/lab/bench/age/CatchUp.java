package dev.driftwood.lab.bench.age;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.network.LinkRate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/** What one of three nodes is sent after an absence, and after the loss of its disk, by the counters of its link. */
final class CatchUp {
    /** Each node has a rack, and so a link, of its own. */
    static final ClusterSpec CLUSTER = ClusterSpec.of(3, 0).withUplink(LinkRate.parse("2gbit"));

    /** A node's part of 40,000 calls a second on 600 nodes, with three copies. */
    private static final int OUTPUTS_A_SECOND = 200;

    private static final int KILLS = 5;

    private CatchUp() {}

    static List<Finding> measure(LocalCluster cluster, ByteSize size, Duration absence, long seed) {
        NodeClient stayer = cluster.nodes().getFirst().client();
        LabNode away = cluster.nodes().getLast();
        LongSupplier received = () ->
                Objects.requireNonNull(cluster.uplinkBytes().get(away.rack())).received();
        var outputs = new NumberedObjects(seed, AgeBenchmark.OUTPUT_BYTES, false);
        int old = outputs.countIn(size);
        outputs.put(stayer, 0, old);
        AgeBenchmark.awaitSettled(cluster);

        away.kill();
        int all = old;
        for (long second = 0; second < absence.toSeconds(); second++, all += OUTPUTS_A_SECOND) {
            Deadline next = Deadline.after(Duration.ofSeconds(1));
            outputs.put(stayer, all, all + OUTPUTS_A_SECOND);
            while (next.pause(Duration.ofSeconds(1))) {}
        }
        long beforeReturn = received.getAsLong();
        away.start().awaitReady();
        AgeBenchmark.awaitSettled(cluster);
        double afterAbsence = (double) (received.getAsLong() - beforeReturn) / (all - old) / outputs.size();

        away.kill();
        away.wipe();
        long state = (long) all * outputs.size();
        long beforeTransfer = received.getAsLong();
        for (int kill = 1; kill <= KILLS; kill++) {
            long mark = beforeTransfer + state * kill / (KILLS + 1);
            away.start();
            AgeBenchmark.await("send the state", () -> received.getAsLong() >= mark);
            away.kill();
        }
        away.start().awaitReady();
        AgeBenchmark.awaitSettled(cluster);
        double afterKills = (double) (received.getAsLong() - beforeTransfer) / (double) state;

        cluster.nodes().getFirst().kill();
        outputs.verify(away.client(), all);
        return List.of(
                Finding.atMost(
                        size.toString(),
                        "bytes received after %d s away, over those missed".formatted(absence.toSeconds()),
                        afterAbsence,
                        1.2),
                Finding.atMost(
                        size.toString(),
                        "bytes sent by a transfer that is killed five times, over the state",
                        afterKills,
                        1.2));
    }
}
