package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clips that do not begin with a keyframe and the frames after it give the frames that FFmpeg decodes. */
class ClipBeginningsTest {
    private static final String MOVING = "-f lavfi -i testsrc2=s=320x96:r=25:d=4,hue=s=0 ";
    private static final int FRAME_MS = 40;

    private Workbench bench;

    @BeforeEach
    void makeBench(@TempDir Path folder) {
        bench = new Workbench(folder);
    }

    private JsonNode preview(String clip, String output, String options) {
        return bench.run(
                        "preview",
                        "'source': 'b/%s', 'output': 'b/%s', 'max_side': 320, %s".formatted(clip, output, options))
                .result();
    }

    private void assertIsFrame(String original, int number) {
        Pixels expected = bench.render("-i %s -vf trim=start_frame=%d -frames:v 1".formatted(original, number));
        assertThat(bench.render("-i out.png").likenessDb(expected))
                .as("frame %d of %s", number, original)
                .isGreaterThan(40);
    }

    private void assertShows(String clip, String original, int cutFrames, int... positions) {
        for (int position : positions) {
            JsonNode result = preview(clip, "out.png", "'at_ms': " + (FRAME_MS * position + 5));
            assertThat(result.path("at_ms").asInt()).isEqualTo(FRAME_MS * position);
            assertIsFrame(original, cutFrames + position);
        }
    }

    /** Sets bits in the byte that lies so far after the first occurrence of the marker. */
    private void setBits(String file, String marker, int offset, int bits) {
        bench.derive(file, file, bytes -> {
            int at = new String(bytes, ISO_8859_1).indexOf(marker);
            assertThat(at).isNotNegative();
            bytes[at + offset] |= (byte) bits;
            return bytes;
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut.ts", "cut.mkv"})
    void hevcBeginsWithTheFramesThatLeadItsKeyframeAndNeedNoOther(String clip) {
        bench.ffmpeg(MOVING + "-c:v libx265 -x265-params"
                + " log-level=none:pools=none:keyint=25:min-keyint=25:scenecut=0:no-open-gop=1:radl=2 whole.ts");
        bench.ffmpeg("-i whole.ts -c copy -f segment -segment_time 0.9 part%d.ts");
        bench.ffmpeg("-i part1.ts -c copy -avoid_negative_ts make_zero " + clip);

        assertShows(clip, "whole.ts", 23, 0, 1, 2, 15, 24);
        assertThat(preview(clip, "out.png", "'keyframe': true").path("at_ms").asInt())
                .isEqualTo(2 * FRAME_MS);
    }

    /** Camcorders write this, but x264 does not. So its keyframe is given the order 5, after frames 2 and 4. */
    @Test
    void soDoesH264() {
        bench.ffmpeg(MOVING + "-c:v libx264 -x264-params scenecut=0:b-adapt=0:bframes=2 plain.ts");
        setBits("plain.ts", "\0\0\1\145\210\204", 6, 5 << 4);
        bench.ffmpeg("-i plain.ts -c copy -bsf:v"
                + " 'setts=dts=DTS-3600:pts=PTS+3600*(2*eq(N\\,0)-between(N\\,2\\,3))' led.ts");

        assertShows("led.ts", "led.ts", 0, 0, 1, 2, 3, 15);
    }

    @Test
    void soDoesMpeg2IfItsGroupIsClosed() {
        bench.ffmpeg(MOVING + "-c:v mpeg2video -q 2 -bf 2 -g 24 -f segment -segment_time 0.9 part%d.ts");
        assertShows("part1.ts", "part1.ts", 0, 0, 1, 15);

        setBits("part1.ts", "\0\0\1\270", 7, 0x40);
        assertShows("part1.ts", "part1.ts", 0, 2, 3, 15);
        assertThat(preview("part1.ts", "out.png", "'at_ms': 0").path("at_ms").asInt())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"mpeg2video", "mpeg4"})
    void aMatroskaPieceLeavesOutTheFramesThatLeadItsKeyframe(String codec) {
        bench.ffmpeg(MOVING + "-c:v " + codec + " -q 2 -bf 2 -g 12 -sc_threshold 1000000000 whole.mp4");
        bench.ffmpeg("-ss 1.92 -i whole.mp4 -c copy part.mkv");

        assertShows("part.mkv", "whole.mp4", 48, 0, 1, 2, 3);
    }

    @ParameterizedTest
    @CsvSource({"mp4, 0", "mkv, 0", "ts, 0", "mkv, 2"})
    void aPieceWithIntraRefreshIsShownOnceItsPictureIsWhole(String container, int bFrames) {
        String whole = "whole." + container;
        String clip = "part1." + container;
        bench.ffmpeg(
                MOVING + "-c:v libx264 -x264-params intra-refresh=1:keyint=24:scenecut=0:b-adapt=0:b-pyramid=0:bframes="
                        + bFrames + " " + whole);
        bench.ffmpeg("-i " + whole + " -c copy -f segment -segment_times 0.5 -reset_timestamps 1 part%d." + container);
        int cutFrames = 24;
        int firstWhole = 100 - decodedFrames(clip);

        assertShows(clip, whole, cutFrames, 63, 64, 65, 70);
        int first =
                cutFrames + preview(clip, "out.png", "'at_ms': 0").path("at_ms").asInt() / FRAME_MS;
        assertThat(first).isBetween(firstWhole, firstWhole + bFrames);
        assertIsFrame(whole, first);
        preview(clip, "out.png", "'keyframe': true");
        assertIsFrame(whole, first);
    }

    private int decodedFrames(String clip) {
        return Integer.parseInt(bench.shell("ffprobe -v quiet -show_frames %s | grep -c '^.FRAME.$'".formatted(clip))
                .strip());
    }

    @ParameterizedTest
    @ValueSource(strings = {"libx264", "libx265 -x265-params log-level=none:pools=none"})
    void aTransportStreamMayHaveOneFrame(String codec) {
        bench.ffmpeg(MOVING + "-frames:v 1 -c:v " + codec + " one.ts");
        preview("one.ts", "out.png", "'at_ms': 0");
        assertIsFrame("one.ts", 0);
    }
}
