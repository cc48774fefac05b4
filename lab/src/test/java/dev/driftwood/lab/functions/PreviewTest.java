package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreviewTest {
    /** At 25 frames a second. It scrolls so fast that no frame looks like its neighbours. */
    private static final String SCROLLING = "-framerate 25 -i scene.jpg -vf format=yuv420p,loop=-1:1,scroll=h=0.037";

    private static final String X265 = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none";

    private static Workbench bench;

    @BeforeAll
    static void makeClip(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 2, 480);
        bench.ffmpeg("-i landscape.jpg -vf drawbox=40:30:120:200:white:fill -q:v 2 scene.jpg");
        bench.ffmpeg("-f lavfi -i sine " + SCROLLING + " -t 4 -g 40 -x264-params b-adapt=0:scenecut=0 clip.mp4");
    }

    private static long preview(String source, String options) {
        return bench.runLikeNative("preview", "'source': 'b/" + source + "', " + options, "out.jpg")
                .result()
                .path("at_ms")
                .asLong();
    }

    private static Pixels frame(String source, long number, String size) {
        return bench.render("-i " + source + " -vf 'select=eq(n\\," + number + "),scale=" + size + "'");
    }

    @ParameterizedTest
    @CsvSource({"0, 6, 0", "0.5, 6, 1000", "1.5, 6, 2000", "0.2, 0.8, 400", "9, 12, 4000"})
    void aDarkStartCanBePassedOver(double darkSeconds, double seconds, long atMs) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=64x48:d=" + seconds + " -vf 'lutyuv=16:128:128:enable=lt(t\\,"
                + darkSeconds + ")' fading.mp4");

        assertThat(preview("fading.mp4", "'max_side': 64, 'skip_dark': true")).isEqualTo(atMs);
    }

    @Test
    void severalFramesMakeASheet() {
        preview("clip.mp4", "'max_side': 240, 'frames_at_ms': [2500, 40]");

        Pixels expected = bench.render("-i clip.mp4 -filter_complex '[0]split[a][b];"
                + "[a]select=eq(n\\,62),setpts=0,scale=240:160[left];[b]select=eq(n\\,1),setpts=0,scale=240:160[right];"
                + "[left][right]hstack,pad=480:240:0:40:0x202020'");
        bench.djpeg("out.jpg").assertLooksLike(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 39, 40, 90, 130, 1559, 1599, 1600, 1640, 2500, 3999})
    void showsTheFrameThatIsOnScreenAtThatTime(int atMs) {
        int number = atMs / 40;
        assertThat(preview("clip.mp4", "'max_side': 240, 'at_ms': " + atMs)).isEqualTo(number * 40L);
        Pixels preview = bench.djpeg("out.jpg");
        preview.assertLooksLike(frame("clip.mp4", number, "240:160"));
        assertThat(preview.likenessDb(frame("clip.mp4", Math.abs(number - 1), "240:160")))
                .isLessThan(25);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-profile:v baseline -movflags +faststart",
                "-movflags frag_keyframe+empty_moov",
                "-pix_fmt yuv444p",
                "-pix_fmt yuv422p10le",
                "-pix_fmt yuvj420p",
                "-colorspace bt709",
                "-flags +ildct+ilme",
                "-x264-params open-gop=1:b-adapt=0"
            })
    void decodesEveryKindOfH264(String options) {
        bench.ffmpeg(SCROLLING + " -t 1 -g 10 " + options + " kind.mp4");
        for (int number : List.of(13, 19)) {
            assertThat(preview("kind.mp4", "'max_side': 240, 'at_ms': " + number * 40))
                    .isEqualTo(number * 40L);
            bench.djpeg("out.jpg").assertLooksLike(frame("kind.mp4", number, "240:160"));
        }
    }

    /** HEVC's groups of pictures are open, so frame 19 follows keyframe 20 in the file. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "-c:v libx264 kind.mkv",
                "-c:v libx264 kind.mov",
                X265 + ":b-adapt=0 -tag:v hvc1 kind.mov",
                X265 + ":b-adapt=0:temporal-layers=1 -pix_fmt yuv420p10le -colorspace bt709 kind.mp4",
                X265 + " -pix_fmt yuv444p12le -movflags frag_keyframe+empty_moov kind.mp4",
                X265 + " -pix_fmt gray kind.mkv",
                "-c:v libvpx -b:v 2M kind.webm",
                "-c:v libvpx-vp9 -cpu-used 8 -color_range pc -live 1 kind.webm",
                "-c:v libvpx-vp9 -cpu-used 8 -pix_fmt yuv420p10le -colorspace smpte240m kind.mp4",
                "-c:v libaom-av1 -cpu-used 8 -usage realtime kind.webm",
                "-c:v libaom-av1 -cpu-used 8 -usage realtime -pix_fmt yuv420p10le kind.mp4"
            })
    void decodesEveryCodecInEveryContainer(String encoding) {
        bench.ffmpeg(SCROLLING + " -t 1 -g 10 " + encoding);
        String clip = encoding.substring(encoding.lastIndexOf(' ') + 1);
        for (int number : List.of(13, 19, 24)) {
            assertThat(preview(clip, "'max_side': 240, 'at_ms': " + (number * 40 + 39)))
                    .isEqualTo(number * 40L);
            bench.djpeg("out.jpg").assertLooksLike(frame(clip, number, "240:160"));
        }
    }

    /** Frame N appears at 4 N² ms, and B-frames put the packets' own durations on the wrong frames. */
    @ParameterizedTest
    @ValueSource(strings = {"slowing.mp4", "slowing.mkv"})
    void followsAFrameRateThatVaries(String clip) {
        bench.ffmpeg(SCROLLING + ",settb=1/1000,setpts=4*N*N -vsync passthrough -enc_time_base 1:1000 -frames:v 20"
                + " -x264-params b-adapt=0:scenecut=0 " + clip);
        for (int number : List.of(9, 10, 11, 12)) {
            long appears = 4L * number * number;
            assertThat(preview(clip, "'max_side': 240, 'at_ms': " + (appears + 8L * number + 3)))
                    .isEqualTo(appears);
            bench.djpeg("out.jpg").assertLooksLike(frame(clip, number, "240:160"));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "790, 0", "810, 1600", "1600, 1600", "2390, 1600", "3000, 3200", "3990, 3200"})
    void givesTheNearestKeyframeIfAsked(int atMs, int keyframeMs) {
        bench.ffmpeg("-i clip.mp4 -c copy -an clip.mkv");
        for (String clip : List.of("clip.mp4", "clip.mkv")) {
            assertThat(preview(clip, "'max_side': 240, 'keyframe': true, 'at_ms': " + atMs))
                    .isEqualTo(keyframeMs);
            bench.djpeg("out.jpg").assertLooksLike(frame(clip, keyframeMs / 40, "240:160"));
        }
    }

    /** Without its table of keyframes, an MP4 file says that every frame is one. */
    @Test
    void doesNotStartFromAFrameThatOnlyTheContainerCallsAKeyframe() {
        bench.ffmpeg(SCROLLING + " -t 1 -g 10 " + X265 + " honest.mp4");
        bench.derive(
                "honest.mp4",
                "lying.mp4",
                file -> ByteBuffer.wrap(file)
                        .put(lastIndexOf(file, "stss"), "free".getBytes(StandardCharsets.ISO_8859_1))
                        .array());
        assertThat(preview("lying.mp4", "'max_side': 240, 'at_ms': 600")).isEqualTo(600);
        bench.djpeg("out.jpg").assertLooksLike(frame("honest.mp4", 15, "240:160"));
    }

    /** The scene's white is put at 203 nits. Below half of that, the result must be the scene again. */
    @ParameterizedTest
    @CsvSource({"smpte2084, bt2020", "arib-std-b67, bt2020", "bt709, bt2020", "bt709, smpte432"})
    void hdrAndWideGamutsComeOutInTheColoursOfTheScene(String transfer, String primaries) {
        bench.ffmpeg("-i scene.jpg -vf format=gbrp,colorchannelmixer=rr=0.72:gg=0.72:bb=0.72 dim.png");
        bench.ffmpeg("-i dim.png -vf zscale=tin=bt709:pin=bt709:t=%s:p=%s:m=2020_ncl:r=tv:npl=203,format=yuv420p10le "
                        .formatted(transfer, primaries)
                + X265 + " -crf 10 wide.mp4");
        preview("wide.mp4", "'max_side': 120");
        Pixels scene = bench.render("-i dim.png -vf scale=120:80");
        double unconverted = bench.render("-i wide.mp4 -vf scale=120:80").likenessDb(scene);
        assertThat(bench.djpeg("out.jpg").likenessDb(scene)).isGreaterThan(30);
        assertThat(unconverted).isLessThan(bench.djpeg("out.jpg").likenessDb(scene) + 4);
    }

    @Test
    void highlightsBeyondWhiteStayApart() {
        var brightness = new ArrayList<Integer>();
        // In PQ these are about 200, 400 and 1,000 nits.
        for (int luma : List.of(573, 636, 723)) {
            bench.ffmpeg("-f lavfi -i color=s=64x64,format=yuv420p10le,lutyuv=y=" + luma
                    + ",setparams=color_trc=smpte2084:color_primaries=bt2020:colorspace=bt2020nc -frames:v 1 " + X265
                    + " -color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc bright.mp4");
            preview("bright.mp4", "'max_side': 16");
            brightness.add(bench.djpeg("out.jpg").samples().max().orElseThrow());
        }
        assertThat(brightness).isSorted().doesNotHaveDuplicates().allMatch(value -> value > 220);
    }

    @ParameterizedTest
    @CsvSource({"90, 160:240", "180, 240:160", "270, 160:240"})
    void showsAClipThatWasRecordedSidewaysUpright(int degrees, String size) {
        bench.rotate("clip.mp4", degrees, "edited.mp4");
        assertThat(preview("edited.mp4", "'max_side': 240")).isZero();
        bench.djpeg("out.jpg").assertLooksLike(frame("edited.mp4", 0, size));
    }

    @ParameterizedTest
    @CsvSource({"-i clip.mp4 -aspect 3:1, 240:80", "-ss 0.8 -i clip.mp4, 240:160"})
    void showsAClipAsAPlayerWould(String edit, String size) {
        bench.ffmpeg(edit + " -c copy edited.mp4");
        assertThat(preview("edited.mp4", "'max_side': 240")).isZero();
        bench.djpeg("out.jpg").assertLooksLike(frame("edited.mp4", 0, size));
    }

    @Test
    void readsASmallPartOfALargeClip(@TempDir Path folder) {
        var large = new Workbench(folder);
        large.ffmpeg(
                "-f lavfi -i testsrc2=640x360:r=25,noise=alls=40:allf=t -t 6 -g 25 -preset ultrafast -qp 22 large.mp4");
        var ran = large.runLikeNative("preview", "'source': 'b/large.mp4', 'max_side': 240, 'at_ms': 3000", "out.jpg");
        assertThat(ran.bytesRead()).isLessThan(large.file("large.mp4").toFile().length() / 10);
        // This takes two frames of its 150, and a look at the next.
        ran = large.runLikeNative("preview", "'source': 'b/large.mp4', 'max_side': 240, 'at_ms': 3050", "out.jpg");
        assertThat(ran.bytesRead()).isLessThan(large.file("large.mp4").toFile().length() / 10);
    }

    /** The third frame to be decoded is marked as a reference, but only the two B-frames beside it use it. */
    @Test
    void decodesNoFrameThatTheWantedOneDoesNotDependOn() {
        bench.ffmpeg(SCROLLING + ",noise=alls=30:allf=t -frames:v 9 -crf 18 " + X265
                + ":bframes=3:b-adapt=0:scenecut=0:ref=1 pyramid.mp4");
        preview("pyramid.mp4", "'max_side': 480, 'at_ms': 320");
        byte[] expected = bench.read("out.jpg");
        byte[] clip = bench.read("pyramid.mp4");
        int fourth = Integer.parseInt(
                bench.ffprobe("pyramid.mp4", "packet=pos").lines().toList().get(3));
        Arrays.fill(clip, fourth - 200, fourth - 100, (byte) 0x55);
        bench.write("pyramid.mp4", clip);

        preview("pyramid.mp4", "'max_side': 480, 'at_ms': 320");

        assertThat(bench.read("out.jpg")).isEqualTo(expected);
        bench.run("preview", "'source': 'b/pyramid.mp4', 'output': 'b/out', 'max_side': 480, 'at_ms': 40")
                .assertFailedWithoutWriting("bad_media", "b/pyramid.mp4");
    }

    @Test
    void reachesAFrameThatIsHundredsOfFramesFromItsKeyframe(@TempDir Path folder) {
        var far = new Workbench(folder);
        far.ffmpeg("-f lavfi -i color=s=1280x720:r=25 -t 10 -g 1000 -preset ultrafast far.mp4");
        var result = far.runLikeNative("preview", "'source': 'b/far.mp4', 'max_side': 240, 'at_ms': 9000", "out.jpg")
                .result();
        assertThat(result.path("at_ms").asLong()).isEqualTo(9000);
    }

    @Test
    void aFrameThatCouldNeverBeReachedFailsAtOnce(@TempDir Path folder) {
        var far = new Workbench(folder);
        far.ffmpeg("-f lavfi -i color=s=16x16:r=1000 -t 21 -g 100000 -preset ultrafast far.mp4");
        String arguments = "'source': 'b/far.mp4', 'output': 'b/out', 'max_side': 240, 'at_ms': 20500";
        far.run("preview", arguments).assertFailedWithoutWriting("too_large", "keyframe");
        assertThat(far.run("preview", arguments + ", 'keyframe': true")
                        .result()
                        .path("at_ms")
                        .asLong())
                .isZero();
    }

    /** Ten frames a second of twenty-five, across a keyframe. The second excerpt is cut short by the clip's end. */
    @ParameterizedTest
    @CsvSource({"1200, 1000, 10", "3500, 500, 5"})
    void aMovingPreviewShowsTheExcerptAtItsOwnSpeed(int atMs, int lengthMs, int frames) {
        String options = "'source': 'b/clip.mp4', 'max_side': 240, 'length_ms': 1000, 'fps': 10, 'at_ms': " + atMs;
        var result = bench.runLikeNative("preview", options, "moving.webp").result();
        assertThat(result.path("frames").asInt()).isEqualTo(frames);
        assertThat(bench.shell("webpinfo moving.webp | awk '/Duration:/ {n++; ms += $2} END {print n, ms}'"))
                .isEqualTo(frames + " " + lengthMs);
        bench.shell("convert moving.webp -coalesce page-%d.png");
        for (int i : List.of(0, 1, frames / 2, frames - 1)) {
            bench.render("-i page-" + i + ".png").assertLooksLike(frame("clip.mp4", (atMs + 100L * i) / 40, "240:160"));
        }
    }

    @ParameterizedTest
    @CsvSource({"3500, 1000, 500", "2100, 2000, 1900", "2100, 1800, 1800"})
    void itEndsWithItsClipEvenBetweenTwoOfItsFrames(int atMs, int askedMs, int lengthMs) {
        bench.ffmpeg("-y -f lavfi -i testsrc=s=64x48:r=25:d=4 -pix_fmt yuv420p -c:v libvpx short.webm");
        String options = "'source': 'b/short.webm', 'max_side': 64, 'fps': 1, 'at_ms': %d, 'length_ms': %d"
                .formatted(atMs, askedMs);

        var result = bench.runLikeNative("preview", options, "short.webp").result();

        assertThat(result.path("length_ms").asInt()).isEqualTo(lengthMs);
    }

    @Test
    void framesThatAreAlikeCountAsTheOneThatTheyBecome() {
        bench.ffmpeg(
                "-f lavfi -i \"color=s=64x48:r=10:d=2,format=gray,geq=lum='40+80*floor(N/7)'\" -pix_fmt yuv420p -crf 10 steps.mp4");
        String options = "'source': 'b/steps.mp4', 'max_side': 64, 'length_ms': 2000, 'fps': 10";

        var result = bench.runLikeNative("preview", options, "steps.webp").result();

        assertThat(bench.shell("webpinfo steps.webp | grep -c Duration:")).isEqualTo("3");
        assertThat(result.path("frames").asInt()).isEqualTo(3);
    }

    /** The background brightens by two levels a frame, while a dot crosses it. */
    @ParameterizedTest
    @CsvSource({"85, 6", "30, 18"})
    void whatChangesSlowlyIsShownToo(int quality, int tolerance) {
        bench.ffmpeg("-f lavfi -i \"color=s=160x96:r=10:d=5,format=gray,"
                + "geq=lum='if(between(X,2*N,2*N+8)*between(Y,8,16),255,20+2*N)'\" -pix_fmt yuv420p -crf 10 fade.mp4");
        String options = "'source': 'b/fade.mp4', 'max_side': 160, 'length_ms': 5000, 'fps': 10, 'quality': " + quality;
        bench.runLikeNative("preview", options, "fade.webp").result();

        String ofEachFrame = "convert fade.webp -coalesce -format '%[fx:round(255*p{80,64}.g)]\\n' info:";
        List<String> levels = bench.shell(ofEachFrame).lines().toList();
        assertThat(levels).hasSize(50);
        for (int i = 0; i < levels.size(); i++) {
            assertThat(Math.abs(Integer.parseInt(levels.get(i)) - (20 + 2 * i)))
                    .as("the error in frame %d", i)
                    .isLessThanOrEqualTo(tolerance);
        }
    }

    @ParameterizedTest
    @CsvSource({"still.png, png", "still.webp, webp", "still, mjpeg"})
    void aStillHasTheFormatThatItsNameSays(String output, String codec) {
        bench.run("preview", "'source': 'b/clip.mp4', 'max_side': 240, 'output': 'b/" + output + "'")
                .result();
        assertThat(bench.ffprobe(output, "stream=codec_name")).isEqualTo(codec);
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '`', delimiter = '|', textBlock = """
            'output': 'b/never.avif'                     | avif
            'output': 'b/never.jpg', 'length_ms': 1000   | webp
            'output': 'b/never.mov', 'length_ms': 1000   | webp
            'output': 'b/never.mp4'                      | mp4
            'output': 'b/never.mp4', 'length_ms': 60001  | length_ms
            'output': 'b/never.webp', 'length_ms': 10001 | length_ms
            'output': 'b/never.webp', 'fps': 10          | length_ms
            'output': 'b/never.jpg', 'keyframe': 1       | keyframe
            """)
    void whatCannotBeHonouredIsRefused(String options, String named) {
        bench.run("preview", "'source': 'b/clip.mp4', 'max_side': 240, " + options)
                .assertFailedWithoutWriting("bad_arguments", named);
    }

    @Test
    void littleTravelsToTheFirstRead() {
        var ran = bench.run("preview", "'source': 'b/clip.mp4', 'output': 'b/out', 'max_side': 240");
        assertThat(ran.continuationBytes().subList(0, 2)).allMatch(bytes -> bytes < 32 << 10);
    }

    private static int lastIndexOf(byte[] file, String text) {
        return new String(file, StandardCharsets.ISO_8859_1).lastIndexOf(text);
    }

    private static Workbench.Ran attempt(String source, long atMs) {
        return bench.run(
                "preview", "'source': 'b/" + source + "', 'output': 'b/never', 'max_side': 100, 'at_ms': " + atMs);
    }

    @Test
    void aDamagedClipFails() {
        bench.ffmpeg("-i clip.mp4 -an -c copy -movflags +faststart indexed.mp4");
        bench.derive("clip.mp4", "no-index", Forgery::firstHalf);
        attempt("no-index", 0).assertFailedWithoutWriting("bad_media", "b/no-index", "truncated");
        bench.derive("indexed.mp4", "no-frames", Forgery::firstHalf);
        attempt("no-frames", 3500).assertFailedWithoutWriting("bad_media", "b/no-frames", "truncated");
        attempt("no-frames", 3000).assertFailedWithoutWriting("bad_media", "b/no-frames", "truncated");
        bench.derive("indexed.mp4", "garbled", file -> Forgery.garbled(file, 0.15));
        attempt("garbled", 1500).assertFailedWithoutWriting("bad_media", "b/garbled", "corrupt");
    }

    @ParameterizedTest
    @ValueSource(strings = {X265 + " -movflags +faststart whole.mp4", "-c:v libvpx-vp9 -cpu-used 8 whole.webm"})
    void damageInTheNewerFormatsFails(String encoding) {
        bench.ffmpeg(SCROLLING + " -t 2 " + encoding);
        String clip = encoding.substring(encoding.lastIndexOf(' ') + 1);
        bench.derive(clip, "cut", Forgery::firstHalf);
        attempt("cut", 1900).assertFailedWithoutWriting("bad_media", "b/cut", "truncated");
        bench.derive(clip, "garbled", file -> Forgery.garbled(file, 0.7));
        attempt("garbled", 1900).assertFailedWithoutWriting("bad_media", "b/garbled", "corrupt");
    }

    @Test
    void whatIsNoSupportedClipFails() {
        bench.ffmpeg("-i scene.jpg -c:v qtrle other.mov");
        attempt("missing", 0).assertFailedWithoutWriting("not_found", "b/missing");
        attempt("scene.jpg", 0).assertFailedWithoutWriting("bad_media", "b/scene.jpg");
        attempt("other.mov", 0).assertFailedWithoutWriting("bad_media", "no decoder", "qtrle");
        bench.ffmpeg("-i clip.mp4 -vn -c copy sound.m4a");
        attempt("sound.m4a", 0).assertFailedWithoutWriting("bad_media", "no video track");
    }

    @Test
    void aClipThatClaimsTooManyPixelsFails() {
        bench.derive("clip.mp4", "bomb", file -> {
            int description = lastIndexOf(file, "avc1");
            return ByteBuffer.wrap(file)
                    .putInt(description + 28, 60_000 << 16 | 60_000)
                    .array();
        });
        attempt("bomb", 0).assertFailedWithoutWriting("too_large", "60000 x 60000 pixels");
    }

    /** The container's header says 480 x 320, and the first frame's own says 16,384 on each side. */
    @Test
    void aStreamThatIsLargerThanItsContainerSaysFails() {
        bench.ffmpeg("-i scene.jpg -pix_fmt yuv420p -c:v libvpx-vp9 -cpu-used 8 small.webm");
        bench.derive("small.webm", "bomb", file -> {
            int syncCode = lastIndexOf(file, "I\u0083B");
            var bytes = ByteBuffer.wrap(file);
            long colours = bytes.getLong(syncCode + 3) & 0xF000_0000_0FFF_FFFFL;
            return bytes.putLong(syncCode + 3, colours | 0x3FFF_3FFFL << 28).array();
        });
        attempt("bomb", 0).assertFailedWithoutWriting("too_large", "b/bomb");
    }

    @Test
    void aTimeOutsideTheClipFails() {
        attempt("clip.mp4", -1).assertFailedWithoutWriting("bad_arguments", "at_ms");
        attempt("clip.mp4", 4500).assertFailedWithoutWriting("bad_arguments", "at_ms", "lasts 4000 ms");
    }
}
