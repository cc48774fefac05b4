package dev.driftwood.lab.functions;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.lab.media.synthesis.TiledHeic;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each format is written by its usual encoder, and the result is judged against the picture that went in. */
class PictureFormatsTest {
    private static final String PROFILES = "/usr/share/color/icc";
    private static final String SRGB = PROFILES + "/colord/sRGB.icc";
    private static final String WIDE = PROFILES + "/colord/ProPhotoRGB.icc";

    /** Saturated patches, which are what a wrong profile changes most. */
    private static final String PATCHES = "-fill '#d03030' -draw 'rectangle 20,20 150,110' -fill '#50b050' "
            + "-draw 'rectangle 200,150 360,230' -fill '#4060d0' -draw 'rectangle 30,170 110,240' -blur 0x2";

    /** A picture in the wrong colours scores under 28. */
    private static final double SAME_COLOURS_DB = 35;

    private static Workbench bench;

    @BeforeAll
    static void makePictures(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 1, 384);
        bench.shell("convert landscape.jpg " + PATCHES + " -alpha off -depth 8 -strip PNG24:photo.png");
        bench.shell("convert photo.png -profile " + SRGB + " -profile " + WIDE + " wide.png");
        bench.shell("convert photo.png \\( -size 256x384 gradient: -rotate 90 \\) -alpha off -compose CopyOpacity"
                + " -composite -depth 8 clear.png");
        bench.shell("convert -dispose background -delay 7 photo.png -dispose previous -delay 30 -page +40+30"
                + " \\( -size 90x90 xc:yellow \\) -dispose none -delay 12 -page +200+100 \\( -size 150x120 xc:cyan \\)"
                + " -page +0+0 \\( photo.png -flop -transparent '#d03030' \\) -loop 3 -interlace GIF moving.gif");
        bench.shell("gif2webp -quiet moving.gif -o moving.webp");
        bench.shell("convert wide.png -strip -crop 128x128 +repage PNG24:tile-%d.png;"
                + " for i in 0 1 2 3 4 5; do heif-enc -q 90 tile-$i.png -o tile-$i.heic; done");
    }

    private static Pixels thumbnail(String source) {
        bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', 'max_side': 192", "out.png");
        return onWhite("out.png");
    }

    /** As ImageMagick shows it, with any further options. */
    private static Pixels onWhite(String source) {
        bench.shell("convert " + source + " -background white -flatten -type TrueColor -depth 8 shown.ppm");
        return Pixels.fromPpm(bench.read("shown.ppm"));
    }

    private static Pixels halved(String source) {
        return onWhite(source + " -filter Lanczos -resize 192x192");
    }

    private static Workbench.Ran attempt(String source, String output) {
        return bench.run("thumbnail", "'source': 'b/" + source + "', 'output': 'b/" + output + "', 'max_side': 192");
    }

    private static TiledHeic tiles() {
        return new TiledHeic(
                IntStream.range(0, 6)
                        .mapToObj(i -> bench.read("tile-" + i + ".heic"))
                        .toList(),
                128);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s.heic | heif-enc -q 90 photo.png -o s.heic
            s.heic | convert photo.png PNG48:deep.png; heif-enc -q 90 -b 10 -p chroma=444 deep.png -o s.heic
            s.avif | avifenc -s 9 --min 8 --max 8 -y 420 photo.png s.avif
            s.avif | avifenc -s 9 --min 8 --max 8 -y 422 -d 10 -r limited --cicp 1/13/1 photo.png s.avif
            s.avif | avifenc -s 9 --lossless photo.png s.avif
            s.avif | avifenc -s 9 --min 8 --max 8 -y 420 --grid 3x2 photo.png s.avif
            s.tif  | convert photo.png -compress LZW s.tif
            s.tif  | convert photo.png -depth 16 -compress Zip -endian MSB -define tiff:tile-geometry=112x112 s.tif
            s.tif  | convert photo.png -compress JPEG -quality 98 s.tif
            s.tif  | convert photo.png -interlace Plane TIFF64:s.tif
            s.tif  | convert photo.png -colorspace CMYK -depth 8 s.tif
            s.jpg  | convert photo.png -colorspace CMYK -quality 98 s.jpg
            s.jpg  | convert photo.png s.ppm; cjpeg -rgb -quality 98 s.ppm >s.jpg
            """)
    void readsEachFormatAsItsEncoderWritesIt(String source, String command) {
        bench.shell(command);
        assertThat(thumbnail(source).likenessDb(halved("photo.png"))).isGreaterThan(SAME_COLOURS_DB);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            wide.png | true
            s.jpg    | convert wide.png -quality 98 s.jpg
            s.jpg    | convert wide.png -quality 98 -interlace JPEG s.jpg
            s.webp   | cwebp -quiet -lossless -z 0 -metadata icc wide.png -o s.webp
            s.tif    | convert wide.png s.tif
            s.heic   | heif-enc -q 95 -p chroma=444 wide.png -o s.heic
            s.avif   | avifenc -s 9 --min 2 --max 2 wide.png s.avif
            """)
    void aWideGamutBecomesSrgb(String source, String command) {
        bench.shell(command);
        assertThat(halved("wide.png").likenessDb(halved("photo.png"))).isLessThan(28);
        assertThat(thumbnail(source).likenessDb(halved("photo.png"))).isGreaterThan(SAME_COLOURS_DB);
        assertThat(attempt(source, "out.jpg").result().path("width").asInt()).isEqualTo(192);
        bench.djpeg("out.jpg").assertLooksLike(halved("photo.png"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s.jpg | -profile %1$s/colord/sRGB.icc -profile %1$s/ghostscript/default_cmyk.icc -quality 98
            s.tif | -profile %1$s/colord/sRGB.icc -profile %1$s/ghostscript/default_cmyk.icc -depth 8
            s.jpg | -colorspace Gray -profile %1$s/ghostscript/ps_gray.icc -quality 98
            """)
    void inksAndGreysFollowTheirProfiles(String source, String options) {
        bench.shell("convert photo.png " + options.formatted(PROFILES) + " " + source);
        Pixels expected = halved(source + " -profile " + SRGB);
        assertThat(halved(source + " -strip -colorspace sRGB").likenessDb(expected))
                .isLessThan(30);
        assertThat(thumbnail(source).likenessDb(expected)).isGreaterThan(SAME_COLOURS_DB);
    }

    @ParameterizedTest
    @CsvSource({"smpte432, 12", "bt2020, 9"})
    void primariesThatAreNamedByCodePointBecomeSrgb(String primaries, int codePoint) {
        bench.ffmpeg(
                "-i photo.png -vf format=gbrpf32le,zscale=pin=bt709:tin=iec61966-2-1:min=gbr:m=gbr:t=iec61966-2-1:p="
                        + primaries + ",format=rgb24 converted.png");
        bench.shell("convert converted.png -strip converted.png;" + " avifenc -s 9 --min 2 --max 2 --cicp " + codePoint
                + "/13/6 converted.png s.avif");
        double unconverted = halved("converted.png").likenessDb(halved("photo.png"));
        assertThat(thumbnail("s.avif").likenessDb(halved("photo.png"))).isGreaterThan(Math.max(40, unconverted + 6));
    }

    /** The samples are 128, 64 and 64. Each chunk is a name and its data in hex. The primaries are those of Display P3. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gAMA000186a0                                                                      | 188 137 137
            gAMA0000b18f                                                                      | 128 64 64
            gAMA00000000                                                                      | 128 64 64
            sRGB00 gAMA000186a0                                                               | 128 64 64
            gAMA0000b18f cHRM00007a2600008084000109a000007d000000678400010d8800003a9800001770 | 138 59 62
            gAMA000186a0 cHRM00007a2600008084000075300000753000007530000075300000753000007530 | 188 137 137
            """)
    void aPngWithoutAProfileFollowsItsGammaAndPrimaries(String chunks, String shown) {
        assertShownAs(chunks, shown);
    }

    /** The code points are those of primaries, curve, matrix and range. The last three make no sense for a PNG, or say nothing. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cICP01080001              | 188 137 137
            cICP0c0d0001              | 138 59 62
            gAMA000186a0 cICP010d0001 | 128 64 64
            cICP01080001 sRGB00       | 188 137 137
            cICP010d0000              | 130 56 56
            cICP010d0101 gAMA000186a0 | 188 137 137
            cICP02020001 gAMA000186a0 | 188 137 137
            cICP010d00 gAMA000186a0   | 188 137 137
            """)
    void butItsCodePointsComeFirst(String chunks, String shown) {
        assertShownAs(chunks, shown);
    }

    private static void assertShownAs(String chunks, String shown) {
        bench.shell("convert -size 8x8 xc:'#804040' -strip PNG24:plain.png");
        bench.derive("plain.png", "s.png", png -> {
            int headerEnd = 33;
            var file = ByteBuffer.allocate(png.length + 256).put(png, 0, headerEnd);
            for (String chunk : chunks.split(" ")) {
                byte[] name = chunk.substring(0, 4).getBytes(StandardCharsets.US_ASCII);
                byte[] data = HexFormat.of().parseHex(chunk.substring(4));
                var checksum = new CRC32();
                checksum.update(name);
                checksum.update(data);
                file.putInt(data.length).put(name).put(data).putInt((int) checksum.getValue());
            }
            file.put(png, headerEnd, png.length - headerEnd);
            return Arrays.copyOf(file.array(), file.position());
        });

        bench.runLikeNative("thumbnail", "'source': 'b/s.png', 'max_side': 8", "out.png");

        String[] levels = bench.shell(
                        "convert out.png -format '%[fx:round(255*r)] %[fx:round(255*g)] %[fx:round(255*b)]' info:")
                .split(" ", -1);
        for (int channel = 0; channel < levels.length; channel++) {
            assertThat(Integer.parseInt(levels[channel]))
                    .isCloseTo(Integer.parseInt(shown.split(" ", -1)[channel]), Offset.offset(1));
        }
    }

    @Test
    void aDamagedProfileIsIgnoredAsBrowsersDo() {
        bench.shell("convert wide.png -quality 98 s.jpg");
        bench.derive("s.jpg", "s.jpg", jpeg -> overwrite(jpeg, "acsp", 0, 0));
        assertThat(thumbnail("s.jpg").likenessDb(halved("wide.png"))).isGreaterThan(SAME_COLOURS_DB);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aHeicOfTilesWithAProfileAndATurnIsReadAsPhonesMeanIt(int quarters) {
        byte[] profile = Folders.readBytes(Path.of(WIDE));
        bench.write("phone.heic", tiles().withProfile(profile).turned(quarters).write(3, 376, 240));
        Pixels expected = halved("photo.png -crop 376x240+0+0 +repage -rotate " + -90 * quarters);

        bench.shell("heif-convert phone.heic libheif.png");
        halved("libheif.png -profile " + SRGB).assertLooksLike(expected);
        assertThat(thumbnail("phone.heic").likenessDb(expected)).isGreaterThan(SAME_COLOURS_DB);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --imir 0                              | -flip
            --irot 1 --imir 1                     | -rotate -90 -flop
            --irot 2                              | -rotate 180
            --irot 3 --imir 0 --crop 20,40,300,200 | -crop 300x200+20+40 +repage -rotate 90 -flip
            """)
    void anAvifIsCroppedTurnedAndMirroredInThatOrder(String stated, String meant) {
        bench.shell("avifenc -s 9 --min 8 --max 8 " + stated + " photo.png s.avif");
        assertThat(thumbnail("s.avif").likenessDb(halved("photo.png " + meant))).isGreaterThan(SAME_COLOURS_DB);
    }

    /** Every tile but those that the crop touches is garbled, and would fail if it were decoded. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0, 0, 0.75, 0.625     | 96x96+0+0     | 0
            0.75, 0.625, 0, 0     | 96x96+288+160 | 5
            0.5, 0.25, 0.25, 0.25 | 96x128+192+64 | 1245
            """)
    void aCropDecodesOnlyTheTilesThatItTouches(String crop, String region, String touched) {
        List<byte[]> tiles = IntStream.range(0, 6)
                .mapToObj(i -> {
                    byte[] tile = bench.read("tile-" + i + ".heic");
                    return touched.contains("" + i) ? tile : Forgery.zeroedFrom(tile, tile.length * 3 / 4);
                })
                .toList();
        bench.write("s.heic", new TiledHeic(tiles, 128).write(3, 384, 256));
        attempt("s.heic", "never").assertFailedWithoutWriting("bad_media", "corrupt");

        bench.runLikeNative("thumbnail", "'source': 'b/s.heic', 'max_side': 128, 'crop': [" + crop + "]", "out.png");

        assertThat(onWhite("out.png").likenessDb(onWhite("wide.png -strip -crop " + region + " +repage")))
                .isGreaterThan(SAME_COLOURS_DB);
    }

    /** An encoder uses them only when it is given time, and they need more stack than a function usually has. */
    @Test
    void anAvifThatUsesTheRestorationFiltersIsRead() {
        bench.shell("avifenc -s 3 --min 24 --max 24 -y 420 -a enable-restoration=1 photo.png s.avif");
        thumbnail("s.avif").assertLooksLike(halved("photo.png"));
    }

    @Test
    void aTiffWhosePlanesLieFarApartIsNotReadAgainForEachStrip() {
        bench.shell("convert photo.png -resize 400% -interlace Plane -define tiff:rows-per-strip=1 planes.tif");
        var ran = attempt("planes.tif", "out.png");
        assertThat(ran.bytesRead()).isLessThan(2L * bench.read("planes.tif").length);
        onWhite("out.png").assertLooksLike(halved("photo.png"));
        bench.shell("rm planes.tif");
    }

    @Test
    void aTiffIsTurnedUpright() {
        bench.shell("convert photo.png -orient RightTop s.tif");
        thumbnail("s.tif").assertLooksLike(halved("photo.png -rotate 90"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s.avif | avifenc -s 9 --min 8 --max 8 -y 420 clear.png s.avif
            s.avif | avifenc -s 9 --min 8 --max 8 --premultiply clear.png s.avif
            s.heic | heif-enc -q 90 clear.png -o s.heic
            s.tif  | convert clear.png s.tif
            """)
    void transparencyIsRead(String source, String command) {
        bench.shell(command);
        assertThat(thumbnail(source).likenessDb(halved("clear.png"))).isGreaterThan(SAME_COLOURS_DB);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            out.JPG  | image/jpeg | djpeg -outfile seen out.JPG
            out.v2   | image/jpeg | djpeg -outfile seen out.v2
            out.png  | image/png  | cp out.png seen
            out.webp | image/webp | dwebp -quiet out.webp -o seen
            out.avif | image/avif | avifdec out.avif seen.png; mv seen.png seen
            """)
    void anOutputIsWhatItsNameSaysAndHasNoMetadata(String output, String type, String decode) {
        bench.shell("cp clear.png located.png; exiftool -q -overwrite_original -GPSLatitude=48.1 -Artist=Anonymous"
                + " '-ICC_Profile<=" + SRGB + "' located.png");
        assertThat(bench.shell("exiftool located.png")).contains("GPS", "Anonymous", "Profile");

        assertThat(attempt("located.png", output).contentTypes()).containsExactly(type);
        assertThat(bench.shell("exiftool " + output))
                .contains(type)
                .doesNotContain("GPS", "Anonymous", "Profile Description");
        bench.shell(decode);
        onWhite("seen").assertLooksLike(halved("clear.png"));
        assertThat(bench.shell("identify -format %[opaque] seen"))
                .isEqualToIgnoringCase("" + type.equals("image/jpeg"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"out.gif", "out.HEIC", "out.tiff", "out.jxl"})
    void aNameThatPromisesAnotherFormatIsRefused(String output) {
        attempt("photo.png", output).assertFailedWithoutWriting("bad_arguments", output, "jpeg, webp, png or avif");
    }

    @ParameterizedTest
    @ValueSource(strings = {"moving.gif", "moving.webp"})
    void animationSurvivesIntoWebpAndOtherFormatsGetTheFirstFrame(String source) {
        var ran = bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', 'max_side': 192", "out.webp");

        assertThat(ran.result().path("frames").asInt()).isEqualTo(4);
        String timing = "webpinfo %s | grep -E 'Duration|Loop'";
        assertThat(bench.shell(timing.formatted("out.webp"))).isEqualTo(bench.shell(timing.formatted("moving.webp")));
        bench.shell("convert out.webp -coalesce ours%d.png; convert moving.gif -coalesce theirs%d.png");
        for (int frame = 0; frame < 4; frame++) {
            onWhite("ours" + frame + ".png").assertLooksLike(halved("theirs" + frame + ".png"));
        }
        thumbnail(source).assertLooksLike(halved("theirs0.png"));
    }

    /** Each frame is cut down to the rectangle, so none holds a transparent pixel. */
    @ParameterizedTest
    @CsvSource({"none, true", "white, false"})
    void anAnimationSaysWhetherItsCanvasShowsThrough(String canvas, boolean hasAlpha) {
        bench.shell("convert -delay 50 -dispose background -size 16x16 xc:red xc:green -background " + canvas
                + " -gravity center -extent 64x64 boxes.gif");
        attempt("boxes.gif", "boxes.webp").printed();

        var probed = bench.run("probe", "'source': 'b/boxes.webp'").result();
        assertThat(probed.path("frames").asInt()).isEqualTo(2);
        assertThat(probed.path("has_alpha").asBoolean()).isEqualTo(hasAlpha);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s.heic      | heif-enc photo.png -o s.heic
            s.avif      | avifenc -s 9 photo.png s.avif
            s.tif       | convert photo.png -compress Zip s.tif
            moving.gif  | true
            moving.webp | true
            """)
    void aTruncatedOrGarbledPictureFails(String source, String command) {
        bench.shell(command);
        bench.derive(source, "cut", Forgery::firstHalf);
        attempt("cut", "never.webp").assertFailedWithoutWriting("bad_media", "b/cut", "truncated");
        bench.derive(source, "garbled", file -> Forgery.garbled(file, 0.01));
        attempt("garbled", "never.webp").assertFailedWithoutWriting("bad_media", "b/garbled", "corrupt");
    }

    /** Any bits are valid to an arithmetic decoder. Only where they end shows the damage. */
    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5, 0.7})
    void aHeicOrAvifThatIsGarbledInItsPixelsFails(double from) {
        bench.write("s.heic", tiles().write(3, 384, 256));
        bench.shell("avifenc -s 9 --min 8 --max 8 photo.png s.avif");
        for (String source : List.of("s.heic", "s.avif")) {
            bench.derive(source, "garbled", file -> Forgery.garbled(file, from));
            attempt("garbled", "never").assertFailedWithoutWriting("bad_media", "b/garbled", "corrupt");
        }
    }

    @Test
    void aPictureThatClaimsTooManyPixelsFailsOnItsHeader() {
        bench.derive("tile-0.heic", "wide.heic", heic -> overwrite(heic, "ispe", 8, 16_400, 16_400));
        attempt("wide.heic", "never").assertFailedWithoutWriting("too_large", "268 megapixels");
        var many = new TiledHeic(Collections.nCopies(65 * 65, bench.read("tile-0.heic")), 128);
        bench.write("bomb.heic", many.write(65, 65 * 128, 65 * 128));
        bench.shell("avifenc -s 9 photo.png s.avif; convert photo.png s.tif; convert photo.png s.gif");
        bench.derive("s.avif", "bomb.avif", avif -> overwrite(avif, "ispe", 8, 60_000, 60_000));
        bench.derive(
                "s.gif", "bomb.gif", gif -> ByteBuffer.wrap(gif).putInt(6, -1).array());
        bench.derive("s.tif", "bomb.tif", PictureFormatsTest::tiffOfHugeSize);
        bench.derive("moving.webp", "bomb.webp", webp -> overwrite(webp, "VP8X", 12, 0xFF3F00FF, 0x3F00414E));

        for (String bomb : List.of("bomb.heic", "bomb.avif", "bomb.gif", "bomb.tif", "bomb.webp")) {
            attempt(bomb, "never").assertFailedWithoutWriting("too_large", bomb);
        }
    }

    @Test
    void aTileThatIsLargerThanItsContainerClaimsFails() {
        bench.shell("avifenc -s 9 photo.png s.avif; heif-enc photo.png -o s.heic");
        for (String source : List.of("s.avif", "s.heic")) {
            bench.derive(source, "lying", file -> overwrite(file, "ispe", 8, 16, 16));
            attempt("lying", "never").assertFailedWithoutWriting("bad_media", "larger than it claims");
        }
    }

    @Test
    void anAnimationOfTooManyPixelsFailsBeforeItsFirstFrame() {
        bench.shell("convert -page 2000x2000+0+0 -size 2x2 xc:red -duplicate 99 long.gif");
        attempt("long.gif", "never.webp").assertFailedWithoutWriting("too_large", "100 frames of 2000 x 2000");
        assertThat(attempt("long.gif", "first.png").result().path("width").asInt())
                .isEqualTo(192);
    }

    /** The largest has sixteen times these pixels, and only just fits in what a function may use. */
    @Test
    void anAnimationNeedsNoSpareCopyOfItsFrames() {
        bench.shell("convert -delay 50 -size 1024x1024 xc:red xc:green large.gif");
        String arguments = "'source': 'b/large.gif', 'output': 'b/large.webp', 'max_side': 1024";

        assertThat(bench.run("thumbnail", arguments, 35 << 20)
                        .result()
                        .path("frames")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void aFunctionOfAUsersOwnOpensCropsResizesAndSaves() {
        Path functions = Checkout.root().resolve("functions");
        bench.shell(functions + "/sdk/cc -Wall -Werror " + functions + "/examples/banner.c -o banner.wasm");
        bench.shell("heif-enc -q 95 -p chroma=444 wide.png -o s.heic");

        var ran = bench.run("banner.wasm", "'source': 'b/s.heic', 'banner': 'b/banner.jpg', 'icon': 'b/icon.png'");

        assertThat(ran.contentTypes()).containsExactly("image/jpeg", "image/png");
        String banner = "photo.png -crop 384x86+0+0 +repage";
        bench.djpeg("banner.jpg").assertLooksLike(onWhite(banner));
        onWhite("icon.png").assertLooksLike(onWhite(banner + " -crop 86x86+149+0 +repage -resize 64x64"));
    }

    /** Writes big-endian numbers at an offset from the first place where the file has some text. */
    private static byte[] overwrite(byte[] file, String text, int offset, int... numbers) {
        var bytes = ByteBuffer.wrap(file).position(new String(file, ISO_8859_1).indexOf(text) + offset);
        IntStream.of(numbers).forEach(bytes::putInt);
        return file;
    }

    /** The first two entries of the directory are the width and the height. */
    private static byte[] tiffOfHugeSize(byte[] tiff) {
        var bytes = ByteBuffer.wrap(tiff).order(LITTLE_ENDIAN);
        int firstValue = bytes.getInt(4) + 10;
        return bytes.putInt(firstValue, 60_000).putInt(firstValue + 12, 60_000).array();
    }
}
