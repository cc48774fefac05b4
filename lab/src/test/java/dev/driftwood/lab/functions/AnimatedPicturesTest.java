package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Animated PNGs and AVIFs are judged against the frames that went into their encoders. */
class AnimatedPicturesTest {
    private static final int FRAMES = 6;
    private static final int PNG_HEADER_BYTES = 33;

    /** A square crosses a still scene whose left is transparent, so that an encoder stores only parts of frames. */
    private static final String SCENE = "-f lavfi -i \"smptebars=s=128x64:r=5,format=gbrap,geq=r='r(X,Y)':g='g(X,Y)'"
            + ":b='b(X,Y)':a='255*gt(X,47)'[scene];color=orange:s=16x16:r=5,format=gbrap[square];"
            + "[scene][square]overlay=x=80*t:y=16:format=auto\" -frames:v " + FRAMES;

    /** ImageMagick's own way to do this blends even those frames that replace what is under them. */
    private static final String UNPACK_FRAMES = """
            convert -size 64x32 xc:none PNG32:canvas.png
            webpmux -info out.webp | tail -n +6 | tr -d : | while read n width height _ x y _ dispose blends _; do
              webpmux -get frame $n out.webp -o part.webp 2>/dev/null
              erase="( -size ${width}x$height xc:white ) -geometry +$x+$y -compose DstOut -composite"
              [ $blends = yes ] || convert canvas.png $erase PNG32:canvas.png
              convert canvas.png part.webp -geometry +$x+$y -composite PNG32:canvas.png
              cp canvas.png shown-$((n - 1)).png
              [ $dispose = none ] || convert canvas.png $erase PNG32:canvas.png
            done""";

    private Workbench bench;

    @BeforeEach
    void makeFrames(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.ffmpeg(SCENE + " -start_number 0 frame-%d.png");
    }

    private Workbench.Ran thumbnail(String source, String output) {
        return bench.runLikeNative("thumbnail", "'source': 'b/" + source + "', 'max_side': 64, 'quality': 100", output);
    }

