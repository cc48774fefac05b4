package dev.driftwood.lab.bench.peer;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.CommandException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The CPU milliseconds that the vips and the ffmpeg on the PATH take on one thread, without what they take to start. */
public final class CommandTimer {
    private static final Pattern FFMPEG_TIMES = Pattern.compile("bench: utime=([\\d.]+)s stime=([\\d.]+)s");
    private static final String FFMPEG = "ffmpeg -nostdin -nostats -y -benchmark -threads 1 -filter_threads 1";

    private CommandTimer() {}

    /** @param output a file's name, with vips's options for saving it */
    public static double vipsThumbnail(Path source, String output, int side) {
        return vips("thumbnail", source.toString(), output, "" + side) - vips("--vips-version");
    }

    /**
     * ffmpeg gives the first frame from a time on, so it is asked for a moment before a time that may have been rounded.
     * A whole second is taken as exact, because before a keyframe ffmpeg would decode all of the preceding group.
     */
    public static long seekMs(long frameMs) {
        return frameMs % 1000 == 0 ? frameMs : Math.max(0, frameMs - 2);
    }

    public static double ffmpegFrame(Path clip, long frameMs, Path output, int side) {
        String scale = "scale=%1$d:%1$d:force_original_aspect_ratio=decrease:out_color_matrix=bt601".formatted(side);
        return ffmpeg(clip, seekMs(frameMs), "-an -frames:v 1 -vf " + scale + " -q:v 3", output);
    }

    /** The time is what ffmpeg reports itself, which also leaves out opening the source. */
    public static double ffmpeg(Path source, long fromMs, String options, Path output) {
        var command = new ArrayList<>(List.of(FFMPEG.split(" ")));
        command.addAll(List.of("-ss", fromMs + "ms", "-i", source.toString(), "-threads", "1"));
        command.addAll(List.of(options.split(" ")));
        command.add(output.toString());
        String report = new ExternalCommand(command).run();
        Matcher times = FFMPEG_TIMES.matcher(report);
        if (!times.find()) {
            throw new CommandException("ffmpeg did not report its CPU time: " + report);
        }
        return 1000 * (Double.parseDouble(times.group(1)) + Double.parseDouble(times.group(2)));
    }

    private static double vips(String... arguments) {
        String timed = "TIMEFORMAT='%U %S'; time VIPS_CONCURRENCY=1 \"$@\"";
        List<String> lines = ExternalCommand.of("vips", arguments)
                .inside(ExternalCommand.of("env", "LC_ALL=C", "bash", "-c", timed, "timed"))
                .run()
                .lines()
                .toList();
        return 1000
                * Arrays.stream(lines.getLast().split(" "))
                        .mapToDouble(Double::parseDouble)
                        .sum();
    }
}
