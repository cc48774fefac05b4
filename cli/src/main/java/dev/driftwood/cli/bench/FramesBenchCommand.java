package dev.driftwood.cli.bench;

import dev.driftwood.invocation.function.EngineChoice;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.capture.FrameBenchmark;
import dev.driftwood.lab.bench.capture.Ratio;
import dev.driftwood.lab.media.synthesis.Clips;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "frames",
        header = "Measure previews far from a keyframe against ffmpeg on one thread, without a cluster.",
        sortOptions = false,
        footer = {"", "Examples:", "  ./driftwood bench frames", "  ./driftwood bench frames --at-ms 8000 holiday.mov"})
public final class FramesBenchCommand implements Runnable {
    private static final long CLIP_BYTES = 3 << 20;

    @Parameters(paramLabel = "CLIP", description = "Default: new clips as phones record them, in H.264 and HEVC.")
    List<Path> clips = new ArrayList<>();

    @Option(names = "--at-ms", paramLabel = "MS", description = "Default: 970, the last frame before a keyframe.")
    long atMs = 970;

    @Option(names = "--rounds", paramLabel = "N", description = "How often the two take turns. Default: 9.")
    int rounds = 9;

    @Option(names = "--engine", paramLabel = "NAME", description = "jvm or native. Default: native.")
    EngineChoice engine = EngineChoice.NATIVE;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    @Override
    public void run() {
        Path folder = Folders.create(Checkout.root()
                .resolve("build/bench/frames-" + ProcessHandle.current().pid()));
        Map<String, Ratio> report = new LinkedHashMap<>();
        try {
            int cores = Runtime.getRuntime().availableProcessors();
            var benchmark =
                    new FrameBenchmark(engine == EngineChoice.JVM ? new JvmEngine() : new NativeEngine(cores), folder);
            for (Path clip : clips.isEmpty() ? newClips(folder) : clips) {
                Ratio ratio = benchmark.previewOverFfmpeg(clip, atMs, Math.max(1, rounds));
                report.put(String.valueOf(clip.getFileName()), ratio);
                System.out.printf(
                        "%-22s %7.2f   goal: at most 1.7   %,.0f over %,.0f ms%n",
                        clip.getFileName(), ratio.value(), ratio.numerator(), ratio.denominator());
            }
        } finally {
            Folders.delete(folder);
        }
        if (json != null) {
            Json.write(json, report);
        }
    }

    private static List<Path> newClips(Path folder) {
        long seed = ThreadLocalRandom.current().nextLong();
        List<Clips.Codec> codecs = List.of(Clips.Codec.values());
        return Parallel.map(codecs, codecs.size(), codec -> {
            Path clip = folder.resolve(codec.name().toLowerCase(Locale.ROOT) + ".mp4");
            Clips.write(clip, seed, CLIP_BYTES, codec);
            return clip;
        });
    }
}
