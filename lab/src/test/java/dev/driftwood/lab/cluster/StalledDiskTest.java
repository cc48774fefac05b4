package dev.driftwood.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.HostProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StalledDiskTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int WRITES = 20;
    private static final int MIB = 1 << 20;

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** The kernel counts a byte as read when it is asked for, so what exceeds the disk's speed is waiting at the disk. */
    @Test
    void aFloodOfColdReadsWaitsInTheNodeAndNotAtASlowDisk() {
        ClusterFixture.assumeNetworkRights();
        LabNode node = LAB.start(withoutReadCache(0)).node("s0");
        NodeClient client = node.client();
        byte[] content = new byte[2 * MIB];
        new Random(1).nextBytes(content);
        List<String> names =
                IntStream.range(0, 64).mapToObj(i -> "lab/cold" + i).toList();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("lab"));
        names.forEach(name -> Retrying.untilOk(PATIENCE, () -> client.put(name, content)));
        HostProcess process = node.process().orElseThrow();

        node.slowDisk(new ByteSize(MIB));
        client.get(names.getFirst()).orThrow();
        long readBefore = process.diskReadBytes();
        long start = System.nanoTime();
        var flood = CompletableFuture.supplyAsync(
                () -> Parallel.map(names, names.size(), name -> client.get(name).body()), Thread::startVirtualThread);
        try {
            await().during(Duration.ofSeconds(3))
                    .atMost(PATIENCE)
                    .failFast(() -> {
                        long served = MIB
                                * Duration.ofNanos(System.nanoTime() - start).toMillis()
                                / 1000;
                        assertThat(process.diskReadBytes() - readBefore - served)
                                .isLessThan(4 * MIB);
                    })
                    .until(() -> !flood.isDone());
        } finally {
            node.restoreDiskSpeed();
        }
        assertThat(flood.join()).allMatch(body -> Arrays.equals(body, content));
    }

    /** The disk needs a minute for them all, so without refusals every download would begin and then crawl. */
    @Test
    void downloadsThatASlowDiskCouldNotServeAreRefusedAndTheOthersAreWhole() {
        ClusterFixture.assumeNetworkRights();
        LabNode node = LAB.start(withoutReadCache(0)).node("s0");
        NodeClient client = node.client();
        byte[] content = new byte[4 * MIB];
        new Random(1).nextBytes(content);
        List<String> names =
                IntStream.range(0, 30).mapToObj(i -> "lab/cold" + i).toList();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("lab"));
        names.forEach(name -> Retrying.untilOk(PATIENCE, () -> client.put(name, content)));

        node.slowDisk(new ByteSize(2 * MIB));
        List<Response> replies;
        try {
            client.get(names.getFirst()).orThrow();
            NodeClient impatient = client.withTimeout(Duration.ofSeconds(30));
            replies = Parallel.map(names.subList(1, names.size()), names.size(), impatient::get);
        } finally {
            node.restoreDiskSpeed();
        }

        assertThat(replies).anyMatch(Response::ok).anyMatch(reply -> !reply.ok());
        assertThat(replies)
                .allMatch(reply -> reply.ok()
                        ? Arrays.equals(reply.body(), content)
                        : reply.status() == 503 && reply.text().contains("SlowDown"));
    }

    @Test
    void callsThatASlowDiskCouldNotServeAreRefusedBeforeTheyAreAccepted() {
        someCallsSucceedAndTheRestAreRefused(withoutReadCache(0), _ -> {});
    }

    /** Scrubbing would keep this disk busy for 40 s. */
    @Test
    void scrubbingDoesNotGetThemAllRefused() {
        someCallsSucceedAndTheRestAreRefused(withoutReadCache(0).withSetting("store.scrub_pause", "1s"), process -> {
            long before = process.diskReadBytes();
            await().atMost(PATIENCE).until(() -> process.diskReadBytes() > before + 2 * MIB);
        });
    }

    private static void someCallsSucceedAndTheRestAreRefused(ClusterSpec spec, Consumer<HostProcess> beforeTheCalls) {
        ClusterFixture.assumeNetworkRights();
        LabNode node = LAB.start(spec).deployShippedFunctions("sample").node("s0");
        NodeClient client = node.client();
        byte[] content = new byte[MIB];
        new Random(1).nextBytes(content);
        var crc = new CRC32();
        crc.update(content);
        List<String> names = IntStream.range(0, 40).mapToObj(i -> "cold" + i).toList();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("lab"));
        names.forEach(name -> Retrying.untilOk(PATIENCE, () -> client.put("lab/" + name, content)));
        BiFunction<String, String, InvocationReply> checksum = (id, name) ->
                client.invokeAs(id, "sample", Map.of("source", "lab/" + name, "offset", 0, "length", MIB));
        names.forEach(name -> Retrying.untilEnded(PATIENCE, () -> checksum.apply("warm-" + name, name)));

        node.slowDisk(new ByteSize(MIB));
        List<InvocationReply> replies;
        try {
            client.get("lab/" + names.getFirst()).orThrow();
            beforeTheCalls.accept(node.process().orElseThrow());
            replies = Parallel.map(names, names.size(), name -> checksum.apply(name, name));
        } finally {
            node.restoreDiskSpeed();
        }

        assertThat(replies).anyMatch(InvocationReply::succeeded);
        assertThat(replies).anyMatch(reply -> reply.errorMessage().contains("disks"));
        for (int i = 0; i < names.size(); i++) {
            InvocationReply reply = replies.get(i);
            if (reply.succeeded()) {
                assertThat(reply.result()).isEqualTo("%08x".formatted(crc.getValue()));
            } else {
                assertThat(reply.status()).isEqualTo(429);
                assertThat(client.find(names.get(i)).status()).isEqualTo(404);
            }
        }
    }

    @Test
    void aFunctionThatPullsFromAStalledDiskWaitsForItAndIsNotRunAgain() {
        ClusterFixture.assumeNetworkRights();
        LocalCluster cluster = LAB.start(withoutReadCache(1)).deployShippedFunctions("sample");
        LabNode holder = cluster.node("s0");
        NodeClient client = cluster.node("c0").client();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("lab"));
        Retrying.untilOk(PATIENCE, () -> client.put("lab/warm", new byte[MIB]));
        Retrying.untilOk(PATIENCE, () -> client.put("lab/cold", new byte[MIB]));
        Function<String, Object> heavierThanItsRead =
                name -> Map.of("source", name, "offset", 0, "length", 16 << 10, "live_state_kib", 4096);
        Retrying.untilEnded(PATIENCE, () -> client.invokeAs("warm", "sample", heavierThanItsRead.apply("lab/warm")));

        holder.stallReads();
        try {
            client.submitAs("cold", "sample", heavierThanItsRead.apply("lab/cold"));
            await().during(Duration.ofSeconds(9))
                    .atMost(PATIENCE)
                    .until(() -> client.find("cold").state().equals("pending"));
        } finally {
            holder.restoreDiskSpeed();
        }

        InvocationReply reply = Retrying.untilEnded(PATIENCE, () -> client.find("cold"));
        assertThat(reply.succeeded()).as("%s", reply).isTrue();
        assertThat(reply.json().path("attempts").asInt()).isEqualTo(1);
    }

    @Test
    void asyncCallsAreParkedForADiskThatHasStoppedWhereThoseOfWaitingClientsAreRefused() {
        ClusterFixture.assumeNetworkRights();
        LabNode node =
                LAB.start(withoutReadCache(0)).deployShippedFunctions("sample").node("s0");
        NodeClient client = node.client();
        List<String> names = IntStream.range(0, 40).mapToObj(i -> "cold" + i).toList();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("lab"));
        names.forEach(name -> Retrying.untilOk(PATIENCE, () -> client.put("lab/" + name, new byte[MIB])));
        Function<String, Object> range = name -> Map.of("source", "lab/" + name, "offset", 0, "length", 16 << 10);
        Retrying.untilOk(PATIENCE, () -> client.put("lab/warm", new byte[MIB]));
        Retrying.untilEnded(PATIENCE, () -> client.invokeAs("warm", "sample", range.apply("warm")));
        Function<String, String> submit =
                name -> client.submitAs(name, "sample", range.apply(name)).state();

        node.stallReads();
        try {
            assertThat(submit.apply(names.getFirst())).isEqualTo("pending");
            await().during(Duration.ofSeconds(3))
                    .atMost(PATIENCE)
                    .until(() -> client.find(names.getFirst()).state().equals("pending"));

            assertThat(names.stream().skip(1).map(submit).toList()).containsOnly("pending");
            assertThat(client.invokeAs(
                                    "waiting", "sample", Map.of("source", "lab/cold1", "offset", MIB / 2, "length", 16))
                            .status())
                    .isEqualTo(429);
        } finally {
            node.restoreDiskSpeed();
        }

        assertThat(names)
                .allMatch(name ->
                        Retrying.untilEnded(PATIENCE, () -> client.find(name)).succeeded());
    }

    @Test
    void aReadThatWaitsForTheDiskHoldsUpNothingElseOnAOneCoreNode() {
        ClusterFixture.assumeNetworkRights();
        LabNode node = LAB.start(withoutReadCache(0).withJvmOptions("-XX:ActiveProcessorCount=1"))
                .node("s0");
        NodeClient client = node.client();
        byte[] large = new byte[2 << 20];
        new Random(1).nextBytes(large);
        Retrying.untilOk(PATIENCE, () -> client.createBucket("lab"));
        Retrying.untilOk(PATIENCE, () -> client.put("lab/large", large));
        client.get("lab/large").orThrow();

        node.stallReads();
        CompletableFuture<Response> read;
        try {
            read = CompletableFuture.supplyAsync(
                    () -> Retrying.untilOk(PATIENCE, () -> client.get("lab/large")), Thread::startVirtualThread);
            for (int i = 0; i < WRITES; i++) {
                client.withTimeout(Duration.ofSeconds(20))
                        .put("lab/small", "write " + i)
                        .orThrow();
            }
            assertThat(read).as("the read is still stalled").isNotDone();
        } finally {
            node.restoreDiskSpeed();
        }

        assertThat(read.join().body()).isEqualTo(large);
    }

    private static ClusterSpec withoutReadCache(int computeNodes) {
        return ClusterSpec.of(1, computeNodes).withSetting("store.read_cache", "0");
    }
}