    /** WebP halves the resolution of colour, so the frames are compared with stills that have been through it too. */
    private void assertPlays(String source, int plays) {
        assertThat(thumbnail(source, "out.webp").result().path("frames").asInt())
                .isEqualTo(FRAMES);
        assertThat(bench.shell("webpmux -info out.webp")).contains("Loop Count : " + plays);
        bench.shell(UNPACK_FRAMES);
        for (int number = 0; number < FRAMES; number++) {
            bench.shell("convert frame-%d.png -resize 50%% small.png; cwebp -quiet -q 100 small.png -o small.webp"
                    .formatted(number));
            bench.over("lime", "shown-" + number + ".png").assertLooksLike(bench.over("lime", "small.webp"));
        }
        for (String file : new String[] {source, "out.webp"}) {
            var probed = bench.run("probe", "'source': 'b/" + file + "'").result();
            assertThat(probed.path("frames").asInt()).isEqualTo(FRAMES);
            assertThat(probed.path("duration_ms").asInt()).isEqualTo(200 * FRAMES);
        }
        assertThat(thumbnail(source, "out.png").result().has("frames")).isFalse();
        bench.over("lime", "out.png").assertLooksLike(bench.over("lime", "frame-0.png -resize 50%"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3 | -pix_fmt rgba -plays 3 -f apng moving
            0 | -pix_fmt rgba64be -plays 0 -f apng moving
            0 | -vf 'split[a][b];[a]palettegen[p];[b][p]paletteuse' -plays 0 -f apng moving
            1 | -plays 1 -f apng pipe:1 >moving
            """)
    void aPngMoves(int plays, String encoding) {
        bench.ffmpeg("-r 5 -i frame-%d.png " + encoding);
        assertPlays("moving", plays);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-d 10 -k 4", "--premultiply"})
    void soDoesAnAvif(String options) {
        bench.shell("avifenc -s 9 --min 0 --max 8 --fps 5 " + options + " frame-?.png moving.avif");
        assertPlays("moving.avif", 0);
    }

    @Test
    void evenIfItHasNoStillPicture() {
        bench.shell("avifenc -s 9 --min 0 --max 8 --fps 5 frame-?.png moving.avif");
        bench.derive(
                "moving.avif",
                "bare.avif",
                file -> new String(file, ISO_8859_1)
                        .replaceFirst("meta", "free")
                        .replaceFirst("avif", "avis")
                        .replaceFirst("mif1", "avis")
                        .getBytes(ISO_8859_1));
        assertPlays("bare.avif", 0);
    }

    /** The picture for old readers is red. Then come blue, and two half-clear whites on its left. */
    @ParameterizedTest
    @CsvSource({"0, 1, '#bfbfff'", "1, 1, '#ffffff80'", "2, 1, '#8080ff'", "0, 0, '#ffffff80'"})
    void aPngsFramesAreDisposedOfAndBlendedAsTheySay(int disposal, int blends, String last) {
        byte[] file = square("red", 32);
        file = beforeEnd(file, frame(0, square("blue", 32), 0, 0));
        file = beforeEnd(file, frame(2, square("#ffffff80", 16), disposal, 1));
        file = beforeEnd(file, frame(4, square("#ffffff80", 16), 0, blends));
        bench.write(
                "drawn.png",
                Forgery.pngWithChunk(
                        file, "acTL", ByteBuffer.allocate(8).putInt(3).array()));

        thumbnail("drawn.png", "out.png");
        assertThat(bench.over("lime", "out.png").at(8, 8)).containsExactly(0, 0, 255);
        thumbnail("drawn.png", "out.webp");
        bench.shell(UNPACK_FRAMES + "; mv $(ls shown-*.png | tail -1) last.png");
        bench.over("lime", "last.png -crop 8x8+4+4 +repage")
                .assertLooksLike(bench.over("lime", "-size 8x8 xc:'" + last + "'"));
    }

    private byte[] square(String colour, int side) {
        bench.shell("convert -size %dx%d xc:'%s' -strip PNG32:square.png".formatted(side, side, colour));
        return bench.read("square.png");
    }

    /** The two chunks of a frame in the top left corner, from a PNG whose pixels are in one chunk. */
    private static byte[] frame(int number, byte[] png, int disposal, int blends) {
        int name = new String(png, ISO_8859_1).indexOf("IDAT");
        int length = ByteBuffer.wrap(png).getInt(name - 4);
        var control = ByteBuffer.allocate(26).putInt(number).put(png, 16, 8).putLong(0);
        control.putShort((short) 1).putShort((short) 5).put((byte) disposal).put((byte) blends);
        var pixels = ByteBuffer.allocate(4 + length).putInt(number + 1).put(png, name + 4, length);
        byte[] header = Arrays.copyOf(png, PNG_HEADER_BYTES);
        byte[] both =
                Forgery.pngWithChunk(Forgery.pngWithChunk(header, "fdAT", pixels.array()), "fcTL", control.array());
        return Arrays.copyOfRange(both, PNG_HEADER_BYTES, both.length);
    }

    private static byte[] beforeEnd(byte[] png, byte[] chunks) {
        int end = png.length - 12;
        return ByteBuffer.allocate(png.length + chunks.length)
                .put(png, 0, end)
                .put(chunks)
                .put(png, end, 12)
                .array();
    }

    @Test
    void oneThatIsCutShortOrGarbledFails() {
        bench.ffmpeg("-r 5 -i frame-%d.png -f apng moving.png");
        bench.shell("avifenc -s 9 --fps 5 frame-?.png moving.avif");
        String png = new String(bench.read("moving.png"), ISO_8859_1);
        bench.derive("moving.png", "cut.png", file -> Arrays.copyOf(file, png.lastIndexOf("fcTL") - 4));
        bench.derive("moving.png", "garbled.png", file -> {
            file[png.lastIndexOf("fdAT") + 12] ^= 1;
            return file;
        });
        bench.derive("moving.avif", "cut.avif", file -> Arrays.copyOf(file, file.length - 4));

        for (String source : new String[] {"cut.png", "garbled.png", "cut.avif"}) {
            bench.run("thumbnail", "'source': 'b/" + source + "', 'output': 'b/never.webp', 'max_side': 64")
                    .assertFailedWithoutWriting("bad_media", source);
        }
    }
}
