package dev.driftwood.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Samples;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** The whole story, in order. Every claim that it prints has been checked, and it throws if one does not hold. */
public final class Demo {
    private static final String RESULTS = "results";
    private static final String LEDGER = RESULTS + "/ledger.txt";
    private static final int LEDGER_LINES = 40;
    private static final int LEDGER_WRITERS = 4;
    private static final int KILL_AFTER_LINES = 12;
    private static final int SAMPLED_BYTES = 1 << 16;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** Below this, more JVMs make the demo slower than their longer journeys are worth. */
    private static final int CORES_FOR_SIX_NODES = 6;

    private final Narrator narrator = new Narrator();
    private final List<Journey> journeys = new ArrayList<>();
    private final Path folder;
    private final LocalCluster cluster;
    private final LabNode gateway;

    private Demo(Path folder, LocalCluster cluster) {
        this.folder = folder;
        this.cluster = cluster;
        this.gateway = cluster.node("c0");
    }

    /** Leaves the samples, the results, a page that shows both, and the nodes' logs in {@code folder}. */
    public static void run(Path folder) {
        // A folder of its own for each run, so that nothing that was in the given one is ever deleted.
        Path nodes = folder.resolve("logs").resolve(UUID.randomUUID().toString().substring(0, 8));
        // The journeys to show are those to the photos, and not to their small intermediates.
        ClusterSpec spec = ClusterSpec.of(Runtime.getRuntime().availableProcessors() < CORES_FOR_SIX_NODES ? 4 : 6, 1)
                .withSetting("reuse", "off");
        try (var cluster = LocalCluster.create(nodes, spec)) {
            try {
                new Demo(folder, cluster).tell();
            } finally {
                cluster.discard();
            }
        }
    }

    private void tell() {
        setUp();
        travel();
        failCleanly();
        String survival = surviveACrash();
        Path page = new Gallery(cluster.nodes(), journeys, survival).writeTo(folder);

        narrator.chapter("Done");
        narrator.say("%d functions opened %s of media, and travelled to it as %s of continuations."
                .formatted(
                        journeys.size(),
                        Journey.size(journeys.stream()
                                .mapToLong(Journey::sourceBytes)
                                .sum()),
                        Journey.size(journeys.stream()
                                .mapToLong(Journey::shippedBytes)
                                .sum())));
        narrator.say("See the results and their journeys:  " + page.toUri());
        narrator.say("Start a cluster of your own:         ./driftwood up");
    }

    private void setUp() {
        narrator.chapter("Driftwood moves a running function to its data. First, a cluster");
        cluster.nodes().forEach(LabNode::start);
        Corpus samples = narrator.step("Paint six photos, film a clip, record a tune", () -> Samples.generate(folder));
        narrator.step(
                "Start %d storage nodes and the compute node c0"
                        .formatted(cluster.spec().storage()),
                cluster::start);
        narrator.step("Deploy the functions", cluster::deployShippedFunctions);
        narrator.step("Store " + Journey.size(samples.bytes()) + " of media, each object on three nodes", () -> {
            var stocking = new ClusterPopulator(cluster.describe().clients());
            stocking.createBucket(Corpus.BUCKET);
            stocking.createBucket(RESULTS);
            stocking.store(samples.objects().stream().collect(Collectors.toMap(MediaObject::name, MediaObject::file)));
            return samples;
        });
    }

    private void travel() {
        narrator.chapter("Each function starts on c0, which holds nothing. At a read, its continuation travels");
        make("thumbnail", Samples.PHOTOS.get(0), "thumbnail.jpg", Map.of("max_side", 480));
        make(
                "thumbnail",
                Samples.PHOTOS.get(2),
                "cropped.webp",
                Map.of("max_side", 480, "format", "webp", "crop", List.of(0.2, 0.1, 0.2, 0.3)));
        make("preview", Samples.CLIP, "preview.jpg", Map.of("max_side", 480, "at_ms", 1000));
        make("transcode", Samples.RECORDING, "tune.mp3", Map.of("format", "mp3", "length_ms", 8000));

        byte[] printed = make("sample", Samples.CLIP, "crc32.txt", Map.of("offset", 0, "length", SAMPLED_BYTES));
        var crc = new CRC32();
        crc.update(Folders.readBytes(folder.resolve(Samples.CLIP)), 0, SAMPLED_BYTES);
        require(Arrays.equals(printed, "%08x".formatted(crc.getValue()).getBytes(UTF_8)), "the checksum is wrong");

        narrator.chapter("A contact sheet learns its photos from its first read, so nobody could route it in advance");
        contactSheet("sheet.jpg");
    }

