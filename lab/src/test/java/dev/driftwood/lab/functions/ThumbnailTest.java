package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ThumbnailTest {
    private static final String BOXES = "drawbox=90:60:300:150:yellow:fill,drawbox=900:500:90:240:white:fill";

    private static Workbench bench;

    @BeforeAll
    static void makePhoto(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 1, 1200);
        bench.ffmpeg("-i landscape.jpg -vf " + BOXES + " photo.ppm -vf " + BOXES + " -pix_fmt rgb24 photo.png -vf "
                + BOXES + " photo.webp");
        bench.shell("cjpeg -quality 92 -outfile photo.jpg photo.ppm");
        bench.shell("cjpeg -quality 92 -progressive -outfile progressive.jpg photo.ppm");
    }

    private static Pixels thumbnail(String source, String options) {
        bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', 'quality': 95, " + options, "out.jpg");
        return bench.djpeg("out.jpg");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cjpeg photo.ppm >source",
                "cjpeg -sample 1x1 -restart 1 photo.ppm >source",
                "cjpeg -sample 2x1 -optimize photo.ppm >source",
                "cjpeg -arithmetic photo.ppm >source",
                "cjpeg -progressive photo.ppm >source",
                "cjpeg -progressive -sample 1x1 -restart 3B photo.ppm >source",
                "cjpeg -grayscale photo.ppm >source",
                "cjpeg -grayscale -progressive photo.ppm >source",
                "printf '0;1;2;' >scans; cjpeg -scans scans photo.ppm >source"
            })
    void shrinksEveryKindOfJpegAtEveryScale(String command) {
        bench.shell(command + "; djpeg -rgb -outfile whole.ppm source");
        for (int side : List.of(120, 270, 540)) {
            Pixels expected = bench.render("-i whole.ppm -vf scale=" + side + ":-1");
            thumbnail("source", "'max_side': " + side).assertLooksLike(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"write", "delete"})
    void givenAnEventItKeepsItsOutputsInStepWithItsSource(String event) {
        String options =
                "'event': '" + event + "', 'max_side': 64, 'output': 'b/a.jpg', 'renditions': [{'output': 'b/b.png'}]";

        assertThat(bench.run("thumbnail", "'source': 'b/photo.jpg', " + options).contentTypes())
                .hasSize(2);
        Workbench.Ran gone = bench.run("thumbnail", "'source': 'b/gone.jpg', " + options);
        assertThat(gone.result().path("deleted").asBoolean()).isTrue();
        assertThat(gone.effects())
                .filteredOn(Effect.Delete.class::isInstance)
                .map(effect -> ((Effect.Delete) effect).key())
                .containsExactly("b/a.jpg", "b/b.png");
    }

    /** Noise fills blocks to their last coefficient, and needs the longest codes. One lost bit would garble the rest. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "-quality 100 -sample 1x1",
                "-quality 100 -sample 1x1 -optimize -restart 1B",
                "-quality 97 -sample 1x2 -restart 7B",
                "-quality 90 -sample 4x1 -optimize",
                "-quality 75 -sample 2x2 -grayscale -restart 2",
                "-quality 95 -sample 3x1",
                "-quality 100 -sample 1x1 -progressive",
                "-quality 92 -sample 2x1 -progressive -restart 5B",
                "-quality 5 -sample 1x1"
            })
    void aNoisyJpegIsDecodedAsLibjpegDecodesIt(String options) {
        bench.ffmpeg("-i photo.ppm -vf crop=1192:160,hue=s=0,noise=c0s=90:c0f=u noisy.ppm");
        bench.shell("cjpeg " + options + " noisy.ppm >source; djpeg -rgb -outfile whole.ppm source;"
                + " djpeg -rgb -scale 1/8 -outfile eighth.ppm source");

        assertThat(lossless(1192).likenessDb(bench.render("-i whole.ppm"))).isGreaterThan(50);
        assertThat(lossless(97).likenessDb(bench.render("-i eighth.ppm -vf scale=97:13:flags=lanczos+accurate_rnd")))
                .isGreaterThan(50);
        for (int width : List.of(240, 360, 600)) {
            lossless(width).assertLooksLike(bench.render("-i whole.ppm -vf scale=" + width + ":-1:flags=lanczos"));
        }
    }

    private static Pixels lossless(int side) {
        bench.runLikeNative("thumbnail", "'source': 'b/source', 'max_side': " + side, "out.png");
        return bench.render("-i out.png");
    }

    /** At the usual quality the planes go from decoder to encoder, and an odd size gives their colour half a sample more. */
    @ParameterizedTest
    @CsvSource({"1, null", "3, 'hflip,vflip'", "6, transpose=clock"})
    void colourStaysInPlaceAtAnOddSize(int orientation, String toUpright) {
        bench.derive(
                "photo.jpg",
                "turned.jpg",
                jpeg -> Forgery.jpegWithExif(jpeg, Forgery.exif(orientation, ByteOrder.BIG_ENDIAN)));
        bench.runLikeNative("thumbnail", "'source': 'b/turned.jpg', 'max_side': 61, 'quality': 89", "out.jpg");
        bench.ffmpeg("-i photo.ppm -vf scale=61:41:flags=lanczos," + toUpright + " ideal.ppm");
        bench.shell("cjpeg -quality 89 -outfile ideal.jpg ideal.ppm");

        Pixels ideal = bench.render("-i ideal.ppm");
        assertThat(bench.djpeg("out.jpg").likenessDb(ideal))
                .isGreaterThan(bench.djpeg("ideal.jpg").likenessDb(ideal) - 0.7);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'width': 300                                                          | scale=300:450
            'height': 300                                                         | scale=200:300
            'width': 100, 'height': 300                                           | scale=100:150
            'width': 200, 'height': 100, 'fit': 'cover'                           | crop=800:400:0:400,scale=200:100
            'width': 200, 'height': 100, 'fit': 'cover', 'gravity': 'north'       | crop=800:400:0:0,scale=200:100
            'width': 100, 'height': 300, 'fit': 'cover', 'gravity': 'southeast'   | crop=400:1200:400:0,scale=100:300
            'max_side': 200, 'fit': 'cover', 'crop': [0, 0.5, 0, 0]               | crop=600:600:100:600,scale=200:200
            'width': 4000, 'height': 1000, 'fit': 'cover', 'gravity': 'south'     | crop=800:200:0:1000
            """)
    void fitsABoxAsAViewerSeesIt(String options, String meant) {
        bench.derive(
                "photo.jpg", "turned.jpg", jpeg -> Forgery.jpegWithExif(jpeg, Forgery.exif(6, ByteOrder.BIG_ENDIAN)));
        thumbnail("turned.jpg", options).assertLooksLike(bench.render("-i photo.ppm -vf transpose=clock," + meant));
    }

    @ParameterizedTest
    @ValueSource(strings = {"photo.jpg", "photo.webp"})
    void severalRenditionsComeFromOneReading(String source) {
        var ran = bench.run(
                "thumbnail",
                "'source': 'b/" + source + "', 'max_side': 300, 'renditions': ["
                        + "{'output': 'b/a.jpg'}, {'output': 'b/b.png', 'width': 90, 'height': 90, 'fit': 'cover'},"
                        + "{'output': 'b/c', 'format': 'webp', 'crop': [0.75, 0.75, 0, 0]}]");

        assertThat(ran.contentTypes()).containsExactly("image/jpeg", "image/png", "image/webp");
        assertThat(ran.result().findValuesAsText("width")).containsExactly("300", "90", "300");
        assertThat(ran.bytesRead()).isLessThanOrEqualTo(bench.read(source).length);
        bench.djpeg("a.jpg").assertLooksLike(bench.render("-i photo.ppm -vf scale=300:200"));
        bench.render("-i b.png").assertLooksLike(bench.render("-i photo.ppm -vf crop=800:800,scale=90:90"));
        bench.render("-i c").assertLooksLike(bench.render("-i photo.ppm -vf crop=300:200:900:600"));
    }

    @Test
    void aJpegThumbnailTravelsWithLittleBeyondItsLiveState() {
        var ran = bench.run("thumbnail", "'source': 'b/photo.jpg', 'output': 'b/out.jpg', 'max_side': 100");
        assertThat(ran.continuationBytes().getFirst()).isLessThan(21 << 10);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            photo.jpg       ; head -c -2 photo.jpg
            progressive.jpg ; head -c -2 progressive.jpg
            photo.jpg       ; cat photo.jpg photo.png
            photo.jpg       ; head -c -2 photo.jpg && head -c 40000 /dev/zero && tail -c 2 photo.jpg
            photo.jpg       ; head -c -2 photo.jpg && seq 2000 && tail -c 2 photo.jpg
            photo.jpg       ; head -c 20 photo.jpg && seq 100 && tail -c +21 photo.jpg
            """)
    void theHarmlessDamageThatCamerasLeaveChangesNothing(String source, String damage) {
        bench.shell("(" + damage + ") >damaged");
        assertThat(thumbnail("damaged", "'max_side': 300").likenessDb(thumbnail(source, "'max_side': 300")))
                .isInfinite();
    }

    /** The decoder falls into step again after the repeated bytes, and ends with the last units unread. */
    @ParameterizedTest
    @ValueSource(ints = {500, 1001, 2002, 3003, 4004, 5005, 6006, 7007})
    void aJpegInWhichAStretchIsRepeatedFails(int bytes) {
        bench.shell("(head -c 30000 photo.jpg; tail -c +" + (30000 - bytes) + " photo.jpg) >stuttering");
        attempt("stuttering").assertFailedWithoutWriting("bad_media", "b/stuttering", "corrupt");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-c:v png -pix_fmt rgb24",
                "-c:v png -pix_fmt rgb48be",
                "-c:v png -pix_fmt gray",
                "-c:v png -pix_fmt pal8",
                "-c:v png -pix_fmt rgba",
                "-c:v png -pix_fmt rgb24 -flags +ildct",
                "-c:v libwebp",
                "-c:v libwebp -lossless 1 -compression_level 0 -pix_fmt bgra"
            })
    void shrinksEveryKindOfPngAndWebp(String encoding) {
        bench.ffmpeg("-i photo.ppm " + encoding + " -f image2 source");
        thumbnail("source", "'max_side': 300")
                .assertLooksLike(bench.render("-i source -vf format=rgb24,scale=300:200"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | null
            2 | hflip
            3 | hflip,vflip
            4 | vflip
            5 | transpose=cclock_flip
            6 | transpose=clock
            7 | transpose=clock_flip
            8 | transpose=cclock
            """)
    void cropsThePictureAsAViewerSeesItInEveryOrientation(int orientation, String toUpright) {
        byte[] exif = Forgery.exif(orientation, orientation % 2 == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
        bench.derive("photo.jpg", "turned.jpg", jpeg -> Forgery.jpegWithExif(jpeg, exif));
        bench.derive("photo.png", "turned.png", png -> Forgery.pngWithExif(png, exif));
        bench.derive("photo.webp", "turned.webp", webp -> Forgery.webpWithExif(webp, 1200, 800, exif));
        String size = orientation <= 4 ? "300:200" : "200:300";

        thumbnail("turned.jpg", "'max_side': 300")
                .assertLooksLike(bench.render("-i photo.ppm -vf " + toUpright + ",scale=" + size));
        Pixels cropped =
                bench.render("-i photo.ppm -vf " + toUpright + ",crop=0.7*iw:0.7*ih:0.05*iw:0.2*ih,scale=" + size);
        for (String source : List.of("turned.jpg", "turned.png", "turned.webp")) {
            thumbnail(source, "'max_side': 300, 'crop': [0.05, 0.2, 0.25, 0.1]").assertLooksLike(cropped);
        }
    }

    @Test
    void theComparisonTellsAMirroredPictureApart() {
        assertThat(thumbnail("photo.jpg", "'max_side': 300")
                        .likenessDb(bench.render("-i photo.ppm -vf hflip,scale=300:200")))
                .isLessThan(25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stripes.png", "stripes.jpg", "stripes.webp"})
    void stripesFinerThanAPixelBecomeEvenGrey(String source) {
        bench.ffmpeg("-f lavfi -i \"color=s=1000x200,format=gray,geq='255*mod(X,2)'\" -frames:v 1 -lossless 1 -q:v 1 "
                + source);
        assertThat(thumbnail(source, "'max_side': 137").samples().summaryStatistics())
                .satisfies(grey -> assertThat(grey.getMin()).isGreaterThan(112))
                .satisfies(grey -> assertThat(grey.getMax()).isLessThan(144));
    }

    @Test
    void neverEnlargesAndNeverVanishes() {
        assertThat(thumbnail("photo.jpg", "'max_side': 4096").size()).isEqualTo("1200x800");
        assertThat(thumbnail("photo.png", "'max_side': 1").size()).isEqualTo("1x1");
        assertThat(thumbnail("photo.webp", "'max_side': 50, 'crop': [0.5, 0, 0.4999, 0]")
                        .size())
                .isEqualTo("1x50");
    }

    @ParameterizedTest
    @ValueSource(strings = {"clear.png", "clear.webp"})
    void transparencyIsKeptInWebpAndIsWhiteInJpeg(String source) {
        bench.ffmpeg("-i photo.ppm -f lavfi -i \"color=s=1200x800,format=gray,geq='min(255,X/4)'\" -frames:v 1"
                + " -filter_complex [0]format=rgba[a],[a][1]alphamerge " + source);
        String onWhite =
                "-f lavfi -i color=white:s=300x200,format=rgb24 -i %s -filter_complex [1]format=rgba,scale=300:200[a],[0][a]overlay=format=rgb";
        Pixels expected = bench.render(onWhite.formatted(source));

        thumbnail(source, "'max_side': 300").assertLooksLike(expected);
        bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', 'max_side': 300", "out.webp");
        assertThat(bench.ffprobe("out.webp", "stream=codec_name,pix_fmt")).isEqualTo("webp,yuva420p");
        bench.render(onWhite.formatted("out.webp")).assertLooksLike(expected);
    }

    @ParameterizedTest
    @CsvSource({"jpeg, mjpeg", "webp, webp"})
    void writesTheFormatAndQualityAskedFor(String format, String codec) {
        String arguments = "'source': 'b/photo.jpg', 'max_side': 300, 'format': '" + format + "', 'quality': ";
        int rough = bench.runLikeNative("thumbnail", arguments + 10, "out")
                .result()
                .path("bytes")
                .asInt();
        var fine = bench.runLikeNative("thumbnail", arguments + 90, "out").result();

        assertThat(fine.path("bytes").asInt()).isGreaterThan(2 * rough);
        assertThat(bench.ffprobe("out", "stream=codec_name,width,height"))
                .isEqualTo(codec + ",300,200")
                .endsWith(fine.path("width") + "," + fine.path("height"));
        bench.render("-i out").assertLooksLike(bench.render("-i photo.ppm -vf scale=300:200"));
    }

    @Test
    void aPhotoOfSixtyMebibytesNeedsEightOfMemory(@TempDir Path folder) {
        var large = new Workbench(folder);
        Photos.write(large.file("large.jpg"), 2, 62L << 20);
        assertThat(large.file("large.jpg").toFile().length()).isGreaterThan(60L << 20);
        large.run("thumbnail", "'source': 'b/large.jpg', 'output': 'b/out.jpg', 'max_side': 320", 8 << 20)
                .result();
        large.djpeg("out.jpg").assertLooksLike(large.render("-lowres 3 -i large.jpg -vf format=rgb24,scale=320:213"));
    }

    @Test
    void aLargeProgressivePhotoNeedsLittleMemoryToo(@TempDir Path folder) {
        var large = new Workbench(folder);
        Photos.write(large.file("sequential.jpg"), 3, 10L << 20);
        large.shell("jpegtran -progressive -outfile large.jpg sequential.jpg");
        large.run("thumbnail", "'source': 'b/large.jpg', 'output': 'b/out.jpg', 'max_side': 320", 8 << 20)
                .result();
        large.djpeg("out.jpg")
                .assertLooksLike(large.render("-lowres 3 -i sequential.jpg -vf format=rgb24,scale=320:213"));
    }

    private static Workbench.Ran attempt(String source) {
        return bench.run("thumbnail", "'source': 'b/" + source + "', 'output': 'b/never', 'max_side': 100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"photo.jpg", "progressive.jpg", "photo.png", "photo.webp"})
    void aTruncatedPictureFails(String source) {
        bench.derive(source, "cut", Forgery::firstHalf);
        attempt("cut").assertFailedWithoutWriting("bad_media", "b/cut", "truncated");
    }

    @ParameterizedTest
    @CsvSource({"photo.jpg, 0.5", "progressive.jpg, 0.01", "photo.png, 0.5", "photo.webp, 0.001"})
    void aCorruptPictureFails(String source, double from) {
        bench.derive(source, "garbled", file -> Forgery.garbled(file, from));
        attempt("garbled").assertFailedWithoutWriting("bad_media", "b/garbled", "corrupt");
    }

    @Test
    void aJpegThatLacksAStretchBetweenRestartsFails() {
        bench.shell("cjpeg -restart 1 photo.ppm >whole; (head -c 20000 whole; tail -c +24000 whole) >gap");
        attempt("gap").assertFailedWithoutWriting("bad_media", "b/gap", "corrupt");
    }

    @Test
    void aPictureThatClaimsTooManyPixelsFailsOnItsHeader() {
        bench.derive("photo.jpg", "bomb", jpeg -> Forgery.jpegClaiming(jpeg, 65_000));
        attempt("bomb").assertFailedWithoutWriting("too_large", "65000 x 65000 pixels");
        bench.derive("photo.png", "bomb", png -> Forgery.pngClaiming(png, 1_000_000));
        attempt("bomb").assertFailedWithoutWriting("too_large", "1000000 x 1000000 pixels");
        bench.derive("photo.webp", "bomb", webp -> Forgery.lossyWebpClaiming(webp, 16_383));
        attempt("bomb").assertFailedWithoutWriting("too_large", "16383 x 16383 pixels");
    }

    @Test
    void whatIsNoPictureFails() {
        bench.shell("touch empty");
        attempt("missing").assertFailedWithoutWriting("not_found", "b/missing");
        attempt("empty").assertFailedWithoutWriting("bad_media", "not a JPEG, PNG, WebP");
        attempt("photo.ppm").assertFailedWithoutWriting("bad_media", "not a JPEG, PNG, WebP");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            max_side       | 'output': 'b/o', 'max_side': 0
            max_side       | 'output': 'b/o', 'max_side': 'large'
            output         | 'max_side': 9
            output         | 'output': 'nobucket', 'max_side': 9
            format         | 'output': 'b/o', 'max_side': 9, 'format': 'gif'
            quality        | 'output': 'b/o', 'max_side': 9, 'quality': 101
            crop           | 'output': 'b/o', 'max_side': 9, 'crop': [0, 0, 0]
            crop           | 'output': 'b/o', 'max_side': 9, 'crop': [0.5, 0, 0.5, 0]
            crop           | 'output': 'b/o', 'max_side': 9, 'crop': [0, -0.1, 0, 0]
            width          | 'output': 'b/o', 'max_side': 9, 'width': 9
            fit            | 'output': 'b/o', 'width': 9, 'fit': 'fill'
            gravity        | 'output': 'b/o', 'width': 9, 'gravity': 'clever'
            renditions     | 'max_side': 9, 'renditions': []
            output         | 'max_side': 9, 'renditions': [{'output': 'b/o'}, {'width': 5}]
            twice          | 'max_side': 9, 'renditions': [{'output': 'b/o'}, {'output': 'b/o'}]
            smear          | 'max_side': 9, 'renditions': [{'output': 'b/o', 'smear': 2}]
            blur           | 'output': 'b/o', 'blur': -1
            sharpen        | 'output': 'b/o', 'sharpen': 11
            dpr            | 'output': 'b/o', 'dpr': 0
            rotate         | 'output': 'b/o', 'rotate': 45
            flip           | 'output': 'b/o', 'flip': 'x'
            focus          | 'output': 'b/o', 'focus': [0.5, 2]
            focus          | 'output': 'b/o', 'focus': [0.5, 0.5], 'gravity': 'north'
            gravity        | 'output': 'b/o', 'region': {'width': 9, 'gravity': 'smart'}
            padding        | 'output': 'b/o', 'padding': [1, 2]
            background     | 'output': 'b/o', 'background': '#12345'
            source         | 'output': 'b/o', 'watermark': {'opacity': 1}
            tile           | 'output': 'b/o', 'watermark': {'source': 'b/w', 'tile': true}
            placeholder    | 'output': 'b/o', 'placeholder': 'md5'
            live_state_kib | 'output': 'b/o', 'max_side': 9, 'live_state_kib': -1
            """)
    void aWrongArgumentIsNamedBeforeAnyEffect(String name, String arguments) {
        var ran = bench.run("thumbnail", "'source': 'b/photo.jpg', " + arguments);
        ran.assertFailedWithoutWriting("bad_arguments", name);
        assertThat(ran.effects()).isEmpty();
    }
}
