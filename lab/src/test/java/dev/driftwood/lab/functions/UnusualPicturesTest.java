package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A picture that is rare or damaged comes out right, or else fails. One that is only rare does not fail. */
class UnusualPicturesTest {
    private static final String PROFILES = "/usr/share/color/icc";
    private static final double SAME_DB = 38;

    private static Workbench bench;

    @BeforeAll
    static void makePictures(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 1, 384);
        bench.shell("convert landscape.jpg -fill '#50b050' -draw 'rectangle 20,20 250,110' -blur 0x1 -strip photo.ppm");
        bench.shell("convert photo.ppm \\( -size 256x384 gradient: -rotate 90 \\) -alpha off -compose CopyOpacity"
                + " -composite -depth 8 PNG32:clear.png");
        bench.ffmpeg("-i photo.ppm -vf noise=alls=20 noisy.ppm");
        bench.shell("convert -size 16x384 gradient:'#404040'-black -rotate 90 -depth 16 PNG48:dark.png;"
                + " convert dark.png -colorspace RGB -set colorspace sRGB -strip PNG48:linear.png");
        bench.write("table.icc", Forgery.linearProfileAsATable());
    }

    private static Workbench.Ran attempt(String source, String options) {
        return bench.run("thumbnail", "'source': 'b/" + source + "', 'output': 'b/out.png', " + options);
    }

    private static Pixels thumbnail(String source, String options) {
        attempt(source, options).result();
        return onWhite("out.png");
    }

    private static Pixels onWhite(String source) {
        bench.shell("convert " + source + " -background white -flatten -type TrueColor -depth 8 shown.ppm");
        return Pixels.fromPpm(bench.read("shown.ppm"));
    }

    /** As an interrupted copy into a file that had its full size already. There are enough zeros for any code. */
    @ParameterizedTest
    @ValueSource(strings = {"", "-optimize", "-progressive", "-rgb", "-arithmetic"})
    void aJpegWhoseTailIsZerosFails(String options) {
        bench.shell("cjpeg -quality 95 " + options + " noisy.ppm >whole");
        bench.derive("whole", "start", Forgery::firstHalf);
        for (String end : List.of("true", "tail -c 2 whole")) {
            bench.shell("(cat start; head -c 200000 /dev/zero; " + end + ") >zeroed");
            for (int side : List.of(20, 384)) {
                attempt("zeroed", "'max_side': " + side).assertFailedWithoutWriting("bad_media", "b/zeroed");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-rgb", "-rgb -progressive", "-arithmetic", "-arithmetic -restart 100"})
    void aJpegThatIsCutShortFailsWithOrWithoutAnEndMarker(String options) {
        bench.shell("cjpeg -quality 95 " + options + " noisy.ppm >whole");
        bench.derive("whole", "cut", Forgery::firstHalf);
        bench.shell("(cat cut; tail -c 2 whole) >ended");
        for (String source : List.of("cut", "ended")) {
            attempt(source, "'max_side': 384").assertFailedWithoutWriting("bad_media", "b/" + source);
        }
    }

    /** The flat pictures end in zeros of their own, which must not be taken for damage. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cjpeg -progressive noisy.ppm",
                "cjpeg -rgb noisy.ppm",
                "cjpeg -rgb -progressive -restart 1 noisy.ppm",
                "cjpeg -arithmetic noisy.ppm",
                "convert noisy.ppm -colorspace CMYK jpg:-",
                "convert -size 900x600 gradient:red-blue -depth 8 ppm:- | cjpeg -arithmetic -progressive",
                "convert -size 900x600 xc:gray -depth 8 ppm:- | cjpeg -arithmetic -progressive"
            })
    void harmlessDamageChangesNothingInAnyKindOfJpeg(String encode) {
        bench.shell(encode + " >whole; head -c -2 whole >unended;"
                + " (cat unended; head -c 100 /dev/zero; tail -c 2 whole) >filled");
        Pixels whole = thumbnail("whole", "'max_side': 20");
        for (String source : List.of("unended", "filled")) {
            assertThat(thumbnail(source, "'max_side': 20").likenessDb(whole)).isInfinite();
        }
    }

    /** The filler is text, one byte over and over, and noise, which holds markers. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cjpeg -rgb noisy.ppm",
                "cjpeg -progressive noisy.ppm",
                "cjpeg -rgb -progressive -restart 1 noisy.ppm",
                "convert noisy.ppm -colorspace CMYK jpg:-"
            })
    void longFillerChangesNothingInAJpegOfHuffmanCodes(String encode) {
        var noise = new byte[5000];
        new Random(1).nextBytes(noise);
        bench.write("noise", noise);
        bench.shell(encode + " >whole");
        for (int side : List.of(20, 200)) {
            Pixels whole = thumbnail("whole", "'max_side': " + side);
            for (String filler : List.of("seq 2000", "printf '%3000s'", "cat noise")) {
                bench.shell("(head -c -2 whole; " + filler + "; tail -c 2 whole) >filled");
                assertThat(thumbnail("filled", "'max_side': " + side).likenessDb(whole))
                        .isInfinite();
            }
        }
    }

    @Test
    @ExpectedToFail(issue = "Some filler gets a JPEG refused", with = "extraneous bytes")
    void longFillerChangesNothingInAnArithmeticJpegOfNoise() {
        bench.shell("cjpeg -arithmetic noisy.ppm >whole; (head -c -2 whole; seq 2000; tail -c 2 whole) >filled");
        thumbnail("filled", "'max_side': 20").assertLooksLike(thumbnail("whole", "'max_side': 20"));
    }

    /** The decoder takes the filler for the zeros that the encoder left out, so it is not harmless. */
    @Test
    void anArithmeticJpegWhosePictureIsChangedByFillerFails() {
        bench.shell("convert photo.ppm -background white -gravity south -splice 0x60 ppm:- | cjpeg -arithmetic >whole;"
                + " (head -c -2 whole; seq 2000; tail -c 2 whole) >filled; djpeg -outfile seen.ppm filled || true");
        assertThat(onWhite("seen.ppm").likenessDb(bench.djpeg("whole"))).isLessThan(30);
        attempt("filled", "'max_side': 20").assertFailedWithoutWriting("bad_media", "b/filled");

        // The same bytes are also a valid file of that other picture, with the rest as its filler.
        bench.shell("left=$( (djpeg filled 2>&1 >/dev/null || true) | grep -o '[0-9]* extraneous' | cut -d ' ' -f 1);"
                + " (head -c -$((left + 2)) filled; tail -c 2 whole) >other");
        assertThat(bench.djpeg("other").likenessDb(onWhite("seen.ppm"))).isInfinite();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-rgb", "-progressive", "-rgb -progressive"})
    void textThatHasTakenThePlaceOfAJpegsTailIsNotFiller(String options) {
        bench.shell("cjpeg -quality 95 " + options + " noisy.ppm >whole");
        int length = bench.read("whole").length;
        for (int percent = 55; percent < 100; percent += 6) {
            bench.shell("(head -c " + length * percent / 100 + " whole; seq 30000; tail -c 2 whole) >overwritten");
            attempt("overwritten", "'max_side': 200").assertFailedWithoutWriting("bad_media", "b/overwritten");
        }
    }

    /**
     * A decoder that has miscounted stops a few units early, as it does here because the header is changed. One time in four, the
     * bits at which it stops look like the padding that comes before a camera's filler.
     */
    @ParameterizedTest
    @ValueSource(strings = {"", "-rgb -sample 2x2,1x1,1x1"})
    void aJpegThatLeavesAFewUnitsOverMostlyFails(String options) {
        int refused = 0;
        for (int column = 0; column < 12; column++) {
            bench.shell("convert noisy.ppm -crop 16x48+%d+130 ppm:- | cjpeg -quality 30 %s >whole"
                    .formatted(16 * column, options));
            bench.derive("whole", "miscounted", file -> Forgery.jpegClaiming(file, 16));
            refused += attempt("miscounted", "'max_side': 20").outcome() instanceof Outcome.Failed ? 1 : 0;
        }
        assertThat(refused).isGreaterThan(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-rgb", "-grayscale -optimize", "-rgb -restart 1", "-arithmetic -restart 1"})
    void aGarbledJpegThatLeavesWholeUnitsOverFails(String options) {
        assertFailsWhereverDjpegReportsDamage(options);
    }

    @Test
    @ExpectedToFail(
            issue = "Slight damage to a JPEG or to the end of an MP3 can pass unnoticed",
            with = "garbled, and passed")
    void everyGarbledJpegThatDjpegReportsFails() {
        assertFailsWhereverDjpegReportsDamage("-progressive");
    }

    /** By chance, each of these letters is a whole block. */
    @ParameterizedTest
    @ValueSource(strings = {"ZZ", "JZJZ"})
    void aLittleTextOrOneByteOverAndOverIsFiller(String filler) {
        assertToleratesAsFiller(filler);
    }

    @Test
    @ExpectedToFail(issue = "Some filler gets a JPEG refused", with = "extraneous bytes")
    void fillerMayBeAWholeBlockByChance() {
        assertToleratesAsFiller("Z");
    }

    /** The four blocks of this picture fill their last byte. */
    private static void assertToleratesAsFiller(String filler) {
        bench.shell("convert -size 16x16 xc:'#808080' -depth 8 ppm:- | cjpeg -grayscale >whole;"
                + " (head -c -2 whole; printf " + filler + "; tail -c 2 whole) >filled");
        assertThat(thumbnail("filled", "'max_side': 16").likenessDb(thumbnail("whole", "'max_side': 16")))
                .isInfinite();
    }

    /** Of the pictures with one byte changed, only those count that djpeg both warns of and shows differently. */
    private static void assertFailsWhereverDjpegReportsDamage(String options) {
        bench.shell("convert -seed 1 -size 64x64 plasma: -depth 8 ppm:- | cjpeg -quality 30 " + options + " >whole");
        Pixels whole = bench.djpeg("whole");
        int length = bench.read("whole").length;
        for (int at = length - 10; at > Math.max(length - 300, 200); at--) {
            byte[] garbled = bench.read("whole");
            garbled[at] = 0x55;
            bench.write("garbled", garbled);
            if (bench.shell("djpeg -rgb -outfile seen.ppm garbled 2>&1 || true").contains("extraneous bytes")
                    && Pixels.fromPpm(bench.read("seen.ppm")).likenessDb(whole) < SAME_DB) {
                assertThat(attempt("garbled", "'max_side': 64").outcome())
                        .withFailMessage("byte %d was garbled, and passed", at)
                        .isInstanceOf(Outcome.Failed.class);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"-ColorSpace#=65535 -InteropIndex#=R03, true", "-ColorSpace#=2, true", "-ColorSpace#=65535, false"})
    void adobeRgbThatOnlyExifNamesBecomesSrgb(String tags, boolean isNamed) {
        bench.shell("convert photo.ppm -profile %1$s/colord/sRGB.icc -profile %1$s/colord/AdobeRGB1998.icc wide.ppm;"
                        .formatted(PROFILES)
                + " cjpeg -quality 99 -sample 1x1 wide.ppm >camera.jpg; exiftool -q -overwrite_original " + tags
                + " camera.jpg");
        assertThat(onWhite("wide.ppm").likenessDb(onWhite("photo.ppm"))).isLessThan(30);
        assertThat(thumbnail("camera.jpg", "'max_side': 384").likenessDb(onWhite(isNamed ? "photo.ppm" : "wide.ppm")))
                .isGreaterThan(SAME_DB);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'fit': 'cover'", "'crop': [0, 0.25, 0, 0]"})
    void aWebpWithSoftTransparencyKeepsItWhenItsTopIsCutOff(String cut) {
        bench.shell("convert -size 600x900 xc:'#c03020' \\( -size 600x900 xc:white -fill black"
                + " -draw 'polygon 600,0 600,900 200,900' -blur 0x20 \\) -alpha off -compose CopyOpacity -composite"
                + " PNG32:soft.png; cwebp -quiet soft.png -o soft.webp");
        assertThat(bench.shell("webpinfo -bitstream_info soft.webp")).contains("Horizontal");
        thumbnail("soft.webp", "'max_side': 200, " + cut)
                .assertLooksLike(thumbnail("soft.png", "'max_side': 200, " + cut));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aVeryNarrowWebpKeepsItsColour(int width) {
        bench.shell("convert -size " + width + "x100 xc:'#c03020' thin.png; cwebp -quiet thin.png -o thin.webp");
        thumbnail("thin.webp", "'max_side': 17").assertLooksLike(onWhite("-size 1x17 xc:'#c03020'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "clear.png -colorspace CMYK -depth 8",
                "clear.png -colorspace CMYK -depth 8 -interlace Plane",
                "clear.png -colorspace Gray -depth 16 -endian MSB",
                "clear.png -colors 200 -type PaletteAlpha",
                "clear.png -depth 12 -compress None -define tiff:tile-geometry=112x112",
                "photo.ppm -depth 10 -compress None",
                "photo.ppm -colorspace Gray -depth 14 -compress None",
                "photo.ppm -depth 4 -type TrueColor -compress None"
            })
    void aTiffOfAnyDepthKeepsItsColoursAndItsTransparency(String made) {
        bench.shell("convert " + made + " rare.tif");
        assertThat(thumbnail("rare.tif", "'max_side': 384").likenessDb(onWhite("rare.tif -colorspace sRGB")))
                .isGreaterThan(SAME_DB);
    }

    @Test
    void aTiffThatFailsItsChecksumFails() {
        bench.shell("convert photo.ppm -compress Zip whole.tif");
        var chance = new Random(1);
        for (int percent = 10; percent < 80; percent += 5) {
            var noise = new byte[16];
            chance.nextBytes(noise);
            byte[] file = bench.read("whole.tif");
            bench.write(
                    "garbled",
                    ByteBuffer.wrap(file)
                            .put(file.length * percent / 100, noise)
                            .array());
            attempt("garbled", "'max_side': 20").assertFailedWithoutWriting("bad_media", "b/garbled");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cwebp -quiet -q 95 noisy.png -o whole",
                "cwebp -quiet -z 1 noisy.png -o whole",
                "convert photo.ppm noisy.png two.gif; gif2webp -quiet -lossy two.gif -o whole",
                "avifenc -s 9 --min 10 --max 10 noisy.png whole.avif; mv whole.avif whole"
            })
    void aWebpOrAvifWhoseTailIsZerosFails(String encode) {
        bench.shell("convert noisy.ppm -resize 50% noisy.png; " + encode);
        attempt("whole", "'max_side': 20").result();
        for (int percent = 30; percent < 100; percent += 11) {
            int at = bench.read("whole").length * percent / 100;
            bench.derive("whole", "zeroed", file -> Forgery.zeroedFrom(file, at));
            attempt("zeroed", "'max_side': 20").assertFailedWithoutWriting("bad_media", "b/zeroed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-z 0", "-m 1 -low_memory -segments 1"})
    void aFlatWebpMayEndInZerosOfItsOwn(String options) {
        bench.shell("convert photo.ppm -resize 25% -background black -extent 900x1400 flat.png;" + " cwebp -quiet "
                + options + " flat.png -o flat.webp");
        assertThat(bench.read("flat.webp")).endsWith(new byte[16]);
        thumbnail("flat.webp", "'max_side': 100").assertLooksLike(thumbnail("flat.png", "'max_side': 100"));
    }

    @Test
    void aWebpIsTurnedUprightWhereverItsExifHasItsDirectory() {
        bench.shell("cwebp -quiet photo.ppm -o plain.webp");
        byte[] near = Forgery.exif(6, ByteOrder.BIG_ENDIAN);
        var far = ByteBuffer.allocate(9030).put(near, 0, 4).putInt(9000).put(9000, near, 8, 30);
        bench.derive("plain.webp", "turned.webp", file -> Forgery.webpWithExif(file, 384, 256, far.array()));
        thumbnail("turned.webp", "'max_side': 384").assertLooksLike(onWhite("photo.ppm -rotate 90 +repage"));
    }

    /** The last 16 bytes are a checksum and the end marker, without which the picture is whole. */
    @Test
    void aPngThatIsGarbledJustBeforeItsEndFails() {
        bench.shell("convert -seed 2 -size 101x67 plasma: -blur 0x3 -depth 8 -strip whole.png;"
                + " head -c -16 whole.png >unended");
        thumbnail("unended", "'max_side': 101").assertLooksLike(onWhite("whole.png"));
        for (int fromEnd = 14; fromEnd < 600; fromEnd += 3) {
            byte[] garbled = bench.read("whole.png");
            garbled[garbled.length - fromEnd] ^= 0x10;
            bench.write("garbled", garbled);
            attempt("garbled", "'max_side': 20").assertFailedWithoutWriting("bad_media", "b/garbled");
        }
    }

    @ParameterizedTest
    @CsvSource({"1500, 10", "1, 17000000"})
    void aPngMayHoldAnyAmountOfText(int chunks, int bytes) {
        byte[] text = ("Comment\0" + "x".repeat(bytes)).getBytes(StandardCharsets.US_ASCII);
        byte[] png = bench.read("clear.png");
        for (int i = 0; i < chunks; i++) {
            png = Forgery.pngWithChunk(png, "tEXt", text);
        }
        bench.write("wordy.png", png);
        Pixels shown = thumbnail("wordy.png", "'max_side': 384");
        bench.shell("rm wordy.png");
        shown.assertLooksLike(onWhite("clear.png"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"xc:red xc:blue xc:lime", "xc:red xc:blue"})
    void anAnimationThatIsCutWhereAFrameIsAnnouncedFails(String frames) {
        bench.shell("convert -delay 10 -size 8x8 " + frames + " whole.gif");
        int announced = new String(bench.read("whole.gif"), StandardCharsets.ISO_8859_1).lastIndexOf("!\u00F9\4") + 8;
        bench.derive("whole.gif", "cut", file -> Arrays.copyOf(file, announced));
        attempt("cut", "'max_side': 8").result();
        bench.run("thumbnail", "'source': 'b/cut', 'output': 'b/out.webp', 'max_side': 8")
                .assertFailedWithoutWriting("bad_media", "truncated");
    }

    /** Each edge lies between two pixels that share a sample of colour. */
    @ParameterizedTest
    @ValueSource(strings = {"-y 420", "-y 422 -d 10 -r limited"})
    void aTransparentAvifKeepsTheColourOfItsEdges(String options) {
        bench.shell("convert -size 64x48 xc:red \\( -size 64x48 xc:black -fill white +antialias"
                + " -draw 'rectangle 11,11 40,30' \\) -alpha off -compose CopyOpacity -composite PNG32:logo.png;"
                + " avifenc -s 9 --min 0 --max 0 " + options + " logo.png logo.avif");
        assertThat(thumbnail("logo.avif", "'max_side': 64").likenessDb(onWhite("logo.png")))
                .isGreaterThan(SAME_DB);
    }

    /** In linear light, sRGB's darkest 65 levels lie within the first 14 of 256. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            deep.avif | avifenc -s 9 --min 0 --max 0 -d 12 -y 444 --cicp 1/8/6 linear.png deep.avif
            deep.avif | avifenc -s 9 --min 0 --max 0 -d 12 -y 420 -r limited --cicp 1/8/1 linear.png deep.avif
            deep.png  | convert linear.png -profile %s/ghostscript/scrgb.icc PNG48:deep.png
            deep.tif  | convert linear.png -profile %s/ghostscript/scrgb.icc -type TrueColor deep.tif
            deep.png  | convert linear.png -profile table.icc PNG48:deep.png
            deep.tif  | convert linear.png -profile table.icc -type TrueColor deep.tif
            """)
    void aDeepPictureKeepsItsShadows(String source, String command) {
        bench.shell(command.formatted(PROFILES));
        Pixels shown = thumbnail(source, "'max_side': 384");
        assertThat(shown.samples().distinct().count()).isGreaterThan(60);
        assertThat(shown.likenessDb(onWhite("dark.png"))).isGreaterThan(45);
    }

    @ParameterizedTest
    @CsvSource({"'2,1', 0, 128x48", "'1,2', 0, 32x48", "'2,1', 1, 48x128"})
    void anAvifIsShownWithSquarePixels(String pixel, int turns, String size) {
        bench.shell("convert -size 48x64 gradient:red-blue -rotate 90 -strip PNG24:ramp.png;"
                + " avifenc -s 9 --min 0 --max 0 --pasp %s --irot %d ramp.png ramp.avif;".formatted(pixel, turns)
                + " convert ramp.png -rotate -%d -resize '%s!' square.png".formatted(90 * turns, size));

        bench.runLikeNative("thumbnail", "'source': 'b/ramp.avif', 'max_side': 200", "out.png");
        assertThat(bench.over("white", "out.png").size())
                .isEqualTo(bench.over("white", "square.png").size());
        bench.over("white", "out.png").assertLooksLike(bench.over("white", "square.png"));
        var facts = bench.run("probe", "'source': 'b/ramp.avif'").result();
        assertThat(facts.path("width") + "x" + facts.path("height")).isEqualTo(size);
    }
}
