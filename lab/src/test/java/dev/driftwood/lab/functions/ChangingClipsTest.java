package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.driftwood.testing.ExpectedToFail;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parameters, size, shape and colours belong to each frame, and not to the first of a clip or of a part. */
class ChangingClipsTest extends NumberedClips {
    private static final int[] GREEN = {32, 192, 64};
    private static final int PIECES = 4;
    private static final String HEVC = "libx265 -preset ultrafast -x265-params log-level=none:pools=none:open-gop=0";

    /** A second of green, with a white square in its middle. */
    private static String square(String size, String matrix, String range) {
        return ("-f lavfi -i 'color=0x20C040:%s:r=25:d=1,format=rgb24,drawbox=iw/2-20:ih/2-20:40:40:white:fill'"
                        + " -vf scale=out_color_matrix=%s:out_range=%s,format=yuv420p -colorspace %2$s -color_range %3$s -threads 1 ")
                .formatted(size, matrix, range);
    }

    private void join(List<String> pieces, String clip) {
        bench.shell("printf 'file %s\\n' " + String.join(" ", pieces) + " >list");
        bench.shell("ffmpeg -nostdin -v fatal -y -f concat -i list -c copy " + clip);
    }

    /** Every function that shows a frame gives a file of its own. */
    private List<String> makeMovies(String clip, int lengthMs) {
        String arguments = "'source': 'b/" + clip + "', 'max_side': 160, 'output': ";
        bench.runWorkflow("convert", arguments + "'b/converted.mp4'").printed();
        bench.run("preview", arguments + "'b/excerpt.mp4', 'length_ms': " + lengthMs)
                .printed();
        new Player(bench).watch(clip);
        return List.of("converted.mp4", "excerpt.mp4", "whole.ts");
    }

    /** As FFmpeg decodes it from the start, at its own size and with square pixels. */
    private Pixels shownAt(String file, int frame) {
        return bench.render(
                "-i %s -an -fps_mode passthrough -autoscale 0 -vf trim=start=%dms,scale=iw*sar:ih,format=rgb24"
                        .formatted(file, Math.max(0, frame * FRAME_MS - FRAME_MS / 4)));
    }

    private static void assertIsSquareOnGreen(Pixels shown, String what) {
        String[] size = shown.size().split("x", -1);
        int width = Integer.parseInt(size[0]);
        int height = Integer.parseInt(size[1]);
        long across = IntStream.range(0, width)
                .filter(x -> shown.at(x, height / 2)[0] > 150)
                .count();
        long down = IntStream.range(0, height)
                .filter(y -> shown.at(width / 2, y)[0] > 150)
                .count();
        assertThat(across).as("the square's width in " + what).isGreaterThan(10).isCloseTo(down, within(3L));
        int[] ground = shown.at(width / 2, height / 2 - (int) (down * 0.8));
        for (int c = 0; c < GREEN.length; c++) {
            assertThat(ground[c]).as("the colour in " + what).isCloseTo(GREEN[c], within(8));
        }
    }

