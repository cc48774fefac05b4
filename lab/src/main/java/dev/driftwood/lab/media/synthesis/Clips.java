package dev.driftwood.lab.media.synthesis;

import java.nio.file.Path;
import java.time.Duration;

/** Clips as a phone records them: 1080p, 30 frames and one keyframe a second, the index last. */
public final class Clips {
    private static final int FRAMES_A_SECOND = 30;
    private static final int PANORAMA_WIDTH = 2880;
    private static final int HEIGHT = 1080;

    /** Each has the bit rate at which phones use it. One thread makes the same bytes every time. */
    public enum Codec {
        H264(16_000_000, "-c:v libx264 -preset superfast -sc_threshold 0 -x264-params filler=1:vbv-init=0.5"),
        HEVC(
                8_000_000,
                "-c:v libx265 -preset ultrafast -tag:v hvc1"
                        + " -x265-params log-level=error:pools=none:frame-threads=1:scenecut=0:sao=1:vbv-init=0.5");

        private final int bitsASecond;
        private final String options;

        Codec(int bitsASecond, String options) {
            this.bitsASecond = bitsASecond;
            this.options = options;
        }
    }

    private Clips() {}

    /** Writes an H.264 clip of about {@code bytes}, and returns its length. */
    public static Duration write(Path file, long seed, long bytes) {
        return write(file, seed, bytes, Codec.H264);
    }

    public static Duration write(Path file, long seed, long bytes, Codec codec) {
        long frames = Math.max(2, bytes * Byte.SIZE * FRAMES_A_SECOND / codec.bitsASecond);
        // The camera pans to and fro over one wide picture.
        String options =
                """
                -v error -y -f ppm_pipe -framerate %1$d -i - -filter_threads 1
                -vf scale=out_color_matrix=bt709,format=yuv420p,loop=-1:1,crop=1920:1080:(iw-ow)*(1-cos(n/45))/2,noise=c0s=5:c0f=t
                -frames:v %2$d %5$s -threads 1 -g %1$d -colorspace bt709 -b:v %3$d -maxrate %3$d -bufsize %4$d -bitexact
                """.formatted(FRAMES_A_SECOND, frames, codec.bitsASecond, codec.bitsASecond / 4, codec.options);
        new Encoder("ffmpeg", options)
                .encode(new SyntheticPhoto(seed, PANORAMA_WIDTH, HEIGHT, 1, PhotoGrain.FAINT)::writeTo, file);
        return Duration.ofSeconds(frames).dividedBy(FRAMES_A_SECOND);
    }
}
