package dev.driftwood.lab.chaos.history;

import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * One line of {@code faults.jsonl}, which any tool that makes faults can write. Times are in seconds since 1970, on the
 * recording client's clock. The last three are the cluster's own doing, so the checks believe them only up to a limit.
 *
 * @param end when the fault was undone: the cut was healed, or the processes were started
 * @param nodes those that it impaired: all the others could run and reach one another
 * @param sustained it was held under a load that was chosen to fit the surviving nodes, so a lack of CPU excuses nothing
 * @param listening when the nodes that it restarted took connections, or zero if it restarted none
 * @param ready when those nodes said that they were ready
 * @param repaired when the cluster said that it had made up for the data that it destroyed, or zero if it destroyed none
 */
public record Fault(
        double start,
        double end,
        String kind,
        List<String> nodes,
        boolean sustained,
        double listening,
        double ready,
        double repaired) {
    private static final double MICROS_PER_SECOND = 1e6;
    private static final Set<String> FILL_A_DISK = Set.of("nearly_full_disk", "full_disk");

    public static Fault during(Span span, String kind, List<String> nodes) {
        return new Fault(secondsOf(span.start()), secondsOf(span.end()), kind, nodes, false, 0, 0, 0);
    }

    public Fault asSustained() {
        return new Fault(start, end, kind, nodes, true, listening, ready, repaired);
    }

    /** The times are in microseconds, as in a {@link Span}. */
    public Fault withRestart(long listening, long ready) {
        return new Fault(start, end, kind, nodes, sustained, secondsOf(listening), secondsOf(ready), repaired);
    }

    public Fault withRepair(long repaired) {
        return new Fault(start, end, kind, nodes, sustained, listening, ready, secondsOf(repaired));
    }

    public Fault on(List<String> others) {
        return new Fault(start, end, kind, others, sustained, listening, ready, repaired);
    }

    /** The same fault, lasting until its nodes were back, but for no more than these times after it was undone. */
    public Fault prolonged(Duration toListen, Duration toBeReady, Duration toRepair) {
        double last =
                Math.max(Math.max(after(listening, toListen), after(ready, toBeReady)), after(repaired, toRepair));
        return new Fault(start, last, kind, nodes, sustained, listening, ready, repaired);
    }

    /** Its nodes were slow, but ran and could be reached. */
    public boolean onlySlows() {
        return starves() || slowsADisk() || kind.equals("memory_pressure");
    }

    /** Its nodes could go on committing entries. */
    public boolean leavesNodesVoting() {
        return onlySlows() || kind.equals("nearly_full_disk") || kind.equals("flipped_objects");
    }

    /** Its nodes could not answer their peers. */
    public boolean takesNodesAway() {
        return !leavesNodesVoting() && !fillsADisk();
    }

    /** Its nodes' processes were stopped, or had too little CPU to answer a client. */
    public boolean stopsProcesses() {
        return starves() || (takesNodesAway() && !kind.startsWith("cut") && !kind.startsWith("stalled_disk"));
    }

    public boolean restarts() {
        return ready > 0;
    }

    public boolean reboots() {
        return kind.startsWith("power");
    }

    /** Its nodes could still reach one another. */
    public boolean cutsInTwo() {
        return kind.equals("cut_in_halves");
    }

    public boolean starves() {
        return kind.startsWith("starve");
    }

    public boolean slowsADisk() {
        return kind.startsWith("slow_disk");
    }

    public boolean fillsADisk() {
        return FILL_A_DISK.contains(kind);
    }

    public String name() {
        return kind + " " + nodes;
    }

    public Span span() {
        return new Span(Math.round(start * MICROS_PER_SECOND), Math.round(end * MICROS_PER_SECOND));
    }

    private double after(double claim, Duration limit) {
        return Math.clamp(claim, end, end + (double) limit.toSeconds());
    }

    private static double secondsOf(long micros) {
        return (double) micros / MICROS_PER_SECOND;
    }
}
