package dev.driftwood.lab.functions;

import static dev.driftwood.lab.functions.Player.linksIn;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The MP4 of {@code preview}, and the playlists, segments and storyboard of {@code stream}. */
class PlayableClipsTest {
    /** No two moments of it are alike, and each channel has its own. */
    private static final String SWEEP = "-f lavfi -i 'aevalsrc=sin(2000*t+90*t*t)/2|sin(5000*t-70*t*t)/3:s=44100' ";

    /** At 25 frames a second. It scrolls so fast that no frame looks like its neighbours. */
    private static final String SCROLLING = "-framerate 25 -i scene.jpg -vf format=yuv420p,loop=-1:1,scroll=h=0.037";

    private static final String X265 = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none";

    private static Workbench bench;
    private static Player player;

    @BeforeAll
    static void makeClip(@TempDir Path folder) {
        bench = new Workbench(folder);
        player = new Player(bench);
        Photos.writeForViewing(bench.file("landscape.jpg"), 2, 480);
        bench.ffmpeg("-i landscape.jpg -vf drawbox=40:30:120:200:white:fill,scale=192:128 -q:v 2 scene.jpg");
        bench.ffmpeg(SWEEP + SCROLLING + " -t 7 -g 25 -sc_threshold 0 clip.mp4");
    }

    private static Workbench.Ran mp4(String source, String options) {
        return bench.run("preview", "'source': 'b/" + source + "', 'output': 'b/out.mp4', " + options);
    }

    private static Pixels frame(String clip, int number) {
        return bench.render("-i " + clip + " -vf 'select=eq(n\\," + number + ")'");
    }

    @Test
    void anMp4HasTheFramesAndTheSoundOfItsExcerptUprightWithItsIndexFirst() {
        bench.rotate("clip.mp4", 90, "turned.mp4");
        var ran = mp4("turned.mp4", "'max_side': 192, 'at_ms': 1210, 'length_ms': 2000");

        assertThat(ran.contentTypes()).containsExactly("video/mp4");
        assertThat(ran.printed()).contains("\"at_ms\": 1200", "\"frames\": 50", "\"length_ms\": 2000");
        assertThat(new String(bench.read("out.mp4"), ISO_8859_1)).containsSubsequence("ftyp", "moov", "mdat");
        assertThat(bench.ffprobe("out.mp4", "stream=codec_name,width,height,duration:stream_side_data=rotation"))
                .isEqualTo("h264,128,192,2.000000\naac,2.000000");
        frame("out.mp4", 0).assertLooksLike(frame("turned.mp4", 30));
        frame("out.mp4", 49).assertLooksLike(frame("turned.mp4", 79));
        Sounds.assertSameThroughout(
                Sounds.listen(bench, "out.mp4", "anull"), Sounds.listen(bench, "clip.mp4", "atrim=start=1.2"), 2000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-colorspace bt709",
                "-pix_fmt yuvj422p",
                "-c:v libx264rgb",
                "-c:v libvpx -auto-alt-ref 0 -pix_fmt yuva420p",
                X265 + " -pix_fmt yuv420p10 -color_trc arib-std-b67 -color_primaries bt2020 -colorspace bt2020nc",
                X265 + " -pix_fmt yuv420p10 -color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc"
            })
    void anMp4HasTheColoursOfAStill(String encoding) {
        bench.ffmpeg(
                "-i scene.jpg -vf gblur=2,format=yuv420p,eq=contrast=0.6:saturation=0.4 " + encoding + " coloured.mkv");
        mp4("coloured.mkv", "'max_side': 192, 'length_ms': 1000").printed();
        bench.run("preview", "'source': 'b/coloured.mkv', 'output': 'b/still.png', 'max_side': 192")
                .printed();
        assertThat(frame("out.mp4", 0).likenessDb(frame("still.png", 0))).isGreaterThan(35);
    }

    @Test
    void anInterlacedClipLeavesNoComb() {
        bench.ffmpeg(SCROLLING + ",interlace=lowpass=0 -frames:v 1 -flags +ildct -crf 5 woven.ts");
        mp4("woven.ts", "'max_side': 192, 'length_ms': 40").printed();
        frame("out.mp4", 0).assertLooksLike(bench.render("-i woven.ts -vf field=top,scale=192:128"));
    }

