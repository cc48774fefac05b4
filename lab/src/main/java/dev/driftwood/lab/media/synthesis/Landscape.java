package dev.driftwood.lab.media.synthesis;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Ridges in haze above a lake, at any size. Positions are in heights of the picture, from its top left corner. It has
 * the shapes of a photo, and {@link PhotoGrain} adds the detail.
 */
final class Landscape {
    private static final int RIDGES = 5;
    private static final double SHORE = 0.68;
    private static final double SUN_RADIUS = 0.028;

    private record Colour(double red, double green, double blue) {
        static Colour of(int rgb) {
            return new Colour(rgb >> 16, rgb >> 8 & 0xFF, rgb & 0xFF);
        }

        Colour towards(Colour other, double amount) {
            double t = Math.clamp(amount, 0, 1);
            return new Colour(
                    red + (other.red - red) * t, green + (other.green - green) * t, blue + (other.blue - blue) * t);
        }
    }

    private record Palette(Colour zenith, Colour haze, Colour sun, Colour land) {
        static Palette of(int zenith, int haze, int sun, int land) {
            return new Palette(Colour.of(zenith), Colour.of(haze), Colour.of(sun), Colour.of(land));
        }
    }

    /** Dawn, noon, sunset, dusk, mist and autumn. */
    private static final List<Palette> PALETTES = List.of(
            Palette.of(0x5B7DB8, 0xF7C9B0, 0xFFF4D6, 0x23304F),
            Palette.of(0x2A6FC9, 0xBFE0F2, 0xFFFFFA, 0x123F35),
            Palette.of(0x44306E, 0xF98E4B, 0xFFE9A8, 0x2A1233),
            Palette.of(0x0D1B45, 0x8F7CB8, 0xF3EEFF, 0x0B1028),
            Palette.of(0x6FA3A8, 0xE3EDDF, 0xFFFDEB, 0x173F40),
            Palette.of(0x4F86A8, 0xF5D9A0, 0xFFF8DC, 0x5A2416));

    private final Palette palette;
    private final Noise noise;
    private final double sunX;
    private final double sunY;
    private final int width;
    private final int height;
    private final double[][] skylines;

    Landscape(long seed, int width, int height) {
        var random = new SplittableRandom(seed);
        this.palette = PALETTES.get(Math.floorMod(seed, PALETTES.size()));
        this.noise = new Noise(random.nextLong());
        this.sunX = random.nextDouble(0.2, 0.8) * width / height;
        this.sunY = random.nextDouble(0.14, 0.28);
        this.width = width;
        this.height = height;
        this.skylines = new double[RIDGES][width];
        for (int ridge = 0; ridge < RIDGES; ridge++) {
            double base = 0.36 + 0.07 * ridge;
            double relief = 0.2 - 0.028 * ridge;
            for (int x = 0; x < width; x++) {
                skylines[ridge][x] =
                        base + relief * noise.fractal((3.0 - 0.3 * ridge) * x / height, 100 + 9 * ridge, 9);
            }
        }
    }

    /** Fills a row with red, green and blue bytes. */
    void paint(int y, byte[] row) {
        double down = (double) y / height;
        for (int x = 0; x < width; x++) {
            Colour colour = down < SHORE ? aboveWater(x, down) : water(x, down - SHORE);
            row[3 * x] = (byte) (int) colour.red();
            row[3 * x + 1] = (byte) (int) colour.green();
            row[3 * x + 2] = (byte) (int) colour.blue();
        }
    }

    private Colour aboveWater(int x, double down) {
        double across = (double) x / height;
        for (int ridge = RIDGES - 1; ridge >= 0; ridge--) {
            double depth = down - skylines[ridge][x];
            if (depth > 0) {
                double nearness = (ridge + 1.2) / RIDGES;
                double rock = 0.09 * noise.fractal(22 * across + 14 * depth, 16 * down + ridge, 3);
                Colour distant = palette.haze().towards(palette.zenith(), 0.3);
                return distant.towards(palette.land(), nearness + rock)
                        .towards(palette.haze(), 1.9 * depth * (1.3 - nearness));
            }
        }
        return sky(across, down);
    }

    private Colour sky(double across, double down) {
        double fromSun = Math.sqrt((across - sunX) * (across - sunX) + (down - sunY) * (down - sunY));
        double glow = 0.75 / (1 + 130 * fromSun * fromSun) + Math.max(0, (SUN_RADIUS - fromSun) * 150);
        double cloud = 1.1 * noise.fractal(2.2 * across, 9 * down + 0.8 * across, 5);
        return palette.zenith()
                .towards(palette.haze(), down / 0.42)
                .towards(palette.haze().towards(palette.sun(), 0.4), cloud)
                .towards(palette.sun(), glow);
    }

    /** A mirror, with ripples that grow towards the viewer. */
    private Colour water(int x, double fromShore) {
        double ripple = noise.smooth(9.0 * x / height / (0.3 + fromShore), 42 / (0.35 + fromShore) + 90 * -fromShore);
        int mirroredX = Math.clamp(Math.round(x + ripple * fromShore * 0.04 * height), 0, width - 1);
        return aboveWater(mirroredX, SHORE - fromShore * (1.7 + 0.09 * ripple))
                .towards(palette.land(), 0.18 + 0.6 * fromShore);
    }
}
