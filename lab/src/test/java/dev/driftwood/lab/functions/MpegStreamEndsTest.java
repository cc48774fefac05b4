package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where MPEG streams begin and end, when they were split or their times of decoding do not tell. */
class MpegStreamEndsTest extends NumberedClips {
    private static final int TRANSPORT_PACKET_BYTES = 188;
    private static final int PACK_BYTES = 2048;

    /** The noise makes frames so large that they have times of their own. */
    @ParameterizedTest
    @CsvSource({
        "mpeg2video -q:v 2, 90",
        "mpeg2video" + WITH_B_FRAMES + ", 90",
        X264 + " -crf 8, 89",
        X265 + " -crf 8, 89"
    })
    void aProgramStreamKeepsAPauseBeforeItsLastFrames(String encoder, int afterPause) {
        bench.ffmpeg(NUMBERED + "-vf \"noise=alls=20:allf=t,select='lt(n,30)*not(eq(n,27))+between(n," + afterPause
                + ",90)'\" -fps_mode passthrough -c:v " + encoder + " -f vob paused.mpg");

        assertThat(probe("paused.mpg").path("duration_ms").asInt()).isEqualTo(91 * FRAME_MS);
        assertThat(IntStream.of(60, afterPause, 90).map(place -> frameAt("paused.mpg", place)))
                .containsExactly(29, afterPause, 90);
    }

    @ParameterizedTest
    @ValueSource(strings = {"mpeg2video" + WITH_B_FRAMES, X264})
    void aTransportStreamThatBeginsBetweenKeyframesLastsAsLongAsItsWholeFrames(String encoder) {
        bench.ffmpeg(NUMBERED + "-vf noise=alls=6:allf=t -c:v " + encoder + " whole.ts");
        byte[] whole = bench.read("whole.ts");
        int cut = whole.length / 5 / TRANSPORT_PACKET_BYTES * TRANSPORT_PACKET_BYTES;
        bench.write("part.ts", Arrays.copyOfRange(whole, cut, whole.length));
        int frames = framesOf("part.ts").size();

        assertThat(probe("part.ts").path("duration_ms").asInt()).isEqualTo(frames * FRAME_MS);
        assertThat(frameAt("part.ts", frames - 1)).isEqualTo(99);
    }

    @ParameterizedTest
    @CsvSource({"mpeg2video, 1", "mpeg4 -bf 2, 1", "libx264, 1", "libx264, 2", X265 + ", 2"})
    void aPauseAfterAProgramStreamsFirstFramesCountsOnce(String encoder, int beforePause) {
        bench.shell("ffmpeg -nostdin -v fatal -f lavfi -i testsrc=s=128x64:d=4,format=yuv420p -vf \"select='lt(n,"
                + beforePause + ")+gt(n,30)'\" -fps_mode passthrough -c:v " + encoder + " -f vob paused.mpg");

        assertThat(probe("paused.mpg").path("duration_ms").asInt()).isEqualTo(100 * FRAME_MS);
    }

    @Test
    void theClockOfAnotherProgramAddsNothing() {
        bench.ffmpeg(NUMBERED + "-f lavfi -i sine=d=4:r=48000 -c:v mpeg2video -c:a mp2 one.ts");
        bench.ffmpeg("-copyts -i one.ts -itsoffset 3 -i one.ts -map 0 -map 1 -c copy"
                + " -program st=0:st=1 -program st=2:st=3 both.ts");

        assertThat(probe("both.ts").path("duration_ms").asInt()).isCloseTo(4000, within(FRAME_MS));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ac3", "mp2"})
    void theSoundOfAProgramStreamThatWasSplitBeginsWithItsFirstWholeFrame(String encoder) {
        bench.ffmpeg("-f lavfi -i anoisesrc=d=4:r=48000:seed=1 -c:a " + encoder + " -f dvd whole");
        byte[] whole = bench.read("whole");
        bench.write("part", Arrays.copyOfRange(whole, whole.length / 3 / PACK_BYTES * PACK_BYTES, whole.length));
        bench.shell("ffmpeg -nostdin -v quiet -i part -ar 8000 -f u8 samples");

        JsonNode result = bench.run("transcode", "'source': 'b/part', 'output': 'b/out.opus'")
                .result();

        assertThat(result.path("length_ms").asDouble()).isCloseTo(bench.read("samples").length / 8.0, within(2.0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ac3", "mp2"})
    void orWithItsFirstWholePictureIfItHasVideo(String encoder) {
        bench.ffmpeg(NUMBERED + "-f lavfi -i anoisesrc=d=4:r=48000:seed=1 -c:v mpeg2video -c:a " + encoder
                + " -f dvd whole");
        byte[] whole = bench.read("whole");
        bench.write("part", Arrays.copyOfRange(whole, whole.length / 3 / PACK_BYTES * PACK_BYTES, whole.length));
        bench.shell("ffmpeg -nostdin -v quiet -i part -ar 8000 -f u8 samples");
        double leadMs = firstTimeMs("v") - firstTimeMs("a");

        JsonNode result = bench.run("transcode", "'source': 'b/part', 'output': 'b/out.opus'")
                .result();

        assertThat(result.path("length_ms").asDouble())
                .isCloseTo(bench.read("samples").length / 8.0 - leadMs, within(2.0));
    }

    private double firstTimeMs(String stream) {
        bench.shell("ffprobe -v quiet -select_streams " + stream
                + " -show_entries frame=best_effort_timestamp_time -of default=nw=1:nk=1 part >times");
        return 1000
                * Double.parseDouble(new String(bench.read("times"), UTF_8)
                        .lines()
                        .findFirst()
                        .orElseThrow());
    }

    @ParameterizedTest
    @CsvSource({"aac, mpegts", "ac3, mpegts", "libmp3lame, vob"})
    void soundAloneLastsUntilItsLastFrame(String encoder, String muxer) {
        bench.ffmpeg("-f lavfi -i sine=d=4:r=44100 -c:a %s -f %s sound".formatted(encoder, muxer));
        bench.ffmpeg("-i sound -ar 8000 -f u8 samples");

        assertThat(probe("sound").path("duration_ms").asDouble())
                .isCloseTo(bench.read("samples").length / 8.0, within(2.0));
    }
}
