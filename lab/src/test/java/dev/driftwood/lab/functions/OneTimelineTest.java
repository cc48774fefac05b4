package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All functions agree on where a clip begins, how long it is, and what is on screen at each time. */
class OneTimelineTest extends NumberedClips {
    /** It beeps half a second into each of four seconds. */
    private static final String BEEPS =
            "-f lavfi -i \"aevalsrc='sin(6000*t)/2*between(mod(t,1),0.5,0.6)':d=4:s=48000\" ";

    private Workbench.Ran convert(String clip) {
        return bench.runWorkflow("convert", "'source': 'b/" + clip + "', 'output': 'b/out.mp4', 'max_side': 128");
    }

    /** In tenths of a second from the first sample. */
    private List<Long> beepsIn(String file) {
        double[] heard = Sounds.listen(bench, file, "anull");
        var beeps = new ArrayList<Long>();
        for (int i = 0; i < heard.length; i++) {
            if (Math.abs(heard[i]) > 0.1) {
                beeps.add(Math.round(i / (100.0 * Sounds.SAMPLES_PER_MS)));
                i += 500 * Sounds.SAMPLES_PER_MS;
            }
        }
        return beeps;
    }

    private void delaySound(int seconds, String clip) {
        bench.ffmpeg(NUMBERED.replace("-threads 1 ", "") + BEEPS + "-g 25 -bf 0 together.mp4");
        String late = "-itsoffset " + Math.abs(seconds) + " -i together.mp4";
        bench.ffmpeg("-i together.mp4 %s -map %d:v -map %d:a -c copy %s"
                .formatted(late, seconds < 0 ? 1 : 0, seconds < 0 ? 0 : 1, clip));
    }

    /** A screen recorder writes frames only while something moves: here bursts of ten, at 60 a second. */
    @Test
    void theLastFrameOfABurstIsWhatStaysOnScreen() {
        bench.ffmpeg(NUMBERED + "-vf 'settb=1/600,setpts=floor(N/10)*900+mod(N\\,10)*10' -frames:v 40"
                + " -fps_mode passthrough -enc_time_base 1/600 -pix_fmt yuv420p screen.mp4");

        convert("screen.mp4").printed();
        bench.run("preview", "'source': 'b/screen.mp4', 'output': 'b/excerpt.mp4', 'max_side': 128, 'length_ms': 4400")
                .printed();
        new Player(bench).watch("screen.mp4");

        assertThat(List.of("out.mp4", "excerpt.mp4", "whole.ts"))
                .allSatisfy(movie -> assertThat(framesOf(movie))
                        .isSorted()
                        .contains(9, 19, 29)
                        .doesNotContain(1, 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"clip.mp4", "clip.mkv", "clip.ts"})
    void aClipLastsUntilItsLateSoundEnds(String clip) {
        delaySound(2, clip);

        assertThat(probe(clip).path("duration_ms").asInt()).isCloseTo(6000, within(60));
        convert(clip).printed();
        new Player(bench).watch(clip);

        assertThat(beepsIn("out.mp4")).containsExactly(25L, 35L, 45L, 55L);
        assertThat(beepsIn("whole.ts")).containsExactly(25L, 35L, 45L, 55L);
    }

    @ParameterizedTest
    @CsvSource({
        "2, clip.mp4, '[15, 25, 35, 45]'",
        "2, clip.mkv, '[15, 25, 35, 45]'",
        "2, clip.ts, '[15, 25, 35, 45]'",
        "-1, clip.mp4, '[5, 15]'",
        "-1, clip.mkv, '[5, 15]'"
    })
    void anExcerptOfSoundCountsFromTheFirstFrame(int delay, String clip, String beeps) {
        delaySound(delay, clip);

        bench.run("transcode", "'source': 'b/" + clip + "', 'output': 'b/out.opus', 'start_ms': 1000")
                .printed();

        assertThat(beepsIn("out.opus")).hasToString(beeps);
    }

    @Test
    void fragmentsThatBeginLateAreOnlyAsLongAsTheyLast() {
        bench.ffmpeg(NUMBERED + "-g 25 -bf 0 -output_ts_offset 600 -use_editlist 0 -avoid_negative_ts disabled"
                + " -movflags frag_keyframe+empty_moov+frag_discont piece.mp4");

        assertThat(probe("piece.mp4").path("duration_ms").asInt()).isEqualTo(4000);
    }

    /** Reordering puts the rest into the frames' offsets, and leaves it out of the steps that FFmpeg sums. */
    @Test
    void aChangeAfterALongRestEndsAnMp4WithBFrames() {
        bench.ffmpeg(NUMBERED + "-vf 'select=lt(n\\,25)+eq(n\\,99)' -fps_mode vfr -c:v libx264 -sc_threshold 0"
                + " -pix_fmt yuv420p screen.mp4");

        assertThat(probe("screen.mp4").path("duration_ms").asInt()).isEqualTo(4000);
        assertThat(convert("screen.mp4").result().path("length_ms").asInt()).isEqualTo(4000);
        new Player(bench).watch("screen.mp4");

        assertThat(List.of("out.mp4", "whole.ts"))
                .allSatisfy(movie -> assertThat(framesOf(movie)).contains(24).endsWith(99));
    }

    private void recordWithAGuessOf(double lengthMs) {
        bench.ffmpeg(NUMBERED + "-c:v libvpx -g 30 whole.webm");
        bench.derive(
                "whole.webm",
                "clip.webm",
                whole -> ByteBuffer.wrap(whole)
                        .putDouble(new String(whole, ISO_8859_1).indexOf("\104\211\210") + 3, lengthMs)
                        .array());
    }

    @Test
    void aHeaderThatSaysTooLittleCutsNothingOff() {
        recordWithAGuessOf(1500);

        assertThat(convert("clip.webm").result().path("length_ms").asInt()).isEqualTo(4000);
        assertThat(framesOf("out.mp4")).isEqualTo(framesOf("whole.webm"));
        assertStreams("clip.webm", framesOf("whole.webm"));
    }

    @Test
    void norDoesItShortenAProbe() {
        recordWithAGuessOf(1500);

        assertThat(probe("clip.webm").path("duration_ms").asInt()).isEqualTo(4000);
    }

    /** As a page does that patches a browser's recording, which has no cues. */
    @ParameterizedTest
    @ValueSource(doubles = {1500, 3700})
    void evenIfTheGuessIsClose(double lengthMs) {
        bench.ffmpeg(NUMBERED + "-c:v libvpx -g 30 -live 1 -write_crc32 0 -metadata title=12345678 whole.webm");
        // The title becomes the length.
        bench.derive(
                "whole.webm",
                "clip.webm",
                whole -> ByteBuffer.wrap(whole)
                        .position(new String(whole, ISO_8859_1).indexOf("\173\251\210"))
                        .put("\104\211\210".getBytes(ISO_8859_1))
                        .putDouble(lengthMs)
                        .array());

        assertThat(probe("clip.webm").path("duration_ms").asInt()).isEqualTo(4000);
    }

    /** As a browser's recorder writes it. */
    @Test
    void aLastFrameWithoutALengthIsKept() {
        bench.ffmpeg(NUMBERED + "-c:v libvpx -live 1 -write_crc32 0 whole.webm");
        // The track's usual length of a frame becomes filler.
        bench.derive(
                "whole.webm",
                "clip.webm",
                whole -> new String(whole, ISO_8859_1)
                        .replaceFirst("\043\343\203\204", "\354\206\0\0")
                        .getBytes(ISO_8859_1));

        convert("clip.webm").printed();

        assertThat(framesOf("out.mp4")).hasSize(100);
    }
}
