package dev.driftwood.invocation.host;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The turns that wait for others of their own function. The lock of their {@link WorkerPool} guards them.
 *
 * <p>A forecast can be wrong, and long turns that all share the cores would all end too late. So once enough of a function's
 * short turns have overstayed to fill the cores, its other short turns are <em>held back</em> until one of those ends.
 * Likewise, while several of a function's turns stall, its new runs are held back. They would only take a part of what they need.
 */
final class HeldBackTurns {
    /** A function may compute for half of the time that its invocation has, so a turn needs half a core. */
    private static final int OVERSTAYERS_ON_A_CORE = 2;

    /** A turn that is held back is carried if the function's calls end so fast that it needs only twice its wait so far. */
    private static final int CARRIED_FOR_EACH_ENDING = 2;

    private static final int MOST_STALLED_OF_A_FUNCTION = 2;

    /** With more held back for memory, the last would not get theirs in time. */
    private static final int MOST_UNBEGUN = 16;

    private final int cores;
    private final TurnLane shortLane;
    private final TurnLane longLane;
    private final List<GuestTurn> stalled;
    private final Map<String, PriorityQueue<GuestTurn>> heldBackByCode = new HashMap<>();
    private final Map<String, PriorityQueue<GuestTurn>> unbegunByCode = new HashMap<>();
    Map<String, Integer> excusedStalls = Map.of();

    /** @param stalled the pool's own list of the turns that wait for memory */
    HeldBackTurns(int cores, TurnLane shortLane, TurnLane longLane, List<GuestTurn> stalled) {
        this.cores = cores;
        this.shortLane = shortLane;
        this.longLane = longLane;
        this.stalled = stalled;
    }

    /** Each is expected to compute as much as the longest running turn of its function has. */
    long expectedNanos() {
        long nanos = 0;
        for (var held : heldBackByCode.entrySet()) {
            nanos += held.getValue().size()
                    * runningOf(held.getKey())
                            .mapToLong(GuestTurn::cpuNanos)
                            .max()
                            .orElse(0);
        }
        return nanos;
    }

    private Stream<GuestTurn> runningOf(String code) {
        return shortLane.running.stream().filter(turn -> turn.code.equals(code));
    }

    /** How many more of the function's short turns may overstay. */
    private int roomToOverstay(String code, long now) {
        List<GuestTurn> overstayers = new ArrayList<>();
        for (GuestTurn turn : shortLane.running) {
            if (turn.overstays(now) && turn.code.equals(code)) {
                overstayers.add(turn);
            }
        }
        return mayOverstay(overstayers, now) - overstayers.size();
    }

    /** How many like these the cores can carry. It goes by what they get, since the cores may be shared. */
    private int mayOverstay(List<GuestTurn> overstayers, long now) {
        double coresUsed = 0;
        for (GuestTurn turn : overstayers) {
            coresUsed += (double) turn.cpuNanos() / (double) (now - turn.startedAt);
        }
        return (int) Math.max(cores, Math.round(OVERSTAYERS_ON_A_CORE * Math.min(cores, coresUsed)));
    }

    /** They go back one for each free place, so that the lane's queue never shows them to other functions. */
    void release(long now) {
        heldBackByCode.forEach((code, held) -> {
            long onTheirWay = runningOf(code)
                    .filter(turn -> turn.wasHeldBack && !turn.overstays(now))
                    .count();
            for (long room = roomToOverstay(code, now) - onTheirWay; room > 0 && !held.isEmpty(); room--) {
                shortLane.add(held.remove(), now);
            }
        });
        heldBackByCode.values().removeIf(PriorityQueue::isEmpty);
        unbegunByCode.forEach((code, held) -> {
            if (!isShortOfMemory(code)) {
                held.element().lane.add(held.remove(), now);
            }
        });
        unbegunByCode.values().removeIf(PriorityQueue::isEmpty);
    }

    WorkerPool.Crowding crowding(long now) {
        Set<String> codes = new HashSet<>(heldBackByCode.keySet());
        codes.addAll(unbegunByCode.keySet());
        List<GuestTurn> running = new ArrayList<>(stalled);
        running.addAll(shortLane.running);
        running.addAll(longLane.running);
        running.stream()
                .filter(turn -> turn.overstays(now))
                .collect(Collectors.groupingBy(turn -> turn.code))
                .forEach((code, overstayers) -> {
                    int fitting = mayOverstay(overstayers, now);
                    if (overstayers.size() > fitting) {
                        codes.add(code);
                        overstayers.stream()
                                .sorted(GuestTurn.BY_DUE)
                                .skip(fitting)
                                .forEach(running::remove);
                    }
                });
        heldBackByCode.values().forEach(held -> running.addAll(soonToStart(held)));
        return new WorkerPool.Crowding(
                codes, running.stream().map(turn -> turn.attempt).collect(Collectors.toSet()));
    }

    private static List<GuestTurn> soonToStart(PriorityQueue<GuestTurn> held) {
        List<GuestTurn> queue = held.stream().sorted(GuestTurn.BY_DUE).toList();
        return IntStream.range(0, queue.size())
                .filter(place -> place < CARRIED_FOR_EACH_ENDING * queue.get(place).endingsSeen)
                .mapToObj(queue::get)
                .toList();
    }

    /** A cheap call says nothing of how fast the long ones get through, and nor does one that was cancelled. */
    void noteEnding(GuestTurn turn, long callCpuNanos) {
        PriorityQueue<GuestTurn> held = heldBackByCode.get(turn.code);
        if (held != null && callCpuNanos >= WorkerPool.SLICE.toNanos()) {
            held.forEach(waiting -> waiting.endingsSeen++);
        }
    }

    boolean isEmpty() {
        return heldBackByCode.isEmpty() && unbegunByCode.isEmpty();
    }

    boolean hasRoomToWait() {
        return unbegunByCode.values().stream().mapToInt(PriorityQueue::size).sum() < MOST_UNBEGUN;
    }

    private boolean isShortOfMemory(String code) {
        return stalled.size() >= MOST_STALLED_OF_A_FUNCTION
                && stalled.stream().filter(turn -> turn.code.equals(code)).count()
                        >= MOST_STALLED_OF_A_FUNCTION + excusedStalls.getOrDefault(code, 0);
    }

    /** Returns whether it has to wait for others of its function, and if so keeps it until then. */
    boolean holdBack(GuestTurn turn, long now) {
        if (turn.holdsNoMemory && isShortOfMemory(turn.code)) {
            unbegunByCode
                    .computeIfAbsent(turn.code, _ -> new PriorityQueue<>(GuestTurn.BY_DUE))
                    .add(turn);
            return true;
        } else if (turn.lane == shortLane && roomToOverstay(turn.code, now) <= 0) {
            turn.wasHeldBack = true;
            heldBackByCode
                    .computeIfAbsent(turn.code, _ -> new PriorityQueue<>(GuestTurn.BY_DUE))
                    .add(turn);
            return true;
        }
        return false;
    }
}
