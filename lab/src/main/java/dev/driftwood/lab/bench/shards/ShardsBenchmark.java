package dev.driftwood.lab.bench.shards;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.capture.BenchmarkSources;
import dev.driftwood.lab.bench.store.IdleCpu;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three storage nodes hold all the shards, and a compute node takes the requests. A wrong answer throws. */
public final class ShardsBenchmark {
    private static final String BUCKET = StoreBenchmark.BUCKET;
    private static final int ALBUM_SIZE = 100;
    private static final int LOOKS_A_CALL = 20;
    private static final int CLIENTS = 64;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Duration ROUND = Duration.ofSeconds(3);
    private static final int ROUNDS = 3;

    private final LocalCluster cluster;
    private final LabNode gateway;
    private final NodeClient client;
    private final int albums;
    private final SplittableRandom random = new SplittableRandom();
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private double idleCores;

    private ShardsBenchmark(LocalCluster cluster, int keys) {
        this.cluster = cluster;
        this.gateway = cluster.nodes().getLast();
        this.client = gateway.client();
        this.albums = Math.ceilDiv(keys, ALBUM_SIZE);
    }

    /** Each figure by its name. */
    public static Map<String, Double> measure(Path dir, int shards, int keys) {
        ClusterSpec spec = ClusterSpec.of(3, 1)
                .withSetting("cluster.shards", Integer.toString(shards))
                .withSetting("memory", "6g");
        return new StoreBenchmark(spec, dir, 0).on(spec, cluster -> new ShardsBenchmark(cluster, keys).run(dir));
    }

    private Map<String, Double> run(Path dir) {
        client.deploy("look", Folders.readBytes(new BenchmarkSources(dir.resolve("sources")).build("look.c")))
                .orThrow();
        List<Double> idle = IdleCpu.measure(cluster).percent();
        idleCores = idle.stream().mapToDouble(percent -> percent / 100).sum();
        HostProcess process = gateway.process().orElseThrow();
        figures.put("idle node without replicas, % of a core", idle.getLast());
        figures.put("idle node without replicas, MiB resident", (double) (process.residentBytes() >> 20));
        figures.put("idle node without replicas, descriptors", (double) process.openDescriptors());
        IntStream.range(0, albums).forEach(this::putAlbum);
        time("a call", 1, () -> look(0));
        chooseIndex("off");
        timeAll("no index");
        time("a walk without tokens, for each 1,000 keys", thousands(), () -> walk("?", "marker", "NextMarker"));
        time("a scan, for each 1,000 keys", thousands(), this::scan);
        chooseIndex("auto");
        awaitIndex(() -> look(LOOKS_A_CALL));
        time("by default: stat of a missing file", LOOKS_A_CALL, () -> look(LOOKS_A_CALL));
        chooseIndex("full");
        awaitIndex(() -> {});
        timeAll("full index");
        return figures;
    }

    private void timeAll(String index) {
        time(index + ": a put", ALBUM_SIZE, () -> putAlbum(random.nextInt(albums)));
        time(index + ": stat of a missing file", LOOKS_A_CALL, () -> look(LOOKS_A_CALL));
        time(index + ": a page of one album", 1, () -> {
            int album = random.nextInt(albums);
            expect(elements(list("?list-type=2&prefix=" + album(album)), "Key")
                    .equals(keysOf(album).toList()));
        });
        time(
                index + ": a page of folders",
                1,
                () -> expect(elements(list("?list-type=2&delimiter=/"), "CommonPrefixes><Prefix")
                                .size()
                        == Math.min(albums, 1000)));
        time(
                index + ": a walk, for each 1,000 keys",
                thousands(),
                () -> walk("?list-type=2&", "continuation-token", "NextContinuationToken"));
    }

