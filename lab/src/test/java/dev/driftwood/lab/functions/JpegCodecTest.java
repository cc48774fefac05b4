package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reading in lanes gives what one reader gives, and our writer is as good as libjpeg's. */
class JpegCodecTest {
    private static Workbench bench;

    /** Lanes cannot fall into step in its blank stripe. */
    @BeforeAll
    static void makePhoto(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.write(bench.file("camera.jpg"), 3, 700 << 10);
        bench.shell("convert camera.jpg -fill grey -draw 'rectangle 0,800 9999,950' photo.ppm");
        bench.shell("convert photo.ppm -resize '403x277!' small.ppm; convert small.ppm -strip PNG24:small.png");
    }

    private static byte[] thumbnail(String source, String options) {
        bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', " + options, "out.jpg");
        return bench.read("out.jpg");
    }

    /** jpegtran keeps the coefficients, and lanes have no room between restart markers that are two units apart. */
    @ParameterizedTest
    @CsvSource({
        "-quality 92, 100",
        "-quality 100, 500",
        "-quality 98 -sample 1x1 -optimize, 250",
        "-quality 30 -sample 2x1 -optimize, 1200",
        "-quality 85 -sample 3x2 -restart 5, 300",
        "-quality 95 -grayscale, 1400"
    })
    void lanesReadWhatOneReaderDoes(String options, int side) {
        bench.shell("cjpeg " + options + " photo.ppm >long.jpg; jpegtran -restart 2B long.jpg >short.jpg");
        String size = "'max_side': " + side;
        assertThat(thumbnail("long.jpg", size)).isEqualTo(thumbnail("short.jpg", size));
    }

    @Test
    void fillerBeforeARestartMarkerIsNoPartOfThePicture() {
        bench.shell("cjpeg -grayscale -restart 4 photo.ppm >clean.jpg");
        bench.derive(
                "clean.jpg",
                "filled.jpg",
                jpeg -> new String(jpeg, ISO_8859_1)
                        .replaceAll("\\xFF[\\xD0-\\xD7]", "\0".repeat(30) + "$0")
                        .getBytes(ISO_8859_1));
        assertThat(thumbnail("filled.jpg", "'max_side': 150")).isEqualTo(thumbnail("clean.jpg", "'max_side': 150"));
    }

    @Test
    void displayP3IsConvertedInPlanesAsItIsPixelByPixel() {
        bench.shell("convert photo.ppm -resize '701x467!' -strip p3.png; avifenc -s 10 --cicp 12/13/1 p3.png p3.avif");
        bench.runLikeNative("thumbnail", "'source': 'b/p3.avif', 'max_side': 701", "exact.png");
        thumbnail("p3.avif", "'max_side': 701");
        Pixels exact = bench.over("white", "exact.png");
        bench.shell("cjpeg -quality 85 shown.ppm >theirs.jpg");
        assertThat(bench.djpeg("out.jpg").likenessDb(exact))
                .isGreaterThan(bench.djpeg("theirs.jpg").likenessDb(exact) - 0.15);
    }

    @ParameterizedTest
    @CsvSource({"1, 2x2", "50, 2x2", "85, 2x2", "100, 1x1"})
    void theWriterIsAsGoodAsLibjpegs(int quality, String sampling) {
        byte[] ours = thumbnail("small.png", "'max_side': 403, 'quality': " + quality);
        bench.shell("cjpeg -baseline -quality %d -sample %s small.ppm >theirs.jpg".formatted(quality, sampling));
        Pixels original = Pixels.fromPpm(bench.read("small.ppm"));
        assertThat(bench.djpeg("out.jpg").likenessDb(original))
                .isGreaterThan(bench.djpeg("theirs.jpg").likenessDb(original) - 0.05);
        assertThat((double) ours.length).isLessThan(1.005 * bench.read("theirs.jpg").length);
    }

    /** Squares of black and white fill the transform's 16 bits, and give levels that no byte holds. */
    @ParameterizedTest
    @CsvSource({"1, 100", "2, 98", "4, 100", "8, 100", "3, 40"})
    void theHardestEdgesDoNotOverflowTheWriter(int side, int quality) {
        bench.shell(
                "convert -seed 1 -size 48x48 xc: +noise Random -channel G -separate +channel -threshold 50%% -scale %d00%% -depth 8"
                                .formatted(side)
                        + " -type TrueColor -strip -write hard.ppm PNG24:hard.png");
        thumbnail("hard.png", "'max_side': 400, 'quality': " + quality);
        bench.shell("cjpeg -baseline -quality %d hard.ppm >theirs.jpg".formatted(quality));
        Pixels original = Pixels.fromPpm(bench.read("hard.ppm"));
        assertThat(bench.djpeg("out.jpg").likenessDb(original))
                .isGreaterThan(Math.min(60, bench.djpeg("theirs.jpg").likenessDb(original)) - 1);
    }
}
