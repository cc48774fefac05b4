package dev.driftwood.lab.media;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.media.MediaObject.Kind;
import dev.driftwood.lab.media.synthesis.Clips;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.lab.media.synthesis.RealClip;
import dev.driftwood.lab.media.synthesis.Recordings;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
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

    /** In the corpus of phones, one photo in this many is HEIC. */
    static final int PHOTOS_FOR_A_HEIC = 4;

    /** AAC holds a recording in about this fraction of the bytes of FLAC. */
    private static final int FLAC_OVER_AAC = 6;

    /** HEVC is slow to encode, so its clips are at most this many times as long as the median. */
    private static final int LONGEST_HEVC = 3;

    /** @param writer writes the object to a file, and returns its length, which is zero for a photo */
    private record Order(String name, Kind kind, Function<Path, Duration> writer) {}

    private record Listed(String name, Kind kind, long lengthNanos) {}

    public static Corpus generate(CorpusSpec spec, Path folder) {
        return generate(spec, folder, _ -> {});
    }

    /** Uses every core. {@code progress} hears how many objects are done, from several threads. */
    public static Corpus generate(CorpusSpec spec, Path folder, IntConsumer progress) {
        var random = new SplittableRandom(spec.seed());
        Folders.create(folder.resolve(BUCKET));
        var done = new AtomicInteger();
        var objects = new ArrayList<>(Parallel.map(
                orders(spec, random), Runtime.getRuntime().availableProcessors(), order -> {
                    Duration length = order.writer().apply(folder.resolve(order.name()));
                    MediaObject made = describe(folder, order.name(), order.kind(), length);
                    progress.accept(done.incrementAndGet());
                    return made;
                }));
        List<MediaObject> photos = new Corpus(folder, objects).photos();
        for (int rank = 0; rank < spec.objects() / 10; rank++) {
            objects.add(photoList(folder, name("sheet", rank, "json"), drawPhotos(photos, random)));
        }
        return new Corpus(folder, List.copyOf(objects));
    }

    /** The corpus that an earlier call left under {@code shelf}, or else a new one, which is left there. */
    public static Corpus kept(CorpusSpec spec, Path shelf) {
        String suffix = spec.profile() == MediaProfile.REFERENCE
                ? ""
                : "-" + spec.profile().name().toLowerCase(Locale.ROOT);
        Path folder = shelf.resolve(
                "%d-%d-%d-%s%s".formatted(spec.seed(), spec.objects(), spec.medianBytes(), spec.sigma(), suffix));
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

    /** JPEG and HEIC alike. */
    public List<MediaObject> photos() {
        return objects.stream()
                .filter(object -> object.kind() == Kind.PHOTO || object.kind() == Kind.HEIC_PHOTO)
                .toList();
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
            orders.add(clip(spec, rank, random.nextLong(), bytes));
        }
        for (int rank = 0; rank < tenth; rank++) {
            long bytes = rank == 0 ? spec.medianBytes() : spec.drawBytes(random);
            orders.add(recording(spec, rank, random.nextLong(), bytes));
        }
        for (int rank = 0; rank < spec.objects() - 2 * tenth; rank++) {
            long bytes = rank < MEDIAN_SIZED_PHOTOS ? spec.medianBytes() : spec.drawBytes(random);
            orders.add(photo(spec, rank, random.nextLong(), bytes));
        }
        return orders;
    }

    /** HEVC holds a clip of the same length in half the bytes. */
    private static Order clip(CorpusSpec spec, int rank, long seed, long bytes) {
        if (spec.profile() == MediaProfile.REAL) {
            RealClip clip = RealClip.ofRank(rank);
            return new Order(name("clip", rank, clip.extension()), Kind.CLIP, file -> clip.write(file, seed, bytes));
        }
        if (spec.profile() == MediaProfile.PHONES && rank % 2 == 1) {
            long fewer = Math.min(bytes, LONGEST_HEVC * spec.medianBytes()) / 2;
            return new Order(
                    name("clip", rank, "mov"), Kind.CLIP, file -> Clips.write(file, seed, fewer, Clips.Codec.HEVC));
        }
        return new Order(name("clip", rank, "mp4"), Kind.CLIP, file -> Clips.write(file, seed, bytes));
    }

    private static Order recording(CorpusSpec spec, int rank, long seed, long bytes) {
        boolean isAac = spec.profile() != MediaProfile.REFERENCE;
        String name = name("recording", rank, isAac ? "m4a" : rank % 2 == 0 ? "flac" : "wav");
        return new Order(
                name, Kind.RECORDING, file -> Recordings.write(file, seed, isAac ? bytes / FLAC_OVER_AAC : bytes));
    }

    private static Order photo(CorpusSpec spec, int rank, long seed, long bytes) {
        boolean isReal = spec.profile() == MediaProfile.REAL;
        if (spec.profile() != MediaProfile.REFERENCE && rank % PHOTOS_FOR_A_HEIC == PHOTOS_FOR_A_HEIC - 1) {
            return new Order(name("photo", rank, "heic"), Kind.HEIC_PHOTO, file -> {
                if (isReal) {
                    Photos.writeRealHeic(file, seed);
                } else {
                    Photos.writeHeic(file, seed);
                }
                return Duration.ZERO;
            });
        }
        return new Order(name("photo", rank, "jpg"), Kind.PHOTO, file -> {
            if (isReal) {
                Photos.writeReal(file, seed);
            } else {
                Photos.write(file, seed, bytes);
            }
            return Duration.ZERO;
        });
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
