package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The MP4 of {@code convert}. A part of these small clips lasts eight to ten seconds. */
class ConvertTest extends NumberedClips {
    private static final String TWELVE_SECONDS = NUMBERED.replace("d=4", "d=12").replace("-threads 1 ", "");
    private static final String SWEEP = "-f lavfi -i 'aevalsrc=sin(2000*t+90*t*t)/2|sin(5000*t-70*t*t)/3:s=44100' ";

    private Workbench.Ran convert(String source, String options) {
        return bench.runWorkflow(
                "convert", "'source': 'b/" + source + "', 'output': 'b/out.mp4', 'max_side': 128" + options);
    }

    private static List<String> partsOf(Workbench.Ran ran) {
        return ran.effects().stream()
                .filter(effect -> effect instanceof Effect.Write && effect.key().contains(".parts-"))
                .map(Effect::key)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                X264 + " -f mp4",
                X265 + " -ar 48000 -c:a pcm_s16le -f mov",
                "libvpx -c:a libopus -live 1 -f webm"
            })
    void thePartsAreJoinedWithEachFrameOnceAndSoundWithoutAGapAndThenRemoved(String encoding) {
        bench.ffmpeg(TWELVE_SECONDS + SWEEP + "-t 12 -c:v " + encoding + " clip");
        var ran = convert("clip", "");

        assertThat(ran.result().path("bytes").asInt()).isEqualTo(bench.read("out.mp4").length);
        assertThat(partsOf(ran)).hasSize(2);
        assertThat(bench.shell("ls")).isEqualTo("clip\nout.mp4");
        assertThat(new String(bench.read("out.mp4"), ISO_8859_1)).containsSubsequence("ftyp", "moov", "mdat");
        assertThat(framesOf("out.mp4")).hasSize(300).isEqualTo(framesOf("clip"));
        var player = new Player(bench);
        Sounds.assertSameThroughout(
                player.soundtrackOf("out.mp4", 0), player.soundtrackOf("clip", player.timesOf("clip", "v")[0]), 12_000);
    }

    @Test
    void oneGainBringsTheWholeClipToTheLoudnessThoughItsPartsDiffer() {
        bench.ffmpeg(TWELVE_SECONDS + SWEEP + "-t 12 -af 'volume=0.05+0.01*t:eval=frame' -c:a pcm_s16le -c:v " + X264
                + " clip.mov");
        double sourceLufs = convert("clip.mov", ", 'lufs': -14")
                .result()
                .path("source_lufs")
                .asDouble();

        assertThat(sourceLufs).isCloseTo(loudnessOf("clip.mov"), within(0.2));
        assertThat(loudnessOf("out.mp4")).isCloseTo(-14, within(0.3));
        Sounds.assertSameThroughout(
                Sounds.listen(bench, "out.mp4", "anull"),
                Sounds.listen(bench, "clip.mov", "volume=" + (-14 - sourceLufs) + "dB"),
                12_000);
    }

    private double loudnessOf(String clip) {
        return Double.parseDouble(bench.shell(
                "ffmpeg -nostdin -i " + clip + " -af ebur128 -f null - 2>&1 | awk '$1 == \"I:\" { print $2 }'"));
    }

    @ParameterizedTest
    @CsvSource({"-an -t 1, '64,128,1.000000'", "-t 0.04, '64,128,0.040000;0.040000'"})
    void aTurnedClipWithoutSoundOrOfOneFrameComesOutUpright(String cut, String expected) {
        bench.ffmpeg(TWELVE_SECONDS + SWEEP + cut + " clip.mp4");
        bench.rotate("clip.mp4", 90, "turned.mp4");
        convert("turned.mp4", ", 'lufs': -16").printed();

        assertThat(bench.ffprobe("out.mp4", "stream=width,height,duration:stream_side_data=rotation"))
                .isEqualTo(expected.replace(';', '\n'));
    }

    @Test
    void partsWhoseFramesDifferInSizeAndRateMakeOneTrack() {
        bench.ffmpeg("-f lavfi -i testsrc=s=128x64:r=30:d=7 first.webm");
        bench.ffmpeg("-f lavfi -i testsrc=s=64x32:r=10:d=4 second.webm");
        bench.shell("printf 'file %s.webm\\n' first second >list");
        bench.ffmpeg("-f concat -i list -c copy call.webm");

        assertThat(partsOf(convert("call.webm", ""))).hasSize(2);
        assertThat(bench.ffprobe("out.mp4", "frame=width,height").lines())
                .hasSize(250)
                .containsOnly("128,64");
    }

    @Test
    void aPartThatCannotBeEncodedLeavesNothingBehind() {
        bench.ffmpeg(TWELVE_SECONDS + "-c:v " + X264 + " -movflags faststart whole.mp4");
        bench.derive("whole.mp4", "cut.mp4", bytes -> Arrays.copyOf(bytes, bytes.length - 400));
        var ran = convert("cut.mp4", "");

        assertThat(ran.outcome())
                .isInstanceOfSatisfying(
                        Outcome.Failed.class,
                        failed -> assertThat(failed.code()).isEqualTo("bad_media"));
        assertThat(partsOf(ran)).hasSize(1);
        assertThat(bench.shell("ls")).isEqualTo("cut.mp4\nwhole.mp4");
    }

    @Test
    void theStepThatWritesTheOutputRequiresTheVersionThatWasPlanned() {
        bench.ffmpeg(TWELVE_SECONDS + "-t 1 clip.mp4");

        bench.runWorkflow(
                        "convert",
                        "'step': 'join', 'source': 'b/clip.mp4', 'version': 999999, 'output': 'b/out.mp4', 'parts': 'b/p', 'count': 1, 'bytes': 1, 'packets': 1")
                .assertFailedWithoutWriting("not_found", "has been replaced");
    }

    @Test
    void aLargeFileIsWrittenInPiecesSoThatNoNodeHoldsCopiesOfAllOfIt() {
        bench.ffmpeg(
                "-f lavfi -i testsrc2=s=320x180:r=25:d=40,noise=alls=90:allf=t -c:v libx264 -preset ultrafast -crf 30 -pix_fmt yuv420p clip.mp4");
        var ran = bench.runWorkflow("convert", "'source': 'b/clip.mp4', 'output': 'b/out.mp4', 'max_side': 320");

        assertThat(ran.result().path("bytes").asInt())
                .isEqualTo(bench.read("out.mp4").length)
                .isGreaterThan(2 << 20);
        assertThat(ran.effects())
                .filteredOn(effect ->
                        effect instanceof Effect.Mutation && effect.key().equals("b/out.mp4"))
                .allMatch(effect -> ((Effect.Mutation) effect).bytes().size() <= 2 << 20);
        assertThat(bench.ffprobe("out.mp4", "frame=width,height").lines()).hasSize(1000);
    }

    @Test
    void badArgumentsAreNamed() {
        convert("absent", "").assertFailedWithoutWriting("not_found", "b/absent");
        convert("clip", ", 'lufs': 3").assertFailedWithoutWriting("bad_arguments", "lufs");
        bench.runWorkflow("convert", "'source': 'b/clip', 'output': 'b/out.webp', 'max_side': 128")
                .assertFailedWithoutWriting("bad_arguments", "MP4");
    }
}