    /** In 8 bits both halves would have one Cr. */
    @Test
    void coloursThatOnlyDeepSamplesTellApartStayApart() {
        bench.ffmpeg("-f lavfi -i 'color=s=64x32:d=0.04,format=yuv420p10,geq=500:512:510+3*gte(X\\,16)' " + X265
                + ":lossless=1 -color_trc smpte2084 -color_primaries bt2020 subtle.mkv");
        mp4("subtle.mkv", "'max_side': 64, 'length_ms': 40").printed();
        bench.ffmpeg("-i out.mp4 -vf extractplanes=v -f rawvideo reds");
        assertThat((byte) (bench.read("reds")[28] - bench.read("reds")[4])).isGreaterThan((byte) 1);
    }

    @ParameterizedTest
    @CsvSource({"24, 30, 48", "30000/1001, 30, 60", "30.2, 30, 61", "60, 30, 60", "30, 10, 20"})
    void anMp4KeepsAllFramesUnlessTheyComeTooFast(String rate, int fps, int frames) {
        bench.ffmpeg("-f lavfi -i testsrc=s=64x48:d=2.5:r=" + rate + " paced.mkv");
        mp4("paced.mkv", "'max_side': 64, 'length_ms': 2000, 'fps': " + fps).printed();
        assertThat(player.timesOf("out.mp4", "v")).hasSize(frames);
    }

    /** The native build has OpenH264's own assembly. Turning moves a picture's parts by every fraction of a pixel. */
    @ParameterizedTest
    @ValueSource(strings = {"null", "noise=alls=40:allf=t", "noise=alls=99,lutyuv=y=255*gt(val\\,128)"})
    void theEncodersKernelsGiveTheBytesOfItsOwn(String filter) {
        bench.ffmpeg("-i landscape.jpg -vf 'format=yuv420p,drawgrid=w=61:h=47:t=3:c=red,loop=-1:1," + filter
                + ",rotate=n/97,crop=328:200' -frames:v 12 -crf 10 -colorspace bt709 turning.mkv");
        bench.runLikeNative("preview", "'source': 'b/turning.mkv', 'max_side': 328, 'length_ms': 1000", "out.mp4");
    }

    @ParameterizedTest
    @CsvSource({
        "true, -g 25 -f mp4",
        "true, -g 90 -ar 48000 -c:a pcm_s16le -f mov",
        "false, -g 25 -x264-params open-gop=1:b-adapt=0 -f mp4",
        "false, -g 25 -pix_fmt yuv444p -ar 22050 -f mp4",
        "false, -g 25 -ar 48000 -c:a libvorbis -q:a 9 -f matroska",
        "false, -g 25 -ar 48000 -c:a ac3 -f mpegts",
        "false, " + X265 + ":keyint=25 -f mov",
        "false, " + X265 + " -f mp4",
        "false, -c:v libvpx -b:v 1M -c:a libopus -live 1 -f webm"
    })
    void theSegmentsHoldEachFrameOnceAndSoundWithoutAGap(boolean isCopied, String encoding) {
        bench.ffmpeg(SWEEP + SCROLLING + " -t 9 " + encoding + " source");

        assertThat(player.watch("source").contains("variant=0&")).isEqualTo(isCopied);

        double[] times = player.timesOf("whole.ts", "v");
        assertThat(times).hasSize(225);
        for (int i = 0; i < times.length; i++) {
            assertThat(times[i] - times[0]).isCloseTo(i * 0.04, within(1e-4));
        }
        for (int number : List.of(0, 99, 100, 224)) {
            frame("whole.ts", number).assertLooksLike(frame("source", number));
        }
        Sounds.assertSameThroughout(
                player.soundtrackOf("whole.ts", times[0]),
                player.soundtrackOf("source", player.timesOf("source", "v")[0]),
                8950);
    }

    @Test
    void soundThatBeginsLateAndEndsEarlyKeepsItsPlaceAmidSilence() {
        bench.ffmpeg("-itsoffset 2.5 -t 1 " + SWEEP + "-i clip.mp4 -map 0:a -map 1:v -c:v copy -c:a flac brief.mkv");
        player.watch("brief.mkv");

        double[] heard = player.soundtrackOf("whole.ts", player.timesOf("whole.ts", "v")[0]);
        for (int ms : List.of(0, 2440, 2510, 3480, 3560, 6900)) {
            double peak = Arrays.stream(heard, ms * Sounds.SAMPLES_PER_MS, (ms + 10) * Sounds.SAMPLES_PER_MS)
                    .max()
                    .orElseThrow();
            assertThat(peak).as("at %d ms", ms).isCloseTo(ms > 2500 && ms < 3500 ? 0.5 : 0, within(0.1));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-i clip.mp4 -c copy -output_ts_offset 100 -f matroska",
                "-t 10 -f lavfi -i sine -itsoffset 3 -i clip.mp4 -map 0:a -map 1:v -c:v copy -f matroska",
                "-t 10 -f lavfi -i sine -itsoffset 3 -i clip.mp4 -map 0:a -map 1:v -c:v copy -f mp4",
                "-i clip.mp4 -slices 4 -f mpeg"
            })
    void aStreamLastsFromTheFirstFrameToTheEnd(String making) {
        bench.ffmpeg(making + " late");

        player.watch("late");

        assertThat(player.timesOf("whole.ts", "v")).hasSize(175);
        assertThat(bench.run("probe", "'source': 'b/late'")
                        .result()
                        .path("duration_ms")
                        .asInt())
                .isCloseTo(7000, within(100));
    }

