package dev.driftwood.lab.media;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A sound as ffmpeg hears it, in stereo at 48 kHz. */
final class DecodedSound {
    private static final int SAMPLES_A_SECOND = 2 * 48_000;

    /** Damage to one packet must not hide in the average of a whole excerpt. */
    private static final int WINDOW_SAMPLES = SAMPLES_A_SECOND / 4;

    /** The two builds agree by 28 dB or more on the corpus's music. */
    private static final double MIN_AGREEMENT_DB = 12;

    /** Energy for each sample that counts as silence, in which any two encodings agree. */
    private static final double NOISE_FLOOR = 100 * 100;

    private final short[] samples;

    private DecodedSound(short[] samples) {
        this.samples = samples;
    }

    /** How an encoded sound fails to be the expected one, if it does. */
    static Optional<String> difference(byte[] encoded, byte[] expected) {
        DecodedSound reference = decode(expected);
        try {
            return decode(encoded).differenceFrom(reference);
        } catch (CommandException undecodable) {
            return Optional.of("it does not decode: " + undecodable.getMessage());
        }
    }

    private static DecodedSound decode(byte[] encoded) {
        try {
            Path folder = Files.createTempDirectory("driftwood-sound");
            try {
                String input = Files.write(folder.resolve("encoded"), encoded).toString();
                Path raw = folder.resolve("raw");
                String complaints = ExternalCommand.of(
                                "ffmpeg",
                                "-v",
                                "error",
                                "-i",
                                input,
                                "-ac",
                                "2",
                                "-ar",
                                "48000",
                                "-f",
                                "s16le",
                                raw.toString())
                        .run();
                if (!complaints.isBlank()) {
                    throw new CommandException(complaints.strip());
                }
                var bytes = ByteBuffer.wrap(Files.readAllBytes(raw)).order(ByteOrder.LITTLE_ENDIAN);
                var samples = new short[bytes.remaining() / Short.BYTES];
                bytes.asShortBuffer().get(samples);
                return new DecodedSound(samples);
            } finally {
                Folders.delete(folder);
            }
        } catch (IOException e) {
            throw new CommandException("cannot decode a sound: " + e, e);
        }
    }

    private Optional<String> differenceFrom(DecodedSound expected) {
        if (samples.length != expected.samples.length) {
            return Optional.of("it has %d samples, not %d".formatted(samples.length, expected.samples.length));
        }
        for (int start = 0; start < samples.length; start += WINDOW_SAMPLES) {
            double signal = 0;
            double noise = 1;
            for (int i = start; i < Math.min(start + WINDOW_SAMPLES, samples.length); i++) {
                double wanted = expected.samples[i];
                signal += wanted * wanted + NOISE_FLOOR;
                noise += (samples[i] - wanted) * (samples[i] - wanted);
            }
            double agreementDb = 10 * Math.log10(signal / noise);
            if (agreementDb < MIN_AGREEMENT_DB) {
                return Optional.of("at %.2f s it agrees with the native build's by only %.1f dB"
                        .formatted((double) start / SAMPLES_A_SECOND, agreementDb));
            }
        }
        return Optional.empty();
    }
}
