package dev.driftwood.lab.network;

import dev.driftwood.tooling.CommandException;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The speed of a link in each direction, written as {@code tc} writes it: {@code 250mbit}, {@code 10gbit}. */
public record LinkRate(long bitsPerSecond) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,6}(?:\\.\\d+)?)([kmg])bit(?:/s)?");
    private static final Map<String, Long> UNITS = Map.of("k", 1_000L, "m", 1_000_000L, "g", 1_000_000_000L);

    public static LinkRate parse(String text) {
        var match = FORM.matcher(text.toLowerCase(Locale.ROOT));
        if (!match.matches() || Double.parseDouble(match.group(1)) == 0) {
            throw new CommandException("'" + text + "' is not a rate such as 250mbit or 10gbit");
        }
        return new LinkRate(Math.round(Double.parseDouble(match.group(1)) * UNITS.getOrDefault(match.group(2), 1L)));
    }

    @Override
    public String toString() {
        if (bitsPerSecond % 1_000_000_000 == 0) {
            return bitsPerSecond / 1_000_000_000 + "gbit";
        }
        return bitsPerSecond % 1_000_000 == 0 ? bitsPerSecond / 1_000_000 + "mbit" : bitsPerSecond / 1_000 + "kbit";
    }
}
