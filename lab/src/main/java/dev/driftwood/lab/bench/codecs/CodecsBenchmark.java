package dev.driftwood.lab.bench.codecs;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.lab.PreparedCode;
import dev.driftwood.lab.bench.peer.CommandTimer;
import dev.driftwood.lab.bench.peer.Psnr;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.NativeRun;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.media.Request;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.engine.Engine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has all contenders take turns at a job, so that whatever else the machine is doing weighs on all of them. */
public final class CodecsBenchmark {
    public static final String OURS = "ours";
    public static final String OTHER = "other";
    public static final String NATIVE = "native";

    private static final String OUTPUT = "bench/output";

    /** @param quality against a lossless picture that none of our code made. Sheets, sounds and HDR clips have none */
    public record Output(int bytes, Psnr.@Nullable Quality quality) {}

    /** @param cpuMillis of each contender in each round */
    public record Measurement(Map<String, List<Double>> cpuMillis, Map<String, Output> outputs) {
        /** Other work on the machine only ever adds time. */
        public double least(String contender) {
            return Collections.min(Objects.requireNonNull(cpuMillis.get(contender)));
        }
    }

    private final LocalObjects objects = new LocalObjects();
    private final Map<Path, LocalRunner> runners = new HashMap<>();
    private final Map<String, Path> checkouts = new LinkedHashMap<>(Map.of(OURS, Checkout.root()));
    private final Engine engine;
    private final CodecSources sources;
    private final @Nullable CodecPeers peers;

    /** @param other a built checkout, whose modules run in this one's engine */
    public CodecsBenchmark(Engine engine, CodecSources sources, @Nullable Path other, @Nullable CodecPeers peers) {
        this.engine = engine;
        this.sources = sources;
        this.peers = peers;
        if (other != null) {
            checkouts.put(OTHER, other);
        }
    }

    /** Our output must look like its source, and be the native build's, whose AVIF alone may differ. */
    public Measurement measure(Job job, int rounds) {
        Path source = load(job.source());
        List<Path> media = job.function().equals("contact_sheet")
                ? Stream.of(Json.read(source, String[].class)).map(this::load).toList()
                : List.of(source);
        Request request = job.to(OUTPUT, 0);
        var first = (Outcome.Succeeded) run(Checkout.root(), request).outcome();
        new References(new Corpus(sources.folder(), List.of()))
                .check(job, output(request))
                .filter(_ -> !job.extension().equals("avif"))
                .ifPresent(how -> {
                    throw new CommandException("wrong answer for " + how);
                });
        long frameMs = Json.parse(first.stdout()).path("at_ms").asLong(0);
        Path original = original(job, source, frameMs);

        var measurement = new Measurement(new LinkedHashMap<>(), new LinkedHashMap<>());
        Map<String, DoubleSupplier> timers = new LinkedHashMap<>();
        checkouts.forEach((name, checkout) -> {
            run(checkout, request);
            measurement.outputs().put(name, judge(request, original));
            timers.put(name, () -> run(checkout, request).usage().cpu().toNanos() / 1e6);
        });
        timers.put(NATIVE, () -> NativeRun.of(job, sources.folder()).cpu().toNanos() / 1e6);
        if (peers != null) {
            timers.putAll(peers.timers(job, media, frameMs, sources.folder()));
        }
        for (int round = 0; round < rounds; round++) {
            timers.forEach((name, timer) -> measurement
                    .cpuMillis()
                    .computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(timer.getAsDouble()));
        }
        return measurement;
    }

    private Path load(String name) {
        Path file = sources.file(name);
        if (objects.get(name).isEmpty()) {
            objects.put(name, Folders.readBytes(file));
        }
        return file;
    }

    private LocalRunner.Result run(Path checkout, Request request) {
        Path module = checkout.resolve("build/functions/" + request.function() + ".wasm");
        LocalRunner runner =
                runners.computeIfAbsent(module, _ -> LocalRunner.inPlace(PreparedCode.load(module, engine), objects));
        LocalRunner.Result result = runner.run(Json.compact(request.arguments()));
        if (!(result.outcome() instanceof Outcome.Succeeded)) {
            throw new CommandException("wrong answer for " + request.job() + ": " + result.outcome());
        }
        return result;
    }

    private byte[] output(Request request) {
        return objects.get(request.output()).orElseThrow();
    }

    private Output judge(Request request, @Nullable Path original) {
        byte[] output = output(request);
        Psnr.Quality quality = original == null ? null : Psnr.quality(readable(request), original);
        if (quality != null && quality.psnrDb() < Psnr.SAME_PICTURE_DB) {
            throw new CommandException("wrong answer for " + request.job() + ": it does not look like its source");
        }
        return new Output(output.length, quality);
    }

    /** Java reads neither WebP nor AVIF. */
    private byte[] readable(Request request) {
        String extension = request.job().extension();
        if (extension.equals("jpg") || extension.equals("png")) {
            return output(request);
        }
        Path made = sources.folder().resolve("made." + extension);
        Path png = sources.folder().resolve("made.png");
        Folders.write(made, output(request));
        CommandTimer.ffmpeg(made, 0, "-frames:v 1", png);
        return Folders.readBytes(png);
    }

    /** Tone mapping is a matter of taste, so no other program's picture of it can judge ours. */
    private static boolean isHdr(Path clip) {
        String curves = ExternalCommand.of(
                        "ffprobe", "-v", "error", "-show_entries", "stream=color_transfer", "" + clip)
                .run();
        return curves.contains("arib-std-b67") || curves.contains("smpte2084");
    }

    /** All the pixels of the photo or the frame, upright and in sRGB. */
    private @Nullable Path original(Job job, Path source, long frameMs) {
        Path pixels = sources.folder().resolve("original.ppm");
        // vips ignores the code points by which the generated HEIC says that it is in Display P3.
        String assumed = source.endsWith("photo.heic") || source.endsWith("real.heic") ? "p3" : "srgb";
        switch (job.function()) {
            case "preview" -> {
                if (isHdr(source)) {
                    return null;
                }
                CommandTimer.ffmpeg(source, CommandTimer.seekMs(frameMs), "-frames:v 1", pixels);
            }
            case "thumbnail" ->
                ExternalCommand.of(
                                "vips",
                                "thumbnail",
                                "" + source,
                                "" + pixels,
                                "100000",
                                "--size=down",
                                "--import-profile=" + assumed,
                                "--export-profile=srgb")
                        .run();
            default -> {
                return null;
            }
        }
        return pixels;
    }
}