    /** Notes the least CPU time of some rounds, on all nodes, beyond what they use when idle. */
    private void time(String what, double unitsEach, Runnable work) {
        double least = Double.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            long cpu = cpuNanos();
            long start = System.nanoTime();
            int runs = 0;
            for (Deadline end = Deadline.after(ROUND); !end.hasPassed(); runs++) {
                work.run();
            }
            double nanos = (double) (cpuNanos() - cpu) - idleCores * (double) (System.nanoTime() - start);
            least = Math.min(least, nanos / 1e6 / runs / unitsEach);
        }
        figures.put(what + ", core-ms", least);
    }

    private void walk(String query, String parameter, String element) {
        Iterator<String> expected = IntStream.range(0, albums)
                .boxed()
                .flatMap(ShardsBenchmark::keysOf)
                .iterator();
        for (List<String> next = List.of(""); !next.isEmpty(); ) {
            String page = list(query + parameter + "=" + NodeClient.escape(next.getFirst()));
            elements(page, "Key")
                    .forEach(key -> expect(expected.hasNext() && expected.next().equals(key)));
            next = elements(page, element);
        }
        expect(!expected.hasNext());
    }

    private void scan() {
        var keys = new HashSet<String>();
        for (Optional<String> query = Optional.of(""); query.isPresent(); ) {
            JsonNode page = get("/v1/buckets/" + BUCKET + "/scan" + query.get()).json();
            page.path("objects")
                    .forEach(object -> expect(keys.add(object.path("key").asText())));
            query = Optional.ofNullable(page.path("next").textValue()).map(next -> "?from=" + next);
        }
        expect(keys.size() == albums * ALBUM_SIZE);
    }

    private void look(int count) {
        var arguments = Map.of("path", "/" + BUCKET + "/missing" + random.nextInt(1 << 30), "count", count);
        expect(Retrying.untilEnded(PATIENCE, () -> client.invoke("look", arguments))
                .result()
                .equals("0"));
    }

    private void putAlbum(int album) {
        var _ = Parallel.map(
                keysOf(album).toList(),
                CLIENTS,
                key -> Retrying.untilOk(PATIENCE, () -> client.put(BUCKET + "/" + key, key)));
    }

    private void chooseIndex(String mode) {
        var body = HttpRequest.BodyPublishers.ofString("{\"mode\": \"" + mode + "\"}");
        Retrying.untilOk(PATIENCE, () -> client.send("PUT", "/v1/buckets/" + BUCKET + "/index", body));
    }

    private void awaitIndex(Runnable meanwhile) {
        Deadline deadline = Deadline.after(PATIENCE);
        while (!get("/v1/buckets/" + BUCKET + "/index")
                .json()
                .findValuesAsText("state")
                .equals(List.of("ready"))) {
            meanwhile.run();
            if (!deadline.pause(Duration.ofMillis(500))) {
                throw new CommandException("the index was not built in time");
            }
        }
    }

    private String list(String query) {
        return get("/" + BUCKET + query).text();
    }

    private Response get(String target) {
        return Retrying.untilOk(PATIENCE, () -> client.send("GET", target));
    }

    private long cpuNanos() {
        return cluster.nodes().stream()
                .mapToLong(node -> node.process().orElseThrow().cpuTime().toNanos())
                .sum();
    }

    private double thousands() {
        return albums * ALBUM_SIZE / 1000.0;
    }

    private static String album(int number) {
        return "album%06d/".formatted(number);
    }

    private static Stream<String> keysOf(int number) {
        String album = album(number);
        return IntStream.range(0, ALBUM_SIZE).mapToObj(photo -> album + "IMG_" + (1000 + photo) + ".jpg");
    }

    private static List<String> elements(String xml, String name) {
        return Pattern.compile("<" + name + ">([^<]*)<")
                .matcher(xml)
                .results()
                .map(found -> found.group(1))
                .toList();
    }

    private static void expect(boolean isRight) {
        if (!isRight) {
            throw new CommandException("a listing or a look-up gave a wrong answer");
        }
    }
}
