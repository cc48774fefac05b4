package dev.driftwood.lab.scale;

import dev.driftwood.tooling.CommandException;

/** A stretch of Poisson arrivals. The rate is that of all parts together. */
public record Step(int perSecond, int seconds) {
    /** As in {@code 40000x60}. */
    public static Step parse(String text) {
        if (!text.matches("[1-9]\\d{0,7}x[1-9]\\d{0,5}")) {
            throw new CommandException("a step is RATExSECONDS, as in 500x60, not " + text);
        }
        int cross = text.indexOf('x');
        return new Step(Integer.parseInt(text.substring(0, cross)), Integer.parseInt(text.substring(cross + 1)));
    }
}
