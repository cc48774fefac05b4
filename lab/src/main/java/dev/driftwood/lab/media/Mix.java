package dev.driftwood.lab.media;

import dev.driftwood.lab.media.MediaObject.Kind;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws requests over a corpus: first the function by its weight, then the object by its popularity, and then one of
 * that object's few jobs. So the reference output of every job can be made beforehand. It is immutable.
 */
public final class Mix {
    private static final int THUMBNAIL_SIDE = 320;
    private static final List<Integer> PHONE_SIDES = List.of(160, 320, 640, 1024, 2048);
    private static final int PREVIEW_SIDE = 640;
    private static final int TIMES_IN_A_CLIP = 5;
    private static final int TILE_SIDE = 160;
    private static final Duration EXCERPT = Duration.ofSeconds(10);

    /** @param jobs of each object, in order of popularity */
    private record Stratum(int weight, List<List<Job>> jobs, Zipf popularity) {}

    private final MixSpec spec;
    private final List<Stratum> strata;
    private final int totalWeight;

    public Mix(Corpus corpus, MixSpec spec) {
        this.spec = spec;
        this.strata = (spec.profile() == MediaProfile.REFERENCE ? reference(corpus, spec) : phones(corpus, spec))
                .filter(stratum -> stratum.weight() > 0)
                .toList();
        this.totalWeight = strata.stream().mapToInt(Stratum::weight).sum();
    }

    /** @param outputStem {@code BUCKET/KEY}, to which the job's extension is added */
    public Request next(RandomGenerator random, String outputStem) {
        int ticket = random.nextInt(totalWeight);
        int chosen = 0;
        while (ticket >= strata.get(chosen).weight()) {
            ticket -= strata.get(chosen++).weight();
        }
        Stratum stratum = strata.get(chosen);
        List<Job> jobs = stratum.jobs().get(stratum.popularity().draw(random));
        // Drawing no number for a single job keeps the reference mix's requests the same for a seed.
        Job job = jobs.size() == 1 ? jobs.getFirst() : jobs.get(random.nextInt(jobs.size()));
        return job.to(outputStem, random.nextInt(spec.minLiveStateKib(), spec.maxLiveStateKib() + 1));
    }

    /** Every job that {@link #next} can give, with the fraction of requests that are for it. */
    public Map<Job, Double> shares() {
        var shares = new LinkedHashMap<Job, Double>();
        for (Stratum stratum : strata) {
            for (int rank = 0; rank < stratum.jobs().size(); rank++) {
                List<Job> jobs = stratum.jobs().get(rank);
                double share = stratum.popularity().share(rank) * stratum.weight() / totalWeight / jobs.size();
                jobs.forEach(job -> shares.merge(job, share, Double::sum));
            }
        }
        return shares;
    }

    private static Stream<Stratum> reference(Corpus corpus, MixSpec spec) {
        return Stream.of(
                stratum(spec.thumbnails(), corpus.of(Kind.PHOTO), (photo, _) -> List.of(thumbnail(photo)), spec),
                stratum(spec.previews(), corpus.of(Kind.CLIP), (clip, _) -> List.of(preview(clip)), spec),
                stratum(spec.transcodes(), corpus.of(Kind.RECORDING), Mix::transcode, spec),
                stratum(spec.contactSheets(), corpus.of(Kind.PHOTO_LIST), Mix::sheet, spec));
    }

    /** The other weights are multiplied, so that that of thumbnails can be split exactly. */
    private static Stream<Stratum> phones(Corpus corpus, MixSpec spec) {
        int parts = Corpus.PHOTOS_FOR_A_HEIC;
        return Stream.of(
                stratum((parts - 1) * spec.thumbnails(), corpus.of(Kind.PHOTO), Mix::thumbnailsOfEverySize, spec),
                stratum(spec.thumbnails(), corpus.of(Kind.HEIC_PHOTO), Mix::thumbnailsOfEverySize, spec),
                stratum(parts * spec.previews(), corpus.of(Kind.CLIP), Mix::previewsAtAnyTime, spec),
                stratum(parts * spec.transcodes(), corpus.of(Kind.RECORDING), Mix::transcode, spec),
                stratum(parts * spec.contactSheets(), corpus.of(Kind.PHOTO_LIST), Mix::sheet, spec));
    }

    private static Stratum stratum(
            int weight, List<MediaObject> objects, BiFunction<MediaObject, Integer, List<Job>> jobsOf, MixSpec spec) {
        List<List<Job>> jobs = IntStream.range(0, objects.size())
                .mapToObj(rank -> jobsOf.apply(objects.get(rank), rank))
                .toList();
        return new Stratum(weight, jobs, new Zipf(jobs.size(), spec.zipfExponent()));
    }

    private static List<Job> thumbnailsOfEverySize(MediaObject photo, int rank) {
        return PHONE_SIDES.stream()
                .map(side -> new Job("thumbnail", photo.name(), "jpg", Map.of("max_side", side)))
                .toList();
    }

    /** The clip's size seeds the times, so that every mix over one corpus has the same jobs. */
    private static List<Job> previewsAtAnyTime(MediaObject clip, int rank) {
        return new SplittableRandom(clip.bytes() + rank)
                .longs(TIMES_IN_A_CLIP, 0, clip.length().toMillis())
                .mapToObj(
                        atMs -> new Job("preview", clip.name(), "jpg", Map.of("max_side", PREVIEW_SIDE, "at_ms", atMs)))
                .toList();
    }

    public static Job thumbnail(MediaObject photo) {
        return new Job("thumbnail", photo.name(), "jpg", Map.of("max_side", THUMBNAIL_SIDE));
    }

    /** The whole second nearest the middle, as a scrubbing strip would ask. The corpus has a keyframe there. */
    private static Job preview(MediaObject clip) {
        long atMs = clip.length().dividedBy(2).toSeconds() * 1000;
        return new Job("preview", clip.name(), "jpg", Map.of("max_side", PREVIEW_SIDE, "at_ms", atMs));
    }

    /** Ten seconds from the middle. Formats go by rank, so that both meet both kinds of source. */
    private static List<Job> transcode(MediaObject recording, int rank) {
        String format = (rank + 1) / 2 % 2 == 0 ? "opus" : "mp3";
        long startMs = Math.max(0, recording.length().minus(EXCERPT).toMillis() / 2);
        return List.of(new Job(
                "transcode",
                recording.name(),
                format,
                Map.of("format", format, "start_ms", startMs, "length_ms", EXCERPT.toMillis())));
    }

    private static List<Job> sheet(MediaObject list, int rank) {
        return List.of(new Job("contact_sheet", list.name(), "jpg", Map.of("max_side", TILE_SIDE)));
    }
}
