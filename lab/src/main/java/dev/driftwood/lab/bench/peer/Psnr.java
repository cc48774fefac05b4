package dev.driftwood.lab.bench.peer;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import javax.imageio.ImageIO;

/** How alike two pictures are, as the peak signal-to-noise ratio in dB. Neither rival's code takes part. */
public final class Psnr {
    /** Two thumbnails of one photo score more than this, and those of two photos less. */
    public static final double SAME_PICTURE_DB = 25;

    public record Quality(double psnrDb, double ssim) {}

    private Psnr() {}

    /** It is 0 if either is no picture, or if their sizes differ by more than rounding. */
    public static double between(byte[] one, byte[] other) {
        try {
            return between(decode(one), decode(other));
        } catch (IOException _) {
            return 0;
        }
    }

    /** Against a lossless thumbnail of the same size, which ffmpeg makes from all of the original's pixels. */
    public static double toOriginal(byte[] thumbnail, Path original) {
        return quality(thumbnail, original).psnrDb();
    }

    /** The same, with the structural similarity. */
    public static Quality quality(byte[] thumbnail, Path original) {
        Path ideal = original.resolveSibling(UUID.randomUUID() + ".png");
        try {
            BufferedImage made = decode(thumbnail);
            String scale =
                    "format=rgb24,scale=%d:%d:flags=lanczos+accurate_rnd".formatted(made.getWidth(), made.getHeight());
            ExternalCommand.of("ffmpeg", "-v", "error", "-i", original.toString(), "-vf", scale, ideal.toString())
                    .run();
            BufferedImage lossless = decode(Folders.readBytes(ideal));
            return new Quality(between(made, lossless), Ssim.between(made, lossless));
        } catch (IOException e) {
            throw new CommandException("cannot compare a thumbnail with " + original + ": " + e.getMessage(), e);
        } finally {
            Folders.delete(ideal);
        }
    }

    private static double between(BufferedImage one, BufferedImage other) {
        if (Math.abs(one.getWidth() - other.getWidth()) > 1 || Math.abs(one.getHeight() - other.getHeight()) > 1) {
            return 0;
        }
        int width = Math.min(one.getWidth(), other.getWidth());
        int height = Math.min(one.getHeight(), other.getHeight());
        int[] ones = one.getRGB(0, 0, width, height, null, 0, width);
        int[] others = other.getRGB(0, 0, width, height, null, 0, width);
        double squares = 0;
        for (int i = 0; i < ones.length; i++) {
            for (int shift = 0; shift < 24; shift += Byte.SIZE) {
                squares += Math.pow((ones[i] >> shift & 0xFF) - (others[i] >> shift & 0xFF), 2);
            }
        }
        return 10 * Math.log10(255.0 * 255 * 3 * ones.length / squares);
    }

    private static BufferedImage decode(byte[] bytes) throws IOException {
        BufferedImage picture = ImageIO.read(new ByteArrayInputStream(bytes));
        if (picture == null) {
            throw new IOException("it is no picture");
        }
        return picture;
    }
}
