package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code thumbnail} does besides shrinking, judged by ImageMagick, libvips and the hashes' own libraries. */
class PictureEditsTest {
    private static Workbench bench;

    @BeforeAll
    static void makePictures(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 1, 360);
        bench.shell(
                "convert landscape.jpg -resize '360x240!' \\( -size 360x240 pattern:checkerboard \\) -compose Overlay"
                        + " -composite -blur 0x0.7 -alpha off -depth 8 -strip PNG24:photo.png");
        bench.shell("convert photo.png -transverse -quality 99 photo.jpg; exiftool -q -n -Orientation=7 photo.jpg");
        bench.shell("convert -size 60x40 radial-gradient:red-none -depth 8 PNG32:logo.png");
    }

    private static JsonNode make(String source, String options, String output) {
        return bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', " + options, output)
                .result();
    }

    private static Pixels shown(String picture) {
        return bench.over("blue", picture + " +repage");
    }

    /** The JPEG is stored turned and mirrored, and one of its results passes through the encoder in planes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'quality': 89                                                  | -strip
            'width': 60, 'dpr': 2.5                                        | -resize 150
            'width': 200, 'height': 100, 'fit': 'cover', 'dpr': 3          | -crop 360x180+0+30
            'width': 540, 'enlarge': true                                  | -resize 540
            'max_side': 120, 'fit': 'cover', 'focus': [0.4, 0.9]           | -crop 240x240+24+0 -resize 120
            'max_side': 120, 'fit': 'cover', 'focus': [1, 0]               | -crop 240x240+120+0 -resize 120
            'max_side': 120, 'fit': 'cover', 'gravity': 'east', 'offset': [10, 0] | -crop 240x240+100+0 -resize 120
            'max_side': 300, 'fit': 'clip'                                 | -crop 300x240+30+0
            'width': 120, 'height': 40, 'fit': 'auto'                      | -crop 360x120+0+60 -resize 120
            'width': 120, 'height': 200, 'fit': 'auto'                     | -resize 120
            'width': 90, 'height': 200, 'fit': 'stretch'                   | -resize '90x200!'
            'region': {'width': 100, 'height': 0.5, 'gravity': 'southwest', 'offset': [7, 9]} | -crop 100x120+7+111
            'rotate': 90, 'width': 120                                     | -rotate 90 -resize 120
            'rotate': 180, 'crop': [0.5, 0, 0, 0.25]                       | -rotate 180 -crop 180x180+180+0
            'rotate': -90, 'flip': 'horizontal'                            | -rotate 270 -flop
            'flip': 'vertical', 'width': 360, 'height': 90, 'fit': 'cover', 'gravity': 'north' | -flip -crop 360x90+0+0
            'max_side': 180, 'extend': true                                | -resize 180 -background none -extent 180x180+0-30
            'max_side': 400, 'extend': {'gravity': 'southeast'}, 'background': '#888' | -background '#888' -extent 400x400-40-160
            'max_side': 400, 'extend': {'focus': [0.5, 0.4]}, 'background': '#888' | -background '#888' -extent 400x400-20-40
            'width': 90, 'dpr': 2, 'padding': [1, 2, 3, 4], 'background': 'a0b0c0' | -resize 180 -background '#a0b0c0' -extent 188x132-2-4
            'padding': 6                                                   | -background none -extent 372x252-6-6
            'watermark': {'source': 'b/logo.png', 'gravity': 'southeast', 'offset': [10, -10]} | logo.png -geometry +290+210 -composite
            'width': 180, 'watermark': {'source': 'b/logo.png', 'scale': 1, 'opacity': 0.5} | \\( logo.png -channel A -evaluate divide 2 +channel \\) -resize 180 -composite
            """)
    void eachOptionGivesWhatImageMagickDoes(String options, String expected) {
        String reference = "photo.png -filter Lanczos " + expected + " +repage";
        JsonNode result = make("photo.jpg", options, "out.png");
        assertThat(shown("out.png").likenessDb(shown(reference))).isGreaterThan(34);
        assertThat(result.path("width") + "x" + result.path("height"))
                .isEqualTo(shown("out.png").size());
        make("photo.jpg", options, "out.jpg");
        bench.djpeg("out.jpg").assertLooksLike(bench.over("white", reference));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'blur': 1.5   | gaussblur photo.png vips.png 1.5
            'blur': 6     | gaussblur photo.png vips.png 6 --precision float
            'blur': 30    | gaussblur photo.png vips.png 30 --precision float
            'blur': 1000  | gaussblur photo.png vips.png 1000 --precision float
            'sharpen': 2  | sharpen photo.png vips.png --sigma 2 --m1 1 --m2 2
            """)
    void aSigmaMeansWhatItDoesInLibvips(String options, String command) {
        make("photo.png", options, "out.png");
        bench.shell("vips " + command);
        assertThat(shown("photo.png").likenessDb(shown("vips.png"))).isLessThan(36);
        assertThat(shown("out.png").likenessDb(shown("vips.png"))).isGreaterThan(42);
    }

    @Test
    void aBlurSpreadsNoHiddenColourAndABackgroundShowsThrough() {
        make("logo.png", "'blur': 5, 'background': '#f00'", "out.png");
        assertThat(shown("out.png").likenessDb(shown("-size 60x40 xc:red"))).isGreaterThan(50);
    }

    @ParameterizedTest
    @CsvSource({
        "600x160, +20+50, photo.png",
        "600x160, +380+90, xc:#e0ac90",
        "160x600, +50+500, xc:#5c4030",
        "160x600, +9+99, xc:lime"
    })
    void aSmartCropKeepsWhatStandsOut(String size, String place, String subject) {
        bench.shell("convert -size %s xc:'#8090a0' \\( %s -resize '60x60!' \\) -geometry %s -composite scene.png"
                .formatted(size, subject, place));
        make("scene.png", "'max_side': 80, 'fit': 'cover', 'gravity': 'smart', 'rotate': 90", "out.png");
        assertThat(bench.shell("convert out.png -fuzz 5% -format '%wx%h %@' info:"))
                .matches("80x80 3[012]x3[012]\\+.*");
    }

    @Test
    void everyFrameOfAnAnimationIsEditedAndCutAtOnePlace() {
        bench.shell("convert -delay 10 -size 200x40 \\( xc:gray -fill red -draw 'rectangle 170,10 190,30' \\)"
                + " \\( xc:gray -fill red -draw 'rectangle 10,10 30,30' \\) moving.gif");
        make("moving.gif", "'max_side': 40, 'fit': 'cover', 'gravity': 'smart', 'padding': 5", "out.webp");
        bench.shell("for i in 0 1; do vips copy out.webp[page=$i] frame-$i.png; done");
        assertThat(shown("frame-0.png").at(25, 25)[1]).isLessThan(30);
        assertThat(shown("frame-1.png").at(25, 25)[1]).isBetween(110, 140);
        assertThat(shown("frame-1.png").at(49, 49)).containsExactly(0, 0, 255);
    }

    @Test
    void renditionsOfOneSourceAreEachTurnedTheirOwnWay() {
        bench.run("thumbnail", """
                'source': 'b/photo.jpg', 'max_side': 120, 'fit': 'cover', 'focus': [0, 0], 'rotate': 90, 'renditions': [
                  {'output': 'b/one.jpg'}, {'output': 'b/other.jpg', 'rotate': 0, 'gravity': 'east'}]""").printed();
        bench.djpeg("one.jpg").assertLooksLike(shown("photo.png -rotate 90 -crop 240x240+0+0 -resize 120"));
        bench.djpeg("other.jpg").assertLooksLike(shown("photo.png -crop 240x240+120+0 -resize 120"));
    }

    private static String node(String script) {
        return bench.shell(
                "NODE_PATH=%s/build/javascript-client/node_modules node -p 'rgba = fs.readFileSync(\"pixels.rgba\"); %s'"
                        .formatted(Checkout.root(), script));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'rotate': 0", "'rotate': 90", "'padding': [3, 0, 1, 9]"})
    void aThumbHashIsThatOfItsOwnLibrary(String options) {
        JsonNode result = make("photo.png", "'max_side': 48, 'placeholder': 'thumbhash', " + options, "out.png");
        bench.shell("convert out.png -depth 8 pixels.rgba");
        assertThat(result.path("placeholder").asText())
                .isEqualTo(node("Buffer.from(require(\"thumbhash\").rgbaToThumbHash(%s, %s, rgba)).toString(\"base64\")"
                        .formatted(result.path("width"), result.path("height"))));
    }

    @Test
    void aBlurHashPaintsWhatThatOfItsOwnLibraryDoes() {
        JsonNode hash =
                make("photo.jpg", "'placeholder': 'blurhash'", "out.jpg").path("placeholder");
        bench.shell("convert photo.png -depth 8 pixels.rgba");
        String largestDifference = node("""
                const {encode, decode} = require("blurhash"), theirs = decode(encode(rgba, 360, 240, 4, 3), 9, 6);
                Math.max(...decode(%s, 9, 6).map((level, i) => Math.abs(level - theirs[i])))""".formatted(hash));
        assertThat(Integer.parseInt(largestDifference)).isLessThan(8);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            too_large | 'max_side': 4096, 'dpr': 3, 'enlarge': true
            too_large | 'width': 4096, 'height': 1, 'dpr': 3, 'enlarge': true, 'fit': 'cover', 'gravity': 'smart'
            not_found | 'watermark': {'source': 'b/absent.png'}
            """)
    void whatCannotBeMadeFailsClearly(String code, String options) {
        bench.run("thumbnail", "'source': 'b/photo.png', 'output': 'b/o', " + options)
                .assertFailedWithoutWriting(code, "b/");
    }
}
