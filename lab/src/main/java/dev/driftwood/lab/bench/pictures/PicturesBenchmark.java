package dev.driftwood.lab.bench.pictures;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.lab.PreparedCode;
import dev.driftwood.lab.bench.capture.Ratio;
import dev.driftwood.lab.bench.peer.CommandTimer;
import dev.driftwood.lab.bench.peer.Psnr;
import dev.driftwood.lab.bench.peer.SharpTimer;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.engine.Engine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Times are of the CPU, in milliseconds, and the two sides of a ratio take turns. Every thumbnail is checked. */
public final class PicturesBenchmark implements AutoCloseable {
    /** Neighbouring sizes differ as 500 and 512 do. */
    private static final double NEIGHBOURS = 512.0 / 500;

    private static final int SMALLEST_SIDE = 160;
    private static final int LARGEST_SIDE = 2048;
    private static final int SUSPECT_STEPS = 4;
    private static final Duration WARM_UP = Duration.ofMillis(100);
    private static final String SOURCE = "bench/source";
    private static final String OUTPUT = "bench/thumbnail.jpg";

    /**
     * @param cpu the rival's over ours
     * @param aheadDb by how much our thumbnail is nearer than the rival's to a lossless one. It is NaN for HEIC, which
     *     the judge, ffmpeg, cannot read
     */
    public record Comparison(String photo, int side, Ratio cpu, double aheadDb) {}

    /** @param cpu at {@code side} over that at the next smaller size */
    public record Step(String photo, int side, Ratio cpu) {}

    private final LocalObjects objects = new LocalObjects();
    private final LocalRunner thumbnail;
    private final SharpTimer sharp;
    private final Path folder;
    private final int rounds;

    public PicturesBenchmark(Engine engine, Path folder, int rounds) {
        this.thumbnail = LocalRunner.inPlace(PreparedCode.loadShipped("thumbnail", engine), objects);
        this.sharp = new SharpTimer();
        this.folder = Folders.create(folder);
        this.rounds = rounds;
    }

    public Comparison againstSharp(Path jpeg, int side) {
        Path theirs = folder.resolve("sharp.jpg");
        Ratio cpu = compare(jpeg, side, () -> sharp.thumbnail(jpeg, theirs, side), theirs);
        Path original = folder.resolve("original.jpg");
        Folders.write(original, Folders.readBytes(jpeg));
        double ahead = Psnr.toOriginal(made(), original) - Psnr.toOriginal(Folders.readBytes(theirs), original);
        return new Comparison(nameOf(jpeg), side, cpu, ahead);
    }

    /** What vips takes to start is not counted against it. */
    public Comparison againstVips(Path heic, int side) {
        Path theirs = folder.resolve("vips.jpg");
        DoubleSupplier vips = () -> CommandTimer.vipsThumbnail(heic, theirs + "[Q=85]", side);
        return new Comparison(nameOf(heic), side, compare(heic, side, vips, theirs), Double.NaN);
    }

    /** One quick pass over all sizes finds where the cost seems to jump, and those places are then measured properly. */
    public Step largestStep(Path photo) {
        objects.put(SOURCE, Folders.readBytes(photo));
        int[] sides = IntStream.iterate(
                        SMALLEST_SIDE, side -> side <= LARGEST_SIDE, side -> (int) Math.round(side * NEIGHBOURS))
                .toArray();
        double[] millis = Arrays.stream(sides)
                .mapToDouble(side ->
                        DoubleStream.generate(() -> ours(side)).limit(2).min().orElseThrow())
                .toArray();
        return IntStream.range(1, sides.length)
                .boxed()
                .sorted(Comparator.comparingDouble(i -> millis[i - 1] / millis[i]))
                .limit(SUSPECT_STEPS)
                .map(i -> new Step(nameOf(photo), sides[i], inTurn(() -> ours(sides[i]), () -> ours(sides[i - 1]))))
                .max(Comparator.comparingDouble(step -> step.cpu().value()))
                .orElseThrow();
    }

    @Override
    public void close() {
        sharp.close();
    }

    private Ratio compare(Path photo, int side, DoubleSupplier rival, Path theirs) {
        objects.put(SOURCE, Folders.readBytes(photo));
        Ratio cpu = inTurn(rival, () -> ours(side));
        double alike = Psnr.between(made(), Folders.readBytes(theirs));
        if (alike < Psnr.SAME_PICTURE_DB) {
            throw new CommandException("wrong answer: the two thumbnails of %s at %d pixels agree by only %.1f dB"
                    .formatted(photo, side, alike));
        }
        return cpu;
    }

    private Ratio inTurn(DoubleSupplier numerator, DoubleSupplier denominator) {
        return Ratio.alternating("ms", WARM_UP, rounds, numerator, denominator);
    }

    /** The guest's time includes its host calls, and so the copying of its source. */
    private double ours(int side) {
        var run = thumbnail.run(Json.compact(Map.of("source", SOURCE, "output", OUTPUT, "max_side", side)));
        if (!(run.outcome() instanceof Outcome.Succeeded)) {
            throw new CommandException("wrong answer: the thumbnail failed: " + run.outcome());
        }
        return run.usage().cpu().toNanos() / 1e6;
    }

    private byte[] made() {
        return objects.get(OUTPUT).orElseThrow();
    }

    private static String nameOf(Path photo) {
        return String.valueOf(photo.getFileName());
    }
}
