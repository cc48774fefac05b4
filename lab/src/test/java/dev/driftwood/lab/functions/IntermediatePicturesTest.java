package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.bench.peer.Psnr;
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

/** What a thumbnail is made of while intermediates are on, and what it loses by that. */
class IntermediatePicturesTest {
    private static final double MOST_LOST_DB = 0.35;

    private static Workbench direct;
    private static Workbench reusing;

    @BeforeAll
    static void makePhotos(@TempDir Path folder) {
        direct = new Workbench(folder);
        reusing = direct.withReuse();
        Photos.write(direct.file("photo.jpg"), 1, 2 << 20);
        direct.shell("cp photo.jpg unnamed; heif-enc -q 60 -p preset=ultrafast photo.jpg -o photo.heic");
        direct.shell("heif-convert photo.heic photo.png");
        Photos.writeHeic(direct.file("turned.heic"), 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {160, 350, 450, 1080, 1920, 2048})
    void itLosesLittleAtAnySizeThatItServes(int side) {
        assertThat(usesIntermediate("photo.heic", "'max_side': " + side)).isTrue();

        assertLosesLittleOf("photo.png");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'width': 333",
                "'width': 301, 'height': 77, 'fit': 'cover', 'gravity': 'south'",
                "'max_side': 200, 'crop': [0.3, 0.1, 0, 0.2], 'rotate': 90"
            })
    void aFramingShowsTheSamePartAtTheSameSize(String options) {
        assertThat(usesIntermediate("turned.heic", options)).isTrue();

        assertThat(direct.ffprobe("reusing.jpg", "stream=width,height"))
                .isEqualTo(direct.ffprobe("direct.jpg", "stream=width,height"));
        assertThat(Psnr.between(direct.read("reusing.jpg"), direct.read("direct.jpg")))
                .isGreaterThan(35);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'max_side': 320, 'direct': true",
                "'max_side': 320, 'quality': 95",
                "'max_side': 1950",
                "'height': 1500",
                "'max_side': 320, 'crop': [0.45, 0.45, 0.45, 0.45]"
            })
    void whatNeedsMoreDetailIsMadeOfTheSource(String options) {
        assertThat(usesIntermediate("photo.heic", options)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"photo.jpg", "unnamed"})
    void soIsAJpegWhateverItsName(String source) {
        assertThat(usesIntermediate(source, "'max_side': 320")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"thumbnail, photo.heic, quality, 80", "contact_sheet, list.json, live_state_kib, 0"})
    void soIsALosslessResult(String function, String source, String option, int value) {
        direct.shell("echo '[\"b/photo.heic\"]' >list.json");
        String arguments = "'source': 'b/%s', 'max_side': 320, '%s': %d, 'output': ".formatted(source, option, value);

        direct.run(function, arguments + "'b/direct.png'").printed();
        reusing.run(function, arguments + "'b/reusing.png'").printed();

        assertThat(Arrays.mismatch(direct.read("reusing.png"), direct.read("direct.png")))
                .isEqualTo(-1);
    }

    @Test
    void aPhotoWithACaptionLosesNoMoreThanAnother() {
        direct.shell("seq 1000 1299 | xargs -n 50 >caption");
        direct.ffmpeg("-i photo.png -vf " + drawText("caption") + ":box=1 -c:v mjpeg -q:v 1 captioned.jpg");
        direct.shell("heif-enc -q 60 -p preset=ultrafast captioned.jpg -o captioned.heic");
        direct.shell("heif-convert captioned.heic captioned.png");

        var _ = usesIntermediate("captioned.heic", "'max_side': 1080");
        assertLosesLittleOf("captioned.png");
    }

    /** As a fence or a shelf of books has. */
    @Test
    void aPhotoWithManyEdgesIsNotTakenForText() {
        direct.ffmpeg("-i photo.png -vf drawbox=0:0:iw:ih/4:0xC0C0C0:fill,drawgrid=0:0:24:ih:0x383838:8 fence.png");
        direct.shell("heif-enc -q 60 -p preset=ultrafast fence.png -o fence.heic; heif-convert fence.heic fence.png");

        assertThat(usesIntermediate("fence.heic", "'max_side': 1080")).isTrue();
        assertLosesLittleOf("fence.png");
    }

    @Test
    void soIsADrawingOrAPictureWithTransparencyOrFewPixels() {
        direct.ffmpeg("-i photo.jpg -vf crop=iw:400,format=rgba,colorchannelmixer=aa=0.5 clear.png");
        direct.ffmpeg("-i photo.jpg -vf crop=1000:600 few.png");
        direct.ffmpeg("-i few.png -vf pad=3000:2000 drawing.png");

        assertThat(List.of("clear.png", "few.png", "drawing.png")).allSatisfy(source -> {
            assertThat(direct.read(source)).hasSizeGreaterThan(512 << 10);
            assertThat(usesIntermediate(source, "'max_side': 320")).isFalse();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {320, 1080})
    void aPictureOfTextLosesNoMoreThanAPhoto(int side) {
        direct.shell("seq 1000 5000 | xargs -n 50 >text");
        direct.ffmpeg("-f lavfi -i color=white:s=2880x1200,format=rgb24 -frames:v 1 -vf " + drawText("text")
                + " screenshot.tif");
        var _ = usesIntermediate("screenshot.tif", "'max_side': " + side);

        assertThat(direct.read("screenshot.tif")).hasSizeGreaterThan(512 << 10);
        assertLosesLittleOf("screenshot.tif");
    }

    private static String drawText(String file) {
        return "drawtext=fontsize=26:fontfile=/usr/share/fonts/truetype/dejavu/DejaVuSans-Bold.ttf:textfile=" + file;
    }

    private static void assertLosesLittleOf(String source) {
        Path original = direct.file(source);
        assertThat(Psnr.toOriginal(direct.read("reusing.jpg"), original))
                .isGreaterThan(Psnr.toOriginal(direct.read("direct.jpg"), original) - MOST_LOST_DB);
    }

    @Test
    void aDamagedPhotoFailsAsItDoesWithoutReuse() {
        direct.derive("photo.heic", "cut.heic", bytes -> Arrays.copyOf(bytes, bytes.length / 2));

        reusing.run("thumbnail", "'source': 'b/cut.heic', 'output': 'b/x.jpg', 'max_side': 320")
                .assertFailedWithoutWriting("bad_media", "b/cut.heic");
    }

    /** Makes the thumbnail in both ways, and says whether their bytes differ. */
    private static boolean usesIntermediate(String source, String options) {
        String arguments = "'source': 'b/" + source + "', " + options + ", 'output': ";
        direct.run("thumbnail", arguments + "'b/direct.jpg'").printed();
        reusing.run("thumbnail", arguments + "'b/reusing.jpg'").printed();
        return !Arrays.equals(direct.read("direct.jpg"), direct.read("reusing.jpg"));
    }
}
