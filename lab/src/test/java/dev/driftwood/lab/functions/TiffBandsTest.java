package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TiffBandsTest {
    @ParameterizedTest
    @CsvSource({"true, '#285a3c'", "false, '#93ac9d'"})
    void aFourthBandIsNoAlphaIfTheFileSaysSoAndPlainAlphaIfItSaysNothing(
            boolean hasTag, String onWhite, @TempDir Path folder) {
        var bench = new Workbench(folder);
        bench.shell(
                "convert -size 32x32 xc:'#285a3c80' -depth 8 -type TrueColorAlpha -define tiff:alpha=unspecified -define tiff:endian=lsb bands.tif");
        if (!hasTag) {
            // ExtraSamples, which is a short, becomes a tag that has no meaning.
            bench.derive(
                    "bands.tif",
                    "bands.tif",
                    file -> new String(file, ISO_8859_1)
                            .replace("\122\1\3\0", "\140\1\3\0")
                            .getBytes(ISO_8859_1));
        }

        bench.run("thumbnail", "'source': 'b/bands.tif', 'output': 'b/out.png', 'max_side': 32")
                .printed();

        bench.over("white", "out.png").assertLooksLike(bench.over("white", "-size 32x32 xc:'" + onWhite + "'"));
    }
}
