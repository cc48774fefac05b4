package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Our decoder of HEIC tiles beside FFmpeg's, through {@code functions/checks/hevc_still.c}. */
class HevcStillTest {
    private static final int STILLS = 60;
    private static final int MUTATIONS = 100;

    private static Workbench bench;

    @BeforeAll
    static void encodeAtRandomSettings(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("photo.jpg"), 1, 600);
        var random = new Random(1);
        for (int i = 0; i < STILLS; i++) {
            int block = 16 << random.nextInt(3);
            String filters = "%s=%d:%d,%s,format=%s"
                    .formatted(
                            any(random, "scale", "crop"),
                            2 * random.nextInt(32, 150),
                            2 * random.nextInt(32, 150),
                            any(random, "null", "noise=alls=10", "noise=alls=100", "eq=contrast=30"),
                            any(random, "yuv420p", "yuvj420p"));
            String settings = String.join(
                    ":",
                    "ctu=" + block,
                    "max-tu-size=" + Math.min(Math.min(block, 32), 4 << random.nextInt(6)),
                    "min-cu-size=" + any(random, "8", "8", "16"),
                    "tu-intra-depth=" + random.nextInt(1, 4),
                    "signhide=" + random.nextInt(2),
                    "sao=" + random.nextInt(2),
                    "wpp=" + random.nextInt(2),
                    "strong-intra-smoothing=" + random.nextInt(2),
                    "scaling-list=" + any(random, "off", "default", ownScalingLists(random, "lists-" + i)),
                    "cbqpoffs=" + random.nextInt(-12, 13),
                    "crqpoffs=" + random.nextInt(-12, 13),
                    any(random, "keyint=1", "keyint=9", "colorprim=smpte432:transfer=bt709:colormatrix=bt709:sar=2"),
                    any(random, "qp=", "aq-mode=2:aq-strength=3:qg-size=" + (block >> random.nextInt(2)) + ":crf=")
                            + random.nextInt(52));
            encode(filters, settings, "random-" + i + ".mp4");
        }
    }

    /** Each list is new, or the one before it, which x265 then refers to. At 32 it gets that reference wrong. */
    private static String ownScalingLists(Random random, String file) {
        var text = new StringBuilder();
        for (int side = 4; side <= 32; side *= 2) {
            String weights = "";
            int corner = 0;
            for (String kind : List.of("INTRA", "INTER")) {
                for (String plane : side == 32 ? List.of("LUMA") : List.of("LUMA", "CHROMAU", "CHROMAV")) {
                    if (weights.isEmpty() || random.nextBoolean() || side == 32) {
                        weights = random.ints(side == 4 ? 16 : 64, 8, 72)
                                .mapToObj(weight -> weight + ",")
                                .collect(Collectors.joining());
                        corner = random.nextInt(8, 72);
                    }
                    String name = kind + side + "X" + side + "_" + plane;
                    text.append(name + " =\n" + weights + "\n" + (side > 8 ? name + "_DC =\n" + corner + "\n" : ""));
                }
            }
        }
        bench.write(file, text.toString().getBytes(StandardCharsets.US_ASCII));
        return file;
    }

    private static String any(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static void encode(String filters, String settings, String clip) {
        bench.ffmpeg("-i photo.jpg -vf %s -c:v libx265 -x265-params log-level=none:pools=2:info=0:%s %s"
                .formatted(filters, settings, clip));
    }

    private static List<String> check(int mutations, String clips) {
        return bench.shell(Checkout.root().resolve("build/checks/hevc_still") + " " + mutations + " " + clips)
                .lines()
                .toList();
    }

    @Test
    void givesThePixelsAndColoursThatFfmpegGivesWithoutItsLoopFilters() {
        assertThat(check(0, "random-*")).hasSize(STILLS).allMatch(line -> line.startsWith("same"));
    }

    /** It is the same C, which the two builds compile for different vector instructions. */
    @Test
    void theSandboxGivesTheSameBytesAsTheNativeBuild() {
        bench.shell("convert photo.jpg PNG24:photo.png; heif-enc -q 50 photo.png -o photo.heic");
        bench.runLikeNative("thumbnail", "'source': 'b/photo.heic', 'max_side': 150", "out.png");
        bench.render("-i out.png").assertLooksLike(bench.render("-i photo.png -vf scale=150:100"));
    }

    /** A changed sign, or a change in the last few bits, makes another valid still. */
    @Test
    void damageTouchesNoOtherMemoryAndIsNearlyAlwaysNoticed() {
        int accepted = check(MUTATIONS, "random-*").stream()
                .mapToInt(line -> Integer.parseInt(line.split(" ", -1)[1]))
                .sum();
        assertThat(accepted).isLessThan(STILLS * MUTATIONS / 20);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            yuv420p10 | qp=20
            yuv444p   | qp=20
            gray      | qp=20
            yuv420p   | tskip=1
            yuv420p   | lossless=1
            yuv420p   | slices=2
            yuv420p   | max-cll=1000,400
            """)
    void whatPhonesDoNotWriteIsLeftToFfmpeg(String format, String settings) {
        encode("format=" + format, settings, "other.mp4");
        assertThat(check(0, "other.mp4")).containsExactly("declined 0 other.mp4");
    }
}
