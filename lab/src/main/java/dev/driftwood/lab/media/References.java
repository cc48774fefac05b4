package dev.driftwood.lab.media;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The native build's time and output for each job, made once. Any thread may ask.
 *
 * <p>A picture must equal the native one byte for byte. A sound cannot, because the native encoders round their floats
 * differently under SIMD, so it is decoded and compared with the native one's decoding. Functions are deterministic, so
 * that is needed once for a job, and later outputs are compared with the bytes that passed.
 */
public final class References {
    private static final int MOST_TIMINGS = 5;

    private record Sound(Job job, ByteBuffer encoded) {}

    private final Corpus corpus;
    private final Path checkout;
    private final Optional<Path> renditions;
    private final Map<Job, NativeRun> runs = new ConcurrentHashMap<>();
    private final Map<Job, Duration> medianCpu = new ConcurrentHashMap<>();
    private final Map<Sound, Optional<String>> verdicts = new ConcurrentHashMap<>();

    public References(Corpus corpus) {
        this(corpus, Checkout.root());
    }

    /** @param checkout whose native build is run */
    public References(Corpus corpus, Path checkout) {
        this(corpus, checkout, Optional.empty());
    }

    private References(Corpus corpus, Path checkout, Optional<Path> renditions) {
        this.checkout = checkout;
        this.corpus = corpus;
        this.renditions = renditions;
    }

    /** Those for a cluster whose intermediates are on, where a small picture of a large photo is made of its intermediate. */
    public References withReuse() {
        Path folder = corpus.folder().resolve("renditions");
        Folders.delete(folder);
        return new References(corpus, checkout, Optional.of(folder));
    }

    /** Runs these jobs now, one on each core, so that no later question waits or is timed under load. */
    public References prepare(Collection<Job> jobs) {
        Parallel.map(jobs, Runtime.getRuntime().availableProcessors(), this::run);
        return this;
    }

    /** Like {@link #prepare}, but runs them all again until the deadline, a few times at most. A job's time is then its median. */
    public References timeRepeatedly(Collection<Job> jobs, Deadline deadline) {
        prepare(jobs);
        List<Job> inOrder = List.copyOf(jobs);
        List<List<Duration>> rounds = new ArrayList<>();
        rounds.add(inOrder.stream().map(this::nativeCpu).toList());
        while (rounds.size() < MOST_TIMINGS && !deadline.hasPassed()) {
            rounds.add(Parallel.map(
                    inOrder,
                    Runtime.getRuntime().availableProcessors(),
                    job -> NativeRun.of(job, corpus.folder(), checkout, renditions)
                            .cpu()));
        }
        for (int i = 0; i < inOrder.size(); i++) {
            int job = i;
            List<Duration> times =
                    rounds.stream().map(round -> round.get(job)).sorted().toList();
            medianCpu.put(inOrder.get(job), times.get((times.size() - 1) / 2));
        }
        return this;
    }

    public Duration nativeCpu(Job job) {
        return medianCpu.getOrDefault(job, run(job).cpu());
    }

    /** The mean over the mix's requests. One core does the inverse of it natively. */
    public Duration meanNativeCpu(Mix mix) {
        return Duration.ofNanos(Math.round(mix.shares().entrySet().stream()
                .mapToDouble(
                        share -> share.getValue() * nativeCpu(share.getKey()).toNanos())
                .sum()));
    }

    /** What the native build made of it. */
    public byte[] output(Job job) {
        return run(job).output();
    }

    /** What is wrong with this output, if anything. */
    public Optional<String> check(Job job, byte[] output) {
        byte[] expected = run(job).output();
        if (Arrays.equals(output, expected)) {
            return Optional.empty();
        }
        if (job.makesSound()) {
            return verdicts.computeIfAbsent(
                    new Sound(job, ByteBuffer.wrap(output.clone())),
                    _ -> DecodedSound.difference(output, expected).map(problem -> job + ": " + problem));
        }
        return Optional.of("%s: its %d bytes differ from the native build's %d, from byte %d"
                .formatted(job, output.length, expected.length, Arrays.mismatch(output, expected)));
    }

    private NativeRun run(Job job) {
        // Not computeIfAbsent, which would make other jobs wait, and with them the cores.
        NativeRun known = runs.get(job);
        if (known != null) {
            return known;
        }
        NativeRun made = NativeRun.of(job, corpus.folder(), checkout, renditions);
        NativeRun rival = runs.putIfAbsent(job, made);
        return rival == null ? made : rival;
    }
}
