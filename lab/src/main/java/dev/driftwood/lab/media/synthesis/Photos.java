package dev.driftwood.lab.media.synthesis;

import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** Sequential JPEG photos of 3 to 2, as cameras write them, and HEIC photos as phones do. */
public final class Photos {
    private static final Encoder JPEG = new Encoder("cjpeg", "-quality 92 -outfile");
    private static final double TYPICAL_BYTES_PER_PIXEL = 0.37;
    private static final int LANDSCAPE_WIDTH = 800;

    /** A trial encodes one band in this many. A band is one row of JPEG's blocks. */
    private static final int TRIAL_STEP = 16;

    private static final int BAND_ROWS = 16;

    private static final int HEIC_WIDTH = 4032;
    private static final int HEIC_HEIGHT = 3024;
    private static final int TILE_SIDE = 512;
    private static final int TILES_ACROSS = Math.ceilDiv(HEIC_WIDTH, TILE_SIDE);
    private static final int TILES_DOWN = Math.ceilDiv(HEIC_HEIGHT, TILE_SIDE);

    /** Wavefronts, which need a pool of threads, scaling lists, and a QP that changes from block to block. */
    private static final String REAL_TILES = "pools=1:scaling-list=default:aq-mode=1:qg-size=16:sao=1:signhide=0:crf=";

    private Photos() {}

    /** Writes a photo within a few percent of {@code bytes}. A trial on a few bands finds how many pixels that takes. */
    public static void write(Path file, long seed, long bytes) {
        SyntheticPhoto guess = exposure(seed, bytes / TYPICAL_BYTES_PER_PIXEL);
        int bands = Math.ceilDiv(guess.height() / BAND_ROWS, TRIAL_STEP);
        long trialBytes = JPEG.encode(
                out -> guess.writeRows(out, y -> y / BAND_ROWS % TRIAL_STEP == 0 && y / BAND_ROWS / TRIAL_STEP < bands),
                file);
        double trialPixels = (double) bands * BAND_ROWS * guess.width();
        JPEG.encode(exposure(seed, trialPixels * bytes / trialBytes)::writeTo, file);
    }

    /** Writes a sharp photo with little grain, which is slower to make and nicer to look at. */
    public static void writeForViewing(Path file, long seed, int width) {
        JPEG.encode(new SyntheticPhoto(seed, width, width * 2 / 3, 1, PhotoGrain.FAINT)::writeTo, file);
    }

    /** Writes 12 megapixels of Display P3 in 48 tiles. With an odd seed, the phone was held upright. */
    public static void writeHeic(Path file, long seed) {
        writeHeic(file, seed, PhotoGrain.CAMERA, "pools=none:qp=27");
    }

    /** The same with the coding tools and the low QPs that phones use, at 0.3 to 1.3 bits a pixel. */
    public static void writeRealHeic(Path file, long seed) {
        writeHeic(file, seed, PhotoGrain.FAINT, REAL_TILES + new SplittableRandom(seed).nextInt(9, 16));
    }

    /** Writes a JPEG of 12 megapixels, at 1.3 to 3.3 bits a pixel. */
    public static void writeReal(Path file, long seed) {
        new Encoder("cjpeg", "-quality %d -outfile".formatted(new SplittableRandom(seed).nextInt(77, 95)))
                .encode(exposure(seed, HEIC_WIDTH, HEIC_HEIGHT, PhotoGrain.CAMERA)::writeTo, file);
    }

    private static void writeHeic(Path file, long seed, PhotoGrain grain, String coding) {
        String options = """
                -v error -y -f ppm_pipe -i - -filter_threads 1 -vf format=yuvj420p,untile=%dx%d -colorspace smpte170m
                -c:v libx265 -preset superfast -x265-params log-level=error:frame-threads=1:keyint=1:info=0:%s
                -vsync passthrough -bitexact -movflags +faststart -f mp4
                """.formatted(TILES_ACROSS, TILES_DOWN, coding);
        new Encoder("ffmpeg", options)
                .encode(exposure(seed, TILES_ACROSS * TILE_SIDE, TILES_DOWN * TILE_SIDE, grain)::writeTo, file);
        TiledHeic heic = TiledHeic.ofFrames(Folders.readBytes(file), TILE_SIDE)
                .inDisplayP3()
                .turned(seed % 2 == 0 ? 0 : 3);
        Folders.write(file, heic.write(TILES_ACROSS, HEIC_WIDTH, HEIC_HEIGHT));
    }

    private static SyntheticPhoto exposure(long seed, double pixels) {
        int width = (int) Math.sqrt(pixels * 3 / 2);
        return exposure(seed, width, width * 2 / 3, PhotoGrain.CAMERA);
    }

    private static SyntheticPhoto exposure(long seed, int width, int height, PhotoGrain grain) {
        return new SyntheticPhoto(seed, width, height, Math.ceilDiv(width, LANDSCAPE_WIDTH), grain);
    }
}
