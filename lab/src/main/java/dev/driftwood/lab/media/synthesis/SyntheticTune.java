package dev.driftwood.lab.media.synthesis;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** A music box: broken chords under a melody that wanders the pentatonic scale. It is 16-bit stereo, little-endian. */
final class SyntheticTune {
    static final int RATE = 44_100;

    private static final int NOTE_FRAMES = 2 * RATE;
    private static final int BEATS_IN_A_BAR = 8;
    private static final double LOUDNESS = 5000;

    /** The hiss of a room, without which the tune would compress as no recording does. */
    private static final int HISS = 24;

    /** In semitones above the key: the chords I, V, vi and IV, and the melody's scale. */
    private static final int[][] CHORDS = {{-12, -5, 0, 4}, {-17, -5, -1, 2}, {-15, -8, -3, 0}, {-19, -7, -3, 0}};

    private static final int[] SCALE = {4, 7, 9, 12, 14, 16, 19, 21, 24};
    private static final int[] CHORD_PATTERN = {0, 1, 2, 3, 1, 2, 3, 2};

    private final SplittableRandom random;
    private final double keyHertz;
    private final int beatFrames;
    private final Map<Integer, float[]> notes = new HashMap<>();

    /** What has been struck and not yet written, from now on. */
    private final float[] ringing = new float[2 * NOTE_FRAMES];

    private int melody = SCALE.length / 2;

    SyntheticTune(long seed) {
        random = new SplittableRandom(seed);
        keyHertz = random.nextDouble(230, 300);
        beatFrames = (int) (RATE * random.nextDouble(0.22, 0.3));
    }

    void writeTo(OutputStream out, long frames) throws IOException {
        var bytes = ByteBuffer.allocate(2 * beatFrames * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        long left = frames;
        for (int beat = 0; left > 0; beat++, left -= beatFrames) {
            if (beat == 0 || left > NOTE_FRAMES) {
                play(beat);
            }
            bytes.clear();
            for (int i = 0; i < 2 * Math.min(beatFrames, left); i++) {
                bytes.putShort((short) ((int) ringing[i] + random.nextInt(-HISS, HISS + 1)));
            }
            out.write(bytes.array(), 0, bytes.position());
            System.arraycopy(ringing, 2 * beatFrames, ringing, 0, ringing.length - 2 * beatFrames);
            Arrays.fill(ringing, ringing.length - 2 * beatFrames, ringing.length, 0);
        }
    }

    private void play(int beat) {
        int[] chord = CHORDS[beat / BEATS_IN_A_BAR % CHORDS.length];
        strike(chord[CHORD_PATTERN[beat % BEATS_IN_A_BAR]], 0.7, 0.35);
        if (random.nextDouble() < (beat % 2 == 0 ? 0.85 : 0.25)) {
            melody = Math.clamp(melody + random.nextLong(-2, 3), 0, SCALE.length - 1);
            strike(SCALE[melody], random.nextDouble(0.7, 1), 0.65);
        }
    }

    private void strike(int semitones, double force, double rightShare) {
        float[] note = notes.computeIfAbsent(semitones, this::synthesise);
        float toLeft = (float) (force * (1 - rightShare));
        float toRight = (float) (force * rightShare);
        for (int i = 0; i < NOTE_FRAMES; i++) {
            ringing[2 * i] += note[i] * toLeft;
            ringing[2 * i + 1] += note[i] * toRight;
        }
    }

    /** Higher partials are weaker and die sooner. */
    private float[] synthesise(int semitones) {
        double radiansASecond = 2 * Math.PI * keyHertz * Math.pow(2, semitones / 12.0);
        var note = new float[NOTE_FRAMES];
        for (int i = 0; i < NOTE_FRAMES; i++) {
            double seconds = (double) i / RATE;
            double sum = 0;
            for (int partial = 1; partial <= 4; partial++) {
                sum += Math.sin(radiansASecond * partial * seconds)
                        * Math.exp(-1.6 * partial * seconds)
                        / Math.pow(partial, 1.5);
            }
            note[i] = (float) (LOUDNESS * sum * Math.min(1, seconds / 0.004) * (1 - (double) i / NOTE_FRAMES));
        }
        return note;
    }
}
