package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole files that tools leave behind when they copy, crop or squeeze them. */
class OddlyMadeMediaTest {
    private static final String X265 = "libx265 -preset ultrafast -x265-params log-level=none:pools=none";

    private Workbench bench;

    @BeforeEach
    void makeBench(@TempDir Path folder) {
        bench = new Workbench(folder);
    }

    private JsonNode picture(String function, String source, String options) {
        return bench.run(
                        function,
                        "'source': 'b/%s', 'output': 'b/out.png', 'max_side': 1000%s".formatted(source, options))
                .result();
    }

    /** The first sample of the pixel that far along the top of {@code out.png}. */
    private int sampleAt(int x, String layout) {
        bench.ffmpeg("-i out.png -vf crop=2:2:%d:0 -pix_fmt %s -f rawvideo sample".formatted(x, layout));
        return Byte.toUnsignedInt(bench.read("sample")[0]);
    }

    /** Each frame's brightness gives its number, and its packet gets the time at which it is decoded. */
    @ParameterizedTest
    @CsvSource({
        "mp4, 25, libx264 -x264-params b-adapt=0:scenecut=0",
        "mp4, 5, libx264 -x264-params b-adapt=0:scenecut=0:open-gop=1",
        "matroska, 25, libx264 -x264-params b-adapt=0:scenecut=0",
        "mp4, 25, " + X265 + ":b-adapt=0:scenecut=0:open-gop=0",
        "mp4, 25, " + X265 + ":b-adapt=0:scenecut=0",
        "mp4, 25, mpeg4 -q:v 1 -bf 2 -sc_threshold 1000000000",
        "mov, 25, mpeg2video -q:v 1 -bf 2 -sc_threshold 1000000000"
    })
    void framesComeInTheirOrderThoughTheirTimesAreInThatOfDecoding(String format, int perSecond, String encoder) {
        bench.ffmpeg(
                "-f lavfi -i 'color=s=64x64:r=%d,format=yuv420p,geq=20+6*N:128:128' -frames:v 36 -g 12 -c:v %s sound.mp4"
                        .formatted(perSecond, encoder));
        bench.ffmpeg("-i sound.mp4 -c copy -bsf:v 'setts=ts=N/(%d*TB)' copied.mp4".formatted(perSecond));
        bench.ffmpeg("-i copied.mp4 -c copy -f " + format + " clip");

        for (int number : List.of(0, 1, 2, 3, 4, 9, 10, 11, 12, 13, 22, 23, 24, 33, 34, 35)) {
            picture("preview", "clip", ", 'at_ms': " + number * 1000 / perSecond);
            assertThat(sampleAt(0, "yuv420p")).as("frame %d", number).isCloseTo(20 + 6 * number, within(2));
        }
        JsonNode moving = bench.run(
                        "preview",
                        "'source': 'b/clip', 'output': 'b/out.webp', 'max_side': 64, 'fps': %d, 'length_ms': %d"
                                .formatted(perSecond, 20_000 / perSecond))
                .result();
        assertThat(moving.path("frames").asInt()).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"h264, 40, libx264", "h264, 2, libx264", "hevc, 40, " + X265, "hevc, 6, " + X265 + " -pix_fmt yuv420p10"
    })
    void whatAStreamCropsOnItsLeftIsNotShown(String codec, int left, String encoder) {
        bench.ffmpeg(
                "-f lavfi -i color=white:s=240x240:d=0.2 -vf pad=320:240:%d:0 -c:v %s -bsf:v %s_metadata=crop_left=%d:crop_right=%d clip.mp4"
                        .formatted(left, encoder, codec, left, 80 - left));

        assertThat(picture("preview", "clip.mp4", "").path("width").asInt()).isEqualTo(240);
        assertThat(List.of(sampleAt(0, "gray"), sampleAt(238, "gray"))).allMatch(sample -> sample > 240);
    }

    @ParameterizedTest
    @CsvSource({"0, 16+val*219/255, 1", "1, val, 1", "0, 16+val*219/255, 9", "1, val, 9"})
    void aClipInRgbHasTheRangeThatItStates(int isFullRange, String levels, int primaries) {
        bench.ffmpeg(
                "-f lavfi -i color=white:s=64x64:d=0.2 -vf format=rgb24,pad=128:64,pad=192:64:color=red,lutrgb=r=%1$s:g=%1$s:b=%1$s -c:v libx264rgb -qp 0 -bsf:v h264_metadata=video_full_range_flag=%2$d:colour_primaries=%3$d clip.mp4"
                        .formatted(levels, isFullRange, primaries));

        picture("preview", "clip.mp4", "");

        assertThat(sampleAt(32, "gray")).as("white").isGreaterThan(250);
        assertThat(sampleAt(96, "gray")).as("black").isLessThan(5);
        assertThat(sampleAt(160, "rgb24")).as("the red of red").isGreaterThan(240);
        assertThat(sampleAt(160, "bgr24")).as("the blue of red").isLessThan(128);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 16, 32, 48, 57, 64})
    void anMp3OfAnyRateBeginsOnTimeAndHasItsLength(int kbitPerSecond) {
        bench.ffmpeg("-f lavfi -i \"aevalsrc='0.5*sin(2*PI*440*t)*gte(t,1)':d=4:s=48000:c=stereo\" tone.wav");

        bench.run("transcode", "'source': 'b/tone.wav', 'output': 'b/out.mp3', 'kbit_s': " + kbitPerSecond)
                .result();

        double[] heard = Sounds.listen(bench, "out.mp3", "anull");
        int onset = IntStream.range(0, heard.length)
                .filter(i -> Math.abs(heard[i]) > 0.25)
                .findFirst()
                .orElseThrow();
        assertThat(onset / Sounds.SAMPLES_PER_MS).isCloseTo(1000, within(5));
        assertThat(heard.length / Sounds.SAMPLES_PER_MS).isCloseTo(4000, within(5));
        assertThat(bench.read("out.mp3").length * 8 / 4000).isCloseTo(kbitPerSecond, within(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\0;", "\\0", "\\r\\n;"})
    void strayBytesAfterAGifsLastFrameChangeNothing(String ending) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=64x48 -frames:v 1 whole.gif");
        bench.shell("{ head -c -1 whole.gif; printf '" + ending + "'; } >stray.gif");

        picture("thumbnail", "stray.gif", "");

        bench.over("white", "out.png").assertLooksLike(bench.render("-i whole.gif"));
    }

    @Test
    void zerosWhereAGifCouldHaveHadAFrameAreDamage() {
        bench.ffmpeg("-f lavfi -i testsrc2=s=64x48 -frames:v 1 whole.gif");
        bench.shell("{ head -c -1 whole.gif; head -c 10 /dev/zero; } >zeroed.gif");

        bench.run("thumbnail", "'source': 'b/zeroed.gif', 'output': 'b/out.webp'")
                .assertFailedWithoutWriting("bad_media", "zeroed.gif");
    }

    @ParameterizedTest
    @ValueSource(strings = {"129:64", "64:32", "256:128"})
    void anAlphaPlaneOfAnotherSizeIsStretchedOverItsColours(String size) {
        bench.ffmpeg(
                "-f lavfi -i color=white:s=128x64:d=0.04 -f lavfi -i color=white:s=64x64:d=0.04,format=rgb24,pad=128:64,scale=%s:flags=neighbor,format=gray -map 0 -map 1 -c:v libaom-av1 -cpu-used 8 -color_range:v:1 pc half.avif"
                        .formatted(size));

        picture("thumbnail", "half.avif", "");

        bench.over("black", "out.png")
                .assertLooksLike(bench.render(
                        "-f lavfi -i color=white:s=64x64,format=rgb24,pad=128:64,scale=%s:flags=neighbor,scale=128:64"
                                .formatted(size)));
    }
}
