package dev.driftwood.lab.scale;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.driftwood.tooling.CommandException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** How long things took, to two digits. Unlike percentiles, these can be added up. In JSON it is HdrHistogram's text. */
public final class Waits {
    private final Histogram micros = new Histogram(2);

    @JsonCreator
    static Waits decode(String text) {
        var waits = new Waits();
        try {
            waits.micros.add(Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0));
        } catch (DataFormatException e) {
            throw new CommandException("a histogram is damaged", e);
        }
        return waits;
    }

    @JsonValue
    synchronized String encode() {
        var bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(bytes);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
    }

    synchronized void add(long nanos) {
        micros.recordValue(Math.max(0, nanos / 1000));
    }

    Waits plus(Waits other) {
        var sum = new Waits();
        sum.micros.add(micros);
        sum.micros.add(other.micros);
        return sum;
    }

    public synchronized double millisAt(double percentile) {
        return (double) micros.getValueAtPercentile(percentile) / 1000;
    }
}
