package dev.driftwood.lab.bench.peer;

import java.awt.image.BufferedImage;
import java.util.Arrays;

/** The structural similarity of the brightness of two pictures of one size, over windows that overlap by half. */
final class Ssim {
    private static final int WINDOW = 8;
    private static final double MEANS_STABILISER = Math.pow(0.01 * 255, 2);
    private static final double VARIANCES_STABILISER = Math.pow(0.03 * 255, 2);

    private Ssim() {}

    static double between(BufferedImage one, BufferedImage other) {
        double[] ones = brightness(one);
        double[] others = brightness(other);
        double sum = 0;
        int windows = 0;
        for (int y = 0; y + WINDOW <= one.getHeight(); y += WINDOW / 2) {
            for (int x = 0; x + WINDOW <= one.getWidth(); x += WINDOW / 2) {
                sum += ofWindow(ones, others, y * one.getWidth() + x, one.getWidth());
                windows++;
            }
        }
        return sum / windows;
    }

    private static double ofWindow(double[] ones, double[] others, int corner, int width) {
        int count = WINDOW * WINDOW;
        double mean = 0;
        double otherMean = 0;
        double squares = 0;
        double products = 0;
        for (int i = 0; i < count; i++) {
            int at = corner + i / WINDOW * width + i % WINDOW;
            mean += ones[at] / count;
            otherMean += others[at] / count;
            squares += (ones[at] * ones[at] + others[at] * others[at]) / count;
            products += ones[at] * others[at] / count;
        }
        double squaredMeans = mean * mean + otherMean * otherMean;
        return (2 * mean * otherMean + MEANS_STABILISER)
                * (2 * (products - mean * otherMean) + VARIANCES_STABILISER)
                / ((squaredMeans + MEANS_STABILISER) * (squares - squaredMeans + VARIANCES_STABILISER));
    }

    private static double[] brightness(BufferedImage picture) {
        return Arrays.stream(picture.getRGB(0, 0, picture.getWidth(), picture.getHeight(), null, 0, picture.getWidth()))
                .mapToDouble(rgb -> 0.299 * (rgb >> 16 & 0xFF) + 0.587 * (rgb >> 8 & 0xFF) + 0.114 * (rgb & 0xFF))
                .toArray();
    }
}
