package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a HEIC or AVIF loses by the work that is left out when it shrinks, beside the same result of all its pixels. */
class ShrunkenHeifTest {
    private static final double MOST_LOST_DB = 0.15;
    private static final double SAME_PIXELS_DB = 41;

    private static Workbench bench;

    @BeforeAll
    static void encodeAPhoto(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("photo.jpg"), 1, 1600);
        bench.shell("""
                convert photo.jpg -resize 1536x1024! PNG24:photo.png
                convert photo.png -crop 1530x1021+0+0 +repage PNG24:odd.png
                heif-enc -q 55 -p preset=fast photo.png -o plain.heic
                heif-enc -q 55 -p preset=fast odd.png -o odd.heic
                avif() { avifenc -s 10 --min 16 --max 16 "$@"; }
                avif -y 420 --grid 3x2 photo.png grid.avif
                avif -y 400 photo.png grey.avif
                avif -y 444 -d 12 photo.png full.avif
                avif -y 422 -d 10 -r limited --cicp 9/18/9 --grid 2x2 photo.png hlg.avif
                avif -y 420 -d 10 --cicp 9/18/9 photo.png hlg420.avif""");
    }

    @ParameterizedTest
    @CsvSource({
        "plain.heic,30", "plain.heic,125", "plain.heic,256", "plain.heic,1000", "plain.heic,1536", "odd.heic,100",
        "grid.avif,100", "grey.avif,100", "full.avif,100", "hlg.avif,100", "hlg.avif,400", "hlg420.avif,60"
    })
    void aJpegOfItIsAsGoodAsOneOfAllItsPixels(String source, int side) {
        shrink(source, 4096, "whole.png");
        Pixels ideal = shrink("whole.png", side, "ideal.png");
        shrink("whole.png", side, "best.jpg");
        bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', 'max_side': " + side, "out.jpg");

        assertThat(bench.djpeg("out.jpg").likenessDb(ideal))
                .isGreaterThan(bench.djpeg("best.jpg").likenessDb(ideal) - MOST_LOST_DB);
    }

    @ParameterizedTest
    @CsvSource({"plain.heic,0.5,0.25", "grid.avif,0.34,0", "hlg.avif,0.5,0.5"})
    void aSmallCropShowsTheSamePart(String source, double left, double top) {
        String crop = ", 'max_side': 60, 'crop': [" + left + ", " + top + ", 0, 0]";
        shrink(source, 4096, "whole.png");
        bench.runLikeNative("thumbnail", "'source': 'b/whole.png'" + crop, "ideal.png");
        bench.runLikeNative("thumbnail", "'source': 'b/" + source + "'" + crop, "out.png");

        assertThat(bench.over("white", "out.png").likenessDb(bench.over("white", "ideal.png")))
                .isGreaterThan(SAME_PIXELS_DB);
    }

    /** The two clips of HEVC differ only in their loop filter, so only a result that applies it tells them apart. */
    @ParameterizedTest
    @CsvSource({"png,85,true", "jpg,95,true", "jpg,85,false"})
    void aLargeResultHasTheLoopFiltersOnlyIfItIsFineEnoughToShowThem(String format, int quality, boolean hasThem) {
        for (int strength : new int[] {-6, 6}) {
            bench.shell("heif-enc -q 55 -p preset=fast -p x265:sao=0 -p x265:deblock=%d photo.png -o filtered.heic"
                    .formatted(strength));
            bench.runLikeNative(
                    "thumbnail",
                    "'source': 'b/filtered.heic', 'max_side': 1200, 'quality': " + quality,
                    "result" + strength + "." + format);
        }

        assertThat(bench.shell("cmp -s result{-6,6}." + format + " || echo differ")
                        .isEmpty())
                .isEqualTo(!hasThem);
    }

    private static Pixels shrink(String source, int side, String output) {
        bench.run("thumbnail", "'source': 'b/%s', 'max_side': %d, 'output': 'b/%s'".formatted(source, side, output))
                .printed();
        return bench.over("white", output);
    }
}
