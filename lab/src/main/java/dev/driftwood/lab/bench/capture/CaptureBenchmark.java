package dev.driftwood.lab.bench.capture;

import static dev.driftwood.continuation.local.LocalRunner.onGuestThread;

import dev.driftwood.continuation.GuestThread;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.lab.PreparedCode;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.NativeRun;
import dev.driftwood.lab.media.Request;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Each figure is a size, or a ratio of two things measured in turn. Every run's answer is checked. */
public final class CaptureBenchmark {
    private static final int SMALL_KIB = 16;
    private static final int LARGE_KIB = 256;
    private static final int HUGE_KIB = 200 << 10;
    private static final int BUFFER_BYTES = 1 << 20;
    static final long PHOTO_BYTES = 6 << 20;
    private static final Duration WARM_UP = Duration.ofSeconds(3);
    private static final Duration CODEC_WARM_UP = Duration.ofSeconds(15);
    private static final Duration THROUGHPUT_TURN = Duration.ofMillis(500);
    private static final int ROUNDS = 15;

    private final FunctionRuntime runtime;
    private final Path folder;
    private final LoadedFunction probe;

    public CaptureBenchmark(Engine engine, Path folder) {
        this.runtime = new FunctionRuntime(engine, WrittenPages.best());
        this.folder = folder;
        this.probe = load(new BenchmarkSources(folder).build("probe.c"));
    }

    /** Encoded size less live state, the worse of two sizes. */
    public int overheadBytes() {
        return onGuestThread(() -> Math.max(overheadAt(SMALL_KIB), overheadAt(LARGE_KIB)));
    }

    /** A move includes resuming and pausing again, so that each is a new capture, and cleaning the slot that it left. */
    public Ratio moveOverCopy() {
        return onGuestThread(() -> {
            var moving = new Probe(probe, LARGE_KIB);
            MemorySegment buffer = buffer();
            MemorySegment from = buffer().asSlice(0, LARGE_KIB << 10).fill((byte) 1);
            Runnable move = () -> {
                moving.resumeAndPause();
                moving.moveThrough(buffer);
            };
            Ratio ratio = Ratio.alternating(
                    "µs",
                    WARM_UP,
                    ROUNDS,
                    () -> microsEach(500, move),
                    () -> microsEach(500, () -> buffer.copyFrom(from)));
            moving.finish();
            return ratio;
        });
    }

    public Ratio pauseBigOverSmall() {
        return onGuestThread(() -> {
            var big = new Probe(probe, HUGE_KIB);
            var small = new Probe(probe, SMALL_KIB);
            Ratio ratio = Ratio.alternating(
                    "µs",
                    WARM_UP,
                    ROUNDS,
                    () -> microsEach(10_000, big::resumeAndPause),
                    () -> microsEach(10_000, small::resumeAndPause));
            big.finish();
            small.finish();
            return ratio;
        });
    }

    public Ratio eightThreadsOverOne() {
        try (ExecutorService pool = Executors.newFixedThreadPool(8, GuestThread.factory("bench"))) {
            return Ratio.alternating(
                    "runs/s", WARM_UP, ROUNDS / 2, () -> runsPerSecond(pool, 8), () -> runsPerSecond(pool, 1));
        }
    }

    /** CPU time for a photo of the median size. The guest's includes its host calls, and the native build's its reads. */
    public Ratio guestOverNative(long seed) {
        var job = new Job("thumbnail", "bench/photo.jpg", "jpg", Map.of("max_side", 320));
        Path photo = folder.resolve(job.source());
        Folders.create(photo.resolveSibling(""));
        Photos.write(photo, seed, PHOTO_BYTES);
        var objects = new LocalObjects();
        objects.put(job.source(), Folders.readBytes(photo));
        var thumbnail = LocalRunner.inPlace(
                load(Objects.requireNonNull(Checkout.shippedFunctions().get(job.function()))), objects);
        byte[] expected = NativeRun.of(job, folder).output();
        Request request = job.to("bench/thumbnail", 0);
        return Ratio.alternating(
                "ms",
                CODEC_WARM_UP,
                ROUNDS * 2,
                () -> {
                    LocalRunner.Result run = thumbnail.run(Json.compact(request.arguments()));
                    if (!(run.outcome() instanceof Outcome.Succeeded)
                            || !Arrays.equals(objects.get(request.output()).orElse(null), expected)) {
                        throw new CommandException(
                                "wrong answer: the thumbnail is not the native build's: " + run.outcome());
                    }
                    return run.usage().cpu().toNanos() / 1e6;
                },
                () -> NativeRun.of(job, folder).cpu().toNanos() / 1e6);
    }

    private int overheadAt(int liveKib) {
        var run = new Probe(probe, liveKib);
        int overhead = run.encodedBytes() - (liveKib << 10);
        run.moveThrough(buffer());
        run.finish();
        return overhead;
    }

    private double runsPerSecond(ExecutorService pool, int threads) {
        long start = System.nanoTime();
        long end = start + THROUGHPUT_TURN.toNanos();
        List<CompletableFuture<Long>> turns = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> runUntil(end), pool))
                .limit(threads)
                .toList();
        return turns.stream().mapToLong(CompletableFuture::join).sum() * 1e9 / (System.nanoTime() - start);
    }

    private long runUntil(long endNanos) {
        MemorySegment buffer = buffer();
        long runs = 0;
        for (; System.nanoTime() - endNanos < 0; runs++) {
            var run = new Probe(probe, SMALL_KIB);
            run.moveThrough(buffer);
            run.finish();
        }
        return runs;
    }

    /** CPU time, the kernel's included, so that being descheduled counts against neither side. */
    static double microsEach(int times, Runnable work) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < times; i++) {
            work.run();
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e3 / times;
    }

    private static MemorySegment buffer() {
        return Arena.ofAuto().allocate(BUFFER_BYTES, 64);
    }

    private LoadedFunction load(Path module) {
        try {
            return runtime.load(PreparedCode.cache().prepare(Folders.readBytes(module)));
        } catch (InvalidModuleException | IOException e) {
            throw new CommandException("cannot prepare " + module + ": " + e.getMessage(), e);
        }
    }
}
