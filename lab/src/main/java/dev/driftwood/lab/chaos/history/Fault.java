package dev.driftwood.lab.chaos.history;

import java.util.List;

/**
 * One line of {@code faults.jsonl}, which any tool that makes faults can write.
 *
 * @param start in seconds since 1970, on the recording client's clock
 * @param end when its nodes were fit to serve again
 * @param nodes those that it impaired: all the others could run and reach one another
 * @param sustained it was held under a load that was chosen to fit the surviving nodes, so a lack of CPU excuses nothing
 */
public record Fault(double start, double end, String kind, List<String> nodes, boolean sustained) {
    private static final double MICROS_PER_SECOND = 1e6;

    public static Fault during(Span span, String kind, List<String> nodes) {
        return new Fault(span.start() / MICROS_PER_SECOND, span.end() / MICROS_PER_SECOND, kind, nodes, false);
    }

    public Fault asSustained() {
        return new Fault(start, end, kind, nodes, true);
    }

    /** Its nodes were slow, but ran and could be reached. */
    public boolean onlySlows() {
        return starves() || slowsADisk();
    }

    public boolean starves() {
        return kind.startsWith("starve");
    }

    public boolean slowsADisk() {
        return kind.startsWith("slow_disk");
    }

    public String name() {
        return kind + " " + nodes;
    }

    public Span span() {
        return new Span(Math.round(start * MICROS_PER_SECOND), Math.round(end * MICROS_PER_SECOND));
    }
}
