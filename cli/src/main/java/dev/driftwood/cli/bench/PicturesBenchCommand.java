package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.pictures.PicturesBenchmark;
import dev.driftwood.lab.bench.pictures.PicturesBenchmark.Comparison;
import dev.driftwood.lab.bench.pictures.PicturesBenchmark.Step;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "pictures",
        header = "Compare one thumbnail's CPU time and quality with sharp's and vips's, without a cluster.",
        description = "Takes half a minute for each photo, after the native engine has compiled the function.",
        footer = {"", "Examples:", "  ./driftwood bench pictures /usr/share/forensics-samples/original-files/pic2/*.jpg"
        })
public final class PicturesBenchCommand implements Runnable {
    /** About 12 megapixels. */
    private static final long GENERATED_BYTES = 4500 << 10;

    @Parameters(paramLabel = "PHOTO", description = "JPEG or HEIC files. Default: a generated one of each.")
    List<Path> photos = List.of();

    @Option(names = "--sides", split = ",", paramLabel = "N", description = "Default: 320,640,1024,2048.")
    List<Integer> sides = List.of(320, 640, 1024, 2048);

    @Option(names = "--rounds", paramLabel = "N", description = "Each time is the median of this many. Default: 7.")
    int rounds = 7;

    @Option(names = "--seed", paramLabel = "N", description = "Makes the generated photo. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    private final List<Comparison> sharp = new ArrayList<>();
    private final List<Comparison> vips = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();

    @Override
    public void run() {
        Path folder = Checkout.root()
                .resolve("build/bench/pictures-" + ProcessHandle.current().pid());
        var engine = new NativeEngine(Runtime.getRuntime().availableProcessors());
        try (var benchmark = new PicturesBenchmark(engine, folder, rounds)) {
            for (Path photo : photos.isEmpty() ? generate(folder) : photos) {
                measure(benchmark, photo.toAbsolutePath());
            }
        } finally {
            Folders.delete(folder);
        }
        sides.forEach(this::summarise);
        if (json != null) {
            Json.write(json, Map.of("seed", seed, "sharp", sharp, "vips", vips, "steps", steps));
        }
    }

    private List<Path> generate(Path folder) {
        Path jpeg = folder.resolve("generated.jpg");
        Path heic = folder.resolve("generated.heic");
        Photos.write(jpeg, seed, GENERATED_BYTES);
        ExternalCommand.of("heif-enc", "-p", "preset=fast", jpeg.toString(), "-o", heic.toString())
                .run();
        return List.of(jpeg, heic);
    }

    private void measure(PicturesBenchmark benchmark, Path photo) {
        System.out.println(photo.getFileName());
        boolean isHeic = photo.toString().toLowerCase(Locale.ROOT).endsWith(".heic");
        for (int side : sides) {
            Comparison row = isHeic ? benchmark.againstVips(photo, side) : benchmark.againstSharp(photo, side);
            (isHeic ? vips : sharp).add(row);
            System.out.printf(
                    "  %4d px  %s over ours %5.2f  (%.1f over %.1f ms)%s%n",
                    side,
                    isHeic ? "vips" : "sharp",
                    row.cpu().value(),
                    row.cpu().numerator(),
                    row.cpu().denominator(),
                    isHeic ? "" : "  PSNR %+.2f dB".formatted(row.aheadDb()));
        }
        if (!isHeic) {
            Step step = benchmark.largestStep(photo);
            steps.add(step);
            System.out.printf(
                    "  the largest step is %.2f, at %d px%n", step.cpu().value(), step.side());
        }
    }

    private void summarise(int side) {
        List<Comparison> rows = sharp.stream().filter(row -> row.side() == side).toList();
        if (rows.isEmpty()) {
            return;
        }
        var logs = rows.stream().mapToDouble(row -> Math.log(row.cpu().value())).summaryStatistics();
        var ahead = rows.stream().mapToDouble(Comparison::aheadDb).summaryStatistics();
        System.out.printf(
                "%4d px: sharp's CPU over ours %.2f (geometric mean), %.2f at worst; PSNR %+.2f dB, %+.2f at worst%n",
                side, Math.exp(logs.getAverage()), Math.exp(logs.getMin()), ahead.getAverage(), ahead.getMin());
    }
}
