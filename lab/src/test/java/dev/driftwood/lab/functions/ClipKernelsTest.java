package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The sandbox's FFmpeg has our kernels, and the native build's has its own. A frame that is predicted through several others
 * must come out the same from both, at full size and without loss.
 */
class ClipKernelsTest {
    private static Workbench bench;

    /** Turning moves the parts of a picture by every fraction of a pixel. One side has grain, and the other is smooth. */
    @BeforeAll
    static void makeScene(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("photo.jpg"), 2, 480);
        bench.ffmpeg("-i photo.jpg -vf 'format=yuv420p,drawgrid=w=61:h=47:t=3:c=red,loop=-1:1,rotate=n/97,crop=328:200,"
                + "split[whole][part];[part]crop=120:200:0:0,noise=alls=20:allf=t[grain];[whole][grain]overlay'"
                + " -frames:v 12 scene.y4m");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            libx264 -crf 12
            libx264 -crf 27 -preset slow
            libx264 -crf 38 -x264-params deblock=3,3:weightb=0
            libx264 -crf 24 -profile:v baseline
            libx264 -crf 27 -x264-params interlaced=1
            libx264 -crf 27 -pix_fmt yuv422p
            libx264 -crf 27 -pix_fmt yuv444p
            libx264 -crf 27 -pix_fmt yuv420p10
            libx264 -qp 0
            libx265 -crf 22 -x265-params log-level=none:pools=2:max-cll=3000,400:transfer=smpte2084:colorprim=bt2020 -pix_fmt yuv420p10
            libx265 -crf 22 -x265-params log-level=none:pools=2:atc-sei=18:colorprim=bt2020:range=full -vf setsar=12/11 -pix_fmt yuv420p10
            libx265 -crf 10 -x265-params log-level=none:pools=2
            libx265 -crf 26 -x265-params log-level=none:pools=2:rect=1:amp=1:tu-inter-depth=3:tskip=1
            libx265 -crf 38 -x265-params log-level=none:pools=2:deblock=4,4
            libx265 -crf 20 -x265-params log-level=none:pools=2:cu-lossless=1
            libx265 -crf 18 -x265-params log-level=none:pools=2:rect=1:amp=1 -pix_fmt yuv420p10
            libx265 -crf 34 -x265-params log-level=none:pools=2 -pix_fmt yuv422p10
            libx265 -crf 28 -x265-params log-level=none:pools=2 -pix_fmt yuv444p
            libvpx-vp9 -crf 15 -b:v 0 -cpu-used 2
            libvpx-vp9 -crf 45 -b:v 0 -cpu-used 2
            libvpx-vp9 -b:v 300k -deadline realtime -cpu-used 5 -auto-alt-ref 1 -lag-in-frames 10
            libaom-av1 -crf 12 -cpu-used 5
            libaom-av1 -crf 48 -cpu-used 4
            libaom-av1 -crf 35 -cpu-used 6 -pix_fmt yuv422p
            libaom-av1 -crf 35 -cpu-used 6 -pix_fmt yuv420p10
            libaom-av1 -crf 30 -cpu-used 6 -pix_fmt yuv444p12
            libaom-av1 -b:v 300k -usage realtime -cpu-used 8
            """)
    void aLateFrameIsWhatFfmpegsOwnKernelsGive(String encoder) {
        bench.ffmpeg("-i scene.y4m -threads 1 -c:v " + encoder + " clip.mkv");
        bench.runLikeNative("preview", "'source': 'b/clip.mkv', 'max_side': 328, 'at_ms': 400", "out.png");
        // Our own decoders take no transport stream, so in that form the same frame comes from FFmpeg's.
        if (encoder.startsWith("libx26")) {
            bench.ffmpeg("-i clip.mkv -c copy clip.ts");
            bench.runLikeNative("preview", "'source': 'b/clip.ts', 'max_side': 328, 'at_ms': 400", "ffmpegs.png");
            assertThat(bench.read("out.png")).isEqualTo(bench.read("ffmpegs.png"));
        }
    }

    /** At the stride of our own decoders, these ten frames would take 522 MiB. */
    @Test
    void aTallDeepFrameWithManyReferencesFitsInMemory() {
        bench.ffmpeg(
                "-f lavfi -i color=red:s=2112x4352:r=25 -frames:v 10 -pix_fmt yuv420p10 -c:v libx265 -preset ultrafast"
                        + " -x265-params log-level=none:pools=2:ref=9:bframes=0:rc-lookahead=1:allow-non-conformance=1 tall.mp4");
        bench.runLikeNative("preview", "'source': 'b/tall.mp4', 'max_side': 64, 'at_ms': 360", "tall.png");
    }

    /** Garbled frames reach motions and coefficients that no encoder writes. */
    @ParameterizedTest
    @ValueSource(
            strings = {"libx264", "libx265 -x265-params log-level=none:pools=2", "libvpx-vp9", "libaom-av1 -cpu-used 8"
            })
    void damageGivesAPictureOrAClearFailureButNoTrap(String encoder) {
        bench.ffmpeg("-i scene.y4m -threads 1 -c:v " + encoder + " -movflags +faststart sound.mp4");
        var random = new Random(1);
        for (int round = 0; round < 25; round++) {
            byte[] clip = bench.read("sound.mp4");
            clip[random.nextInt(clip.length / 3, clip.length)] ^= (byte) (1 << random.nextInt(8));
            bench.write("garbled", clip);
            var ran = bench.run("preview", "'source': 'b/garbled', 'output': 'b/out', 'max_side': 64, 'at_ms': 440");
            if (!(ran.outcome() instanceof Outcome.Succeeded)) {
                ran.assertFailedWithoutWriting("bad_media", "b/garbled");
            }
        }
    }
}
