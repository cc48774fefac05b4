package dev.driftwood.lab.host;

import dev.driftwood.tooling.CommandException;
import java.util.Locale;
import java.util.regex.Pattern;

/** An amount of memory or disk, written as the JVM writes it: {@code 512m}, {@code 3g}. */
public record ByteSize(long bytes) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)([kmgt])(?:i?b)?");
    private static final String UNITS = "kmgt";

    public static ByteSize parse(String text) {
        var match = FORM.matcher(text.toLowerCase(Locale.ROOT));
        if (!match.matches() || Double.parseDouble(match.group(1)) == 0) {
            throw new CommandException("'" + text + "' is not a size such as 512m or 3g");
        }
        long unit = 1L << (10 * (UNITS.indexOf(match.group(2)) + 1));
        return new ByteSize((long) (Double.parseDouble(match.group(1)) * unit));
    }

    @Override
    public String toString() {
        int power = Math.clamp(Long.numberOfTrailingZeros(bytes) / 10, 1, UNITS.length());
        return (bytes >> (10 * power)) + UNITS.substring(power - 1, power);
    }
}
