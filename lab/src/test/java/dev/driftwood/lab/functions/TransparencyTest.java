package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.media.synthesis.TiledHeic;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each source is blue where it is opaque, and hides red elsewhere. Results are judged over green. */
class TransparencyTest {
    /** The opaque part grows by 8 pixels in each frame, and there are ten in a second. */
    private static final String STICKER = "-f lavfi -i \"color=s=128x64:r=10:d=1,format=gbrap,"
            + "geq=r='255*gte(X,16+8*N)':g=0:b='255*lt(X,16+8*N)':a='255*lt(X,16+8*N)'\"";

    private Workbench bench;

    @BeforeEach
    void makeSticker(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.ffmpeg(STICKER + " -start_number 0 frame-%d.png");
    }

    private void assertShowsFrame(String output, int number) {
        bench.over("lime", output).assertLooksLike(bench.over("lime", "frame-" + number + ".png -resize 50%"));
    }

    private Workbench.Ran preview(String options, String output) {
        return bench.runLikeNative("preview", "'source': 'b/clip.webm', 'max_side': 64, " + options, output);
    }

    @ParameterizedTest
    @ValueSource(strings = {"libvpx-vp9", "libvpx -auto-alt-ref 0 -b:v 1M"})
    void aWebmKeepsItsAlphaInStillsAndInMotion(String codec) {
        bench.ffmpeg(STICKER + " -g 4 -pix_fmt yuva420p -c:v " + codec + " clip.webm");
        for (int number : List.of(0, 3, 6)) {
            preview("'at_ms': " + 100 * number, "out.png");
            assertShowsFrame("out.png", number);
        }
        preview("'at_ms': 200, 'length_ms': 500, 'quality': 100", "out.webp");
        bench.shell("convert out.webp -coalesce dump_%04d.png");
        assertShowsFrame("dump_0004.png", 6);
        assertThat(bench.run("probe", "'source': 'b/clip.webm'")
                        .result()
                        .path("has_alpha")
                        .asBoolean())
                .isTrue();
    }

    /** At the cut the encoder gives the colours a keyframe, but not the alpha, which grows as before. */
    @Test
    void aKeyframeOfTheColoursAloneIsNoPlaceToBegin() {
        bench.ffmpeg("-f lavfi -i \"testsrc2=s=320x180:r=25:d=2,format=gbrap,geq=r='if(lt(T,1),r(X,Y),255*random(1))'"
                + ":g='if(lt(T,1),g(X,Y),mod(X*Y,255))':b='b(X,Y)':a='255*lt(X,20+4*N)'\""
                + " -c:v libvpx -auto-alt-ref 0 -b:v 1M -g 300 -pix_fmt yuva420p clip.webm");
        assertThat(bench.ffprobe("clip.webm", "packet=pts_time,flags")).contains("1.000000,K");

        preview("'at_ms': 1400", "out.png");
        assertThat(bench.shell("convert out.png -alpha extract -format '%[fx:round(mean*64)]' info:"))
                .isEqualTo("32");
    }

    @Test
    void theAlphaFormatIsOnlyForWhatIsTransparent() {
        String formats = "'format': 'jpeg', 'alpha_format': 'png'";
        bench.ffmpeg(STICKER + " -pix_fmt yuva420p clip.webm");
        assertThat(preview(formats, "out").contentTypes()).containsExactly("image/png");
        bench.ffmpeg(STICKER + " -pix_fmt yuv420p clip.webm");
        assertThat(preview(formats, "out").contentTypes()).containsExactly("image/jpeg");

        String renditions = "'renditions': [{'output': 'b/all'}, {'output': 'b/opaque', 'crop': [0, 0, 0.9, 0]}]";
        assertThat(bench.run("thumbnail", "'source': 'b/frame-3.png', 'max_side': 64, " + formats + ", " + renditions)
                        .contentTypes())
                .containsExactly("image/png", "image/jpeg");
    }

    @Test
    void eachTileMayHaveAnAlphaPlaneOfItsOwn() {
        bench.shell("convert frame-2.png -crop 64x64+0+0 +repage tile.png;"
                + " convert tile.png -alpha off PNG24:colours.png; convert tile.png -alpha extract PNG24:alpha.png;"
                + " for name in colours alpha; do heif-enc -q 95 $name.png -o $name.heic; done");
        var tiles = new TiledHeic(Collections.nCopies(4, bench.read("colours.heic")), 64);
        bench.write("tiled.heic", tiles.eachWithAlpha(bench.read("alpha.heic")).write(2, 112, 128));

        bench.runLikeNative("thumbnail", "'source': 'b/tiled.heic', 'width': 56", "out.png");
        bench.over("lime", "out.png")
                .assertLooksLike(
                        bench.over(
                                "lime",
                                "tile.png \\( +clone \\) +append \\( +clone \\) -append -crop 112x128+0+0 +repage -resize 50%"));
        assertThat(bench.run("probe", "'source': 'b/tiled.heic'")
                        .result()
                        .path("has_alpha")
                        .asBoolean())
                .isTrue();
    }
}
