package dev.driftwood.lab.bench.scenario;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.driftwood.lab.Checkout;
import dev.driftwood.lab.Json;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.InvocationReply;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.lab.host.Folders;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.network.LinkRate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The experiment of the Arca paper: a large read and almost no computing, with all storage behind one link and no
 * cache. Unlike there, the pictures differ, and every result is committed.
 */
final class ArcaCase {
    private static final String FUNCTION = "resize_ppm";
    private static final LinkRate LINK = LinkRate.parse("1gbit");
    /** 12.8 MB of pixels. */
    private static final int WIDTH = 2386;

    private static final int HEIGHT = 1789;
    private static final int PICTURES_FOR_A_NODE = 4;
    private static final int SMALL_WIDTH = 64;
    private static final int SMALL_HEIGHT = 48;
    private static final int PIXEL_BYTES = 3;
    private static final int LIVE_STATE_KIB = 16;

    private ArcaCase() {}

    static void run(BenchmarkPlan plan, ClusterSpec usual, List<String> rules, ScenarioReport.Builder report) {
        ClusterSpec storageAlone =
                usual.withNodes(usual.storage(), 0).withRacks(1).withUplink(LINK);
        BenchmarkCluster.onLab(
                plan.another("arca", CorpusSpec.smallest(plan.corpus().seed()), 0),
                storageAlone,
                lab -> addComputeRack(lab, Math.max(1, usual.compute())),
                rig -> compare(rig, rules, report));
    }

    private static void addComputeRack(LocalCluster lab, int nodes) {
        String rack = lab.addRack();
        IntStream.range(0, nodes).forEach(_ -> lab.addNode(Role.COMPUTE, rack));
    }

    private static ScenarioReport.Builder compare(
            BenchmarkCluster rig, List<String> rules, ScenarioReport.Builder report) {
        new ClusterPopulator(rig.nodes())
                .deploy(Map.of(FUNCTION, Checkout.root().resolve("build/examples/" + FUNCTION + ".wasm")));
        List<Picture> pictures = storePictures(rig);
        var traffic = new Traffic(
                Policies.awayFromTheData(rig),
                random -> new Resize(pictures.get(random.nextInt(pictures.size())), BenchmarkCluster.newOutput()));
        Policies.use(rig, rules.getFirst());
        rig.warmUp(traffic);

        Policies.use(rig, Policies.PULL);
        double pull =
                rig.trials().saturateWithSlowCalls("Arca's case, pull", traffic).correctPerSecond();
        for (String rule : rules) {
            Policies.use(rig, rule);
            double rate = rig.trials()
                    .saturateWithSlowCalls("Arca's case, " + rule, traffic)
                    .correctPerSecond();
            String what = "%s in Arca's case, over pull (%.1f/s against %.1f/s)".formatted(rule, rate, pull);
            report.add(Finding.atLeast("arca", what, rate / pull, 120));
        }
        return report.add(rig);
    }

    private static List<Picture> storePictures(BenchmarkCluster rig) {
        var random = new SplittableRandom(rig.plan().corpus().seed());
        var pictures = new ArrayList<Picture>();
        byte[] pixels = new byte[PIXEL_BYTES * WIDTH * HEIGHT];
        for (int n = 0; n < PICTURES_FOR_A_NODE * rig.lab().spec().storage(); n++) {
            String name = Corpus.BUCKET + "/picture-" + n + ".ppm";
            random.nextBytes(pixels);
            Folders.write(rig.corpus().folder().resolve(name), ppm(pixels, WIDTH, HEIGHT));
            pictures.add(new Picture(name, ByteBuffer.wrap(ppm(pixels, SMALL_WIDTH, SMALL_HEIGHT))));
        }
        rig.store(pictures.stream().map(Picture::name).toList());
        return pictures;
    }

    /** The picture at this size, by the nearest pixel. */
    private static byte[] ppm(byte[] pixels, int width, int height) {
        byte[] header = "P6\n%d %d\n255\n".formatted(width, height).getBytes(US_ASCII);
        var file = ByteBuffer.allocate(header.length + PIXEL_BYTES * width * height)
                .put(header);
        for (int y = 0; y < height; y++) {
            for (int x = 0; x < width; x++) {
                file.put(pixels, PIXEL_BYTES * (y * HEIGHT / height * WIDTH + x * WIDTH / width), PIXEL_BYTES);
            }
        }
        return file.array();
    }

    private record Picture(String name, ByteBuffer thumbnail) {}

    private record Resize(Picture picture, String output) implements Call {
        @Override
        public String function() {
            return FUNCTION;
        }

        @Override
        public String arguments() {
            return Json.compact(Map.of(
                    "source",
                    picture.name(),
                    "output",
                    output,
                    "max_side",
                    SMALL_WIDTH,
                    "live_state_kib",
                    LIVE_STATE_KIB));
        }

        @Override
        public Optional<String> findFault(InvocationReply reply, DriftwoodClient client) {
            return Call.checkOutput(
                    reply,
                    client,
                    output,
                    bytes -> ByteBuffer.wrap(bytes).equals(picture.thumbnail())
                            ? Optional.empty()
                            : Optional.of("its pixels are wrong"));
        }
    }
}
