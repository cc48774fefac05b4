package dev.driftwood.lab.bench.scenario;

import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.load.Arrivals;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.lab.load.LoadGenerator.Scheduled;
import dev.driftwood.lab.media.MediaObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/** Whole objects, all equally popular, are fetched over S3 at a steady rate, however slowly they come. */
final class DownloadFlood {
    /** An object request that takes longer breaks the promise EXPLICIT of docs/promises.md. */
    private static final Duration LONGEST_REQUEST = Duration.ofSeconds(12);

    private static final int SLOW_DOWN = 503;

    private enum Outcome {
        COMPLETE,
        REFUSED,
        LATE_OR_BROKEN,
        WRONG
    }

    private record Download(MediaObject object, Outcome outcome) {}

    private final List<NodeClient> nodes;
    private final List<MediaObject> objects;
    private final Map<MediaObject, Long> checksums;
    private final List<Download> downloads = new ArrayList<>();

    DownloadFlood(List<NodeClient> nodes, List<MediaObject> objects) {
        this.nodes = nodes;
        this.objects = objects;
        checksums = objects.stream().collect(Collectors.toMap(Function.identity(), DownloadFlood::checksumOf));
    }

    /** Returns once every download has ended. */
    void run(double perSecond, Duration length, RandomGenerator random) {
        List<Scheduled<MediaObject>> schedule = Arrivals.every(Duration.ofNanos((long) (1e9 / perSecond)), length)
                .map(after -> new Scheduled<>(after, objects.get(random.nextInt(objects.size()))))
                .toList();
        var turn = new AtomicInteger();
        downloads.addAll(LoadGenerator.openLoop(System.nanoTime(), schedule, (object, _) -> {
            NodeClient node = nodes.get(turn.getAndIncrement() % nodes.size());
            return new Download(object, fetch(node.withTimeout(LONGEST_REQUEST), object));
        }));
    }

    List<Finding> findings(String row) {
        String what = "downloads, of %d MiB, broke off or took over 12 s (%d were refused, and %d delivered %d MiB)"
                .formatted(
                        mebibytesOf(Outcome.LATE_OR_BROKEN),
                        having(Outcome.REFUSED).size(),
                        having(Outcome.COMPLETE).size(),
                        mebibytesOf(Outcome.COMPLETE));
        return List.of(
                Finding.atMost(row, what, having(Outcome.LATE_OR_BROKEN).size(), 0),
                Finding.atMost(
                        row, "downloads were wrong", having(Outcome.WRONG).size(), 0));
    }

    private long mebibytesOf(Outcome outcome) {
        return having(outcome).stream().mapToLong(MediaObject::bytes).sum() >> 20;
    }

    private List<MediaObject> having(Outcome outcome) {
        return downloads.stream()
                .filter(download -> download.outcome() == outcome)
                .map(Download::object)
                .toList();
    }

    /** Thousands may be under way, so a body is summed as it arrives and is not kept. */
    private Outcome fetch(NodeClient node, MediaObject object) {
        var sum = new CRC32C();
        BodyHandler<byte[]> summing = _ -> BodySubscribers.mapping(
                BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(sum::update)), _ -> new byte[0]);
        try {
            Response reply = node.send("GET", NodeClient.path(object.name()), BodyPublishers.noBody(), summing);
            if (reply.status() == SLOW_DOWN) {
                return Outcome.REFUSED;
            }
            return reply.ok() && checksums.getOrDefault(object, -1L) == sum.getValue()
                    ? Outcome.COMPLETE
                    : Outcome.WRONG;
        } catch (NoReplyException _) {
            return Outcome.LATE_OR_BROKEN;
        }
    }

    private static long checksumOf(MediaObject object) {
        try {
            var sum = new CRC32C();
            sum.update(Files.readAllBytes(object.file()));
            return sum.getValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
