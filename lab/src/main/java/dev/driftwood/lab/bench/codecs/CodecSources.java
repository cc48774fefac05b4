package dev.driftwood.lab.bench.codecs;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.synthesis.Clips;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.lab.media.synthesis.RealClip;
import dev.driftwood.lab.media.synthesis.Recordings;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Objects of the corpus's median size, as files. Each is generated when it is first asked for, and then kept. */
public record CodecSources(Path folder, long seed) {
    private static final long BYTES = CorpusSpec.REFERENCE_MEDIAN_BYTES;
    private static final String ONE_SECOND = "-an -t 1 -g 30 -b:v 5M -cpu-used 8 ";

    static String name(String file) {
        return Corpus.BUCKET + "/" + file;
    }

    static String fileOf(RealClip clip) {
        return "real-" + clip.name().toLowerCase(Locale.ROOT).replace('_', '-') + "." + clip.extension();
    }

    /** Copies a user's file in, and returns the name that it has here. */
    public String add(Path file) {
        String own = "own-" + file.getFileName();
        Folders.write(Folders.create(folder.resolve(Corpus.BUCKET)).resolve(own), Folders.readBytes(file));
        return own;
    }

    Path file(String name) {
        Path file = folder.resolve(name);
        if (!Files.exists(file)) {
            Path partial = Folders.create(folder.resolve(Corpus.BUCKET)).resolve("partial-" + file.getFileName());
            generate(String.valueOf(file.getFileName()), partial);
            Folders.write(file, Folders.readBytes(partial));
            Folders.delete(partial);
        }
        return file;
    }

    private void generate(String kind, Path to) {
        switch (kind) {
            case "photo.jpg" -> Photos.write(to, seed, BYTES);
            case "photo.heic" -> Photos.writeHeic(to, seed);
            case "photo.png" -> convert("photo.jpg", "-vf scale=3000:-2 -pred mixed", to);
            case "photo.webp" -> convert("photo.jpg", "-vf scale=4032:-2,format=bgra -quality 85", to);
            case "photo.avif" -> convert("photo.jpg", "-vf scale=4032:-2 -still-picture 1 -cpu-used 8 -crf 23", to);
            case "h264.mp4" -> Clips.write(to, seed, BYTES);
            case "hevc.mov" -> Clips.write(to, seed, BYTES / 2, Clips.Codec.HEVC);
            case "vp9.webm" -> convert("h264.mp4", ONE_SECOND + "-c:v libvpx-vp9 -deadline realtime", to);
            case "av1.mp4" -> convert("h264.mp4", ONE_SECOND + "-c:v libaom-av1 -usage realtime", to);
            case "tune.flac", "tune.wav" -> Recordings.write(to, seed, BYTES);
            case "tune.m4a" -> Recordings.write(to, seed, BYTES / 6);
            case "sheet-0.json" -> writeSheet(to, "photo", 0);
            case "sheet-1.json" -> writeSheet(to, "photo", 1);
            case "sheet-2.json" -> writeSheet(to, "photo", 2);
            case "real.jpg" -> Photos.writeReal(to, seed);
            case "real.heic" -> Photos.writeRealHeic(to, seed);
            case "real-sheet-1.json" -> writeSheet(to, "real", 1);
            case "real-sheet-2.json" -> writeSheet(to, "real", 2);
            default ->
                Stream.of(RealClip.values())
                        .filter(clip -> fileOf(clip).equals(kind))
                        .findFirst()
                        .orElseThrow()
                        .write(to, seed, BYTES);
        }
    }

    private void convert(String from, String options, Path to) {
        var command = new ArrayList<>(List.of("ffmpeg", "-v", "error", "-y", "-i", "" + file(name(from))));
        command.addAll(List.of(options.split(" ")));
        command.add(to.toString());
        new ExternalCommand(command).run();
    }

    private static void writeSheet(Path to, String stem, int heics) {
        List<String> photos = IntStream.range(0, 6)
                .mapToObj(i -> name(stem + (i < heics ? ".heic" : ".jpg")))
                .toList();
        Folders.replace(to, Json.compact(photos));
    }
}
