package dev.driftwood.lab.media;

import dev.driftwood.lab.media.MediaObject.Kind;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws requests over a corpus: first the function by its weight, then the object by its popularity. Each object has
 * one job, so that its reference is made once. It is immutable.
 */
public final class Mix {
    private static final int THUMBNAIL_SIDE = 320;
    private static final int PREVIEW_SIDE = 640;
    private static final int TILE_SIDE = 160;
    private static final Duration EXCERPT = Duration.ofSeconds(10);

    private record Stratum(int weight, List<Job> jobs, Zipf popularity) {}

    private final MixSpec spec;
    private final List<Stratum> strata;
    private final int totalWeight;

    public Mix(Corpus corpus, MixSpec spec) {
        this.spec = spec;
        this.strata = Stream.of(
                        stratum(spec.thumbnails(), corpus.of(Kind.PHOTO), (photo, _) -> thumbnail(photo), spec),
                        stratum(spec.previews(), corpus.of(Kind.CLIP), (clip, _) -> preview(clip), spec),
                        stratum(spec.transcodes(), corpus.of(Kind.RECORDING), Mix::transcode, spec),
                        stratum(spec.contactSheets(), corpus.of(Kind.PHOTO_LIST), (list, _) -> sheet(list), spec))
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
        Job job = stratum.jobs().get(stratum.popularity().draw(random));
        return job.to(outputStem, random.nextInt(spec.minLiveStateKib(), spec.maxLiveStateKib() + 1));
    }

    /** Every job that {@link #next} can give, with the fraction of requests that are for it. */
    public Map<Job, Double> shares() {
        var shares = new LinkedHashMap<Job, Double>();
        for (Stratum stratum : strata) {
            for (int rank = 0; rank < stratum.jobs().size(); rank++) {
                shares.put(stratum.jobs().get(rank), stratum.popularity().share(rank) * stratum.weight() / totalWeight);
            }
        }
        return shares;
    }

    private static Stratum stratum(
            int weight, List<MediaObject> objects, BiFunction<MediaObject, Integer, Job> jobOf, MixSpec spec) {
        List<Job> jobs = IntStream.range(0, objects.size())
                .mapToObj(rank -> jobOf.apply(objects.get(rank), rank))
                .toList();
        return new Stratum(weight, jobs, new Zipf(jobs.size(), spec.zipfExponent()));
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
    private static Job transcode(MediaObject recording, int rank) {
        String format = (rank + 1) / 2 % 2 == 0 ? "opus" : "mp3";
        long startMs = Math.max(0, recording.length().minus(EXCERPT).toMillis() / 2);
        return new Job(
                "transcode",
                recording.name(),
                format,
                Map.of("format", format, "start_ms", startMs, "length_ms", EXCERPT.toMillis()));
    }

    private static Job sheet(MediaObject list) {
        return new Job("contact_sheet", list.name(), "jpg", Map.of("max_side", TILE_SIDE));
    }
}
