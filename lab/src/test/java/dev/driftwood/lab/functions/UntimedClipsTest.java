package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.testing.ExpectedToFail;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clips whose containers do not say when each frame is shown, on a {@link Workbench}. */
class UntimedClipsTest extends NumberedClips {
    @ParameterizedTest
    @CsvSource({"copy.ts, " + X264, "copy.mp4, " + X264, "copy.mkv, " + X264 + ":open-gop=1:bframes=15"})
    void aClipThatWasCopiedFromAviKeepsItsOrder(String copy, String encoder) {
        bench.ffmpeg(NUMBERED + "-c:v " + encoder + " whole.avi");
        bench.ffmpeg("-fflags +genpts -i whole.avi -c copy " + copy);

        assertPlaysAsInFfmpeg(copy);
    }

    @Test
    void soDoesOneWhoseFirstFramesAreNotReordered() {
        bench.ffmpeg(NUMBERED + "-force_key_frames 'expr:lt(n,12)' -forced-idr 1 -c:v " + X264 + " whole.avi");
        bench.ffmpeg("-i whole.avi -c copy copy.mp4");

        assertStreams("copy.mp4", framesOf("copy.mp4"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"libxvid -g 36" + WITH_B_FRAMES, "mpeg2video" + WITH_B_FRAMES, X264 + ":open-gop=1"})
    void anAviThatWasCutBeginsWithItsKeyframe(String encoder) {
        bench.ffmpeg(NUMBERED + "-c:v " + encoder + " whole.avi");
        bench.ffmpeg("-ss 1.7 -i whole.avi -c copy part.avi");

        assertPlaysAsInFfmpeg("part.avi");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mpeg4" + WITH_B_FRAMES, X264})
    void aFrameOfAnAviStaysWhileOthersWereDropped(String encoder) {
        bench.ffmpeg(NUMBERED + "-vf \"select='between(n,10,20)+gte(n,50)+not(mod(n,7))'\" -fps_mode vfr -c:v "
                + encoder + " uneven.avi");

        assertThat(IntStream.of(6, 7, 19, 27, 28, 41, 49, 52).map(place -> frameAt("uneven.avi", place)))
                .containsExactly(0, 7, 19, 21, 28, 35, 49, 52);
    }

    @ParameterizedTest
    @CsvSource({
        "mpeg1video, mpeg1video",
        "mpeg2video, mpeg2video" + WITH_B_FRAMES,
        "mpeg4, mpeg4",
        "h264, " + X264,
        "hevc, " + X265
    })
    void aProgramStreamOfSmallFramesHasAllOfThem(String codec, String encoder) {
        bench.ffmpeg(NUMBERED + "-c:v " + encoder + " small.mpg");

        assertThat(probe("small.mpg").path("video_codec").asText()).isEqualTo(codec);
        assertThat(probe("small.mpg").path("duration_ms").asInt()).isEqualTo(4000);
        assertPlaysAsInFfmpeg("small.mpg");
    }

    @Test
    void aProgramStreamHasTheFramesBeforeItsFirstTime() {
        bench.ffmpeg(NUMBERED + "-vf noise=alls=4:allf=t -c:v mpeg2video" + WITH_B_FRAMES + " whole.mpg");
        bench.ffmpeg("-ss 1.7 -i whole.mpg -c copy part.mpg");
        assertThat(bench.ffprobe("part.mpg", "packet=pts -fflags nofillin")).startsWith("N/A");

        assertPlaysAsInFfmpeg("part.mpg");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mp2", "ac3"})
    void aProgramStreamsSoundMayBeginAnywhere(String codec) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=64x64:d=8 -itsoffset 3 -f lavfi -i sine=d=2 -c:v mpeg2video"
                + " -b:v 8M -minrate 8M -maxrate 8M -bufsize 2M -c:a " + codec + " late.mpg");

        assertThat(probe("late.mpg").path("sound_codec").asText()).isEqualTo(codec);
        assertThat(probe("late.mpg").path("sample_rate").asInt()).isEqualTo(44_100);
        bench.run("transcode", "'source': 'b/late.mpg', 'output': 'b/out.mp3'").printed();
        var player = new Player(bench);
        player.watch("late.mpg");
        double[] heard = player.soundtrackOf("whole.ts", player.timesOf("whole.ts", "v")[0]);
        int onset = IntStream.range(0, heard.length)
                .filter(i -> heard[i] > 0.06)
                .findFirst()
                .orElseThrow();
        assertThat(onset / Sounds.SAMPLES_PER_MS).isCloseTo(3000, within(FRAME_MS));
    }

    @Test
    @ExpectedToFail(
            issue = "A program stream whose times contradict each other gives nearby frames",
            with = "the copy's frames")
    void aProgramStreamKeepsItsOrderThoughItsFewTimesAreThoseOfDecoding() {
        bench.ffmpeg(NUMBERED + "-c:v mpeg2video" + WITH_B_FRAMES + " whole.mp4");
        bench.ffmpeg("-i whole.mp4 -c copy -bsf:v 'setts=ts=N/(25*TB)' copy.mpg");

        for (int place : List.of(2, 3, 21, 30, 47, 60, 75, 90)) {
            Outcome outcome =
                    preview("copy.mpg", "'at_ms': " + place * FRAME_MS).outcome();
            assertThat(outcome).as("the copy's frames").isInstanceOf(Outcome.Succeeded.class);
            assertThat(framesOf("out.png")).as("the copy's frames").containsExactly(place);
        }
    }

    @Test
    void packedFramesInAnMpegStreamAreRefused() {
        bench.ffmpeg(NUMBERED + "-c:v libxvid" + WITH_B_FRAMES + " packed.ts");

        preview("packed.ts", "'at_ms': 160").assertFailedWithoutWriting("bad_media", "packed");
    }
}
