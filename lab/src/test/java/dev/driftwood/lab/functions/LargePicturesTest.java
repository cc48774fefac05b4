package dev.driftwood.lab.functions;

import dev.driftwood.lab.media.synthesis.TiledHeic;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each picture has 75 megapixels, which is more than may be held at once. Its upper left quarter is white. */
class LargePicturesTest {
    private static final int TILE_SIDE = 512;
    private static final int COLUMNS = 18;
    private static final int ROWS = 16;
    private static final String SIZE = COLUMNS * TILE_SIDE + " x " + ROWS * TILE_SIDE;
    private static final int LITTLE_MEMORY = 32 << 20;

    private static Workbench bench;

    @BeforeAll
    static void makePictures(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.shell(
                "for c in white black; do convert -size 512x512 xc:$c PNG24:$c.png; heif-enc $c.png -o $c.heic; done");
        bench.write("large.heic", whole(tiles()));
        bench.ffmpeg("-f lavfi -i color=black:s=36x32,drawbox=0:0:18:16:white:fill,format=gray -frames:v 1 small.png");
        for (String name : new String[] {"large.png", "large.tif"}) {
            bench.ffmpeg("-i small.png -vf scale=iw*256:-1:flags=neighbor " + name);
        }
    }

    private static TiledHeic tiles() {
        return new TiledHeic(
                IntStream.range(0, COLUMNS * ROWS)
                        .mapToObj(i -> i % COLUMNS < COLUMNS / 2 && i / COLUMNS < ROWS / 2 ? "white" : "black")
                        .map(colour -> bench.read(colour + ".heic"))
                        .toList(),
                TILE_SIDE);
    }

    private static byte[] whole(TiledHeic tiles) {
        return tiles.write(COLUMNS, COLUMNS * TILE_SIDE, ROWS * TILE_SIDE);
    }

    private static Workbench.Ran shrink(String source) {
        return bench.run(
                "thumbnail", "'source': 'b/" + source + "', 'output': 'b/out.png', 'max_side': 36", LITTLE_MEMORY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"large.heic", "large.png", "large.tif"})
    void aPictureThatStreamsIsShrunkInLittleMemory(String source) {
        shrink(source).printed();
        bench.render("-i out.png").assertLooksLike(bench.render("-i small.png"));
    }

    @Test
    void oneThatWouldBeHeldWholeIsRefusedOnItsHeader() {
        bench.write("clear.heic", whole(tiles().eachWithAlpha(bench.read("white.heic"))));
        shrink("clear.heic").assertFailedWithoutWriting("too_large", SIZE, "67 megapixels");

        bench.shell("convert small.png -interlace PNG interlaced.png");
        bench.derive("interlaced.png", "interlaced.png", png -> Forgery.pngClaiming(png, 9000));
        shrink("interlaced.png").assertFailedWithoutWriting("too_large", "9000 x 9000", "67 megapixels");
    }
}
