package dev.driftwood.lab.media;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.driftwood.lab.media.MediaObject.Kind;
import dev.driftwood.tooling.Folders;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
    private static final CorpusSpec SPEC = new CorpusSpec(7, 20, 2 << 20, 0.7);

    private static Corpus corpus;
    private static Mix mix;

    @BeforeAll
    static void generate(@TempDir Path folder) {
        corpus = Corpus.generate(SPEC, folder);
        mix = new Mix(corpus, MixSpec.REFERENCE);
    }

    private static List<ByteBuffer> contents(Corpus corpus) {
        return corpus.objects().stream()
                .map(object -> ByteBuffer.wrap(Folders.readBytes(object.file())))
                .toList();
    }

    private static Job first(String function) {
        return mix.shares().keySet().stream()
                .filter(job -> job.function().equals(function))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aSeedGivesTheSameObjectsAndTheyAllDiffer(@TempDir Path folder) {
        assertThat(contents(corpus)).hasSize(22).doesNotHaveDuplicates();
        assertThat(contents(Corpus.generate(SPEC, folder))).isEqualTo(contents(corpus));
    }

    @Test
    void theMostPopularOfEachKindHaveTheMedianSize() {
        assertThat(Stream.of(
                                corpus.of(Kind.PHOTO).subList(0, 8),
                                corpus.of(Kind.CLIP).subList(0, 1),
                                corpus.of(Kind.RECORDING).subList(0, 1))
                        .flatMap(List::stream))
                .allSatisfy(object -> assertThat(object.bytes())
                        .as(object.name())
                        .isCloseTo(SPEC.medianBytes(), withinPercentage(15)));
    }

    @Test
    void referenceSizesAreLogNormalWithinTwoToSixtyMebibytes() {
        var random = new SplittableRandom(1);
        long[] sizes = LongStream.generate(() -> CorpusSpec.reference(1, 400).drawBytes(random))
                .limit(20_000)
                .sorted()
                .toArray();
        assertThat(sizes[0]).isBetween(2L << 20, 3L << 20);
        assertThat(sizes[sizes.length / 2]).isCloseTo(6L << 20, withinPercentage(2));
        assertThat(sizes[sizes.length * 84 / 100])
                .isCloseTo(Math.round((6 << 20) * Math.exp(0.7)), withinPercentage(4));
        assertThat(sizes[sizes.length - 1]).isBetween(40L << 20, 60L << 20);
    }

    @Test
    void requestsFollowTheWeightsAndThePopularity() {
        var random = new SplittableRandom(1);
        List<Request> requests =
                Stream.generate(() -> mix.next(random, "out/x")).limit(100_000).toList();
        Map<String, Long> byFunction = requests.stream().collect(groupingBy(Request::function, counting()));
        Map<Job, Long> byJob = requests.stream().collect(groupingBy(Request::job, counting()));

        Map.of("thumbnail", 70_000L, "preview", 10_000L, "transcode", 10_000L, "contact_sheet", 10_000L)
                .forEach((function, count) ->
                        assertThat(byFunction.get(function)).isCloseTo(count, withinPercentage(4)));
        mix.shares()
                .forEach((job, share) ->
                        assertThat(byJob.getOrDefault(job, 0L) / 100_000.0).isCloseTo(share, within(0.005)));
        List<Double> shares = List.copyOf(mix.shares().values());
        assertThat(shares.get(0) / shares.get(9)).isCloseTo(Math.pow(10, 0.9), within(1e-9));
        assertThat(requests.stream().map(Request::liveStateKib).distinct())
                .hasSize(241)
                .contains(16, 256);
    }

    @Test
    void everyJobHasAReferenceThatNoOtherJobsOutputPasses() {
        var references = new References(corpus).prepare(mix.shares().keySet());
        List<Job> jobs = List.copyOf(mix.shares().keySet());
        for (int i = 0; i < jobs.size(); i++) {
            byte[] output = NativeRun.of(jobs.get(i), corpus.folder()).output();
            assertThat(references.nativeCpu(jobs.get(i))).isPositive();
            assertThat(references.check(jobs.get(i), output)).isEmpty();
            assertThat(references.check(jobs.get((i + 1) % jobs.size()), output))
                    .isPresent();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PHONES", "REAL"})
    void theMixesOfPhonesHaveTheirSharesAndAllTheirKindsOfJobSucceed(MediaProfile profile, @TempDir Path folder) {
        Corpus phones = Corpus.generate(new CorpusSpec(7, 20, 512 << 10, 0.7, profile), folder);
        Map<Job, Double> shares =
                new Mix(phones, profile == MediaProfile.REAL ? MixSpec.REAL : MixSpec.PHONES).shares();
        Function<Job, String> kind = job -> job.function() + job.source().replaceAll(".*\\.", " ");
        Map<String, List<Job>> byKind = shares.keySet().stream().collect(groupingBy(kind));
        ToDoubleFunction<String> shareOf = prefix -> shares.keySet().stream()
                .filter(job -> kind.apply(job).startsWith(prefix))
                .mapToDouble(job -> shares.getOrDefault(job, 0.0))
                .sum();

        Map.of("thumbnail jpg", 0.6, "thumbnail heic", 0.2, "preview", 0.1, "transcode m4a", 0.05, "contact", 0.05)
                .forEach((prefix, share) ->
                        assertThat(shareOf.applyAsDouble(prefix)).isCloseTo(share, within(1e-9)));
        assertThat(byKind).containsKeys("preview mp4", "preview mov");
        assertThat(byKind.get("thumbnail heic"))
                .extracting(job -> job.options().get("max_side"))
                .contains(160, 2048);
        byKind.values()
                .forEach(jobs -> assertThat(NativeRun.of(jobs.getLast(), folder).output())
                        .isNotEmpty());
    }

    @Test
    void aDamagedOutputFailsItsCheck() {
        var references = new References(corpus);
        for (Job job : List.of(first("thumbnail"), first("transcode"))) {
            byte[] output = NativeRun.of(job, corpus.folder()).output();
            assertThat(references.check(job, Arrays.copyOf(output, output.length / 2)))
                    .isPresent();
            output[output.length / 2] ^= 1;
            assertThat(references.check(job, output)).isPresent();
        }
    }
}
