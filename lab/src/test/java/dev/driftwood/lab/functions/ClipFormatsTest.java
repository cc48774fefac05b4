package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The clips of camcorders, compact cameras, old phones, editors and motion photos. */
class ClipFormatsTest {
    /** At 25 frames a second. It scrolls so fast that no frame looks like its neighbours. */
    private static final String SCROLLING =
            "-f lavfi -i sine=r=48000 -framerate 25 -i scene.jpg -vf format=yuv420p,loop=-1:1,scroll=h=0.037 -t 3 -g 12 ";

    private static Workbench bench;

    @BeforeAll
    static void makeScene(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 2, 480);
        bench.ffmpeg("-i landscape.jpg -vf drawbox=40:30:120:200:white:fill,scale=352:288,setsar=1 -q:v 2 scene.jpg");
    }

    private static long preview(String source, String options) {
        return bench.run("preview", "'source': 'b/" + source + "', 'output': 'b/out.png', 'max_side': 176, " + options)
                .result()
                .path("at_ms")
                .asLong();
    }

    private static void assertShowsFrame(String source, long number) {
        String size = bench.ffprobe("out.png", "stream=width,height").replace(',', ':');
        bench.over("white", "out.png")
                .assertLooksLike(
                        bench.render("-i %s -vf 'select=eq(n\\,%d),scale=%s'".formatted(source, number, size)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mpegts | h264       | -c:v libx264 -c:a ac3 -f mpegts -mpegts_m2ts_mode 1
            mpegts | h264       | -c:v libx264 -flags +ildct -x264-params open-gop=1:b-adapt=0 -f mpegts
            mpegts | h264       | -c:v libx264 -output_ts_offset 95441 -f mpegts
            mpegts | hevc       | -c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none -f mpegts
            mpegts | mpeg2video | -c:v mpeg2video -q:v 2 -bf 2 -f mpegts
            mpeg   | mpeg2video | -c:v mpeg2video -q:v 2 -bf 2 -c:a ac3 -f dvd
            mpeg   | mpeg1video | -c:v mpeg1video -q:v 12 -bf 2 -f mpeg
            avi    | mjpeg      | -c:v mjpeg -q:v 3 -pix_fmt yuvj422p -c:a pcm_u8 -f avi
            avi    | mpeg4      | -c:v mpeg4 -q:v 3 -c:a pcm_u8 -f avi
            avi    | mpeg4      | -c:v mpeg4 -q:v 3 -bf 2 -flags +qpel -c:a pcm_u8 -f avi
            avi    | mpeg4      | -c:v libxvid -q:v 3 -bf 2 -bsf:v setts=ts=N -c:a pcm_u8 -f avi
            avi    | h264       | -c:v libx264 -x264-params b-adapt=0 -c:a pcm_u8 -f avi
            avi    | h264       | -c:v libx264 -x264-params open-gop=1:b-adapt=0 -c:a pcm_u8 -f avi
            mp4    | mpeg4      | -c:v mpeg4 -q:v 3 -bf 2 -f mp4
            mp4    | h263       | -c:v h263 -q:v 3 -an -f 3gp
            mov    | mjpeg      | -c:v mjpeg -q:v 3 -f mov
            mov    | prores     | -c:v prores -f mov
            """)
    void givesTheFrameThatIsAskedFor(String format, String codec, String encoding) {
        bench.ffmpeg(SCROLLING + encoding + " clip");
        for (int number : List.of(0, 23, 24, 49, 71)) {
            assertThat(preview("clip", "'at_ms': " + (number * 40 + 39))).isEqualTo(number * 40L);
            assertShowsFrame("clip", number);
        }
        long keyframeMs = preview("clip", "'at_ms': 1850, 'keyframe': true");
        assertThat(keyframeMs).isBetween(1600L, 2100L);
        assertShowsFrame("clip", keyframeMs / 40);

        JsonNode probed = bench.run("probe", "'source': 'b/clip'").result();
        assertThat(probed.path("format").asText()).isEqualTo(format);
        assertThat(probed.path("video_codec").asText()).isEqualTo(codec);
        assertThat(probed.path("height").asInt()).isEqualTo(288);
        assertThat(probed.path("duration_ms").asInt()).isBetween(2850, 3150);
        attempt("clip", 4000).assertFailedWithoutWriting("bad_arguments", "at_ms");
    }

    @Test
    void aSeekThatLandsWithinAFrameShiftsNoTime() {
        bench.ffmpeg("-f lavfi -i 'color=s=320x176:d=4,format=yuv420p,geq=20+2*N:128:128' -threads 4 -c:v mpeg2video"
                + " -q:v 1 -g 8 -sc_threshold 1000000000 -bf 2 small.mpg");

        for (int number = 24; number < 72; number += 6) {
            assertThat(preview("small.mpg", "'at_ms': " + (number * 40 + 20))).isEqualTo(number * 40L);
            assertThat(brightness()).isBetween(19 + 2 * number, 21 + 2 * number);
        }
    }

    private static int brightness() {
        return Integer.parseInt(bench.shell(
                "ffmpeg -v error -i out.png -vf crop=2:2 -pix_fmt yuv420p -f rawvideo - | od -An -N1 -tu1"));
    }

    @Test
    void aRecordingThatWasJoinedOnIsNeverTakenForTheFirst() {
        bench.ffmpeg(SCROLLING + "-q:v 2 first.ts");
        bench.ffmpeg("-f lavfi -i color=s=352x288,noise=alls=60:allf=t -f lavfi -i sine -t 5 -q:v 9 second.ts");
        bench.shell("cat first.ts second.ts >joined; rm second.ts");

        assertThat(preview("joined", "'at_ms': 2800")).isEqualTo(2800);
        assertShowsFrame("first.ts", 70);
        attempt("joined", 4000).assertFailedWithoutWriting("bad_media", "clock");
    }

    @ParameterizedTest
    @CsvSource({"mpegts, 0, 20", "mpegts, 0, 2", "mpegts, 500, 20", "vob, 0, 20"})
    void aJoinToAMuchLowerBitRateIsFound(String format, int firstClock, int secondSeconds) {
        String encoding = " -c:v mpeg2video -an -f " + format;
        bench.ffmpeg(SCROLLING + "-q:v 1 -qmin 1 -g 2 -output_ts_offset " + firstClock + encoding + " rich");
        bench.ffmpeg("-f lavfi -i color=s=32x32 -t " + secondSeconds + encoding + " poor");
        bench.shell("cat rich poor >joined");

        for (int number : List.of(10, 40, 60, 70)) {
            assertThat(preview("joined", "'at_ms': " + number * 40)).isEqualTo(number * 40L);
            assertShowsFrame("rich", number);
        }
        attempt("joined", 4000).assertFailedWithoutWriting("bad_media", "clock");
        bench.run(
                        "preview",
                        "'source': 'b/joined', 'output': 'b/never', 'max_side': 100, 'at_ms': 4000, 'keyframe': true")
                .assertFailedWithoutWriting("bad_media", "clock");
    }

    @ParameterizedTest
    @CsvSource({"mpegts, 0", "mpegts, 500", "vob, 0"})
    void theLengthsOfJoinedRecordingsAreAddedUp(String format, int firstClock) {
        bench.ffmpeg(SCROLLING + "-output_ts_offset " + firstClock + " -f " + format + " first");
        bench.ffmpeg("-f lavfi -i color=s=352x288 -f lavfi -i sine -t 5 -f " + format + " second");
        bench.shell("cat first second first >joined");

        JsonNode probed = bench.run("probe", "'source': 'b/joined'").result();
        assertThat(probed.path("duration_ms").asInt()).isBetween(10_900, 11_100);
    }

    private static void join(String format, int firstClock, int secondClock) {
        String encoding = "-f lavfi -i color=s=64x64 -f lavfi -i sine=%d -t %d -output_ts_offset %d -f %s %s";
        bench.ffmpeg(encoding.formatted(440, 7, firstClock, format, "first"));
        bench.ffmpeg(encoding.formatted(880, 4, secondClock, format, "second"));
        bench.shell("cat first second >joined");
    }

    @ParameterizedTest
    @CsvSource({"mpegts, 0, 0", "mpegts, 500, 0", "mpegts, 0, 500", "vob, 0, 0"})
    void joinedRecordingsGetNoPlaylistOrStoryboard(String format, int firstClock, int secondClock) {
        join(format, firstClock, secondClock);

        for (String wanted : List.of(
                "'m3u8'",
                "'m3u8', 'variant': 64",
                "'ts', 'variant': 64, 'segment': 1",
                "'vtt'",
                "'jpeg', 'sheet': 0")) {
            bench.run("stream", "'source': 'b/joined', 'output': 'b/never', 'format': " + wanted)
                    .assertFailedWithoutWriting("bad_media", "joined");
            bench.run("stream", "'source': 'b/first', 'output': 'b/part', 'format': " + wanted)
                    .result();
            assertThat(bench.read("part")).isNotEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"mpegts, 0", "mpegts, 6000", "mpegts, 9000", "vob, 0", "vob, 6000", "vob, 9000"})
    void soundGoesOnWhereTheClockStartsAgain(String format, int startMs) {
        join(format, 0, 0);

        bench.run(
                        "transcode",
                        "'source': 'b/joined', 'output': 'b/out.opus', 'length_ms': 30000, 'start_ms': " + startMs)
                .result();
        assertThat(startMs + 1000 * Double.parseDouble(bench.ffprobe("out.opus", "format=duration")))
                .isBetween(10_900.0, 11_100.0);
    }

    @ParameterizedTest
    @CsvSource({"500, 0", "0, 500"})
    void aJoinIsNotTakenForALongSilence(int firstClock, int secondClock) {
        join("mpegts", firstClock, secondClock);

        bench.run("transcode", "'source': 'b/joined', 'output': 'b/never.opus', 'length_ms': 30000")
                .assertFailedWithoutWriting("bad_media", "joined");
    }

    @Test
    void smallFramesOfMpeg1HaveTheirOwnTimes() {
        bench.ffmpeg("-f lavfi -i color=s=176x144,geq=lum=40+N*6:cb=128:cr=128 -t 1 -q:v 2 small.mpg");

        for (int number = 0; number < 24; number++) {
            assertThat(preview("small.mpg", "'at_ms': " + (number * 40 + 20))).isEqualTo(number * 40L);
            assertThat(brightness()).isBetween(38 + number * 6, 42 + number * 6);
        }
    }

    @ParameterizedTest
    @CsvSource({"matroska, 100, 0", "mp4, 0, 4", "mpegts, 0, 4", "matroska, 0, 4"})
    void theLengthCountsFromTheFirstFrameAsTimesDo(String format, int clock, int videoDelay) {
        bench.ffmpeg("-f lavfi -i sine=d=%d -itsoffset %d -f lavfi -i color=s=64x64:d=3 -vsync passthrough"
                        .formatted(videoDelay + 3, videoDelay)
                + " -output_ts_offset %d -f %s late".formatted(clock, format));

        bench.run("stream", "'source': 'b/late', 'output': 'b/cues.vtt'").result();
        assertThat(bench.shell("grep -e '-->' cues.vtt | tail -1")).matches(".* 00:00:0(2\\.9|3\\.0)..");
        attempt("late", 3500).assertFailedWithoutWriting("bad_arguments", "past the end");
    }

    @Test
    void proresKeepsItsTransparency() {
        bench.ffmpeg("-i scene.jpg -vf format=rgba,colorchannelmixer=aa=0.5 -c:v prores_ks -profile:v 4444 clear.mov");
        bench.ffmpeg("-i clear.mov -vf scale=176:144 -pix_fmt rgba clear.png");
        preview("clear.mov", "'at_ms': 0");
        bench.over("red", "out.png").assertLooksLike(bench.over("red", "clear.png"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cat scene.jpg inner.mp4",
                "cat scene.jpg scene.jpg; printf MotionPhoto_Data; cat inner.mp4; printf 'SEFHk\\0\\0\\0\\2\\0\\0\\0SEFT'",
                "heif-enc scene.jpg -o scene.heic >&2; cat scene.heic header inner.mp4"
            })
    void findsTheClipInAMotionPhoto(String layout) {
        bench.ffmpeg(SCROLLING + "inner.mp4");
        var header = ByteBuffer.allocate(8).putInt(8 + bench.read("inner.mp4").length);
        bench.write("header", header.put("mpvd".getBytes(ISO_8859_1)).array());
        bench.shell("(" + layout + ") >motion");

        assertThat(preview("motion", "'at_ms': 1000")).isEqualTo(1000);
        assertShowsFrame("inner.mp4", 25);
        assertThat(bench.run("transcode", "'source': 'b/motion', 'output': 'b/out.mp3', 'length_ms': 200")
                        .contentTypes())
                .containsExactly("audio/mpeg");
        assertThat(bench.run("probe", "'source': 'b/motion'").printed()).contains("picture");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mjpeg", "mpeg4"})
    void anAviThatIsCutShortFails(String codec) {
        bench.ffmpeg(SCROLLING + "-c:v " + codec + " whole.avi");
        bench.derive("whole.avi", "cut", Forgery::firstHalf);
        attempt("cut", 2800).assertFailedWithoutWriting("bad_media", "truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"libx264", "mpeg2video"})
    void aTransportStreamThatLacksPacketsFails(String codec) {
        bench.ffmpeg(SCROLLING + "-an -q:v 2 -c:v " + codec + " whole.ts");
        bench.shell("(head -c $((188 * 12)) whole.ts; tail -c +$((188 * 16 + 1)) whole.ts) >holed");
        attempt("holed", 200).assertFailedWithoutWriting("bad_media", "corrupt");
    }

    private static Workbench.Ran attempt(String source, long atMs) {
        return bench.run(
                "preview", "'source': 'b/" + source + "', 'output': 'b/never', 'max_side': 100, 'at_ms': " + atMs);
    }
}
