package dev.driftwood.lab.bench.codecs;

import dev.driftwood.lab.bench.peer.CommandTimer;
import dev.driftwood.lab.bench.peer.SharpTimer;
import dev.driftwood.lab.media.Job;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** The peers that can do each job, with the settings that match ours. vips reads HEIC through libheif. */
public final class CodecPeers implements AutoCloseable {
    private static final Map<String, String> VIPS_OPTIONS =
            Map.of("jpg", "[Q=85]", "png", "", "webp", "[Q=85,effort=2]", "avif", "[Q=65,effort=1,subsample-mode=on]");

    private final SharpTimer sharp = new SharpTimer();

    /**
     * Each timer does the job once, and returns its CPU milliseconds. For a sheet, a peer makes only the tiles.
     *
     * @param frameMs when a preview's frame appears
     */
    Map<String, DoubleSupplier> timers(Job job, List<Path> media, long frameMs, Path folder) {
        Path output = folder.resolve("peer." + job.extension());
        Path first = media.getFirst();
        if (job.function().equals("transcode")) {
            String options = "-vn -t %sms".formatted(job.options().get("length_ms"))
                    + (job.extension().equals("opus") ? " -b:a 96k -compression_level 5" : " -compression_level 5");
            return Map.of("ffmpeg", () -> CommandTimer.ffmpeg(first, 0, options, output));
        }
        int side = (Integer) job.options().getOrDefault("max_side", 0);
        if (job.function().equals("preview")) {
            return Map.of("ffmpeg", () -> CommandTimer.ffmpegFrame(first, frameMs, output, side));
        }
        String saved = output + VIPS_OPTIONS.getOrDefault(job.extension(), "");
        DoubleSupplier vips = () -> media.stream()
                .mapToDouble(photo -> CommandTimer.vipsThumbnail(photo, saved, side))
                .sum();
        if (media.stream().anyMatch(photo -> photo.toString().matches("(?i).*\\.hei[cf]"))) {
            return Map.of("vips", vips);
        }
        return Map.of(
                "vips",
                vips,
                "sharp",
                () -> media.stream()
                        .mapToDouble(photo -> sharp.thumbnail(photo, output, side))
                        .sum());
    }

    @Override
    public void close() {
        sharp.close();
    }
}