    private void failCleanly() {
        narrator.chapter("Bad input is a definite failure, and writes nothing");
        var arguments = Map.of("source", Samples.RECORDING, "output", RESULTS + "/never.jpg", "max_side", 480);
        InvocationReply reply = invoke("thumbnail", arguments);
        require(reply.state().equals("failed") && reply.writes().isEmpty(), "a tune became a thumbnail");
        narrator.done("thumbnail of " + Samples.RECORDING + " failed: " + reply.errorMessage());
    }

    private String surviveACrash() {
        narrator.chapter(
                "Now " + LEDGER_LINES + " functions each append a line to one object, and a node dies under them");
        LabNode victim = cluster.node(client().replicas(LEDGER).leader());
        List<String> lines = IntStream.rangeClosed(1, LEDGER_LINES)
                .mapToObj(n -> "payment " + n)
                .toList();
        var saved = new AtomicInteger();
        narrator.step(
                "All " + LEDGER_LINES + " succeed",
                () -> Parallel.map(lines, LEDGER_WRITERS, line -> {
                    InvocationReply reply = invoke("append", Map.of("key", LEDGER, "line", line));
                    require(reply.succeeded(), "append did not succeed: " + reply.json());
                    if (saved.incrementAndGet() == KILL_AFTER_LINES) {
                        victim.kill();
                        narrator.alarm("kill -9 " + victim + ", which leads that object's shard, after "
                                + KILL_AFTER_LINES + " lines");
                    }
                    return reply;
                }));
        download(LEDGER);
        List<String> found = Folders.read(folder.resolve(LEDGER)).lines().toList();
        require(found.size() == LEDGER_LINES && Set.copyOf(found).equals(Set.copyOf(lines)), "the ledger is " + found);
        narrator.done("Each line is there exactly once");

        byte[] again = contactSheet("sheet-without-" + victim + ".jpg");
        require(Arrays.equals(again, Folders.readBytes(folder.resolve(RESULTS + "/sheet.jpg"))), "the sheets differ");
        narrator.done("Without " + victim + ", the sheet is the same, byte for byte");
        return "%s was killed while %d functions were appending to one object whose shard it led. All succeeded."
                .formatted(victim, LEDGER_LINES);
    }

    private byte[] contactSheet(String file) {
        return make("contact_sheet", Samples.PHOTO_LIST, file, Map.of("max_side", 240));
    }

    /** Invokes a function, tells its journey, and saves what it wrote. */
    private byte[] make(String function, String source, String file, Map<String, Object> options) {
        String output = RESULTS + "/" + file;
        var arguments = new HashMap<>(options);
        arguments.put("source", source);
        arguments.put("output", output);
        long start = System.nanoTime();
        InvocationReply reply = narrator.spinning(function + " of " + source, () -> invoke(function, arguments));
        Duration took = Duration.ofNanos(System.nanoTime() - start);
        require(reply.succeeded(), function + " did not succeed: " + reply.json());
        long sourceBytes = reply.trace().stream()
                .map(InvocationReply.Hop::key)
                .filter(key -> key.startsWith(Corpus.BUCKET + "/"))
                .distinct()
                .mapToLong(key -> folder.resolve(key).toFile().length())
                .sum();
        journeys.add(new Journey(function, source, gateway.name(), reply, took, output, sourceBytes));
        narrator.tell(journeys.getLast());
        return download(output);
    }

    private InvocationReply invoke(String function, Object arguments) {
        String id = NodeClient.newId(arguments);
        return Retrying.untilEnded(PATIENCE, () -> client().invokeAs(id, function, arguments));
    }

    private byte[] download(String object) {
        byte[] bytes = Retrying.untilOk(PATIENCE, () -> client().get(object)).body();
        Folders.write(folder.resolve(object), bytes);
        return bytes;
    }

    private NodeClient client() {
        return gateway.client();
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new CommandException(otherwise + "\nThat is a bug. The nodes' logs are in " + cluster.dir());
        }
    }
}
