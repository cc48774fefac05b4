package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.plain;
import static dev.driftwood.continuation.run.Runs.stdout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import dev.driftwood.continuation.memory.WrittenPages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainProgramTest {
    private static final BothEngines PLAIN = Guests.c("plain");

    @TempDir
    static Path built;

    @TempDir
    Path bucket;

    @BeforeAll
    static void buildNatively() {
        String source = Guests.source("plain").toString();
        Guests.output(new byte[0], "clang-19", "-O2", "-ffp-contract=off", "-w", source, "-o", built + "/plain");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"pointers", "recursion", "numbers", "stack_buffers", "grown_memory", "interleaved", "files"})
    void movedAtEveryEffectItGivesTheSameBytesAsUnmovedAndAsItsNativeBuild(String name) throws IOException {
        Files.write(bucket.resolve("one"), Runs.ONE);
        Files.write(bucket.resolve("two"), Runs.TWO);
        String expected = natively(name);

        assertThat(stdout(bothWays(PLAIN, plain(name)))).isEqualTo(expected);

        LocalObjects objects = Runs.objects();
        assertThat(LocalRunner.moving(PLAIN, objects)
                        .run(plain(name), Limits.DEFAULT)
                        .effects())
                .hasSizeGreaterThan(3);
        Path out = bucket.resolve("out");
        assertThat(objects.get("b/out").orElse(null)).isEqualTo(Files.exists(out) ? Files.readAllBytes(out) : null);
    }

    @Test
    void aFolderListsItsFilesAndSubfoldersOverSeveralPages() throws IOException {
        var objects = new LocalObjects();
        for (int i = 0; i < 2_500; i++) {
            String name = i % 2 == 0 ? "file-" + i : "folder-" + i % 7 + "/" + i;
            objects.put("b/" + name, new byte[0]);
            Files.createDirectories(bucket.resolve(name).getParent());
            Files.createFile(bucket.resolve(name));
        }
        assertThat(stdout(bothWays(PLAIN, () -> objects, plain("folders"), Limits.DEFAULT)))
                .isEqualTo(natively("folders"));
    }

    @Test
    void thousandsOfSmallReadsOfTwoFilesAreAFewEffectsAndOneWrite() {
        Result result = bothWays(PLAIN, plain("interleaved"));

        assertThat(result.effects())
                .hasSizeLessThan(16)
                .filteredOn(Effect.Mutation.class::isInstance)
                .hasSize(1);
    }

    @Test
    void freedBlocksDoNotTravel() {
        var objects = new LocalObjects();
        objects.put("b/large", Guests.randomBytes(3, 10 << 20));

        Result result = bothWays(PLAIN, () -> objects, plain("tiles"), Limits.DEFAULT);

        assertThat(Runs.sizesAt(Effect.Open.class, result)).hasSize(6).allMatch(bytes -> bytes < 256 << 10);
    }

    @Test
    void timeAndRandomnessFollowFromTheInputs() {
        String arguments = plain("entropy").arguments();
        Result first = bothWays(PLAIN, new RunInputs(arguments, 7, Instant.ofEpochSecond(1_800_000_000)));
        Result otherSeed = bothWays(PLAIN, new RunInputs(arguments, 8, Instant.ofEpochSecond(1_800_000_000)));

        assertThat(stdout(first)).startsWith("1800000000 1800003600 ").isNotEqualTo(stdout(otherSeed));
        assertThat(stdout(first).split(" ")).doesNotHaveDuplicates();
        assertThat(first.usage().looks()).contains(OwnInputQuery.ENTROPY);
        assertThat(bothWays(PLAIN, plain("numbers")).usage().looks()).doesNotContain(OwnInputQuery.ENTROPY);
    }

    @Test
    void aProgramThatExitsWithAnErrorFailsWithItsLastWordsAndSavesNoOpenFile() {
        Result result = bothWays(PLAIN, plain("missing"));

        assertThat(Runs.failure(result).code()).isEqualTo(Failed.EXIT);
        assertThat(Runs.failure(result).message()).contains("status 7", "cannot open nothing");
        assertThat(result.effects()).noneMatch(Effect.Mutation.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(strings = {"grown_memory", "stack_buffers"})
    void withoutTheKernelsHelpItFindsTheSamePages(String name) {
        BothEngines portable = Guests.load(Guests.prepared("plain"), WrittenPages.ALL);

        Result compared = bothWays(portable, plain(name));
        Result scanned = bothWays(PLAIN, plain(name));

        assertThat(compared.outcome()).isEqualTo(scanned.outcome());
        // The CPU time so far travels too, as a number of varying length.
        assertThat(compared.continuationBytes())
                .zipSatisfy(
                        scanned.continuationBytes(),
                        (one, other) -> assertThat(one).isBetween(other - 8, other + 8));
    }

    private String natively(String name) {
        return new String(Guests.output(new byte[0], built + "/plain", name, bucket.toString()), UTF_8);
    }
}
