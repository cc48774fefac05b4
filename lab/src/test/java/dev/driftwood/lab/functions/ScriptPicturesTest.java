package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.tooling.Checkout;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The module "driftwood/picture", judged by ImageMagick. */
class ScriptPicturesTest {
    private static final Path FUNCTIONS = Checkout.root().resolve("functions");
    private static final String FONT = "/usr/share/fonts/truetype/dejavu/DejaVuSans-Bold.ttf";

    private static Workbench bench;

    @BeforeAll
    static void build(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.shell("convert -seed 1 -size 400x300 plasma:navy-teal -blur 0x3 -depth 8 photo.png");
        bench.shell("convert -size 80x60 radial-gradient:red-none -depth 8 logo.png");
        bench.write("cases.js", """
                import { Picture } from "driftwood/picture";
                const photo = () => Picture.open("b/photo.png");
                const cases = {
                  watermark: () => photo().draw(Picture.open("b/logo.png"), { gravity: "southeast", margin: 10, opacity: 0.5 })
                      .draw(Picture.open("b/logo.png"), { left: -30, top: -20 }),
                  sheet() {
                    const tiles = driftwood.fork([0, 200], (left) => photo().crop(left, 0, 200, 300).resize({ width: 100 }));
                    return Picture.blank(200, 150).draw(tiles[1], { left: 0 }).draw(tiles[0], { left: 100 });
                  },
                  text: () => Picture.blank(400, 100).draw(Picture.text("Żółw AV", { size: 60, color: "#00f" })),
                  wrapped() {
                    const [one, two] = [undefined, 150].map((maxWidth) => Picture.text("several short words", { size: 20, maxWidth }));
                    console.log(one.width > 150, two.width <= 150, Math.round(two.height / one.height));
                    return two;
                  },
                  converted() {
                    Picture.convert("b/photo.png", "b/square.webp", { width: 100, height: 100, fit: "cover", gravity: "east", quality: 95 });
                    return Picture.open("b/square.webp");
                  },
                  edited() {
                    const box = { width: 50, height: 50, dpr: 2, fit: "cover", ...driftwood.args.part };
                    const picture = Picture.open("b/photo.png", box).blur(3).sharpen(2).pad([1, 2, 3, 4], "#f80");
                    console.log(picture.placeholder(driftwood.args.hash));
                    return picture.pad(0).rotate(-90);
                  },
                  forged: () => Object.assign(photo(), { width: 5000 }),
                };
                cases[driftwood.args.case]().save("b/out.png");
                """.getBytes(UTF_8));
        bench.shell(FUNCTIONS + "/sdk/js cases.js -o cases.wasm");
    }

    @Test
    void aWatermarkIsBlendedAndCutAtTheEdges() {
        drawn("watermark")
                .assertLooksLike(converted(
                        "photo.png \\( logo.png -channel A -evaluate multiply 0.5 +channel \\) -geometry +310+230 -composite"
                                + " logo.png -geometry -30-20 -composite"));
        assertThat(converted("out.png -crop 80x60+310+230").likenessDb(converted("photo.png -crop 80x60+310+230")))
                .isLessThan(25);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {"'focus': [0.4, 0] | blurhash", "'gravity': 'smart' | thumbhash"})
    void editsGiveWhatThumbnailDoes(String part, String hash) {
        var script = bench.run("cases.wasm", "'case': 'edited', 'part': {%s}, 'hash': '%s'".formatted(part, hash));
        var shipped = bench.run("thumbnail", """
                'source': 'b/photo.png', 'output': 'b/shipped.png', 'max_side': 100, 'fit': 'cover', %s, 'blur': 3,
                'sharpen': 2, 'padding': [1, 2, 3, 4], 'background': '#f80', 'placeholder': '%s'""".formatted(part, hash));
        assertThat(script.printed().strip())
                .isEqualTo(shipped.result().path("placeholder").asText());
        assertThat(converted("out.png -rotate 90").likenessDb(converted("shipped.png")))
                .isInfinite();
    }

    @Test
    void tasksCropAndResizeAndTheirPicturesAreJoined() {
        drawn("sheet").assertLooksLike(converted("photo.png -roll +200+0 -resize 200x150"));
    }

    @Test
    void aPictureIsConvertedInOneStep() {
        drawn("converted").assertLooksLike(converted("photo.png -crop 300x300+100+0 +repage -resize 100x100"));
    }

    @Test
    void textHasTheShapesOfItsFont() {
        drawn("text");
        String ink = " -trim +repage -resize '100x20!' -blur 0x1";

        Pixels expected = converted("-font " + FONT + " -pointsize 60 -fill blue label:'Żółw AV'" + ink);
        assertThat(converted("out.png" + ink).likenessDb(expected)).isGreaterThan(22);
        assertThat(converted("out.png -flop" + ink).likenessDb(expected)).isLessThan(18);
    }

    @Test
    void textIsWrappedBetweenWords() {
        assertThat(bench.run("cases.wasm", "'case': 'wrapped'").printed()).isEqualTo("true true 2\n");
    }

    @Test
    void aPictureThatLiesAboutItsSizeIsRefused() {
        bench.run("cases.wasm", "'case': 'forged'")
                .assertFailedWithoutWriting("exception", "as long as its size says", "cases.js:");
    }

    @Test
    void theExampleMakesAMeme() {
        bench.shell(FUNCTIONS + "/sdk/js " + FUNCTIONS + "/examples/meme.js -o meme.wasm");

        var ran = bench.run("meme.wasm", "'source': 'b/photo.png', 'output': 'b/meme.jpg', 'text': 'it moved'");

        assertThat(ran.contentTypes()).containsExactly("image/jpeg");
        converted("meme.jpg -crop 400x200+0+0").assertLooksLike(converted("photo.png -crop 400x200+0+0"));
        var caption = converted("meme.jpg -crop 400x60+0+240 -colorspace Gray")
                .samples()
                .summaryStatistics();
        assertThat(caption.getMax()).as("the white letters").isGreaterThan(245);
        assertThat(caption.getMin()).as("their black outline").isLessThan(10);
    }

    private static Pixels drawn(String name) {
        bench.run("cases.wasm", "'case': '" + name + "'").printed();
        return converted("out.png");
    }

    private static Pixels converted(String arguments) {
        bench.shell("LC_ALL=C.UTF-8 convert " + arguments
                + " +repage -alpha off -depth 8 -strip -type TrueColor converted.ppm");
        return Pixels.fromPpm(bench.read("converted.ppm"));
    }
}
