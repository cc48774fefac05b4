package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.driftwood.tooling.Folders;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** HDR pictures in every format look as the same pixels do in a clip, and clips get the matrix that players assume. */
class ColoursTest {
    /** Green, orange and sky blue at 600 nits, as signals of PQ in BT.2020. They are bright in HLG too. */
    private static final String PATCHES =
            "-size 32x32 xc:'rgb(57%,69%,43%)' xc:'rgb(66%,57%,40%)' xc:'rgb(54%,57%,68%)' +append";

    private static final int PQ = 16;

    private Workbench bench;

    @BeforeEach
    void makePatches(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.shell("convert " + PATCHES + " -strip PNG48:deep.png; convert deep.png -strip PNG24:shallow.png");
    }

    private Pixels shown(String function, String source) {
        bench.runLikeNative(function, "'source': 'b/" + source + "', 'max_side': 96", "out.png");
        return bench.over("white", "out.png");
    }

    private Pixels asAClip(int transfer, String x265Options) {
        bench.ffmpeg("-i deep.png -vf scale=out_color_matrix=bt2020,format=yuv444p10le -colorspace bt2020nc"
                + " -color_primaries bt2020 -color_trc " + transfer
                + " -c:v libx265 -x265-params log-level=none:pools=none:lossless=1" + x265Options + " clip.mp4");
        return shown("preview", "clip.mp4");
    }