    private static String any(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    @ParameterizedTest
    @CsvSource({
        "1, libx264, mkv",
        "2, libx264 -profile:v baseline, ts",
        "3, libx264, mp4",
        "4, " + HEVC + ", ts",
        "5, libvpx-vp9, webm",
        "6, mpeg2video -q:v 2 -bf 2, ts"
    })
    void everyPieceOfAJoinedClipKeepsItsShapeAndColours(long seed, String encoder, String container) {
        var random = new Random(seed);
        var pieces = new ArrayList<String>();
        for (int i = 0; i < PIECES; i++) {
            pieces.add(i + (container.equals("webm") ? ".webm" : ".ts"));
            String size = i % 2 == 0 ? any(random, "160x96", "320x192") : any(random, "96x160", "128x128", "320x96");
            String range = encoder.startsWith("mpeg2") ? "tv" : any(random, "tv", "pc");
            bench.ffmpeg(
                    square(size, i % 2 == 0 ? "bt709" : "smpte170m", range) + "-c:v " + encoder + " " + pieces.get(i));
        }
        join(pieces, "clip." + container);

        for (String movie : makeMovies("clip." + container, 1000 * PIECES)) {
            for (int i = 0; i < PIECES; i++) {
                assertIsSquareOnGreen(shownAt(movie, 25 * i + 12), "piece " + i + " of " + movie);
            }
        }
        for (int i = 0; i < PIECES; i++) {
            preview("clip." + container, "'at_ms': " + (1000 * i + 500)).printed();
            assertIsSquareOnGreen(bench.render("-i out.png"), "a still of piece " + i);
        }
    }

    @Test
    void anAnimationHasBarsBesideAFrameOfAnotherShape() {
        bench.ffmpeg(square("160x96", "bt709", "tv") + "wide.ts");
        bench.ffmpeg(square("96x160", "bt709", "tv") + "tall.ts");
        join(List.of("wide.ts", "tall.ts"), "clip.mkv");

        bench.run(
                        "preview",
                        "'source': 'b/clip.mkv', 'output': 'b/out.webp', 'max_side': 160, 'length_ms': 2000, 'fps': 1")
                .printed();

        bench.shell("webpmux -get frame 2 out.webp -o second.webp");
        assertThat(bench.shell("convert second.webp -format '%[fx:p{4,48}.g < 0.1]' info:"))
                .isEqualTo("1");
    }

    @Test
    void mpeg4MayChangeItsSize() {
        bench.ffmpeg(square("160x96", "bt709", "tv") + "-c:v mpeg4 -bf 2 wide.ts");
        bench.ffmpeg(square("96x160", "bt709", "tv") + "-c:v mpeg4 -bf 2 tall.ts");
        join(List.of("wide.ts", "tall.ts"), "clip.ts");

        var ran = bench.runWorkflow("convert", "'source': 'b/clip.ts', 'output': 'b/out.mp4', 'max_side': 160");

        assertThat(ran.result().path("frames").asInt()).isEqualTo(50);
    }

    /** The B-frames that follow the change are shown before it, and refer to the frame before those. */
    @Test
    void aBroadcastMayWidenAtAnOpenGroup() {
        bench.ffmpeg(NUMBERED + "-c:v mpeg2video -aspect 4:3" + WITH_B_FRAMES + " narrow.ts");
        String stream = new String(bench.read("narrow.ts"), ISO_8859_1);
        String header = "\0\0\1\263\10\0\100";
        int middle = stream.length() / 2;
        String widened = stream.substring(middle).replace(header + "\43", header + "\63");
        bench.write("clip.ts", (stream.substring(0, middle) + widened).getBytes(ISO_8859_1));

        bench.runWorkflow("convert", "'source': 'b/clip.ts', 'output': 'b/out.mp4', 'max_side': 128")
                .printed();

        assertThat(bench.ffprobe("out.mp4", "stream=nb_frames")).isEqualTo("100");
        assertThat(shownAt("out.mp4", 0).at(40, 1)[1])
                .as("the top of the first frame")
                .isGreaterThan(10);
        assertThat(shownAt("out.mp4", 99).at(4, 1)[1])
                .as("a bar above the last")
                .isLessThan(10);
        assertThat(shownAt("out.mp4", 99).at(4, 32)[1]).isGreaterThan(200);
    }

    /** As a bare stream, whose encoder was started again after a second, and gave its sets only at each start. */
    private void recordWithSetsOnce(String encoder, String format, String second) {
        var whole = new StringBuilder();
        for (String options : List.of("-t 1 -crf 12", second)) {
            bench.ffmpeg(
                    "-f lavfi -i testsrc2=s=128x64:r=25:d=6 -threads 1 -g 25 -sc_threshold 0 -bf 0 -c:v %s %s -f %s piece"
                            .formatted(encoder, options, format));
            var seen = new HashSet<Integer>();
            for (String unit : new String(bench.read("piece"), ISO_8859_1).split("\0?\0\0\1", -1)) {
                int type = unit.isEmpty() ? 0 : format.equals("hevc") ? unit.charAt(0) >> 1 : unit.charAt(0) & 31;
                boolean isSet = format.equals("hevc") ? type >= 32 && type <= 34 : type == 7 || type == 8;
                if (!unit.isEmpty() && (seen.add(type) || !isSet)) {
                    whole.append("\0\0\0\1").append(unit);
                }
            }
        }
        bench.write("bare", whole.toString().getBytes(ISO_8859_1));
        bench.shell("ffmpeg -nostdin -v fatal -y -r 25 -f " + format + " -i bare -c copy once.mp4");
    }

    private void assertShowsFfmpegsFrame(String clip) {
        preview(clip, "'at_ms': 5500").printed();
        assertThat(bench.render("-i out.png").likenessDb(shownAt(clip, 137)))
                .as("likeness to FFmpeg's")
                .isGreaterThan(24);
    }

    @ParameterizedTest
    @CsvSource({
        "libx264 -profile:v baseline, h264, -crf 30, mp4",
        "libx264, h264, -crf 30, mkv",
        "libx264, h264, -crf 30 -vf transpose, mp4",
        HEVC + ":bframes=0, hevc, -vf transpose, mp4"
    })
    void setsThatAreGivenOnceHoldForLaterKeyframes(String encoder, String format, String second, String container) {
        recordWithSetsOnce(encoder, format, second);
        bench.ffmpeg("-i once.mp4 -c copy clip." + container);

        assertShowsFfmpegsFrame("clip." + container);
        preview("clip." + container, "'at_ms': 5000, 'keyframe': true").printed();
        assertThat(bench.render("-i out.png").likenessDb(shownAt("once.mp4", 125)))
                .isGreaterThan(24);
        new Player(bench).watch("clip." + container);
        assertThat(shownAt("whole.ts", 162).likenessDb(shownAt("once.mp4", 162)))
                .isGreaterThan(24);
    }

    private void recordWithFirstSetsOnlyInTheHeader(String encoder, String second) {
        recordWithSetsOnce(encoder, "h264", second);
        String clip = new String(bench.read("once.mp4"), ISO_8859_1);
        // The first frame's two sets become filler.
        clip = clip.replaceFirst("(?s)(mdat\0\0\0.)g", "$1\u000C")
                .replaceFirst("(?s)(mdat.{8,60}?\0\0\0.)h", "$1\u000C");
        bench.write("clip.mp4", clip.getBytes(ISO_8859_1));
    }

    @Test
    @ExpectedToFail(issue = "Parameter sets that change once can be forgotten", with = "likeness to FFmpeg's")
    void evenIfOnlyTheHeaderHasTheFirstOnes() {
        recordWithFirstSetsOnlyInTheHeader("libx264 -profile:v baseline", "-crf 30");

        assertShowsFfmpegsFrame("clip.mp4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"libx264 -profile:v baseline", "libx264"})
    void convertCarriesSuchSetsFromPartToPart(String encoder) {
        recordWithFirstSetsOnlyInTheHeader(encoder, "-crf 30 -vf loop=2:150");

        bench.runWorkflow("convert", "'source': 'b/clip.mp4', 'output': 'b/out.mp4', 'max_side': 128")
                .printed();

        assertThat(shownAt("out.mp4", 437).likenessDb(shownAt("clip.mp4", 437))).isGreaterThan(24);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cropped.mkv", "cropped.mp4"})
    void theSizeForShowingIsThatOfWhatACropLeaves(String clip) {
        bench.ffmpeg(square("160x96", "bt709", "tv") + "whole.mp4");
        bench.derive("whole.mp4", "cropped.mp4", whole -> Forgery.mp4CroppedTo(whole, 96, 96));
        bench.ffmpeg("-i whole.mp4 -c copy -write_crc32 0 -aspect 1:1 whole.mkv");
        bench.derive("whole.mkv", "cropped.mkv", whole -> Forgery.matroskaCroppedAtItsSides(whole, 32));

        assertThat(probe(clip).toString()).contains("\"width\":96,\"height\":96");
        preview(clip, "'at_ms': 0").printed();
        assertIsSquareOnGreen(bench.render("-i out.png"), "a still");
        for (String movie : makeMovies(clip, 1000)) {
            assertThat(shownAt(movie, 0).size()).isEqualTo("96x96");
            assertIsSquareOnGreen(shownAt(movie, 0), movie);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"mp4", "mkv"})
    void coloursThatOnlyTheContainerNamesCount(String container) {
        bench.ffmpeg(square("160x96", "smpte170m", "pc") + "-f rawvideo planes");
        bench.ffmpeg("-f rawvideo -s 160x96 -i planes unnamed.mp4");
        bench.ffmpeg(
                "-i unnamed.mp4 -c copy -colorspace smpte170m -color_primaries bt709 -color_trc bt709 -color_range pc clip."
                        + container);

        for (String movie : makeMovies("clip." + container, 1000)) {
            assertIsSquareOnGreen(shownAt(movie, 12), movie);
        }
    }
}
