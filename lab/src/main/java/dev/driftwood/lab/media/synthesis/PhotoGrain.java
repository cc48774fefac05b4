package dev.driftwood.lab.media.synthesis;

/**
 * The fine detail of a photo, which is what its bytes and its decoding time go to: a tile of noise at several scales,
 * in rough and smooth patches.
 */
final class PhotoGrain {
    /** A prime, so that the tile never meets a JPEG's blocks the same way twice. */
    private static final int SIDE = 509;

    /** Strong enough for about 3 bits a pixel, as from a good camera. */
    static final PhotoGrain CAMERA = new PhotoGrain(11);

    static final PhotoGrain FAINT = new PhotoGrain(3);

    private final byte[][] tile = new byte[SIDE][3 * SIDE];

    private PhotoGrain(double strength) {
        var light = new Noise(1);
        var tint = new Noise(2);
        for (int y = 0; y < SIDE; y++) {
            for (int x = 0; x < SIDE; x++) {
                double roughness = strength * (1 + 0.8 * tint.smooth(x / 23.0, y / 23.0));
                double detail = light.at(x, y) + light.smooth(x / 1.7, y / 1.7) + 0.6 * light.smooth(x / 3.3, y / 3.3);
                for (int c = 0; c < 3; c++) {
                    tile[y][3 * x + c] =
                            (byte) Math.round(roughness * (detail + 0.4 * tint.smooth(x / 2.5 + 999 * c, y / 2.5)));
                }
            }
        }
    }

    /** The seed says where the tile is laid. */
    void add(long seed, int y, byte[] plain, byte[] grainy) {
        byte[] detail = tile[Math.floorMod(seed + y, SIDE)];
        int from = 3 * Math.floorMod((seed >> 20) + y / SIDE * 197L, SIDE);
        for (int start = 0; start < plain.length; start += detail.length - from, from = 0) {
            int count = Math.min(detail.length - from, plain.length - start);
            for (int i = 0; i < count; i++) {
                grainy[start + i] = (byte) Math.max(0, Math.min(255, (plain[start + i] & 0xFF) + detail[from + i]));
            }
        }
    }
}