    /** Eight bits of PQ are a few levels of sRGB apart, most of all in a channel that is nearly dark. */
    private static void assertSamePatches(Pixels seen, Pixels expected) {
        for (int x = 16; x < 96; x += 32) {
            for (int channel = 0; channel < 3; channel++) {
                int level = expected.at(x, 16)[channel];
                assertThat(seen.at(x, 16)[channel]).isCloseTo(level, within(level < 64 ? 30 : 6));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"16, 10", "16, 8", "18, 12"})
    void anHdrAvifLooksLikeTheClip(int transfer, int bits) {
        bench.shell("avifenc -s 9 --min 0 --max 0 -d %d --cicp 9/%d/9 deep.png hdr.avif".formatted(bits, transfer));
        assertSamePatches(shown("thumbnail", "hdr.avif"), asAClip(transfer, ""));
    }

    @ParameterizedTest
    @CsvSource({"deep.png, 16", "shallow.png, 16", "deep.png, 18"})
    void soDoesAPng(String source, byte transfer) {
        bench.derive(source, "hdr.png", png -> Forgery.pngWithChunk(png, "cICP", new byte[] {9, transfer, 0, 1}));
        assertSamePatches(shown("thumbnail", "hdr.png"), asAClip(transfer, ""));
    }

    /** zimg converts the same light to BT.2020, but does not adapt the white of 4 and 8. */
    @ParameterizedTest
    @ValueSource(bytes = {4, 5, 6, 7, 8, 22})
    void hdrWithRarePrimariesKeepsItsColours(byte primaries) {
        bench.shell("convert -size 32x32 xc:'rgb(50%,36%,36%)' xc:'rgb(44%,50%,36%)' +append -strip PNG48:rare.png");
        bench.ffmpeg("-i rare.png -vf format=gbrp16,zscale=tin=16:t=16:p=9:pin=" + primaries
                + ",format=gbrp16 -pix_fmt rgb48be usual.ppm");
        bench.shell("convert usual.ppm -strip PNG48:usual.png");
        bench.derive(
                "rare.png", "rare.png", png -> Forgery.pngWithChunk(png, "cICP", new byte[] {primaries, PQ, 0, 1}));
        bench.derive("usual.png", "usual.png", png -> Forgery.pngWithChunk(png, "cICP", new byte[] {9, PQ, 0, 1}));

        assertThat(shown("thumbnail", "rare.png").likenessDb(shown("thumbnail", "usual.png")))
                .isGreaterThan(primaries == 4 || primaries == 8 ? 33 : 46);
    }

    @Test
    void andItsStatedPeakCountsAsAClipsDoes() {
        byte[] light = ByteBuffer.allocate(8).putInt(250 * 10_000).array();
        bench.derive("deep.png", "hdr.png", png -> Forgery.pngWithChunk(png, "cICP", new byte[] {9, PQ, 0, 1}));
        bench.derive("hdr.png", "peak.png", png -> Forgery.pngWithChunk(png, "cLLI", light));

        Pixels seen = shown("thumbnail", "peak.png");
        assertSamePatches(seen, asAClip(PQ, ":max-cll=250,100"));
        assertThat(seen.at(48, 16)[1])
                .isGreaterThan(shown("thumbnail", "hdr.png").at(48, 16)[1]);
    }

    /** The profile's curves say sRGB, and only its tag {@code cicp}, which replaces its copyright, says PQ. */
    @ParameterizedTest
    @ValueSource(strings = {"-quality 100 hdr.jpg", "-define webp:lossless=true hdr.webp", "-depth 16 hdr.tif"})
    void soDoesAnyPictureWhoseProfileSaysHdr(String encoding) {
        var profile = ByteBuffer.wrap(Folders.readBytes(Path.of("/usr/share/color/icc/colord/sRGB.icc")));
        int entry = new String(profile.array(), ISO_8859_1).indexOf("cprt");
        profile.put(entry, "cicp".getBytes(ISO_8859_1)).putInt(entry + 8, 12);
        profile.put(profile.getInt(entry + 4), HexFormat.of().parseHex("636963700000000009100001"));
        bench.write("pq.icc", profile.array());
        bench.shell("convert deep.png -profile pq.icc " + encoding);

        assertSamePatches(shown("thumbnail", encoding.substring(encoding.indexOf("hdr."))), asAClip(PQ, ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            128x718 | bt601 | clip.mp4
            128x720 | bt709 | clip.mp4
            128x720 | bt601 | -colorspace smpte170m clip.mp4
            128x720 | bt709 | -c:v libvpx-vp9 clip.webm
            128x128 | bt709 | -c:v libvpx -colorspace bt709 clip.webm
            128x128 | bt601 | -colorspace ictcp clip.mp4
            128x720 | bt709 | -colorspace bt2020c clip.mp4
            """)
    void aClipThatNamesNoPossibleMatrixGetsThatOfItsSize(String size, String matrix, String encoding) {
        bench.ffmpeg("-f lavfi -i color=0x20c040:d=0.04:s=" + size + ",format=rgb24 -vf scale=out_color_matrix="
                + matrix + ",format=yuv420p,setparams=colorspace=unknown:range=unknown " + encoding);

        int[] seen =
                shown("preview", encoding.substring(encoding.indexOf("clip."))).at(8, 8);
        assertThat(seen[0]).isCloseTo(32, within(4));
        assertThat(seen[1]).isCloseTo(192, within(4));
    }

    @Test
    void deepVideoInARareMatrixIsRefused() {
        bench.ffmpeg("-i deep.png -pix_fmt yuv420p10le -colorspace ictcp clip.mp4");
        bench.run("preview", "'source': 'b/clip.mp4', 'output': 'b/never', 'max_side': 16")
                .assertFailedWithoutWriting("bad_media", "ictcp");
    }

    @ParameterizedTest
    @CsvSource({"203, 0", "250, 0.3"})
    void theStatedPeakOfAJpegXlCountsAsAClipsDoes(int nits, String distance) {
        bench.shell("convert -size 32x32 xc:'gray(50%)' xc:'gray(55%)' xc:'gray(58%)' +append -strip PNG48:deep.png");
        bench.shell("convert deep.png -depth 16 deep.ppm; cjxl --quiet -x color_space=RGB_D65_202_Rel_PeQ"
                + " -d %s --intensity_target %d deep.ppm hdr.jxl".formatted(distance, nits));
        assertSamePatches(shown("thumbnail", "hdr.jxl"), asAClip(PQ, ":max-cll=" + nits + ",100"));
    }

    /** libavif codes the same colours with both matrices. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 5, 6, 8, 9, 12, 22})
    void aMatrixIsDerivedFromAnyPrimaries(int primaries) {
        bench.shell("convert -size 32x32 xc:'#b06060' xc:'#80b060' xc:'#6060c0' +append -strip PNG24:plain.png");
        bench.shell("for m in 6 12; do avifenc -s 9 --min 0 --max 0 --cicp %d/13/$m plain.png $m.avif; done"
                .formatted(primaries));
        assertThat(shown("thumbnail", "12.avif").likenessDb(shown("thumbnail", "6.avif")))
                .isGreaterThan(46);
    }
}
