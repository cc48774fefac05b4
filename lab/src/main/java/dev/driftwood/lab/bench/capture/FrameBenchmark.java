package dev.driftwood.lab.bench.capture;

import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.lab.PreparedCode;
import dev.driftwood.lab.bench.peer.CommandTimer;
import dev.driftwood.lab.bench.peer.Psnr;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.NativeRun;
import dev.driftwood.lab.media.Request;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.engine.Engine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;

/**
 * The CPU time of {@code preview} over that of ffmpeg on one thread, for the same frame of the same clip. ffmpeg's time
 * is what it reports itself, which leaves out loading its libraries and opening the clip.
 */
public final class FrameBenchmark {
    private static final int SIDE = 640;
    private static final Duration WARM_UP = Duration.ofSeconds(1);

    private final LoadedFunction preview;
    private final Path folder;

    public FrameBenchmark(Engine engine, Path folder) {
        this.folder = folder;
        this.preview = PreparedCode.loadShipped("preview", engine);
    }

    /** Each of our outputs must be the native build's, and must look like ffmpeg's. */
    public Ratio previewOverFfmpeg(Path clip, long atMs, int rounds) {
        var job = new Job("preview", "bench/clip", "jpg", Map.of("max_side", SIDE, "at_ms", atMs));
        byte[] bytes = Folders.readBytes(clip);
        Folders.write(Folders.create(folder.resolve("bench")).resolve("clip"), bytes);
        byte[] expected = NativeRun.of(job, folder).output();
        var objects = new LocalObjects();
        objects.put(job.source(), bytes);
        Request request = job.to("bench/preview", 0);
        LocalRunner runner = LocalRunner.inPlace(preview, objects);

        long frameMs = Json.parse(printed(runner.run(Json.compact(request.arguments()))))
                .path("at_ms")
                .asLong();
        return Ratio.alternating(
                "ms",
                WARM_UP,
                rounds,
                () -> {
                    LocalRunner.Result run = runner.run(Json.compact(request.arguments()));
                    printed(run);
                    if (!Arrays.equals(objects.get(request.output()).orElse(null), expected)) {
                        throw new CommandException(
                                "wrong answer: the preview of " + clip + " is not the native build's");
                    }
                    return run.usage().cpu().toNanos() / 1e6;
                },
                () -> ffmpegMillis(clip, frameMs, expected));
    }

    private static String printed(LocalRunner.Result run) {
        if (run.outcome() instanceof Outcome.Succeeded succeeded) {
            return succeeded.stdout();
        }
        throw new CommandException("the preview failed: " + run.outcome());
    }

    private double ffmpegMillis(Path clip, long frameMs, byte[] ours) {
        Path output = folder.resolve("ffmpeg.jpg");
        double millis = CommandTimer.ffmpegFrame(clip, frameMs, output, SIDE);
        if (Psnr.between(ours, Folders.readBytes(output)) < Psnr.SAME_PICTURE_DB) {
            throw new CommandException("wrong answer: the preview of " + clip + " does not look like ffmpeg's");
        }
        return millis;
    }
}
