package dev.driftwood.lab.media.synthesis;

import java.nio.file.Path;
import java.time.Duration;

/** Music at CD quality, as WAV, FLAC or AAC by the file's extension. */
public final class Recordings {
    private static final Encoder FFMPEG =
            new Encoder("ffmpeg", "-v error -y -f s16le -ar " + SyntheticTune.RATE + " -ac 2 -i - -bitexact");
    private static final long TRIAL_FRAMES = 12L * SyntheticTune.RATE;

    private Recordings() {}

    /** Writes a recording of about {@code bytes}, and returns its length. A short trial finds how it compresses. */
    public static Duration write(Path file, long seed, long bytes) {
        long frames = TRIAL_FRAMES * bytes / encode(file, seed, TRIAL_FRAMES);
        encode(file, seed, frames);
        return Duration.ofSeconds(frames).dividedBy(SyntheticTune.RATE);
    }

    private static long encode(Path file, long seed, long frames) {
        return FFMPEG.encode(out -> new SyntheticTune(seed).writeTo(out, frames), file);
    }
}
