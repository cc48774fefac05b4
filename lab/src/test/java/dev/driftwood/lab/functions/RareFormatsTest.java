package dev.driftwood.lab.functions;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JPEG XL, BMP, TIFFs of floats and cameras' raw files, each judged against the picture that went in. */
class RareFormatsTest {
    private static final String PROFILES = "/usr/share/color/icc/colord/";
    private static final double SAME_DB = 35;

    private static Workbench bench;

    @BeforeAll
    static void makePictures(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 1, 450);
        bench.shell("convert landscape.jpg -resize '450x300!' -fill '#d03030' -draw 'rectangle 20,20 150,110' -blur 0x2"
                + " -alpha off -depth 8 -strip PNG24:photo.png; convert photo.png -quality 98 photo.jpg");
        bench.shell(
                "convert photo.png -profile %1$ssRGB.icc -profile %1$sProPhotoRGB.icc wide.png".formatted(PROFILES));
        bench.shell("convert photo.png \\( -size 300x450 gradient: -rotate 90 \\) -alpha off -compose CopyOpacity"
                + " -composite -depth 8 -strip clear.png; convert photo.png -colorspace Gray -strip grey.png;"
                + " for n in 2 16 200; do convert photo.png +dither -colors $n -strip $n.png; done");
    }

    private static Workbench.Ran attempt(String source, int side) {
        return bench.run(
                "thumbnail", "'source': 'b/%s', 'output': 'b/out.png', 'max_side': %d".formatted(source, side));
    }

    private static void assertShows(String source, String original) {
        attempt(source, 150).printed();
        assertThat(bench.over("blue", "out.png")
                        .likenessDb(bench.over("blue", original + " -filter Lanczos -resize 150x150")))
                .isGreaterThan(SAME_DB);
    }

    private static JsonNode probe(String source) {
        return bench.run("probe", "'source': 'b/" + source + "'").result();
    }

    private static String described(String source) {
        JsonNode found = probe(source);
        assertThat(found.path("bytes").asInt()).isEqualTo(bench.read(source).length);
        return "%s %sx%s".formatted(found.path("format").asText(), found.path("width"), found.path("height"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            jxl  | photo.png | cjxl --quiet -e 5 photo.png s.jxl
            jxl  | photo.png | cjxl --quiet -e 2 -d 0 --container=1 photo.png s.jxl
            jxl  | photo.png | cjxl --quiet -e 3 -p --group_order=1 photo.png s.jxl
            jxl  | photo.png | cjxl --quiet -e 3 -m 1 -d 1 photo.png s.jxl
            jxl  | photo.png | cjxl --quiet photo.jpg s.jxl
            jxl  | photo.png | cjxl --quiet -e 3 wide.png s.jxl
            jxl  | photo.png | cjxl --quiet -e 2 -d 0 wide.png s.jxl
            jxl  | photo.png | convert photo.png -colorspace RGB -set colorspace sRGB -depth 16 l.ppm; cjxl --quiet -e 2 -d 0 -x color_space=RGB_D65_SRG_Rel_Lin l.ppm s.jxl
            jxl  | grey.png  | cjxl --quiet -e 3 grey.png s.jxl
            jxl  | clear.png | cjxl --quiet -e 3 clear.png s.jxl
            bmp  | photo.png | convert photo.png s.bmp
            bmp  | photo.png | convert photo.png BMP2:s.bmp
            bmp  | photo.png | convert wide.png s.bmp
            bmp  | photo.png | ffmpeg -y -i photo.png -pix_fmt rgb565le s.bmp
            bmp  | photo.png | ffmpeg -y -i photo.png -pix_fmt rgb555le s.bmp
            bmp  | photo.png | ffmpeg -y -i photo.png -pix_fmt bgra s.bmp
            bmp  | clear.png | convert clear.png s.bmp
            bmp  | 2.png     | convert 2.png -type Palette BMP3:s.bmp
            bmp  | 16.png    | convert 16.png -type Palette BMP2:s.bmp
            bmp  | 200.png   | convert 200.png -type Palette -compress None s.bmp
            bmp  | 200.png   | convert 200.png -type Palette -compress RLE BMP3:s.bmp
            tiff | photo.png | convert photo.png -define quantum:format=floating-point -depth 16 -compress Zip s.tiff
            tiff | clear.png | convert clear.png -define quantum:format=floating-point -depth 32 -compress Zip s.tiff
            tiff | photo.png | convert photo.png -define quantum:format=floating-point -depth 64 -compress LZW s.tiff
            tiff | photo.png | convert photo.png -depth 32 -define tiff:endian=msb s.tiff
            """)
    void readsEachKindAndRefusesHalfOfIt(String format, String original, String command) {
        String source = "s." + format;
        bench.shell(command);
        assertShows(source, original);
        assertThat(described(source)).isEqualTo(format + " 450x300");
        assertThat(probe(source).path("has_alpha").asBoolean()).isEqualTo(original.equals("clear.png"));
        bench.derive(source, source, bytes -> Arrays.copyOf(bytes, bytes.length / 2));
        attempt(source, 150).assertFailedWithoutWriting("bad_media", source);
    }

    @Test
    void runsOfFourBitsAlternateListAndSkip() {
        String header = "424d 00000000 00000000 42000000 28000000 04000000 feffffff 0100 0400 02000000";
        String palette = "000000000000000000000000 03000000 00000000" + "00000a00 00001400 00001e00";
        String codes = "0412 0000" + "0002 0100 0003 2120 0001";
        bench.write("runs.bmp", HexFormat.of().parseHex((header + palette + codes).replace(" ", "")));
        attempt("runs.bmp", 4).printed();
        assertThat(bench.over("blue", "out.png").samples().filter(sample -> sample > 0))
                .containsExactly(20, 30, 20, 30, 10, 30, 20, 30);
    }

    /** ImageMagick cannot write them. These are -1, 1/4, 3/4 and 4. */
    @Test
    void floatsOf24BitsAreCutOffAtBlackAndWhite() {
        var page = RawFile.rgb(4, 1, HexFormat.of().parseHex("bf00003d00003e8000410000"));
        page.with(RawFile.KIND, 0).with(258, 24).with(262, 1).with(277, 1).with(339, 3);
        bench.write("floats.tiff", RawFile.of(BIG_ENDIAN, page));
        attempt("floats.tiff", 4).printed();
        assertThat(bench.over("blue", "out.png").samples().distinct()).containsExactly(0, 64, 191, 255);
    }

    @Test
    void aJpegXlIsTurnedUpright() {
        bench.shell("exiftool -q -n -Orientation=6 -o - photo.jpg >turned.jpg; cjxl --quiet turned.jpg turned.jxl");
        assertShows("turned.jxl", "photo.png -rotate 90");
        assertThat(described("turned.jxl")).isEqualTo("jxl 300x450");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anHdrJpegXlIsToneMappedAsAnAvifIs(int distance) {
        bench.shell("convert photo.png -evaluate multiply 0.7 -depth 16 -write PNG48:pq.png pq.ppm;"
                + " avifenc -s 9 --min 0 --max 0 -d 10 --cicp 9/16/9 pq.png pq.avif;"
                + " cjxl --quiet -e 3 -d " + distance + " -x color_space=RGB_D65_202_Rel_PeQ pq.ppm pq.jxl");
        attempt("pq.avif", 450).printed();
        bench.shell("mv out.png mapped.png");
        assertShows("pq.jxl", "mapped.png");
    }

    @Test
    void anAnimatedJpegXlStaysAnimated() {
        bench.shell(
                "convert -size 40x30 -delay 7 xc:red -delay 30 xc:lime xc:blue moving.gif; cjxl --quiet moving.gif moving.jxl");
        assertThat(probe("moving.jxl").path("duration_ms").asInt()).isEqualTo(670);
        bench.run("thumbnail", "'source': 'b/moving.jxl', 'output': 'b/out.webp', 'max_side': 20")
                .printed();
        assertThat(probe("out.webp").path("frames").asInt()).isEqualTo(3);
        assertThat(probe("out.webp").path("duration_ms").asInt()).isEqualTo(670);
    }

    private static RawFile.Page jpegPage(int width, int height) {
        bench.shell("convert photo.png -resize '%dx%d!' -quality 98 page.jpg".formatted(width, height));
        return RawFile.jpeg(width, height, bench.read("page.jpg"));
    }

    @Test
    void aPhonesRawFileShowsItsPreviewUprightAndItsSensorsDataIsNotRead() {
        var sensor = RawFile.sensor(456, 304, new byte[8 << 20]);
        bench.write("phone.dng", RawFile.of(BIG_ENDIAN, jpegPage(450, 300).with(RawFile.ORIENTATION, 6), sensor));
        assertShows("phone.dng", "photo.png -rotate 90");
        assertThat(described("phone.dng")).isEqualTo("raw 300x450");
        assertThat(attempt("phone.dng", 1000).bytesRead()).isLessThan(4 << 20);
    }

    @Test
    void theLargestPreviewIsShownHoweverItIsStored() {
        var sensor = RawFile.sensor(456, 304, new byte[16]);
        var small = RawFile.rgb(16, 12, new byte[16 * 12 * 3]);
        var pointer =
                new RawFile.Page(Map.of(RawFile.KIND, 1, RawFile.COMPRESSION, 6), 513, 514, bench.read("photo.jpg"));
        bench.write("camera.nef", RawFile.of(LITTLE_ENDIAN, small, pointer, sensor, jpegPage(90, 60)));
        assertShows("camera.nef", "photo.png");
        bench.shell("convert photo.png photo.rgb");
        bench.write(
                "plain.dng",
                RawFile.of(LITTLE_ENDIAN, sensor, jpegPage(90, 60), RawFile.rgb(450, 300, bench.read("photo.rgb"))));
        assertShows("plain.dng", "photo.png");
    }

    @ParameterizedTest
    @CsvSource({"raf, 600x900", "rw2, 600x900", "cr2, 600x900", "cr3, 300x450"})
    void eachMakersOwnLayoutIsRead(String kind, String size) {
        bench.shell("exiftool -q -n -Orientation=6 -o - photo.jpg >turned.jpg");
        byte[] jpeg = bench.read("photo.jpg");
        bench.write(
                "maker",
                switch (kind) {
                    case "raf" -> RawFile.raf(900, 600, bench.read("turned.jpg"));
                    case "rw2" -> RawFile.turnedRw2(900, 600, jpeg);
                    case "cr2" -> RawFile.turnedCr2(900, 600, jpeg);
                    default -> RawFile.turnedCr3(jpeg);
                });
        assertShows("maker", "photo.png -rotate 90");
        assertThat(described("maker")).isEqualTo("raw " + size);
    }

    @ParameterizedTest
    @ValueSource(ints = {450, 2700})
    void aRawFileIsAlsoUprightWhereComputingIsReused(int previewWidth) {
        var preview = jpegPage(previewWidth, previewWidth * 2 / 3).with(RawFile.ORIENTATION, 6);
        bench.write("reused.dng", RawFile.of(BIG_ENDIAN, preview, RawFile.sensor(2700, 1800, new byte[1 << 20])));
        bench.withReuse()
                .run("thumbnail", "'source': 'b/reused.dng', 'output': 'b/out.jpg', 'max_side': 150")
                .printed();
        bench.djpeg("out.jpg").assertLooksLike(bench.over("blue", "photo.png -rotate 90 -resize 150x150"));
    }

    @Test
    void aSmallPreviewServesOnlySmallerResults() {
        var sensor = RawFile.sensor(4500, 3000, new byte[16]);
        bench.write("small.dng", RawFile.of(LITTLE_ENDIAN, jpegPage(450, 300), sensor));
        assertShows("small.dng", "photo.png");
        assertThat(described("small.dng")).isEqualTo("raw 4500x3000");
        attempt("small.dng", 600).assertFailedWithoutWriting("bad_media", "only a preview of 450 x 300");
        bench.write("barred.dng", RawFile.of(LITTLE_ENDIAN, jpegPage(160, 120), sensor));
        attempt("barred.dng", 60).assertFailedWithoutWriting("bad_media", "only a preview of 160 x 120");
        bench.write("bare.dng", RawFile.of(LITTLE_ENDIAN, sensor));
        attempt("bare.dng", 60).assertFailedWithoutWriting("bad_media", "no preview");
    }

    @ParameterizedTest
    @ValueSource(strings = {"d.jxl", "d.bmp", "d.dng"})
    void damageToAHeaderGivesAResultOrAClearRefusal(String source) {
        bench.shell("convert 200.png -sample 40 -write d.png -compress RLE d.bmp; cjxl --quiet -e 3 d.png d.jxl");
        bench.write("d.dng", RawFile.of(LITTLE_ENDIAN, jpegPage(45, 30), RawFile.sensor(45, 30, new byte[16])));
        var random = new Random(1);
        for (int round = 0; round < 60; round++) {
            bench.derive(source, "damaged", bytes -> {
                bytes[2 + random.nextInt(Math.min(bytes.length - 2, 130))] = (byte) random.nextInt();
                return bytes;
            });
            if (attempt("damaged", 20).outcome() instanceof Outcome.Failed failed) {
                assertThat(failed.code()).as(failed.message()).isIn("bad_media", "too_large");
            }
        }
    }
}
