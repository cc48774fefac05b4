package dev.driftwood.lab.bench.codecs;

import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.media.synthesis.RealClip;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of the benchmark. A mix's mean call is the sum of their costs, each times its percentage of that mix. */
public final class CodecJobs {
    private static final List<Integer> SIDES = List.of(160, 320, 640, 1024, 2048);

    /** Generated clips have a keyframe each second, and these times are spread evenly between two. */
    private static final List<Integer> TIMES_MS = List.of(1100, 1300, 1500, 1700, 1900);

    public record Row(String name, Job job, double percentOfReference, double percentOfPhones, double percentOfReal) {
        Row(String name, Job job, double percentOfReference, double percentOfPhones) {
            this(name, job, percentOfReference, percentOfPhones, 0);
        }
    }

    private CodecJobs() {}

    public static List<Row> generated() {
        MixSpec reference = MixSpec.REFERENCE;
        MixSpec phones = MixSpec.PHONES;
        var rows = new ArrayList<Row>();
        double heicShare = phones.thumbnails() / 4.0 / SIDES.size();
        for (int side : SIDES) {
            int share = side == 320 ? reference.thumbnails() : 0;
            rows.add(new Row("jpeg-" + side, thumbnail("photo.jpg", side, "jpg"), share, 3 * heicShare));
        }
        SIDES.forEach(side -> rows.add(new Row("heic-" + side, thumbnail("photo.heic", side, "jpg"), 0, heicShare)));
        rows.add(new Row("h264-keyframe", preview("h264.mp4", 1000), reference.previews(), 0));
        double timeShare = phones.previews() / 2.0 / TIMES_MS.size();
        TIMES_MS.forEach(at -> rows.add(new Row("h264-" + at, preview("h264.mp4", at), 0, timeShare)));
        TIMES_MS.forEach(at -> rows.add(new Row("hevc-" + at, preview("hevc.mov", at), 0, timeShare)));
        for (String format : List.of("opus", "mp3")) {
            rows.add(new Row("flac-" + format, transcode("tune.flac", format), reference.transcodes() / 4.0, 0));
            rows.add(new Row("wav-" + format, transcode("tune.wav", format), reference.transcodes() / 4.0, 0));
            double share = phones.transcodes() / 2.0;
            rows.add(new Row("aac-" + format, transcode("tune.m4a", format), 0, share, share));
        }
        rows.add(new Row("sheet-jpeg", sheet("", 0), reference.contactSheets(), 0));
        // The sheets of phones hold a third more than one HEIC on average.
        rows.add(new Row("sheet-1-heic", sheet("", 1), 0, phones.contactSheets() * 2 / 3.0));
        rows.add(new Row("sheet-2-heic", sheet("", 2), 0, phones.contactSheets() / 3.0));
        rows.addAll(real());
        for (String format : List.of("png", "webp", "avif")) {
            rows.add(inNoMix(format + "-320", thumbnail("photo." + format, 320, "jpg")));
            rows.add(inNoMix(format + "-2048", thumbnail("photo." + format, 2048, "jpg")));
            rows.add(inNoMix("to-" + format, thumbnail("photo.jpg", 1024, format)));
        }
        rows.add(inNoMix("vp9-700", preview("vp9.webm", 700)));
        rows.add(inNoMix("av1-700", preview("av1.mp4", 700)));
        return rows;
    }

    /** But for the sounds, which are those of phones. */
    private static List<Row> real() {
        MixSpec mix = MixSpec.REAL;
        var rows = new ArrayList<Row>();
        double heicShare = mix.thumbnails() / 4.0 / SIDES.size();
        for (int side : SIDES) {
            rows.add(new Row("real-jpeg-" + side, thumbnail("real.jpg", side, "jpg"), 0, 0, 3 * heicShare));
            rows.add(new Row("real-heic-" + side, thumbnail("real.heic", side, "jpg"), 0, 0, heicShare));
        }
        for (RealClip clip : RealClip.values()) {
            long ranks = IntStream.range(0, RealClip.CYCLE)
                    .filter(rank -> RealClip.ofRank(rank) == clip)
                    .count();
            double share = (double) mix.previews() * ranks / RealClip.CYCLE / TIMES_MS.size();
            String file = CodecSources.fileOf(clip);
            TIMES_MS.forEach(
                    at -> rows.add(new Row(file.replaceAll("\\..*", "-" + at), preview(file, at), 0, 0, share)));
        }
        rows.add(new Row("real-sheet-1-heic", sheet("real-", 1), 0, 0, mix.contactSheets() * 2 / 3.0));
        rows.add(new Row("real-sheet-2-heic", sheet("real-", 2), 0, 0, mix.contactSheets() / 3.0));
        return rows;
    }

    /** The rows of a user's own photo, clip or recording. */
    public static List<Row> of(String file) {
        Stream<Row> rows = switch (file.substring(file.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT)) {
            case "mp4", "mov", "mkv", "webm" ->
                TIMES_MS.stream().map(at -> inNoMix(file + "-" + at, preview(file, at)));
            case "flac", "wav", "m4a", "mp3", "ogg", "opus" ->
                Stream.of("opus", "mp3").map(to -> inNoMix(file + "-" + to, transcode(file, to)));
            default -> SIDES.stream().map(side -> inNoMix(file + "-" + side, thumbnail(file, side, "jpg")));
        };
        return rows.toList();
    }

    private static Row inNoMix(String name, Job job) {
        return new Row(name, job, 0, 0);
    }

    private static Job thumbnail(String file, int side, String extension) {
        return new Job("thumbnail", CodecSources.name(file), extension, Map.of("max_side", side));
    }

    private static Job preview(String file, int atMs) {
        return new Job("preview", CodecSources.name(file), "jpg", Map.of("max_side", 640, "at_ms", atMs));
    }

    private static Job transcode(String file, String format) {
        return new Job("transcode", CodecSources.name(file), format, Map.of("format", format, "length_ms", 10_000));
    }

    private static Job sheet(String prefix, int heics) {
        return new Job(
                "contact_sheet",
                CodecSources.name(prefix + "sheet-" + heics + ".json"),
                "jpg",
                Map.of("max_side", 160));
    }
}