    @Test
    void aFrameThatStaysIsRepeatedSoThatPlayersFindNoHole() {
        bench.ffmpeg("-t 5 " + SWEEP + "-i scene.jpg -pix_fmt yuv420p cover.mp4");
        player.watch("cover.mp4");
        assertThat(player.timesOf("whole.ts", "v").length).isBetween(50, 53);
    }

    @Test
    void aLargeClipHasSeveralSizesAndASegmentReadsOnlyItsOwnPart() {
        bench.ffmpeg("-f lavfi -i testsrc2=s=1920x1080:d=1:r=10 -preset ultrafast -crf 10 second.mp4");
        bench.ffmpeg("-stream_loop 59 -i second.mp4 -c copy minute.mp4");
        bench.rotate("minute.mp4", 90, "upright.mp4");

        assertThat(player.text("minute.mp4", "?format=m3u8")).containsSubsequence("1920x1080", "variant=0", "480x270");
        assertThat(player.text("upright.mp4", "?format=m3u8"))
                .containsSubsequence("720x1280", "480x854", "270x480")
                .doesNotContain("variant=0", "mp4a");
        assertThat(linksIn(player.text("upright.mp4", "?format=m3u8&variant=480")))
                .hasSize(30);
        assertThat(player.follow("upright.mp4", "?format=ts&variant=480&segment=20")
                        .bytesRead())
                .isLessThan(bench.read("upright.mp4").length / 4);
        bench.shell("rm minute.mp4 upright.mp4");
    }

    @Test
    void besideACopyWithLongSegmentsOnlySizesThatAreQuickToEncodeAreOffered() {
        bench.ffmpeg("-f lavfi -i testsrc2=s=1440x810:d=0.2,tpad=stop=200:stop_mode=clone,noise=alls=5:allf=t"
                + " -preset ultrafast -b:v 8M -sc_threshold 0 sparse.mp4");

        assertThat(player.text("sparse.mp4", "?format=m3u8"))
                .containsSubsequence("1440x810", "variant=0", "854x480", "480x270")
                .doesNotContain("1280x720");
        bench.shell("rm sparse.mp4");
    }

    @ParameterizedTest
    @CsvSource({"25, 25", "250, 0"})
    void aStoryboardHasAFrameForEachCue(int framesPerKeyframe, int framesIntoCue) {
        bench.ffmpeg(SCROLLING + " -t 14 -sc_threshold 0 -g " + framesPerKeyframe + " long.mp4");
        String cues = player.text("long.mp4", "?format=vtt&max_side=192");

        assertThat(cues).startsWith("WEBVTT\n\n00:00:00.000 --> 00:00:02.000\n").contains("12.000 --> 00:00:14.000");
        assertThat(linksIn(cues)).hasSize(7).last().asString().endsWith("#xywh=192,128,192,128");
        assertThat(player.follow("long.mp4", linksIn(cues).getLast()).contentTypes())
                .containsExactly("image/jpeg");
        bench.render("-i got -vf crop=192:128:192:128").assertLooksLike(frame("long.mp4", 300 + framesIntoCue));
    }

    @ParameterizedTest
    @CsvSource({
        "?format=ts&variant=480&segment=0&version=99, not_found, replaced",
        "?format=ts&variant=480&segment=4, bad_arguments, segment",
        "?format=ts&segment=0, bad_arguments, variant",
        "?format=jpeg&sheet=1, bad_arguments, sheet",
        "?format=mpd, bad_arguments, format"
    })
    void whatNoPlaylistOfThisVersionLinksToIsRefused(String link, String code, String cause) {
        player.follow("clip.mp4", link).assertFailedWithoutWriting(code, cause);
    }
}
