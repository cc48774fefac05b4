package dev.driftwood.lab.scale;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.media.Request;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A corpus and a mix, in a folder that is copied to each client with what each job must give. A cluster stores the corpus many times
 * over, under other names. A request takes one of those copies by its rank, and its job from the mix.
 */
public final class Album implements Catalogue {
    private static final String INDEX = "album.json";

    /** @param outputs in the order of the mix's jobs */
    record Index(CorpusSpec corpus, MixSpec mix, List<Output> outputs) {}

    record Output(Digest content, long nativeCpuNanos) {}

    private final Corpus corpus;
    private final Mix mix;
    private final Map<Job, Output> outputs = new HashMap<>();
    private final int copies;

    private Album(Path folder, int objects) {
        Index index = Json.read(folder.resolve(INDEX), Index.class);
        corpus = Corpus.kept(index.corpus(), folder);
        mix = new Mix(corpus, index.mix());
        mix.shares().keySet().forEach(job -> outputs.put(job, index.outputs().get(outputs.size())));
        copies = Math.ceilDiv(objects, corpus.objects().size());
    }

    /**
     * @param checkout whose functions the cluster will have. It must have been built, natively too
     * @param hasIntermediates whether the cluster will make small pictures of photos' intermediates
     */
    public static void make(Path folder, CorpusSpec objects, MixSpec traffic, Path checkout, boolean hasIntermediates) {
        Corpus corpus = Corpus.kept(objects, folder.toAbsolutePath());
        var direct = new References(corpus, checkout);
        References references = hasIntermediates ? direct.withReuse() : direct;
        List<Output> outputs = Parallel.map(
                new Mix(corpus, traffic).shares().keySet(), Runtime.getRuntime().availableProcessors(), job -> {
                    byte[] output =
                            job.makesSound() ? runInSandbox(job, corpus.folder(), checkout) : references.output(job);
                    references.check(job, output).ifPresent(fault -> {
                        throw new CommandException(fault);
                    });
                    return new Output(
                            Digest.of(output), references.nativeCpu(job).toNanos());
                });
        Json.write(folder.resolve(INDEX), new Index(objects, traffic, outputs));
    }

    /**
     * Runs every job natively on all cores at once, and keeps those times in the album, where they decide what is on time.
     *
     * @return the mean CPU time of a request of the mix
     */
    public static Duration time(Path folder, Path checkout) {
        Index index = Json.read(folder.resolve(INDEX), Index.class);
        Corpus corpus = Corpus.kept(index.corpus(), folder.toAbsolutePath());
        var mix = new Mix(corpus, index.mix());
        List<Job> jobs = List.copyOf(mix.shares().keySet());
        References references = new References(corpus, checkout).prepare(jobs);
        List<Output> outputs = IntStream.range(0, jobs.size())
                .mapToObj(i -> new Output(
                        index.outputs().get(i).content(),
                        references.nativeCpu(jobs.get(i)).toNanos()))
                .toList();
        Json.write(folder.resolve(INDEX), new Index(index.corpus(), index.mix(), outputs));
        return references.meanNativeCpu(mix);
    }

    /** @param objects is rounded up to whole copies of the corpus */
    public static Album in(Path folder, int objects) {
        return new Album(folder, objects);
    }

    @Override
    public int size() {
        return copies * corpus.objects().size();
    }

    @Override
    public String name(int rank) {
        return inCopyOf(rank, corpus.objects().get(rank / copies).name());
    }

    @Override
    public byte[] bytes(int rank) {
        MediaObject object = corpus.objects().get(rank / copies);
        return object.kind() == MediaObject.Kind.PHOTO_LIST
                ? Json.compact(Stream.of(Json.read(object.file(), String[].class))
                                .map(photo -> inCopyOf(rank, photo))
                                .toList())
                        .getBytes(StandardCharsets.UTF_8)
                : Folders.readBytes(object.file());
    }

    @Override
    public Errand errand(String id, int rank, RandomGenerator random) {
        Request request = mix.next(random, BUCKET + "/" + id);
        var arguments = new LinkedHashMap<>(request.arguments());
        arguments.put("source", inCopyOf(rank, request.job().source()));
        Output output = Objects.requireNonNull(outputs.get(request.job()));
        return new Errand(
                Errand.order(id, request.function(), arguments, null),
                request.output(),
                output.content(),
                Duration.ofNanos(output.nativeCpuNanos()));
    }

    /** The corpus's size keeps it apart from another whose objects have the same names. */
    private String inCopyOf(int rank, String name) {
        return BUCKET + "/" + corpus.bytes() + "/" + rank % copies + "/" + name;
    }

    /** The native encoders of sound round differently, so only the sandbox gives the very bytes. */
    private static byte[] runInSandbox(Job job, Path objects, Path checkout) {
        Request request = job.to("sandbox-" + UUID.randomUUID() + "/output", 0);
        Path bucket = Folders.create(objects.resolve(request.output()).resolveSibling(""));
        ExternalCommand.of(
                        checkout.resolve("driftwood").toString(),
                        "run",
                        checkout.resolve("build/functions/" + job.function() + ".wasm")
                                .toString(),
                        "--objects",
                        objects.toString(),
                        Json.compact(request.arguments()))
                .run();
        byte[] output = Folders.readBytes(objects.resolve(request.output()));
        Folders.delete(bucket);
        return output;
    }
}
