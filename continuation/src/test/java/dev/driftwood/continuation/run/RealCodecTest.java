package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import dev.driftwood.continuation.local.LocalTransaction;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped functions on libjpeg-turbo, against their native builds. {@code ./driftwood test} builds both. */
class RealCodecTest {
    private static final Path BUILD = Guests.HOME.resolve("build");
    private static final String THUMBNAIL = "{\"source\": \"b/photo-0\", \"output\": \"b/out\", \"max_side\": 320}";
    private static final String SHEET = "{\"source\": \"b/list\", \"output\": \"b/out\", \"max_side\": 128}";
    private static final int PHOTOS = 6;

    @TempDir
    static Path store;

    @TempDir
    Path scratch;

    @BeforeAll
    static void makePhotos() throws IOException {
        Path bucket = Files.createDirectory(store.resolve("b"));
        String noisy = "testsrc2=size=3600x2700,noise=alls=60:allf=t+u";
        Guests.output(
                new byte[0],
                ("ffmpeg -v error -f lavfi -i " + noisy + " -frames:v " + PHOTOS
                                + " -q:v 1 -qmin 1 -pix_fmt yuvj444p -c:v mjpeg -start_number 0 -f image2 " + bucket
                                + "/photo-%d")
                        .split(" "));
        Files.writeString(
                bucket.resolve("list"),
                IntStream.range(0, PHOTOS)
                        .mapToObj(i -> "\"b/photo-" + i + "\"")
                        .collect(Collectors.joining(",", "[", "]")));
        assertThat(Files.size(bucket.resolve("photo-0"))).isGreaterThan(10 << 20);
    }

    @Test
    void aThumbnailThatHopsBetweenTwoJvmsMatchesAnUnmovedRunAndTheNativeBuild()
            throws IOException, InvalidModuleException, InvalidContinuationException {
        byte[] prepared = prepared("thumbnail");
        LoadedFunction thumbnail = Guests.load(prepared);
        LocalObjects objects = OtherProcess.objectsIn(store.resolve("b"));
        var transaction = new LocalTransaction(objects);
        int hops = 0;

        Step step = Runs.start(thumbnail, Runs.inputs(THUMBNAIL), RunSupervisor.UNBOUNDED);
        try (var other = new OtherProcess(Files.write(scratch.resolve("prepared"), prepared), store.resolve("b"))) {
            // Every second effect is answered over there. The write is answered here, where it can be checked.
            for (boolean away = true; step instanceof Step.Yielded pending; away = !away) {
                if (away && !(pending.effect() instanceof Effect.Mutation)) {
                    try (var rest = pending.rest()) {
                        step = thumbnail.restore(
                                MemorySegment.ofArray(other.advance(rest.encode())), RunSupervisor.UNBOUNDED);
                    }
                    hops += 2;
                } else {
                    step = OtherProcess.answerOne(pending, transaction);
                }
            }
        }
        assertThat(transaction.commit(((Step.Finished) step).outcome())).isTrue();
        byte[] moved = objects.get("b/out").orElseThrow();
        Outcome unmoved = LocalRunner.inPlace(thumbnail, objects).run(THUMBNAIL).outcome();

        assertThat(hops).isGreaterThan(10);
        assertThat(((Step.Finished) step).outcome()).isEqualTo(unmoved).isInstanceOf(Outcome.Succeeded.class);
        assertThat(moved).isEqualTo(objects.get("b/out").orElseThrow()).isEqualTo(natively("thumbnail", THUMBNAIL));
    }

    @Test
    void aContactSheetOfSixLargePhotosCarriesUnder512KibAtEachOpen() throws IOException, InvalidModuleException {
        LocalObjects objects = OtherProcess.objectsIn(store.resolve("b"));

        Result result = Runs.bothWays(
                Guests.load(prepared("contact_sheet")), () -> objects, Runs.inputs(SHEET), Limits.DEFAULT);

        assertThat(Runs.sizesAt(Effect.Open.class, result)).hasSize(1 + PHOTOS).allMatch(bytes -> bytes < 512 << 10);
        assertThat(objects.get("b/out").orElseThrow()).isEqualTo(natively("contact_sheet", SHEET));
    }

    private static byte[] prepared(String name) throws IOException, InvalidModuleException {
        return new PreparedCache(BUILD.resolve("prepared"))
                .prepare(Files.readAllBytes(BUILD.resolve("functions/" + name + ".wasm")));
    }

    private byte[] natively(String name, String arguments) throws IOException {
        String program = BUILD.resolve("native").resolve(name).toString();
        Guests.output(
                new byte[0], "env", "DRIFTWOOD_OBJECTS=" + store, "DRIFTWOOD_OUTPUTS=" + scratch, program, arguments);
        return Files.readAllBytes(scratch.resolve("b/out"));
    }
}
