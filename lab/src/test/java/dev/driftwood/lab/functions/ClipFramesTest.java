package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Our decoders of H.264 and HEVC clips beside FFmpeg's, through {@code functions/checks/clip_frames.c}. */
class ClipFramesTest {
    private static final int CLIPS = 80;
    private static final int MUTATIONS = 40;
    private static final String X265 = "libx265 -x265-params log-level=none:pools=2:frame-threads=1:";

    private static Workbench bench;

    @BeforeAll
    static void encodeAtRandomSettings(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("photo.jpg"), 1, 450);
        var random = new Random(1);
        var commands = new ArrayList<String>();
        for (int i = 0; i < CLIPS; i++) {
            commands.add("%s -c:v %s random-%d.%s"
                    .formatted(scene(random), i % 2 == 0 ? x264(random) : x265(random), i, any(random, "mp4", "mkv")));
        }
        Parallel.map(commands, 4, command -> bench.shell("ffmpeg -nostdin -v error " + command));
    }

    /** Turning moves its parts by every fraction of a pixel, and a patch with grain crosses it and leaves it. */
    private static String scene(Random random) {
        return ("-i photo.jpg -vf 'drawgrid=w=61:h=47:t=3:c=red,loop=-1:1,rotate=n/%d,crop=%d:%d:n*%d:0,split[whole][part];"
                        + "[part]crop=50:40,noise=alls=%d:allf=t[grain];[whole][grain]overlay=n*17-30:n*5,%s,format=yuv420p' -frames:v 14")
                .formatted(
                        random.nextInt(20, 400),
                        2 * random.nextInt(64, 130),
                        2 * random.nextInt(40, 100),
                        random.nextInt(12),
                        random.nextInt(60),
                        any(
                                random,
                                "null",
                                "null",
                                "noise=alls=12:allf=t",
                                "eq=contrast=4",
                                "fade=in:0:12",
                                "noise=alls=100:allf=t"));
    }

    private static String x264(Random random) {
        return "libx264 -threads 1 -x264-params "
                + String.join(
                        ":",
                        any(random, "qp=", "crf=", "aq-strength=3:crf=") + random.nextInt(1, 52),
                        "keyint=" + random.nextInt(5, 20),
                        "bframes=" + random.nextInt(5),
                        "b-adapt=0:b-pyramid=" + any(random, "none", "strict", "normal"),
                        "ref=" + random.nextInt(1, 6),
                        "partitions=" + any(random, "all", "all", "none"),
                        "8x8dct=" + random.nextInt(2),
                        "weightp=" + random.nextInt(3),
                        "weightb=" + random.nextInt(2),
                        "slices=" + random.nextInt(1, 4),
                        "psy=" + random.nextInt(2),
                        "repeat-headers=" + random.nextInt(2),
                        "chroma-qp-offset=" + random.nextInt(-12, 13),
                        any(random, "no-deblock=1", "deblock=0,0", "deblock=6,6", "deblock=-2,3"));
    }

    private static String x265(Random random) {
        int block = 16 << random.nextInt(3);
        return X265
                + String.join(
                        ":",
                        any(random, "qp=", "crf=", "aq-strength=3:qg-size=%d:crf=".formatted(block / 2))
                                + random.nextInt(1, 46),
                        "ctu=" + block,
                        "max-tu-size=" + Math.min(Math.min(block, 32), 4 << random.nextInt(6)),
                        "min-cu-size=" + any(random, "8", "8", "16"),
                        "keyint=" + random.nextInt(5, 20),
                        "bframes=" + random.nextInt(5),
                        "ref=" + random.nextInt(1, 5),
                        "max-merge=" + random.nextInt(1, 6),
                        "tu-intra-depth=" + random.nextInt(1, 4),
                        "tu-inter-depth=" + random.nextInt(1, 4),
                        "scaling-list=" + any(random, "off", "default"),
                        "cbqpoffs=" + random.nextInt(-6, 7),
                        "crqpoffs=" + random.nextInt(-6, 7),
                        any(random, "rect=0", "rect=1", "rect=1:amp=1"),
                        // x265 can hang if it has sample offsets without deblocking.
                        any(
                                random,
                                "no-deblock=1:sao=0",
                                "deblock=0,0",
                                "deblock=6,6:sao=0",
                                "deblock=-2,3",
                                "deblock=6,-6"),
                        // In blocks of 16, FFmpeg gets a few offsets of chroma wrong. libde265 agrees with us there.
                        "b-adapt=0:weightp=0:b-intra=1" + (block == 16 ? ":sao=0" : ""))
                + List.of(
                                "open-gop",
                                "b-pyramid",
                                "temporal-layers",
                                "temporal-mvp",
                                "signhide",
                                "wpp",
                                "tskip",
                                "strong-intra-smoothing",
                                "repeat-headers")
                        .stream()
                        .map(option -> ":" + option + "=" + random.nextInt(2))
                        .reduce("", String::concat)
                + " -pix_fmt " + any(random, "yuv420p", "yuv420p10");
    }

    private static String any(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static List<String> check(int mutations, String clips) {
        return bench.shell(Checkout.root().resolve("build/checks/clip_frames") + " " + mutations + " " + clips)
                .lines()
                .toList();
    }

    @Test
    void everyFrameIsFfmpegsWhicheverOthersAreWanted() {
        assertThat(check(0, "random-*")).hasSize(CLIPS).allMatch(line -> line.startsWith("same"));
    }

    /** A change in what no decoder reads, such as the encoder's name, leaves a valid clip. */
    @Test
    void damageTouchesNoOtherMemoryAndIsMostlyNoticed() {
        int accepted = check(MUTATIONS, "random-*").stream()
                .mapToInt(line -> Integer.parseInt(line.split(" ", -1)[1]))
                .sum();
        assertThat(accepted).isLessThan(CLIPS * MUTATIONS / 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "libx264 -profile:v baseline",
                "libx264 -pix_fmt yuv420p10",
                "libx264 -x264-params interlaced=1",
                "libx264 -x264-params cqm=jvt",
                "libx264 -x264-params direct=temporal",
                "libx264 -x264-params constrained-intra=1",
                "libx264 -x264-params slice-max-mbs=7",
                "libx264 -x264-params open-gop=1:keyint=6:b-adapt=0",
                "libx264 -x264-params intra-refresh=1:keyint=6",
                X265 + "slices=2",
                X265 + "lossless=1",
                X265 + "constrained-intra=1",
                X265 + "qp=20 -pix_fmt yuv422p"
            })
    void whatPhonesDoNotWriteIsLeftToFfmpeg(String encoder) {
        bench.ffmpeg(scene(new Random(2)) + " -c:v " + encoder + " other.mp4");
        assertThat(check(0, "other.mp4")).containsExactly("declined 0 other.mp4");
    }
}
