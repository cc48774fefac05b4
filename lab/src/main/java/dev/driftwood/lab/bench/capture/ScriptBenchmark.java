package dev.driftwood.lab.bench.capture;

import static dev.driftwood.continuation.local.LocalRunner.onGuestThread;

import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.lab.PreparedCode;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;

/** JavaScript against C in one process, each starting from its captured start-up. Every run's answer is checked. */
public final class ScriptBenchmark {
    private static final Duration WARM_UP = Duration.ofSeconds(10);
    /** Of a sample from 0 to 255. */
    private static final double MAX_MEAN_DIFFERENCE = 4;

    private static final int ROUNDS = 15;
    private static final int RUNS_IN_A_ROUND = 1000;

    /** About 12 MiB of objects, which is what a dozen large libraries leave behind when they are imported. */
    private static final String LARGE_START_UP =
            "globalThis.kept = Array.from({ length: 170000 }, (_, n) => ({ n }));\n";

    private final Engine engine;
    private final BenchmarkSources sources;
    private final RangeReads ranges = new RangeReads();
    private final LocalObjects objects = new LocalObjects();
    private final LocalRunner script;

    public ScriptBenchmark(Engine engine, Path folder) {
        this.engine = engine;
        this.sources = new BenchmarkSources(folder);
        objects.put(RangeReads.SOURCE, ranges.object);
        this.script = LocalRunner.moving(deploy(sources.build("range.js")), objects);
    }

    /** The largest of a script that reads one range. */
    public int continuationBytes() {
        var largest = new AtomicInteger();
        ranges.callAndCheck(arguments -> {
            LocalRunner.Result run = script.run(Json.compact(arguments));
            largest.set(Collections.max(run.continuationBytes()));
            return stdoutOf(run);
        });
        return largest.get();
    }

    /** CPU time from the start to the end, with a move at the opening and another at the read, and with no store. */
    public Ratio runOverC() {
        return compareRuns(script, LocalRunner.moving(deploy(sources.build("range.c")), objects));
    }

    /** The same script, with and without a large heap in its image. */
    public Ratio largeStartUpOverSmall() {
        Path large = sources.build("large.js", LARGE_START_UP + BenchmarkSources.textOf("range.js"));
        return compareRuns(LocalRunner.moving(deploy(large), objects), script);
    }

    /** CPU time for a photo of the median size. The two thumbnails must look alike. */
    public Ratio thumbnailOverC(String scriptName, long seed) {
        Path photo = sources.folder().resolve("photo.jpg");
        Photos.write(photo, seed, CaptureBenchmark.PHOTO_BYTES);
        objects.put("bench/photo.jpg", Folders.readBytes(photo));
        var inScript = LocalRunner.inPlace(deploy(sources.build(scriptName)), objects);
        var inC = LocalRunner.inPlace(
                deploy(Objects.requireNonNull(Checkout.shippedFunctions().get("thumbnail"))), objects);
        String arguments =
                Json.compact(Map.of("source", "bench/photo.jpg", "output", "bench/out.jpg", "max_side", 320));
        stdoutOf(inC.run(arguments));
        BufferedImage expected = thumbnail();
        return onGuestThread(() -> Ratio.alternating(
                "ms",
                WARM_UP.multipliedBy(2),
                ROUNDS * 2,
                () -> thumbnailMillis(inScript, arguments, expected),
                () -> thumbnailMillis(inC, arguments, expected)));
    }

    private double thumbnailMillis(LocalRunner function, String arguments, BufferedImage expected) {
        objects.put("bench/out.jpg", new byte[0]);
        double micros = CaptureBenchmark.microsEach(1, () -> stdoutOf(function.run(arguments)));
        if (meanDifference(thumbnail(), expected) > MAX_MEAN_DIFFERENCE) {
            throw new CommandException("wrong answer: the two thumbnails differ");
        }
        return micros / 1e3;
    }

    private BufferedImage thumbnail() {
        try {
            return ImageIO.read(
                    new ByteArrayInputStream(objects.get("bench/out.jpg").orElseThrow()));
        } catch (IOException e) {
            throw new CommandException("wrong answer: the thumbnail is no JPEG", e);
        }
    }

    private static double meanDifference(BufferedImage one, BufferedImage other) {
        int[] these = one.getRaster().getPixels(0, 0, one.getWidth(), one.getHeight(), (int[]) null);
        int[] those = other.getRaster().getPixels(0, 0, other.getWidth(), other.getHeight(), (int[]) null);
        return these.length != those.length
                ? Double.POSITIVE_INFINITY
                : IntStream.range(0, these.length)
                        .map(i -> Math.abs(these[i] - those[i]))
                        .average()
                        .orElseThrow();
    }

    private Ratio compareRuns(LocalRunner above, LocalRunner below) {
        return onGuestThread(
                () -> Ratio.alternating("µs", WARM_UP, ROUNDS, () -> microsEach(above), () -> microsEach(below)));
    }

    private double microsEach(LocalRunner function) {
        return CaptureBenchmark.microsEach(
                RUNS_IN_A_ROUND,
                () -> ranges.callAndCheck(arguments -> stdoutOf(function.run(Json.compact(arguments)))));
    }

    private LoadedFunction deploy(Path module) {
        LoadedCode code = PreparedCode.loadCode(module, engine);
        return onGuestThread(() -> {
            try {
                return code.withImage(code.captureStartUp(code.ownImage(), Limits.DEFAULT, RunSupervisor.UNBOUNDED)
                        .image());
            } catch (InvalidModuleException e) {
                throw new CommandException("cannot start " + module + ": " + e.getMessage(), e);
            }
        });
    }

    private static String stdoutOf(LocalRunner.Result run) {
        if (run.outcome() instanceof Outcome.Succeeded succeeded) {
            return succeeded.stdout();
        }
        throw new CommandException("wrong answer: " + run.outcome());
    }
}
