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

/** What a thumbnail is made of while reuse is on, and what it loses by that. */
class IntermediatePicturesTest {
    private static final double MOST_LOST_DB = 0.35;

    private static Workbench direct;
    private static Workbench reusing;

    @BeforeAll
    static void makePhotos(@TempDir Path folder) {
        direct = new Workbench(folder);
        reusing = direct.withReuse();
        Photos.write(direct.file("photo.jpg"), 1, 2 << 20);
        direct.shell("cp photo.jpg unnamed; exiftool -q -n -Orientation=6 -o turned.jpg photo.jpg");
    }

    @ParameterizedTest
    @CsvSource({"photo.jpg,160", "photo.jpg,350", "photo.jpg,1080", "unnamed,450", "unnamed,1920", "unnamed,2048"})
    void itLosesLittleAtAnySizeThatItServes(String source, int side) {
        assertThat(usesIntermediate(source, "'max_side': " + side)).isTrue();

        assertThat(Psnr.toOriginal(direct.read("reusing.jpg"), direct.file("photo.jpg")))
                .isGreaterThan(Psnr.toOriginal(direct.read("direct.jpg"), direct.file("photo.jpg")) - MOST_LOST_DB);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'width': 333",
                "'width': 301, 'height': 77, 'fit': 'cover', 'gravity': 'south'",
                "'max_side': 200, 'crop': [0.3, 0.1, 0, 0.2], 'rotate': 90"
            })
    void aFramingShowsTheSamePartAtTheSameSize(String options) {
        assertThat(usesIntermediate("turned.jpg", options)).isTrue();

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
                "'max_side': 1100",
                "'height': 1000",
                "'max_side': 320, 'crop': [0.4, 0.4, 0.4, 0.4]"
            })
    void whatNeedsMoreDetailIsMadeOfTheSource(String options) {
        assertThat(usesIntermediate("photo.jpg", options)).isFalse();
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
    void aJpegOfTextLosesNoMoreThanAPhoto(int side) {
        direct.shell("seq 1000 5000 | xargs -n 50 >text");
        direct.ffmpeg("-f lavfi -i color=white:s=2880x1200,format=rgb24 -frames:v 1 -q:v 2 -vf drawtext=textfile=text"
                + ":fontsize=26:fontfile=/usr/share/fonts/truetype/dejavu/DejaVuSans-Bold.ttf screenshot.jpg");
        var _ = usesIntermediate("screenshot.jpg", "'max_side': " + side);

        Path original = direct.file("screenshot.jpg");
        assertThat(Psnr.toOriginal(direct.read("reusing.jpg"), original))
                .isGreaterThan(Psnr.toOriginal(direct.read("direct.jpg"), original) - MOST_LOST_DB);
    }

    @Test
    void aDamagedPhotoFailsAsItDoesWithoutReuse() {
        direct.derive("photo.jpg", "cut.jpg", bytes -> Arrays.copyOf(bytes, bytes.length / 2));

        reusing.run("thumbnail", "'source': 'b/cut.jpg', 'output': 'b/x.jpg', 'max_side': 320")
                .assertFailedWithoutWriting("bad_media", "b/cut.jpg");
    }

    /** Makes the thumbnail in both ways, and says whether their bytes differ. */
    private static boolean usesIntermediate(String source, String options) {
        String arguments = "'source': 'b/" + source + "', " + options + ", 'output': ";
        direct.run("thumbnail", arguments + "'b/direct.jpg'").printed();
        reusing.run("thumbnail", arguments + "'b/reusing.jpg'").printed();
        return !Arrays.equals(direct.read("direct.jpg"), direct.read("reusing.jpg"));
    }
}
