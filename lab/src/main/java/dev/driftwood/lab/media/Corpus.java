package dev.driftwood.lab.media;

import dev.driftwood.lab.Json;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.host.Folders;
import dev.driftwood.lab.media.MediaObject.Kind;
import dev.driftwood.lab.media.synthesis.Clips;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.lab.media.synthesis.Recordings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Media objects as files, each at its name under {@code folder}. All differ, and the same seed gives the same ones.
 * Within a kind, they are in order of popularity.
 */
public record Corpus(Path folder, List<MediaObject> objects) {
    /** Holds every object of a corpus. */
    public static final String BUCKET = "media";

    static final int PHOTOS_ON_A_SHEET = 6;

    /** With the first clip and the first recording, these are the ten objects that {@link Mix} asks for most. */
    private static final int MEDIAN_SIZED_PHOTOS = 8;

    private record Order(String name, Kind kind, long seed, long bytes) {}

    private record Listed(String name, Kind kind, long lengthNanos) {}

    public static Corpus generate(CorpusSpec spec, Path folder) {
        return generate(spec, folder, _ -> {});
    }

    /** Uses every core. {@code progress} hears how many objects are done, from several threads. */
    public static Corpus generate(CorpusSpec spec, Path folder, IntConsumer progress) {
        var random = new SplittableRandom(spec.seed());
        Folders.create(folder.resolve(BUCKET));
        var done = new AtomicInteger();
        var objects = new ArrayList<>(
                Parallel.map(orders(spec, random), Runtime.getRuntime().availableProcessors(), order -> {
                    MediaObject made = make(order, folder);
                    progress.accept(done.incrementAndGet());
                    return made;
                }));
        List<MediaObject> photos = new Corpus(folder, objects).of(Kind.PHOTO);
        for (int rank = 0; rank < spec.objects() / 10; rank++) {
            objects.add(photoList(folder, name("sheet", rank, "json"), drawPhotos(photos, random)));
        }
        return new Corpus(folder, List.copyOf(objects));
    }

    /** The corpus that an earlier call left under {@code shelf}, or else a new one, which is left there. */
    public static Corpus kept(CorpusSpec spec, Path shelf) {
        Path folder =
                shelf.resolve("%d-%d-%d-%s".formatted(spec.seed(), spec.objects(), spec.medianBytes(), spec.sigma()));
        Path index = folder.resolve("index.json");
        if (!Files.exists(index)) {
            Json.write(
                    index,
                    generate(spec, folder).objects().stream()
                            .map(object -> new Listed(
                                    object.name(),
                                    object.kind(),
                                    object.length().toNanos()))
                            .toList());
        }
        return new Corpus(
                folder,
                Stream.of(Json.read(index, Listed[].class))
                        .map(each -> describe(folder, each.name(), each.kind(), Duration.ofNanos(each.lengthNanos())))
                        .toList());
    }

    public List<MediaObject> of(Kind kind) {
        return objects.stream().filter(object -> object.kind() == kind).toList();
    }

    public long bytes() {
        return objects.stream().mapToLong(MediaObject::bytes).sum();
    }

    /** Clips come first, because each takes longest to make. */
    private static List<Order> orders(CorpusSpec spec, SplittableRandom random) {
        var orders = new ArrayList<Order>();
        int tenth = spec.objects() / 10;
        for (int rank = 0; rank < tenth; rank++) {
            long bytes = rank == 0 ? spec.medianBytes() : spec.drawBytes(random);
            orders.add(new Order(name("clip", rank, "mp4"), Kind.CLIP, random.nextLong(), bytes));
        }
        for (int rank = 0; rank < tenth; rank++) {
            long bytes = rank == 0 ? spec.medianBytes() : spec.drawBytes(random);
            String name = name("recording", rank, rank % 2 == 0 ? "flac" : "wav");
            orders.add(new Order(name, Kind.RECORDING, random.nextLong(), bytes));
        }
        for (int rank = 0; rank < spec.objects() - 2 * tenth; rank++) {
            long bytes = rank < MEDIAN_SIZED_PHOTOS ? spec.medianBytes() : spec.drawBytes(random);
            orders.add(new Order(name("photo", rank, "jpg"), Kind.PHOTO, random.nextLong(), bytes));
        }
        return orders;
    }

    private static MediaObject make(Order order, Path folder) {
        Path file = folder.resolve(order.name());
        Duration length = Duration.ZERO;
        switch (order.kind()) {
            case CLIP -> length = Clips.write(file, order.seed(), order.bytes());
            case RECORDING -> length = Recordings.write(file, order.seed(), order.bytes());
            default -> Photos.write(file, order.seed(), order.bytes());
        }
        return describe(folder, order.name(), order.kind(), length);
    }

    private static List<String> drawPhotos(List<MediaObject> photos, SplittableRandom random) {
        var popularity = new Zipf(photos.size(), MixSpec.REFERENCE.zipfExponent());
        var names = new LinkedHashSet<String>();
        while (names.size() < PHOTOS_ON_A_SHEET) {
            names.add(photos.get(popularity.draw(random)).name());
        }
        return List.copyOf(names);
    }

    static MediaObject photoList(Path folder, String name, List<String> photos) {
        Folders.replace(folder.resolve(name), Json.compact(photos));
        return describe(folder, name, Kind.PHOTO_LIST, Duration.ZERO);
    }

    static MediaObject describe(Path folder, String name, Kind kind, Duration length) {
        Path file = folder.resolve(name);
        return new MediaObject(name, kind, file, file.toFile().length(), length);
    }

    private static String name(String stem, int rank, String extension) {
        return "%s/%s-%04d.%s".formatted(BUCKET, stem, rank, extension);
    }
}
