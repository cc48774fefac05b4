package dev.driftwood.lab.media.synthesis;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Clips that match phones' in what decides the cost of decoding them: size, depth, bit rate, kinds of frame, sizes of
 * blocks, and motion by fractions of a pixel (journal 3740). Encoding is slow, so one second is encoded and repeated.
 */
public enum RealClip {
    H264(1080, 30, 22, Encoding.H264, "-b:v 22M -maxrate 22M -bufsize 5M"),
    H264_4K(2160, 30, 48, Encoding.H264, "-b:v 48M -maxrate 48M -bufsize 12M"),
    HLG(1080, 30, 8.5, Encoding.HLG_PYRAMID, "-crf 19"),
    HLG_60(1080, 60, 12.5, Encoding.HLG_PYRAMID, "-crf 16.3"),
    HLG_4K(2160, 30, 36, Encoding.HLG_PYRAMID, "-crf 19"),
    HLG_WITHOUT_B_FRAMES(1080, 30, 20, Encoding.HLG_CHAIN, "-crf 19.6");

    /** {@link #ofRank} repeats after so many. */
    public static final int CYCLE = 20;

    private static final String X265 = """
            -pix_fmt yuv420p10 -color_primaries bt2020 -color_trc arib-std-b67 -colorspace bt2020nc
            -c:v libx265 -preset superfast -tag:v hvc1
            -x265-params log-level=error:pools=1:frame-threads=1:scenecut=0:open-gop=0:aq-mode=1:signhide=0:subme=2:""";

    private enum Encoding {
        H264("mp4", "-colorspace bt709 -c:v libx264 -preset veryfast -sc_threshold 0 -x264-params bframes=0:weightp=0"),
        HLG_PYRAMID("mov", X265 + "bframes=3:b-adapt=0:ref=2:sao=1:scaling-list=default:qg-size=16"),
        HLG_CHAIN("mp4", X265 + "bframes=0:wpp=0:min-cu-size=16:max-tu-size=16:tskip=1");

        private final String extension;
        private final String options;

        Encoding(String extension, String options) {
            this.extension = extension;
            this.options = options;
        }
    }

    private final int height;
    private final int framesASecond;
    private final long bitsASecond;
    private final Encoding encoding;
    private final String rateControl;

    /** x265 misses a rate by far within one second, so it is given the quality that comes near it. */
    RealClip(int height, int framesASecond, double megabitsASecond, Encoding encoding, String rateControl) {
        this.height = height;
        this.framesASecond = framesASecond;
        this.bitsASecond = Math.round(megabitsASecond * 1e6);
        this.encoding = encoding;
        this.rateControl = rateControl;
    }

    /** About half are H.264 and a tenth are 4K, both by count and by the mix's calls. */
    public static RealClip ofRank(int rank) {
        return switch (rank % 10) {
            case 1, 8 -> HLG;
            case 3 -> rank % CYCLE == 3 ? HLG_4K : H264_4K;
            case 4 -> HLG_WITHOUT_B_FRAMES;
            case 6 -> HLG_60;
            default -> H264;
        };
    }

    public String extension() {
        return encoding.extension;
    }

    /** Writes as many seconds as hold about {@code bytes}, but at least two, and returns that length. */
    public Duration write(Path file, long seed, long bytes) {
        int width = height * 16 / 9;
        // The camera pans and rolls over one picture.
        String options = """
                -v error -y -f ppm_pipe -framerate %1$d -i - -filter_threads 1
                -vf format=yuv420p,loop=-1:1,crop=iw*7/8:ih:(iw-ow)*t/4,rotate=t/40:%2$d:%3$d,noise=alls=4:allf=t
                -frames:v %1$d %4$s -threads 1 -g %1$d %5$s -bitexact
                """.formatted(framesASecond, width, height, encoding.options, rateControl);
        Path second = file.resolveSibling("second-of-" + file.getFileName());
        var scene = new SyntheticPhoto(seed, width * 5 / 4, height * 11 / 10, height / 1080, PhotoGrain.CAMERA);
        new Encoder("ffmpeg", options).encode(scene::writeTo, second);
        long seconds = Math.max(2, bytes * Byte.SIZE / bitsASecond);
        ExternalCommand.of(
                        "ffmpeg",
                        "-v",
                        "error",
                        "-y",
                        "-stream_loop",
                        "" + (seconds - 1),
                        "-i",
                        "" + second,
                        "-c",
                        "copy",
                        "-bitexact",
                        "" + file)
                .run();
        Folders.delete(second);
        return Duration.ofSeconds(seconds);
    }
}
