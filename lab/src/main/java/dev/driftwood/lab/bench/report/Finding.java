package dev.driftwood.lab.bench.report;

/**
 * One figure, beside the one that it is meant to reach. Missing it is a result, not an error.
 *
 * @param value infinite if it was divided by nothing, and not a number if there was nothing to measure
 */
public record Finding(String row, String what, double value, String reach, boolean met) {
    public static Finding atLeast(String row, String what, double value, double least) {
        return new Finding(row, what, value, ">= " + Plot.number(least), value >= least);
    }

    public static Finding atMost(String row, String what, double value, double most) {
        return new Finding(row, what, value, "<= " + Plot.number(most), value <= most);
    }

    /** One that has no aim of its own. */
    public static Finding of(String row, String what, double value) {
        return new Finding(row, what, value, "any", true);
    }

    public String line() {
        return "%-6s %-8s %7s (%s) %s%n".formatted(met ? "met" : "MISSED", row, Plot.number(value), reach, what);
    }
}
