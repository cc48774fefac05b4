package dev.driftwood.lab.scale;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.media.NativeRun;
import dev.driftwood.lab.media.Request;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Photos for {@code thumbnail}, in a folder that is copied to each client with what the native build makes of them. If
 * there are more objects than photos, each photo is stored under several names.
 */
public record Album(Path folder, List<Photo> photos, int size) implements Catalogue {
    private static final String INDEX = "album.json";
    private static final int THUMBNAIL_SIDE = 320;

    /** The most popular have the median size, so that albums compare. */
    private static final int MEDIAN_SIZED = 4;

    public record Photo(String file, Digest thumbnail, long nativeCpuMicros) {}

    /** Makes photos of the reference lab's sizes. This needs a checkout, for the native build. */
    public static void make(Path folder, long seed, int count) {
        Folders.create(folder.resolve(BUCKET));
        CorpusSpec sizes = CorpusSpec.reference(seed, CorpusSpec.REFERENCE_OBJECTS);
        List<Integer> ranks = IntStream.range(0, count).boxed().toList();
        Json.write(
                folder.resolve(INDEX), Parallel.map(ranks, Runtime.getRuntime().availableProcessors(), rank -> {
                    var random = new SplittableRandom(seed + rank);
                    String file = BUCKET + "/photo-" + rank + ".jpg";
                    long bytes = rank < MEDIAN_SIZED ? sizes.medianBytes() : sizes.drawBytes(random);
                    Photos.write(folder.resolve(file), random.nextLong(), bytes);
                    NativeRun run = NativeRun.of(thumbnailOf(file), folder);
                    return new Photo(file, Digest.of(run.output()), run.cpu().toNanos() / 1000);
                }));
    }

    public static Album in(Path folder, int objects) {
        return new Album(folder, List.of(Json.read(folder.resolve(INDEX), Photo[].class)), objects);
    }

    @Override
    public String name(int rank) {
        return BUCKET + "/photo-" + rank + ".jpg";
    }

    @Override
    public byte[] bytes(int rank) {
        return Folders.readBytes(folder.resolve(photo(rank).file()));
    }

    @Override
    public Errand errand(String id, int rank, RandomGenerator random) {
        MixSpec mix = MixSpec.REFERENCE;
        Request request = thumbnailOf(name(rank))
                .to(BUCKET + "/" + id, random.nextInt(mix.minLiveStateKib(), mix.maxLiveStateKib() + 1));
        return new Errand(
                Errand.order(id, request.function(), request.arguments(), null),
                request.output(),
                photo(rank).thumbnail(),
                Duration.ofNanos(photo(rank).nativeCpuMicros() * 1000));
    }

    private Photo photo(int rank) {
        return photos.get(rank % photos.size());
    }

    private static Job thumbnailOf(String source) {
        return new Job("thumbnail", source, "jpg", Map.of("max_side", THUMBNAIL_SIDE));
    }
}
